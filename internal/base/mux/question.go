package mux

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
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

// An inquiry is a client's questions. Each request looks at those of three connections, and needs no mutex for that.
type inquiry struct {
	askedAt  atomic.Int64 // the last question
	oldestAt atomic.Int64 // the oldest that has no verdict; 0 if there is none
	nearest  atomic.Int64 // a round trip that follows the quickest
	least    atomic.Int64 // the floor's, once that is known; else 0

	asking    sync.Mutex  // for changes of those, and for the rest
	questions []*Question // that have no verdict yet, oldest first
	asked     uint64
	usual     time.Duration // the mean round trip
	floor     floor
	measuring bool // questions follow each other until the floor is known
	watching  bool // for late verdicts
}

// A Question has been sent to a standby.
type Question struct {
	client  *Client
	number  uint64
	timed   bool // it waits for no disk
	askedAt time.Duration

	// These change under the inquiry's mutex.
	open    atomic.Bool
	settled bool
	then    func(open bool)
}

// Trusted says whether the worker takes this client for a proxy.
func (c *Client) Trusted() bool { return c.verdictTimer != nil }

// Distance returns how long a verdict can be expected to take, and whether the worker is worth asking.
func (c *Client) Distance(at time.Time) (time.Duration, bool) {
	if !c.Trusted() || c.retired.Load() {
		return 0, false
	}
	now := at.Sub(c.born)
	distance := max(time.Duration(c.nearest.Load()), c.owedFor(now))
	if c.idleFor(resurveyAfter, now) {
		c.survey(now, false)
	}
	return distance, distance <= maxDistance
}

// owedFor returns for how long the oldest question has had no verdict.
func (c *Client) owedFor(now time.Duration) time.Duration {
	if at := time.Duration(c.oldestAt.Load()); at != 0 {
		return now - at
	}
	return 0
}

// idleFor says whether there has been no question for so long, and none is open.
func (c *Client) idleFor(age, now time.Duration) bool {
	return c.oldestAt.Load() == 0 && now-time.Duration(c.askedAt.Load()) > age
}

// survey measures the round trip, unless a question is open. With toFloor, it goes on until the floor is known.
func (c *Client) survey(now time.Duration, toFloor bool) {
	c.asking.Lock()
	defer c.unlockAndFlush()
	if len(c.questions) == 0 {
		c.measuring = c.measuring || toFloor
		c.ask(lease.Condition{}, now)
	}
}

func (c *Client) unlockAndFlush() {
	c.asking.Unlock()
	c.conn.Flush()
}

// RoundTrip returns the least time that the worker has taken to answer. It isn't known until that has been measured, nor while the worker is late.
func (c *Client) RoundTrip(at time.Time) (_ time.Duration, known bool) {
	if !c.Timed || c.retired.Load() {
		return 0, false
	}
	now, least := at.Sub(c.born), time.Duration(c.least.Load())
	if c.idleFor(maxDistance, now) || least == 0 && c.oldestAt.Load() == 0 {
		c.survey(now, true)
	}
	return least, least != 0 && c.owedFor(now) <= maxDistance
}

// Ask sends a question to a worker that [Client.Distance] has found worth it. It never blocks.
func (c *Client) Ask(about lease.Condition, at time.Time) *Question {
	c.asking.Lock()
	defer c.unlockAndFlush()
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
		c.questions = append(c.questions, q)
		c.askedAt.Store(int64(now))
		c.noteOldest()
		queue(c.conn, kindQuestion, 0, appendCondition(wire.Uint(make([]byte, 0, 64), q.number), about), nil)
	}
	return q
}

func (c *Client) noteOldest() {
	var at time.Duration
	if len(c.questions) > 0 {
		at = max(c.questions[0].askedAt, 1)
	}
	c.oldestAt.Store(int64(at))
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
	c.asking.Lock()
	i := slices.IndexFunc(c.questions, func(q *Question) bool { return q.number == number })
	if r.Close() != nil || i < 0 {
		c.asking.Unlock()
		return errProtocol
	}
	q := c.questions[i]
	copy(c.questions[1:], c.questions[:i])
	c.questions[0], c.questions = nil, c.questions[1:]
	c.noteOldest()
	if took := min(max(now-q.askedAt, 0), 2*maxDistance); q.timed {
		nearest := cmp.Or(time.Duration(c.nearest.Load()), took)
		c.nearest.Store(int64(min(took, nearest+(took-nearest)/16)))
		c.usual += (took - c.usual) / 16
		if c.floor.add(took); c.floor.known() {
			c.least.Store(int64(max(c.floor.least, 1)))
		}
	}
	if c.measuring = c.measuring && !c.floor.known(); c.measuring && len(c.questions) == 0 {
		c.ask(lease.Condition{}, now)
	}
	then := q.settle(open)
	c.unlockAndFlush()
	then(open)
	return nil
}

// settle keeps only the first outcome. It returns whom to tell that once the mutex is released.
func (q *Question) settle(open bool) (tell func(open bool)) {
	if !q.settled {
		q.settled, tell = true, q.then
		q.open.Store(open)
	}
	if tell == nil {
		return func(bool) {}
	}
	return tell
}

// dropQuestions is for a connection that has been marked as retired, and then closed.
func (c *Client) dropQuestions() {
	c.asking.Lock()
	for _, q := range c.questions {
		defer q.settle(false)(false)
	}
	c.questions = nil
	c.asking.Unlock()
}

// Then calls hear once, perhaps before it returns. A verdict that is late or lost counts as a no. hear must not block,
// and the next call must wait until it has run.
func (q *Question) Then(hear func(open bool)) {
	c := q.client
	c.asking.Lock()
	if q.settled {
		c.asking.Unlock()
		hear(q.Open())
		return
	}
	q.then = hear
	c.watch()
	c.asking.Unlock()
}

// Open says whether the standby has already vouched for the replica.
func (q *Question) Open() bool { return q.open.Load() }

func (c *Client) patience() time.Duration { return leastPatience + patientFor*c.usual }

func (c *Client) watch() {
	if !c.watching {
		c.watching = true
		c.verdictTimer.add(c)
	}
}

func (c *Client) giveUpLate() {
	now := time.Since(c.born)
	c.asking.Lock()
	c.watching = false
	for _, q := range c.questions {
		switch {
		case q.settled || q.then == nil:
		case now-q.askedAt >= c.patience():
			defer q.settle(false)(false)
		default:
			c.watch()
		}
	}
	c.asking.Unlock()
}
