package mux

import (
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A trusted proxy asks a standby whether a replica is open, beside each request to a writer (R3). Each request has
// a question of its own, so none can take a verdict from before it arrived. All that are ready share one packet.

const (
	// maxDistance is the longest that a standby may be expected to take, and still be asked.
	maxDistance = 50 * time.Millisecond
	// A verdict is late after one or two times leastPatience and so many usual round trips.
	leastPatience, patientFor = 3 * time.Millisecond, 3
	// resurveyAfter is the age at which a round trip is measured again, though no request needs the standby.
	resurveyAfter = time.Second
)

// An inquiry is a client's questions. It is guarded by the client's mutex.
type inquiry struct {
	questions      []*Question // that have no verdict yet, oldest first
	askedAt        time.Duration
	nearest, usual time.Duration // round trips: one that follows the quickest, and the mean
	watching       bool          // for late verdicts
}

// A Question has been sent to a standby.
type Question struct {
	client  *Client
	askedAt time.Duration

	// Guarded by the client's mutex.
	settled, open bool
	then          func(open bool)
}

// Trusted says whether the worker takes this client for a proxy.
func (c *Client) Trusted() bool { return c.trusted }

// Distance returns how long a verdict can be expected to take, and whether the worker is worth asking.
func (c *Client) Distance(at time.Time) (time.Duration, bool) {
	now := at.Sub(c.born)
	c.mu.Lock()
	defer c.mu.Unlock()
	distance := c.nearest
	switch {
	case !c.trusted || c.retired:
		return 0, false
	case len(c.questions) > 0:
		distance = max(distance, now-c.questions[0].askedAt)
	case now-c.askedAt > resurveyAfter:
		c.ask(0, now)
	}
	return distance, distance <= maxDistance
}

// Ask sends a question to a worker that [Client.Distance] has found worth it. It never blocks.
func (c *Client) Ask(replica lease.ReplicaID, at time.Time) *Question {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ask(replica, at.Sub(c.born))
}

func (c *Client) ask(replica lease.ReplicaID, now time.Duration) *Question {
	q := &Question{client: c, askedAt: now, settled: c.retired}
	if !q.settled {
		c.questions, c.askedAt = append(c.questions, q), now
		send(c.conn, kindQuestion, 0, wire.Fixed(make([]byte, 0, 8), replica), nil)
	}
	return q
}

func (s *server) judge(question frame) error {
	r := wire.NewReader(question.payload)
	replica := lease.ReplicaID(r.Fixed())
	if r.Close() != nil {
		return errProtocol
	}
	send(s.conn, kindVerdict, 0, wire.Bool(make([]byte, 0, 1), s.vouches(replica)), nil)
	return nil
}

func (c *Client) hear(verdict frame, now time.Duration) error {
	r := wire.NewReader(verdict.payload)
	open := r.Bool()
	c.mu.Lock()
	if r.Close() != nil || len(c.questions) == 0 {
		c.mu.Unlock()
		return errProtocol
	}
	q := c.questions[0]
	c.questions[0], c.questions = nil, c.questions[1:]
	took := min(max(now-q.askedAt, 0), 2*maxDistance)
	c.nearest, c.usual = min(took, c.nearest+(took-c.nearest)/16), c.usual+(took-c.usual)/16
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
		time.AfterFunc(c.patience(), c.giveUpLate)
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
