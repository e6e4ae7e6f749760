package mux

import (
	"cmp"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A trusted proxy asks a standby whether a replica is open, beside each request to a writer (R3). Each request has
// a question of its own, so none can take a verdict from before it arrived. All that are ready share one packet.

const (
	// maxDistance is the longest that a standby may be expected to take, and still be asked.
	maxDistance = 50 * time.Millisecond
	// A verdict is late after so many usual round trips, and one or two times leastPatience.
	leastPatience, patientFor = 3 * time.Millisecond, 3
	// resurveyAfter is the age at which a round trip is measured again, though no request needs the standby.
	resurveyAfter = time.Second
	// resurveyEvery does the same among questions that wait for a disk, and so tell no distance.
	resurveyEvery = 16
)

// A Judge finds out whether a condition holds of one of a worker's replicas, and calls verdict once. Neither may block.
type Judge func(c lease.Condition, verdict func(met bool))

// An inquiry is a client's questions. It is guarded by the client's mutex.
type inquiry struct {
	questions      []*Question // that have no verdict yet, oldest first
	asked          uint64
	askedAt        time.Duration
	nearest, usual time.Duration // round trips: one that follows the quickest, and the mean
	floor          floor
	measuring      bool // questions follow each other until the floor is known
	watching       bool // for late verdicts
}

// A Question has been sent to a standby.
type Question struct {
	client  *Client
	number  uint64
	timed   bool // it waits for no disk
	askedAt time.Duration

	// Guarded by the client's mutex.
	settled, open bool
	then          func(open bool)
}

// Trusted says whether the worker takes this client for a proxy.
func (c *Client) Trusted() bool { return c.verdictTimer != nil }

// Distance returns how long a verdict can be expected to take, and whether the worker is worth asking.
func (c *Client) Distance(at time.Time) (time.Duration, bool) {
	now := at.Sub(c.born)
	c.mu.Lock()
	defer c.mu.Unlock()
	distance := c.nearest
	switch {
	case !c.Trusted() || c.retired.Load():
		return 0, false
	case len(c.questions) > 0:
		distance = max(distance, now-c.questions[0].askedAt)
	case now-c.askedAt > resurveyAfter:
		c.ask(lease.Condition{}, now)
	}
	return distance, distance <= maxDistance
}

// RoundTrip returns the least time that the worker has lately taken to answer. It isn't known until that has been measured, nor while the worker is late.
func (c *Client) RoundTrip(at time.Time) (_ time.Duration, known bool) {
	now := at.Sub(c.born)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !c.Timed || c.retired.Load():
		return 0, false
	case len(c.questions) == 0 && (now-c.askedAt > maxDistance || !c.floor.known()):
		c.measuring = true
		c.ask(lease.Condition{}, now)
	}
	return c.floor.get(), c.floor.known() && (len(c.questions) == 0 || now-c.questions[0].askedAt <= maxDistance)
}

// Ask sends a question to a worker that [Client.Distance] has found worth it. It never blocks.
func (c *Client) Ask(about lease.Condition, at time.Time) *Question {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := at.Sub(c.born)
	if about.Stored.TXID != 0 && c.asked%resurveyEvery == 0 {
		c.ask(lease.Condition{}, now)
	}
	return c.ask(about, now)
}

func (c *Client) ask(about lease.Condition, now time.Duration) *Question {
	c.asked++
	q := &Question{client: c, number: c.asked, timed: about.Stored.TXID == 0, askedAt: now, settled: c.retired.Load()}
	if !q.settled {
		c.questions, c.askedAt = append(c.questions, q), now
		send(c.conn, kindQuestion, 0, appendCondition(wire.Uint(make([]byte, 0, 64), q.number), about), nil)
	}
	return q
}

func (s *server) judge(question frame) error {
	r := wire.NewReader(question.payload)
	number, about := r.Uint(), readCondition(r)
	if r.Close() != nil {
		return errProtocol
	}
	verdict := func(met bool) {
		send(s.conn, kindVerdict, 0, wire.Bool(wire.Uint(make([]byte, 0, 16), number), met), nil)
	}
	if s.vouch == nil { // any client may measure its round trip
		verdict(false)
	} else {
		s.vouch(about, verdict)
	}
	return nil
}

func (c *Client) hear(verdict frame, now time.Duration) error {
	r := wire.NewReader(verdict.payload)
	number, open := r.Uint(), r.Bool()
	c.mu.Lock()
	i := slices.IndexFunc(c.questions, func(q *Question) bool { return q.number == number })
	if r.Close() != nil || i < 0 {
		c.mu.Unlock()
		return errProtocol
	}
	q := c.questions[i]
	copy(c.questions[1:], c.questions[:i])
	c.questions[0], c.questions = nil, c.questions[1:]
	if took := min(max(now-q.askedAt, 0), 2*maxDistance); q.timed {
		c.nearest = cmp.Or(c.nearest, took)
		c.nearest, c.usual = min(took, c.nearest+(took-c.nearest)/16), c.usual+(took-c.usual)/16
		c.floor.add(took, now)
	}
	if c.measuring = c.measuring && !c.floor.known(); c.measuring && len(c.questions) == 0 {
		c.ask(lease.Condition{}, now)
	}
	defer q.settle(open)()
	c.mu.Unlock()
	return nil
}

// settle keeps only the first outcome. It returns what to do once the mutex is released.
func (q *Question) settle(open bool) func() {
	if q.settled {
		return func() {}
	}
	if q.settled, q.open = true, open; q.then == nil {
		return func() {}
	}
	return func() { q.then(open) }
}

// Then calls hear once, perhaps before it returns. A verdict that is late or lost counts as a no. hear must not block,
// and the next call must wait until it has run.
func (q *Question) Then(hear func(open bool)) {
	c := q.client
	c.mu.Lock()
	if q.settled {
		c.mu.Unlock()
		hear(q.open)
		return
	}
	q.then = hear
	c.watch()
	c.mu.Unlock()
}

// Open says whether the standby has already vouched for the replica.
func (q *Question) Open() bool {
	q.client.mu.Lock()
	defer q.client.mu.Unlock()
	return q.open
}

func (c *Client) patience() time.Duration { return leastPatience + patientFor*c.usual }

func (c *Client) watch() {
	if !c.watching {
		c.watching = true
		c.verdictTimer.add(c)
	}
}

func (c *Client) giveUpLate() {
	now := time.Since(c.born)
	c.mu.Lock()
	c.watching = false
	for _, q := range c.questions {
		switch {
		case q.settled || q.then == nil:
		case now-q.askedAt >= c.patience():
			defer q.settle(false)()
		default:
			c.watch()
		}
	}
	c.mu.Unlock()
}
