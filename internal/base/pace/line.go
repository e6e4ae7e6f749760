package pace

import (
	"container/heap"
	"context"
	"os"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/timing"
)

const (
	// A busy spell earns the line one more turn for each shareEvery that it lasted. So it keeps a part of a
	// thread when clients could fill them all. A turn must be far shorter, or turns would earn each other.
	shareEvery = 5 * time.Millisecond
	// While more than fewRunnable goroutines wait for any thread, the line looks again every helpFor.
	fewRunnable = 1
	helpFor     = 100 * time.Microsecond
	// Each thread that has nothing to run gets turnsPerSpare more, since it may be slow to wake for the next.
	turnsPerSpare = 2
	// The turns double for each doublesAfter that the first in line has used of a request's time, up to maxTurns.
	// Where the cores can't serve both in time, others' milliseconds give way to its seconds.
	doublesAfter = time.Second
	maxTurns     = 16
	// Whoever has only lastChance left goes on at once, however many they are.
	lastChance = time.Second
)

// A Line runs goroutines below the others' priority, which Go's scheduler has no notion of. It is for short
// pieces of work that come by the thousand, and that someone waits for. A [Window] would have to leave cores
// idle to be safe. The zero value is ready to use.
//
// A thread asks the poller for work only when it has nothing else to run. So the line signals itself through
// the poller, and lets one goroutine go on each time that it hears the signal. What arrives from the network
// meanwhile waits for that one piece, and not for all of them.
type Line struct {
	// Gap, if set, returns the least time between two turns, on average. It is for turns that are
	// short, but set off more work elsewhere.
	Gap func() time.Duration

	mu      sync.Mutex
	waiting spots
	serving bool // a goroutine runs serve
}

// Do calls start when a thread has nothing else to run, and nobody in the line has an earlier deadline. The
// first of a crowd starts at once. start must not block, and says whether its turn was still of use.
func (l *Line) Do(deadline time.Time, start func() (used bool)) {
	if time.Until(deadline) < lastChance {
		start()
		return
	}
	l.mu.Lock()
	first := !l.serving
	if !first {
		heap.Push(&l.waiting, spot{deadline, start})
	}
	l.serving = true
	l.mu.Unlock()
	if first {
		go l.serve()
		start()
	}
}

// Wait returns at the caller's turn, or when ctx ends.
func (l *Line) Wait(ctx context.Context, deadline time.Time) {
	turn := make(chan struct{})
	l.Do(deadline, func() bool {
		close(turn)
		return ctx.Err() == nil
	})
	select {
	case <-turn:
	case <-ctx.Done():
	}
}

func (l *Line) serve() {
	// Without a descriptor every call on it fails, and nobody is kept waiting.
	fd, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	timer := os.NewFile(uintptr(fd), "timer")
	defer timer.Close()
	for due := time.Now(); ; {
		if l.Gap != nil {
			time.Sleep(time.Until(due))
			due = due.Add(max(0, time.Since(due)-shareEvery) + l.Gap()) // a timer may be late, but a stall earns no burst
		}
		began := time.Now()
		awaitPoller(timer, time.Nanosecond)
		// A thread asks the poller before it looks at the others' queues. A pause lets it go and help them.
		spare := spareThreads()
		for spare < -fewRunnable && time.Since(began) < shareEvery {
			awaitPoller(timer, helpFor)
			spare = spareThreads()
		}
		turns := 1 + int(time.Since(began)/shareEvery)
		if l.Gap == nil {
			turns += turnsPerSpare * max(spare, 0)
		}
		if !l.release(min(turns, maxTurns)) {
			return
		}
	}
}

// spareThreads returns how many threads have no goroutine to run, or else minus how many goroutines have no thread.
func spareThreads() int {
	samples := []metrics.Sample{
		{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64()) - int(samples[1].Value.Uint64()) - int(samples[2].Value.Uint64())
}

// awaitPoller returns when a thread asks the poller, after so long. Go's own timers would fire on a busy thread
// too, and on an idle one only after a whole millisecond.
func awaitPoller(timer *os.File, after time.Duration) {
	raw, err := timer.SyscallConn()
	if err != nil {
		return
	}
	set := false
	_ = raw.Read(func(fd uintptr) (done bool) {
		if set {
			return true
		}
		set = true
		return unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil) != nil
	})
}

// release says whether anyone was waiting.
func (l *Line) release(turns int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serving = len(l.waiting) > 0
	if l.serving {
		waited := min(max(timing.Hold-time.Until(l.waiting[0].deadline), 0), timing.Hold)
		turns = min(turns<<(waited/doublesAfter), maxTurns)
	}
	for len(l.waiting) > 0 && (turns > 0 || time.Until(l.waiting[0].deadline) < lastChance) {
		s := heap.Pop(&l.waiting).(spot)
		l.mu.Unlock()
		if s.start() {
			turns--
		}
		l.mu.Lock()
	}
	return l.serving
}

type spot struct {
	deadline time.Time
	start    func() (used bool)
}

// spots is a heap, with the earliest first.
type spots []spot

func (s *spots) Len() int           { return len(*s) }
func (s *spots) Less(a, b int) bool { return (*s)[a].deadline.Before((*s)[b].deadline) }
func (s *spots) Swap(a, b int)      { (*s)[a], (*s)[b] = (*s)[b], (*s)[a] }
func (s *spots) Push(p any)         { *s = append(*s, p.(spot)) }

func (s *spots) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
