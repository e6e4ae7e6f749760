package pace

import (
	"container/heap"
	"encoding/binary"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/timing"
)

const (
	// A busy spell earns the line one more turn for each shareEvery that it lasted. So it keeps a part of a
	// thread when clients could fill them all. A turn must be far shorter, or turns would earn each other.
	shareEvery = 5 * time.Millisecond
	// Once a deadline is this near, the line goes on maxTurns at a time.
	pressing = timing.Hold * 2 / 3
	maxTurns = 16
)

// A Line runs goroutines below the others' priority, which Go's scheduler has no notion of. It is for short
// pieces of work that come by the thousand, and that someone waits for. A [Window] would have to leave cores
// idle to be safe. The zero value is ready to use.
//
// A thread asks the poller for work only when it has nothing else to run. So the line signals itself through
// the poller, and lets one goroutine go on each time that it hears the signal. What arrives from the network
// meanwhile waits for that one piece, and not for all of them.
type Line struct {
	mu      sync.Mutex
	waiting spots
	serving bool // a goroutine runs serve
}

// Wait returns when a thread has nothing else to run, and nobody in the line has an earlier deadline.
// The first of a crowd goes on at once.
func (l *Line) Wait(deadline time.Time) {
	l.mu.Lock()
	if !l.serving {
		l.serving = true
		l.mu.Unlock()
		go l.serve()
		return
	}
	turn := make(chan struct{})
	heap.Push(&l.waiting, spot{deadline, turn})
	l.mu.Unlock()
	<-turn
}

func (l *Line) serve() {
	// Without a descriptor every call on it fails, and nobody is kept waiting.
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	signal := os.NewFile(uintptr(fd), "signal")
	defer signal.Close()
	for served := true; served; {
		began := time.Now()
		awaitPoller(signal)
		served = l.release(min(1+int(time.Since(began)/shareEvery), maxTurns))
	}
}

func awaitPoller(signal *os.File) {
	raw, err := signal.SyscallConn()
	if err != nil {
		return
	}
	sent := false
	_ = raw.Read(func(fd uintptr) (done bool) {
		if sent {
			return true
		}
		_, err := unix.Write(int(fd), binary.NativeEndian.AppendUint64(nil, 1))
		sent = true
		return err != nil
	})
}

// release says whether anyone was waiting.
func (l *Line) release(turns int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serving = len(l.waiting) > 0
	if l.serving && time.Until(l.waiting[0].deadline) < pressing {
		turns = maxTurns
	}
	for range min(turns, len(l.waiting)) {
		close(heap.Pop(&l.waiting).(spot).turn)
	}
	return l.serving
}

type spot struct {
	deadline time.Time
	turn     chan struct{}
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
