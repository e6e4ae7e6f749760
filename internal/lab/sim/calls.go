package sim

import (
	"errors"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

const (
	reviewEvery = 200 * time.Millisecond
	// givenUp is about when a call fails whose request or reply was lost.
	givenUp = timing.GiveUp + 2*reviewEvery
)

var errBroken = errors.New("the connection broke")

// calls stands in for the transport under a worker's router: calls that arrive at most once, and probes.
type calls struct {
	health.Monitor
	worker *worker
}

func newCalls(k *worker) calls {
	return calls{health.Monitor{Table: k.health, Clock: k.clock, Ping: k.ping}, k}
}

func (k *worker) ping(node string) {
	w, table, sentAt := k.world, k.health, k.clock()
	if peer := w.worker(node); !peer.up && peer.refuses {
		w.send(node, k.name, nil, func() {
			table.DialFailed(node)
			table.Refused(node)
		})
	}
	w.send(k.name, node, nil, func() {
		vitals := *w.worker(node).health.Vitals()
		w.send(node, k.name, nil, func() {
			table.Connected(node)
			table.Told(node, vitals, k.clock())
			table.Answered(node, k.clock()-sentAt, k.clock())
		})
	})
}

// call runs serve on another worker, and passes its result to done, once. It fails if the request or the
// reply is lost, the worker ends, or it stays silent.
func (c calls) call(node string, serve func(peer *worker, reply func(outcome)), done func(outcome)) {
	k, w, peer := c.worker, c.worker.world, c.worker.world.worker(node)
	life, peerLife, served, over := k.life, peer.life, false, false
	finish := func(o outcome) {
		if !over && k.life == life {
			over = true
			done(o)
		}
	}
	if !peer.up && peer.refuses {
		k.ping(node)
		k.after(time.Millisecond, func() { finish(outcome{err: call.Refuse(api.Unavailable, "%s refuses connections", node)}) })
		return
	}
	lost := func() { k.after(givenUp, func() { finish(outcome{err: errBroken}) }) }
	arrives := w.send(k.name, node, nil, func() {
		if served || peer.life != peerLife {
			return
		}
		served = true
		serve(peer, func(o outcome) {
			if !w.send(node, k.name, nil, func() { finish(o) }) {
				lost()
			}
		})
	})
	if !arrives {
		lost()
	}
	var listen func()
	listen = func() {
		if over {
			return
		}
		c.Probe(node, 2*reviewEvery)
		if peer.life != peerLife || c.Table.Silent(node) {
			finish(outcome{err: errBroken})
		}
		k.after(reviewEvery, listen)
	}
	k.after(reviewEvery, listen)
}
