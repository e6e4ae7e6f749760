package lifecycle

import (
	"cmp"
	"errors"
	"time"

	"paddock/internal/base/fault"
)

const (
	// Grace is how long a drain lets open transactions go on, and waits for their answers.
	Grace = time.Second
	// HoldLimit is how long writes are held for a move's target that hasn't taken over.
	HoldLimit = 750 * time.Millisecond
)

var (
	// ErrClosed ends a job whose tenure has ended.
	ErrClosed = errors.New("this worker no longer writes the tenant")
	// ErrInUse ends an [IdleSleep].
	ErrInUse = errors.New("the tenant is in use again")
)

// A Kind is what a job is for.
type Kind uint8

// The kinds of job.
const (
	Load       Kind = iota // reads the data, after which the tenant serves
	Admission              // only waits until an idle tenant has gone to sleep, or has stayed
	Append                 // appends a record without the write turn
	Checkpoint             // stores and publishes everything so far
	Configure              // appends a record of settings, which a checkpoint must have whole or not at all
	Republish              // changes the head's settings without reading the data
	IdleSleep              // makes the tenant cold, unless it is in use
	Sleep                  // makes it cold
	Delete                 // leaves a tombstone that has every commit
	Purge                  // leaves a tombstone without reading the data
	Move                   // has another worker take the tenant over
)

// A Step is what a job's caller must do next.
type Step uint8

// The steps. Those that end by a time say so, and [Job.Deadline] gives it.
const (
	Done        Step = iota // the job is over, with [Job.Err]
	Wait                    // for the job's wake, or give up with an error
	Open                    // run a job of the kind [Load], or wait for the one that is running
	Run                     // do the job's own work
	Store                   // upload a checkpoint of everything so far
	ConfirmIdle             // fail with [ErrInUse] if SQL has come lately, or a stream is open
	// HoldWrites keeps writes and new transactions waiting, and lets those under way end and commit.
	// At the deadline it rolls them back. It can't fail.
	HoldWrites
	AwaitAnswers   // pause for a moment
	Retire         // publish the last head: a cold one, or a tombstone
	Warm           // have the move's target fetch the pages in use
	Offer          // send the target the order to take over, and don't wait
	AwaitSuccessor // wait until the offer has failed, or the deadline. It can't fail
	ResumeWrites   // undo HoldWrites. It can't fail
	AwaitOffer     // wait for the offer's outcome, which is the move's

	// The machine takes these steps itself.
	opened
	drain
	stay
	lockMove // and the others in the order of their locks
	lockLog
	lockHead
	lockData
)

// scripts are the steps of each kind. After a failure, the only one left is to resume writes that are held (J5).
//
// The bulk of a last checkpoint is stored while writes go on, so that they don't suffer if storage is slow or down.
// Warming only fills a cache, so it holds up nothing but other moves. It is safe to resume writes even if the
// target goes on to take over, since that is then an ordinary failover.
var scripts = [...]struct {
	reason Reason
	steps  []Step
}{
	Load:       {Staying, []Step{lockData, Run, opened}},
	Admission:  {Staying, []Step{lockLog}},
	Append:     {Staying, []Step{lockLog, Run}},
	Checkpoint: {Staying, []Step{Open, lockHead, Run}},
	Configure:  {Staying, []Step{lockLog, lockHead, Run}},
	Republish:  {Staying, []Step{lockLog, lockHead, lockData, Run}},
	IdleSleep:  {Idleness, []Step{lockLog, Open, lockHead, Store, drain, ConfirmIdle, HoldWrites, AwaitAnswers, Store, Retire}},
	Sleep:      {Sleeping, []Step{lockLog, Open, lockHead, Store, drain, HoldWrites, AwaitAnswers, Store, Retire}},
	Delete:     {Deletion, []Step{lockLog, Open, lockHead, Store, drain, HoldWrites, AwaitAnswers, Store, Retire}},
	Purge:      {Deletion, []Step{lockLog, lockHead, drain, Retire}},
	Move:       {Handover, []Step{lockMove, Open, Warm, lockLog, drain, HoldWrites, AwaitAnswers, Offer, AwaitSuccessor, ResumeWrites, stay, AwaitOffer}},
}

// A Job is one piece of work on its way through its steps. Its caller must go on until [Done].
type Job struct {
	machine  *Machine
	kind     Kind
	wake     func()
	todo     []Step
	last     Step // that the caller was given
	err      error
	deadline time.Duration
	queued   [locks]bool

	waiting bool // and wake hasn't been called for that
	drains  bool
	holds   bool // the tenant's writes
	offered bool // so the move may succeed, although the tenure has closed
}

// Begin returns a job that has taken no step. wake is called at most once for each [Wait], and must not call the machine.
func (m *Machine) Begin(kind Kind, wake func()) *Job {
	return &Job{machine: m, kind: kind, wake: wake, todo: scripts[kind].steps}
}

// Err returns why a job that is done has failed, or nil.
func (j *Job) Err() error { return j.err }

// Deadline returns when the present step must end, by the clock that is given to Next.
func (j *Job) Deadline() time.Duration { return j.deadline }

// Next takes the outcome of the last step, and returns the next.
func (j *Job) Next(now time.Duration, outcome error) Step {
	j.waiting, j.err = false, cmp.Or(j.err, outcome)
	if j.last == Retire && outcome == nil {
		j.holds = false // whoever closes the data ends the writes that wait
		j.machine.Close()
	}
	j.last = j.advance(now)
	return j.last
}

func (j *Job) advance(now time.Duration) Step {
	for j.err == nil && len(j.todo) > 0 {
		step, s := j.todo[0], j.machine.State()
		switch {
		case s.Phase() == Closed && !j.offered:
			j.err = ErrClosed
			continue
		case step >= lockMove && !j.machine.take(lock(step-lockMove), j):
			j.waiting = true
			return Wait
		case step == AwaitAnswers && s.Count(Transaction) > 0 && now < j.deadline && !fault.Off(fault.J4Answers):
			return step
		}
		if j.todo = j.todo[1:]; j.enter(step, now) {
			return step
		}
	}
	if j.holds && !fault.Off(fault.J5) {
		j.holds = false
		return ResumeWrites
	}
	j.endDrain()
	for l := range locks {
		j.machine.unlock(l, j)
	}
	j.machine.freeIfUnused()
	return Done
}

// enter does the machine's part of a step, and says whether the caller has one.
func (j *Job) enter(step Step, now time.Duration) bool {
	m := j.machine
	switch step {
	case Open:
		return m.State()&loaded == 0
	case opened:
		m.state.Or(uint64(loaded))
	case drain:
		j.err = m.drain(scripts[j.kind].reason)
		j.drains = j.err == nil
	case HoldWrites:
		j.holds, j.deadline = !fault.Off(fault.J1Hold), now+Grace
		return j.holds
	case AwaitAnswers: // none is left, or the time is up
		return false
	case Offer:
		j.offered, j.deadline = true, now+HoldLimit
	case ResumeWrites:
		j.holds = false
	case stay:
		j.endDrain()
	default:
	}
	return step < opened
}

func (j *Job) endDrain() {
	if j.drains {
		j.drains = false
		j.machine.state.And(^uint64(reasonBits))
	}
}

func (j *Job) rouse() {
	if j.waiting {
		j.waiting = false
		j.wake()
	}
}
