package lifecycle

import (
	"slices"
	"sync/atomic"

	"paddock/internal/base/fault"
)

// A Machine is the life of one tenure. It begins as [Opening].
//
// [Machine.State], [Machine.Admit] and [Visit.Exit] are all that a request calls, and any goroutine may call them at any
// time. The other calls, and those of its jobs, come one at a time.
type Machine struct {
	// Free is called once, when the tenure has closed and nothing needs its data any more (J6). It must not call the machine.
	Free func()

	state   atomic.Uint64
	queues  [locks][]*Job // the first in each holds the lock, and the others wait in order
	readers int           // that have retained the data
	freed   bool
}

// A lock is held by one job at a time. Jobs take them in this order, so none waits for another in a circle.
type lock uint8

const (
	moveLock lock = iota // for all of a move
	logLock              // to append a record without the write turn, or to keep others from doing so (J1)
	headLock             // to store or publish a checkpoint (J2)
	dataLock             // to read the data, or to change the settings without it
	locks
)

// State returns the state at this moment.
func (m *Machine) State() State { return State(m.state.Load()) }

// A Visit counts one request, or one piece of work in the background. The zero value counts nothing.
type Visit struct {
	machine *Machine
	class   Class
}

// Admit counts a request until its visit's Exit. If wait is set, the tenant has just been found idle, and the
// request must not begin before a job of the kind [Admission] has succeeded (J3).
func (m *Machine) Admit(c Class) (_ Visit, wait bool) {
	s := State(m.state.Add(uint64(c)))
	return Visit{m, c}, (c == Operation || c == Poll) && s.Reason() == Idleness && !fault.Off(fault.J3Admission)
}

// Exit ends the count. A second call does nothing.
func (t *Visit) Exit() {
	if t.machine != nil {
		t.machine.state.Add(-uint64(t.class))
		*t = Visit{}
	}
}

// Retain keeps the data readable until Release, even if the tenant leaves meanwhile. It fails if the tenure has closed.
func (m *Machine) Retain() error {
	if m.State().Phase() == Closed {
		return ErrClosed
	}
	m.readers++
	return nil
}

// Release undoes a Retain that succeeded.
func (m *Machine) Release() {
	m.readers--
	m.freeIfUnused()
}

// Close says that the tenure has ended. Jobs that wait are woken, and fail. It may be called again.
func (m *Machine) Close() {
	if State(m.state.Or(uint64(closed)))&closed != 0 {
		return
	}
	for _, queue := range m.queues {
		for _, j := range queue {
			j.rouse()
		}
	}
	m.freeIfUnused()
}

func (m *Machine) freeIfUnused() {
	used := m.readers > 0 || len(m.queues[headLock]) > 0 || len(m.queues[dataLock]) > 0
	if m.State().Phase() == Closed && !m.freed && (!used || fault.Off(fault.J6)) {
		m.freed = true
		m.Free()
	}
}

// drain enters that phase. Only the holder of the log's lock does, so a tenant has one reason at a time.
// For idleness it looks and enters in one step: so either it sees an operation, or that sees it (J3).
func (m *Machine) drain(r Reason) error {
	for {
		s := m.State()
		if r == Idleness && !s.Quiet() && !fault.Off(fault.J3Count) {
			return ErrInUse
		}
		if m.state.CompareAndSwap(uint64(s), uint64(s|State(r))) {
			return nil
		}
	}
}

// take queues the job for a lock, unless it has done so before, and says whether it holds it.
func (m *Machine) take(l lock, j *Job) bool {
	if l == logLock && j.kind == Append && fault.Off(fault.J1Append) || l == headLock && fault.Off(fault.J2) {
		return true
	}
	if !j.queued[l] {
		j.queued[l], m.queues[l] = true, append(m.queues[l], j)
	}
	if m.queues[l][0] != j {
		return false
	}
	if l == moveLock {
		m.state.Or(uint64(moving))
	}
	return true
}

// unlock gives up a lock, or the job's place in its queue.
func (m *Machine) unlock(l lock, j *Job) {
	if !j.queued[l] {
		return
	}
	i := slices.Index(m.queues[l], j)
	j.queued[l], m.queues[l] = false, slices.Delete(m.queues[l], i, i+1)
	if i > 0 {
		return
	}
	if l == moveLock {
		m.state.And(^uint64(moving))
	}
	if len(m.queues[l]) > 0 {
		m.queues[l][0].rouse()
	}
}
