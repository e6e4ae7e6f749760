package router

import (
	"sync/atomic"

	"paddock/internal/base/call"
	"paddock/internal/base/loop"
	"paddock/internal/base/peer"
	"paddock/internal/worker/front/router/routing"
)

// A forwarder makes a watch's exchange with another worker. For a small request with a small answer it needs no
// goroutine: the loop runs it whenever it may have something to do.
type forwarder struct {
	watch  *watch
	wake   func()
	proof  chan error
	proved func(error)

	stage atomic.Int32 // set last by start. The rest then belongs to the task
	routing.Attempt
	req     *call.Request
	pending peer.Pending
	answer  call.Answer
}

// The stages of a forwarder.
const (
	idle = iota
	unsent
	sent
	unfinished // the answer waits for this worker's part (C8)
)

func newForwarder(w *watch) *forwarder {
	c := &forwarder{watch: w, proof: make(chan error, 1)}
	c.wake = loop.NewTask(c.proceed).Soon
	c.proved = func(err error) {
		c.proof <- err
		c.wake()
	}
	return c
}

func (c *forwarder) start(a routing.Attempt, req *call.Request) {
	c.Attempt, c.req = a, req
	c.stage.Store(unsent)
	c.wake()
}

func (c *forwarder) proceed() {
	switch c.stage.Load() {
	case unsent:
		c.send()
	case sent:
		c.receive()
	case unfinished:
		select {
		case err := <-c.proof:
			c.end(finished(c.Node, c.answer, err))
		case <-c.watch.ctx.Done():
			c.end(finished(c.Node, c.answer, c.watch.ctx.Err()))
		default:
		}
	}
}

func (c *forwarder) send() {
	w, quick := c.watch, false
	if !streams(c.req.Op) {
		header, body := encodeAttempt(c.Attempt, c.req)
		c.pending, quick = w.Peers.TryCall(c.req.Room, c.wake, c.Node, peer.Forward, header, body)
	}
	if quick {
		c.stage.Store(sent)
		return
	}
	c.stage.Store(idle)
	go func() {
		answer, err := w.exchange(w.ctx, c.Attempt, c.req, w)
		if answer.Condition.Lease != 0 && err == nil {
			w.proving.Store(true)
			answer, err = w.finish(w.ctx, c.Node, c.req.Tenant, answer)
		}
		w.end(answer, err)
	}()
}

func (c *forwarder) receive() {
	w := c.watch
	switch begun, ended := c.pending.Ready(); {
	case !begun && w.ctx.Err() == nil:
		return
	case begun && !ended:
		loop.Block()
	}
	reply, err := c.pending.Reply(w.ctx, w)
	if c.answer, err = decodeReply(c.Attempt, reply, err); c.answer.Condition.Lease == 0 || err != nil {
		c.end(c.answer, err)
		return
	}
	w.proving.Store(true)
	c.stage.Store(unfinished)
	w.Finish(c.req.Tenant, c.Node, c.answer.Condition, c.proved)
}

func (c *forwarder) end(answer call.Answer, err error) {
	c.answer = call.Answer{}
	c.stage.Store(idle)
	c.watch.end(answer, err)
}
