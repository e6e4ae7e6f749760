package sim

import (
	"errors"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/timing"
)

// givenUp is how long the transport bears silence before it fails a worker's calls.
const givenUp = 1600 * time.Millisecond

var errBroken = errors.New("the connection broke")

// calls stands in for the transport under a worker's router: calls that arrive at most once, and probes.
type calls struct {
	worker *worker
	probes map[string]*probing
}

type probing struct {
	sentAt  time.Duration
	owing   bool
	since   time.Duration // when the first probe that is unanswered was sent
	refused bool
}

func (c calls) probe(node string) {
	k, w := c.worker, c.worker.world
	p := c.probes[node]
	if p == nil {
		p = &probing{sentAt: -time.Hour}
		c.probes[node] = p
	}
	if w.now-p.sentAt < timing.Probe/2 {
		return
	}
	if !p.owing {
		p.owing, p.since = true, w.now
	}
	p.sentAt = w.now
	if peer := w.worker(node); !peer.up && peer.refuses {
		w.send(node, k.name, nil, func() { p.refused = true })
	}
	w.send(k.name, node, nil, func() {
		w.send(node, k.name, nil, func() { p.owing, p.refused = false, false })
	})
}

func (c calls) owes(node string, d time.Duration) bool {
	p := c.probes[node]
	return p != nil && p.owing && (p.refused || c.worker.world.now-p.since > d)
}

func (c calls) Late(node string) bool {
	c.probe(node)
	return c.owes(node, timing.Probe)
}

func (c calls) KnownLate(node string) bool { return c.owes(node, timing.Probe) && c.Late(node) }

func (c calls) Reachable(node string) bool {
	if c.owes(node, givenUp) {
		c.probe(node)
		return false
	}
	return true
}

func (calls) Congested() bool { return false }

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
		c.probe(node)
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
		c.probe(node)
		if peer.life != peerLife || c.owes(node, givenUp) {
			finish(outcome{err: errBroken})
		}
		k.after(200*time.Millisecond, listen)
	}
	k.after(200*time.Millisecond, listen)
}
