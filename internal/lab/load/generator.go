// Package load sends requests on a schedule and records how long they wait. In an open loop a wait
// counts from when the request was due, so a stall shows in every request that it delays.
package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/crew"
	"paddock/internal/base/ctxtime"

	"golang.org/x/sys/unix"
)

// maxInFlight is the usual [Generator.Outstanding].
const maxInFlight = 8192

// Unbounded is an [Generator.Outstanding] that only keeps the generator from running out of memory.
const Unbounded = 1 << 18

// Unsent is the code of a request that was over a second late when the run ended.
const Unsent = "UNSENT"

var unsent = Outcome{Err: errors.New("the run ended before the request could be sent"), Code: Unsent}

// A Request sends one request and waits for its answer. It must end within a bounded time.
type Request func() Outcome

// An Act sends any number of requests, and passes each to [Generator.Record]. It too must end within a bounded time.
type Act func(due time.Time)

// A Generator runs streams of requests, each under a class name, until it is stopped.
type Generator struct {
	// Ramp is how long the rates of [Generator.Open] take to rise to the full. Set it before any stream starts.
	Ramp time.Duration
	// Outstanding bounds one stream's requests under way, and so its connections. Requests beyond it are
	// sent late, and their waits include that. Change it before any stream starts.
	Outstanding int
	// Seed decides when the requests of open loops are due. Change it before any stream starts.
	Seed uint64

	streams atomic.Uint64
	start   time.Time
	stopped atomic.Pointer[time.Time]
	running sync.WaitGroup
	senders *crew.Crew[func()]

	mu        sync.Mutex
	recording Recording
}

// New returns a Generator whose second 0 begins at start. Streams wait for that time.
func New(start time.Time) *Generator {
	now := time.Now()
	return &Generator{
		Outstanding: maxInFlight, Seed: rand.Uint64(), senders: crew.New(func(send func()) { send() }),
		start: now.Add(start.Sub(now)), // on the monotonic clock
	}
}

// Go is group.Go on a goroutine that has sent before, and so needn't grow its stack.
func (g *Generator) Go(group *sync.WaitGroup, send func()) {
	group.Add(1)
	g.senders.Go(func() {
		defer group.Done()
		send()
	})
}

// Closed starts clients that each send a request as soon as their last one is answered.
func (g *Generator) Closed(class string, clients int, request Request) {
	g.ClosedActs(clients, g.recorded(class, request))
}

// ClosedActs is [Generator.Closed] for acts.
func (g *Generator) ClosedActs(clients int, act Act) {
	for range clients {
		g.running.Go(func() {
			for g.waitUntil(g.start) {
				act(time.Now())
			}
		})
	}
}

// Open starts requests that arrive at random, rate a second on average, however they are answered.
func (g *Generator) Open(class string, rate float64, request Request) {
	g.OpenActs(class, rate, g.recorded(class, request))
}

// OpenActs is [Generator.Open] for acts. One that could never be started counts as a failure of the class.
func (g *Generator) OpenActs(class string, rate float64, act Act) {
	if rate <= 0 {
		return
	}
	random := rand.New(rand.NewPCG(g.Seed, g.streams.Add(1)))
	g.running.Go(func() {
		g.dispatch(class, g.Go, func() (time.Duration, Act) {
			return time.Duration(random.ExpFloat64() / (rate * g.level()) * float64(time.Second)), act
		})
	})
}

// level is the share of the full rates that is due now.
func (g *Generator) level() float64 {
	const lowest = 0.02
	if g.Ramp == 0 {
		return 1
	}
	return min(max(float64(time.Since(g.start))/float64(g.Ramp), lowest), 1)
}

// Each starts n requests that are due one gap apart. The channel is closed once all are answered.
func (g *Generator) Each(class string, n int, gap time.Duration, request func(i int) Outcome) <-chan struct{} {
	return g.EachAfter(0, class, n, gap, request)
}

// EachAfter is [Generator.Each] for requests that begin no sooner than so long after the start.
func (g *Generator) EachAfter(delay time.Duration, class string, n int, gap time.Duration, request func(i int) Outcome) <-chan struct{} {
	done, next := make(chan struct{}), 0
	g.running.Go(func() {
		defer close(done)
		g.waitUntil(g.start.Add(delay))
		// The senders start each other in turn, which is too slow for a burst whose requests all wait, and would delay every other stream.
		g.dispatch(class, (*sync.WaitGroup).Go, func() (time.Duration, Act) {
			i := next
			next++
			if i == n {
				return 0, nil
			}
			return gap, func(due time.Time) { g.Record(class, due, request(i)) }
		})
	})
	return done
}

// dispatch starts the acts that next returns, each a gap after the last, until one is nil.
func (g *Generator) dispatch(class string, start func(*sync.WaitGroup, func()), next func() (time.Duration, Act)) {
	inFlight := make(chan struct{}, g.Outstanding)
	var sending sync.WaitGroup
	defer sending.Wait()

	due := g.start.Add(max(time.Since(g.start), 0))
	for gap, act := next(); act != nil; gap, act = next() {
		due = due.Add(gap)
		if !g.waitUntil(due) {
			late := g.stopped.Load().Sub(due)
			if late < 0 {
				return
			}
			if late > time.Second {
				g.Record(class, due, unsent)
				continue
			}
		}
		inFlight <- struct{}{}
		at := due
		start(&sending, func() {
			act(at)
			<-inFlight
		})
	}
}

// waitUntil reports false, perhaps early, if the generator has stopped.
func (g *Generator) waitUntil(t time.Time) bool {
	for g.stopped.Load() == nil {
		left := time.Until(t)
		if left <= 0 {
			return true
		}
		Pause(min(left, 50*time.Millisecond))
	}
	return false
}

// Pause holds its thread for d. The runtime's timers can be a millisecond late, which would count as the server's time.
func Pause(d time.Duration) {
	for end := time.Now().Add(d); d > 0; d = time.Until(end) {
		pause := unix.NsecToTimeval(int64(d))
		_, _ = unix.Select(0, nil, nil, nil, &pause) // a signal may end it early
	}
}

func (g *Generator) recorded(class string, request Request) Act {
	return func(due time.Time) { g.Record(class, due, request()) }
}

// Record files a request that has just ended.
func (g *Generator) Record(class string, due time.Time, o Outcome) {
	wait := time.Since(due)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.recording.add(class, due.Sub(g.start), wait, o)
}

// Window is [Recording.Window] for the answers so far.
func (g *Generator) Window(from, to int, classes ...string) Second {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.recording.Window(from, to, classes...)
}

// Second returns the number of the current second.
func (g *Generator) Second() int { return int(max(time.Since(g.start), 0) / time.Second) }

// Await returns when the numbered second begins, or ctx ends.
func (g *Generator) Await(ctx context.Context, second int) {
	ctxtime.Sleep(ctx, time.Until(g.start.Add(time.Duration(second)*time.Second)))
}

// Stop ends the streams, waits for the answers that are outstanding, and returns the recording.
// It may be called again.
func (g *Generator) Stop() *Recording {
	g.stopped.CompareAndSwap(nil, new(time.Now()))
	g.running.Wait()
	return &g.recording
}
