// Package chore shares work on many names among the workers.
//
// One worker finds the work, which is cheap, and hands each piece to whichever worker has the least under way. So no worker owns
// any names, nothing moves when one comes or goes, and a slow one is given less. A piece may be cut off at any point, and
// may still be running when it is handed out again: each must be safe under storage's fence alone.
package chore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/peer"
	"paddock/internal/base/wire"
)

// restFor is how long a worker is given nothing after a call to it has failed.
const restFor = 10 * time.Second

// A Crew is one worker's part in all the chores. With a nil crew, a chore runs in this process alone.
type Crew struct {
	ctx     context.Context
	peers   *peer.Transport
	workers func() []string
	chores  sync.Map // of *Chore, by name
}

// NewCrew does pieces for other workers until ctx ends. workers returns those that may be given some.
func NewCrew(ctx context.Context, peers *peer.Transport, workers func() []string) *Crew {
	c := &Crew{ctx: ctx, peers: peers, workers: workers}
	peers.Handle(peer.Chore, c.answer)
	return c
}

// Config describes a chore. All workers must define it alike.
type Config struct {
	Name string
	// Do does one piece, and returns its result. Only the text of an error reaches another worker.
	Do func(ctx context.Context, piece []byte) ([]byte, error)
	// Each bounds the pieces that one worker runs at once. It runs fewer while its clients wait.
	Each pace.Limits
	// AtOnce bounds those of the whole fleet, for storage's sake.
	AtOnce int
}

// A Chore is safe for concurrent use.
type Chore struct {
	Config
	crew *Crew
	gate *pace.Gate

	mu       sync.Mutex
	underWay map[string]int // by worker; "" is this one
	total    int
	resting  map[string]time.Time // since when
	freed    chan struct{}        // closed when a piece ends
}

// Define returns a chore, whose pieces this worker does from now on.
func (c *Crew) Define(cfg Config) *Chore {
	ch := &Chore{
		Config: cfg, crew: c, gate: pace.NewGate(pace.Config{Limits: cfg.Each}),
		underWay: map[string]int{}, resting: map[string]time.Time{}, freed: make(chan struct{}),
	}
	if c != nil {
		c.chores.Store(cfg.Name, ch)
	}
	return ch
}

// Go waits until some worker has room, and starts a piece there. Unless it returns an error, it calls done once the piece
// has ended or has been given up. The end of ctx stops the piece.
func (ch *Chore) Go(ctx context.Context, piece []byte, done func(result []byte, _ error)) error {
	for ctx.Err() == nil {
		worker, freed := ch.choose()
		if freed == nil {
			go func() {
				defer ch.release(worker)
				done(ch.runOn(ctx, worker, piece))
			}()
			return nil
		}
		select {
		case <-freed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// choose takes a place at the worker with the least under way, or returns what to wait for if none has room.
func (ch *Chore) choose() (worker string, freed <-chan struct{}) {
	others := ch.crew.others()
	ch.mu.Lock()
	defer ch.mu.Unlock()
	equals := 1
	for _, other := range others {
		if since, failed := ch.resting[other]; failed && time.Since(since) < restFor {
			continue
		}
		switch n, least := ch.underWay[other], ch.underWay[worker]; {
		case n < least:
			worker, equals = other, 1
		case n == least:
			if equals++; rand.N(equals) == 0 {
				worker = other
			}
		}
	}
	// One more than a gate's ceiling keeps some waiting there, which is what widens it.
	if ch.total >= ch.AtOnce || float64(ch.underWay[worker]) > ch.Each.Ceiling {
		return "", ch.freed
	}
	ch.underWay[worker]++
	ch.total++
	return worker, nil
}

func (ch *Chore) release(worker string) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	ch.underWay[worker]--
	ch.total--
	close(ch.freed)
	ch.freed = make(chan struct{})
}

func (c *Crew) others() (names []string) {
	if c == nil {
		return nil
	}
	for _, name := range c.workers() {
		if name != c.peers.Name() {
			names = append(names, name)
		}
	}
	return names
}

func (ch *Chore) run(ctx context.Context, piece []byte) ([]byte, error) {
	turn, err := ch.gate.Enter(ctx)
	if err != nil {
		return nil, err
	}
	defer turn.Leave()
	return ch.Do(ctx, piece)
}

// runOn gives a piece to no second worker, since it may be what brought the first one down.
func (ch *Chore) runOn(ctx context.Context, worker string, piece []byte) ([]byte, error) {
	if worker == "" {
		return ch.run(ctx, piece)
	}
	reply, err := ch.crew.peers.Call(ctx, worker, peer.Chore, wire.Bytes(wire.Bytes(nil, ch.Name), piece))
	r := wire.NewReader(reply)
	failed, result := r.Bool(), r.Bytes()
	if err == nil {
		err = r.Close()
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil:
		ch.mu.Lock()
		defer ch.mu.Unlock()
		ch.resting[worker] = time.Now()
		return nil, fmt.Errorf("%w: %s: %w", ErrCutOff, worker, err)
	case failed:
		return nil, fmt.Errorf("on %s: %s", worker, result)
	}
	return result, nil
}

// ErrCutOff means that a piece's worker has stopped or can't be reached, which says nothing about the piece.
var ErrCutOff = errors.New("a worker didn't finish its piece of a chore")

func (c *Crew) answer(req *peer.Request) error {
	r := wire.NewReader(req.Body)
	name, piece := r.Text(), r.Bytes()
	if err := r.Close(); err != nil {
		return err
	}
	ch, defined := c.chores.Load(name)
	if !defined {
		return fmt.Errorf("it hasn't started the chore %q", name)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer context.AfterFunc(req.Context(), cancel)()
	result, err := ch.(*Chore).run(ctx, piece)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		result = []byte(err.Error())
	}
	return req.Reply(wire.Bytes(wire.Bool(nil, err != nil), result))
}
