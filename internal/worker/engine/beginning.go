package engine

import (
	"hash/maphash"
	"time"

	"paddock/internal/base/loop"
	"paddock/internal/worker/engine/fair"
)

// A transaction gets its stream only when its first request ends. This file keeps track of it until then.

// beginnings are a Database's such requests, guarded by its mutex.
type beginnings struct {
	open int // those that mean to leave a transaction open
	// keyed has those that may, by a hash of their key. A resend adds a channel, which the first send closes.
	keyed map[uint64]chan struct{}
}

// A beginning is a run's part in those.
type beginning struct {
	opens   bool
	keyHash uint64 // or 0
}

var keySeed = maphash.MakeSeed()

func (r *run) startsTransaction() bool { return r.plan.Open() && !r.state.Inside() }

// awaitNewTransaction holds back a transaction that a move would only cut short.
func (r *run) awaitNewTransaction() error {
	if !r.startsTransaction() {
		return nil
	}
	d := r.db
	d.mu.Lock()
	resumed, err := d.resumed, d.roomForStream()
	d.mu.Unlock()
	if resumed == nil || err != nil {
		return err
	}
	return r.await(resumed, ErrClosed)
}

// keepPlace follows a run's wait for its turn to write or read. A new transaction gives that up if a move
// has begun meanwhile. Otherwise any later move waits for it.
func (r *run) keepPlace() bool {
	if !r.startsTransaction() {
		return true
	}
	d := r.db
	d.mu.Lock()
	if r.opens = d.resumed == nil; r.opens {
		d.beginnings.open++
	}
	d.mu.Unlock()
	if r.opens {
		return true
	}
	if r.reading {
		r.reading = false
		d.reads.Leave()
	} else {
		r.leaveTurn(d)
	}
	return false
}

// awaitFirstSend holds back a resend until it can find the stream that an earlier send may open.
func (r *run) awaitFirstSend(key []byte) error {
	if len(key) == 0 {
		return nil
	}
	hash := maphash.Bytes(keySeed, key) | 1 // two keys that share one only take turns
	for {
		ended := r.db.enterSend(hash)
		if ended == nil {
			r.keyHash = hash
			return nil
		}
		if err := r.await(ended, fair.ErrTimeout); err != nil {
			return r.db.refusal(&r.db.turn, err)
		}
	}
}

// enterSend notes a request, or else returns a channel that tells of the end of the one that has its key.
func (d *Database) enterSend(hash uint64) (ended chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.beginnings.keyed == nil {
		d.beginnings.keyed = map[uint64]chan struct{}{}
	}
	ended, sent := d.beginnings.keyed[hash]
	if sent && ended == nil {
		ended = make(chan struct{})
	}
	d.beginnings.keyed[hash] = ended
	return ended
}

// endBeginning follows every run, once its stream is held, if it has one.
func (r *run) endBeginning() {
	if r.beginning == (beginning{}) {
		return
	}
	d := r.db
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.opens {
		d.beginnings.open--
	}
	if ended := d.beginnings.keyed[r.keyHash]; ended != nil {
		close(ended)
	}
	delete(d.beginnings.keyed, r.keyHash)
}

// await waits for an event, and returns late at the request's deadline.
func (r *run) await(event <-chan struct{}, late error) error {
	loop.Block()
	select {
	case <-event:
		return nil
	case <-time.After(time.Until(r.deadline())):
		return late
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}
