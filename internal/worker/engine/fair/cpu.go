package fair

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Quantum is how long work runs before it lets other work run.
	Quantum = 2 * time.Millisecond
	// stall is how long all slots may go unreturned before a tenant that has none goes ahead anyway.
	// Their holders are then waiting for storage, or inside one call that can't be interrupted.
	stall = 2 * Quantum
)

// A CPU confines long work to some of the cores, so that the rest are free for short requests, the
// network and heartbeats. Tenants with work waiting get a quantum each in turn.
type CPU struct {
	slots int
	only  bool // there is no other core

	mu     sync.Mutex
	free   int      // below zero while tenants have gone ahead
	turns  []*Share // those with work waiting, next first
	moved  bool     // a slot changed hands since the watchdog last looked
	dog    *time.Timer
	dogSet bool
}

// A Share is one tenant's standing with a CPU. The zero value is ready to use.
type Share struct {
	running atomic.Int32 // tasks, with a slot or not

	slots   int // guarded by the CPU's mutex, like the next
	waiting []chan struct{}
}

// NewCPU returns a CPU that gives long work half of the cores.
func NewCPU(cores int) *CPU {
	slots := max(1, cores/2)
	return &CPU{slots: slots, free: slots, only: cores == 1}
}

// A Task is one request's use of a CPU.
type Task struct {
	cpu     *CPU
	share   *Share
	hasSlot bool
	since   time.Duration // when its quantum began, on the caller's clock
}

// Start begins a task at time now. Its first quantum needs no slot, and so never waits, unless
// crowded is set and the tenant is already running as many tasks as there are slots.
func (c *CPU) Start(share *Share, now time.Duration, crowded bool) Task {
	t := Task{cpu: c, share: share, since: now}
	if int(share.running.Add(1)) > c.slots && crowded {
		t.acquire()
	}
	return t
}

// Due says whether the task has used its quantum.
func (t *Task) Due(now time.Duration) bool { return now-t.since >= Quantum }

// Yield waits for the task's next quantum. clock tells the time after that.
func (t *Task) Yield(clock func() time.Duration) {
	if t.cpu.only {
		// Go polls the network promptly only when it has nothing to run.
		time.Sleep(100 * time.Microsecond)
	} else {
		runtime.Gosched()
	}
	t.acquire()
	t.since = clock()
}

// acquire queues for a slot, and only then gives up the one it has, so that a tenant with a single
// task keeps its place in the round.
func (t *Task) acquire() {
	c, s, granted := t.cpu, t.share, make(chan struct{})
	c.mu.Lock()
	if s.waiting = append(s.waiting, granted); len(s.waiting) == 1 {
		c.turns = append(c.turns, s)
	}
	t.release()
	if len(c.turns) > 0 && !c.dogSet {
		c.setDog()
	}
	c.mu.Unlock()
	<-granted
	t.hasSlot = true
}

// Pause gives up the task's slot, before it waits for something else.
func (t *Task) Pause() {
	if t.hasSlot {
		t.cpu.mu.Lock()
		defer t.cpu.mu.Unlock()
		t.release()
	}
}

// End ends the task.
func (t *Task) End() {
	t.Pause()
	t.share.running.Add(-1)
}

func (t *Task) release() {
	c := t.cpu
	if t.hasSlot {
		t.hasSlot = false
		t.share.slots--
		c.free++
	}
	for c.free > 0 && len(c.turns) > 0 {
		c.grant(0)
	}
}

// grant gives a slot to the tenant at a place in the round, and moves it to the end.
func (c *CPU) grant(place int) {
	s := c.turns[place]
	c.turns = slices.Delete(c.turns, place, place+1)
	close(s.waiting[0])
	if s.waiting = s.waiting[1:]; len(s.waiting) > 0 {
		c.turns = append(c.turns, s)
	}
	s.slots++
	c.free--
	c.moved = true
}

func (c *CPU) setDog() {
	if c.dogSet, c.moved = true, false; c.dog == nil {
		c.dog = time.AfterFunc(stall, c.watch)
	} else {
		c.dog.Reset(stall)
	}
}

func (c *CPU) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := slices.IndexFunc(c.turns, func(s *Share) bool { return s.slots == 0 }); place >= 0 && !c.moved {
		c.grant(place)
	}
	if c.dogSet = false; len(c.turns) > 0 {
		c.setDog()
	}
}
