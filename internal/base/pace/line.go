package pace

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"paddock/internal/base/timing"
)

const (
	// A timer may be late by so much and lose no turn, but a stall earns no burst.
	longestCatchUp = 5 * time.Millisecond
	// The turns double for each doublesAfter that the first in line has used of a request's time, up to maxTurns.
	// Where the cores can't serve both in time, others' milliseconds give way to its seconds.
	doublesAfter = time.Second
	maxTurns     = 16
	// Whoever has only lastChance left goes on at once, however many they are.
	lastChance = time.Second
)

// A Line lets a crowd that was held up together go on a few at a time, the oldest request first. It is for turns that are
// short, but set off more work on other nodes, where a [Gate] would have nothing to count.
type Line struct {
	Gap func() time.Duration // the least time between two turns, on average

	mu      sync.Mutex
	waiting spots
	serving bool // a goroutine runs serve
}

// Do calls start when nobody in the line has an earlier deadline. The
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
	for due := time.Now().Add(l.Gap()); ; { // the first has just had its turn
		time.Sleep(time.Until(due))
		due = due.Add(max(0, time.Since(due)-longestCatchUp) + l.Gap())
		if !l.release() {
			return
		}
	}
}

// release says whether anyone was waiting.
func (l *Line) release() bool {
	turns := 1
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
