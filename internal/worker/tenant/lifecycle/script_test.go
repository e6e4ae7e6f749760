package lifecycle

import (
	"errors"
	"slices"
	"testing"
	"time"
)

var errFault = errors.New("a step has failed")

// A rig is a machine with a clock that the test moves.
type rig struct {
	*testing.T
	Machine
	now   time.Duration
	frees int
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t}
	r.Free = func() { r.frees++ }
	return r
}

func serving(t *testing.T) *rig {
	r := newRig(t)
	r.begin(Load).takes(Run, Done)
	r.is(Serving)
	return r
}

func (r *rig) is(want Phase) {
	r.Helper()
	if got := r.State().Phase(); got != want {
		r.Fatalf("the phase is %d, want %d", got, want)
	}
}

type scripted struct {
	*Job
	rig   *rig
	wakes int
}

func (r *rig) begin(kind Kind) *scripted {
	j := &scripted{rig: r}
	j.Job = r.Begin(kind, func() { j.wakes++ })
	return j
}

// takes says that the last step has succeeded, and so has each of these but the last.
func (j *scripted) takes(steps ...Step) *scripted {
	j.rig.Helper()
	for _, want := range steps {
		j.after(nil, want)
	}
	return j
}

func (j *scripted) after(outcome error, want Step) *scripted {
	j.rig.Helper()
	if got := j.Next(j.rig.now, outcome); got != want {
		j.rig.Fatalf("the next step is %d, want %d", got, want)
	}
	return j
}

func (j *scripted) endedWith(want error) {
	j.rig.Helper()
	if !errors.Is(j.Err(), want) {
		j.rig.Fatalf("the job ended with %v, want %v", j.Err(), want)
	}
}

func TestASleepOpensStoresDrainsAndCloses(t *testing.T) {
	r := newRig(t)
	sleep := r.begin(Sleep).takes(Open)
	r.is(Opening)
	r.begin(Load).takes(Run, Done)
	sleep.takes(Store)
	r.is(Serving)
	sleep.takes(HoldWrites)
	r.is(Draining)
	if s := r.State(); s.Reason() != Sleeping || s.Delegates() {
		t.Errorf("the state is %b", s)
	}
	sleep.takes(Store, Retire, Done).endedWith(nil)
	if r.is(Closed); r.frees != 1 {
		t.Errorf("its data was freed %d times", r.frees)
	}
}

func TestOnlyAPollLetsATenantFallAsleep(t *testing.T) {
	for _, class := range []Class{Statement, Transaction, Operation} {
		r := serving(t)
		sleep := r.begin(IdleSleep).takes(Store)
		visit, _ := r.Admit(class)
		sleep.takes(Done).endedWith(ErrInUse)
		r.is(Serving)
		visit.Exit()
		visit.Exit()
		r.Admit(Poll)
		r.begin(IdleSleep).takes(Store, ConfirmIdle)
	}
}

func TestAnOperationThatComesJustTooLateWaitsForTheSleep(t *testing.T) {
	for outcome, want := range map[error]error{nil: ErrClosed, errFault: nil} {
		r := serving(t)
		sleep := r.begin(IdleSleep).takes(Store, ConfirmIdle, HoldWrites)
		if _, wait := r.Admit(Statement); wait {
			t.Error("SQL must wait")
		}
		if _, wait := r.Admit(Operation); !wait {
			t.Fatal("the operation may begin")
		}
		admission := r.begin(Admission).takes(Wait)
		if sleep.takes(Store, Retire); outcome == nil {
			sleep.takes(Done)
		} else {
			sleep.after(outcome, ResumeWrites).takes(Done)
		}
		if admission.takes(Done).endedWith(want); admission.wakes != 1 {
			t.Errorf("it was woken %d times", admission.wakes)
		}
	}
}

func TestADrainWaitsForATransactionsAnswerUntilItsGraceEnds(t *testing.T) {
	for _, answered := range []bool{false, true} {
		r := serving(t)
		visit, _ := r.Admit(Transaction)
		r.Admit(Statement) // which may be held
		move := r.begin(Move).takes(Warm, HoldWrites, AwaitAnswers)
		r.now += Grace - 1
		if move.takes(AwaitAnswers); answered {
			visit.Exit()
		} else {
			r.now++
		}
		move.takes(Offer)
	}
}

func TestWarmingHoldsUpOnlyOtherMoves(t *testing.T) {
	r := serving(t)
	move := r.begin(Move).takes(Warm)
	second := r.begin(Move).takes(Wait)
	r.begin(Configure).takes(Run, Done)
	r.begin(IdleSleep).takes(Store, Done).endedWith(ErrInUse)
	r.begin(Sleep).takes(Store, HoldWrites, Store, Retire, Done)
	move.takes(Done).endedWith(ErrClosed)
	second.takes(Done).endedWith(ErrClosed)
}

func TestAMoveResumesWritesForATargetThatIsLateAndMayStillSucceed(t *testing.T) {
	r := serving(t)
	move := r.begin(Move).takes(Warm, HoldWrites, Offer, AwaitSuccessor)
	if move.Deadline() != HoldLimit {
		t.Errorf("writes are held for %v", move.Deadline())
	}
	r.begin(Checkpoint).takes(Run, Done)
	move.takes(ResumeWrites, AwaitOffer)
	if r.is(Serving); r.State().Delegates() {
		t.Error("the tenure may end at any moment, and leaves answers to others")
	}
	r.Close()
	move.takes(Done).endedWith(nil)
}

func TestATenantThatCannotOpenIsPurged(t *testing.T) {
	r := newRig(t)
	r.begin(Load).takes(Run).after(errFault, Done)
	r.begin(Delete).takes(Open).after(errFault, Done).endedWith(errFault)
	r.begin(Purge).takes(Retire).after(errFault, Done)
	r.is(Opening)
	r.begin(Purge).takes(Retire, Done)
	r.is(Closed)
}

func TestJobsTakeALockInTheirOrderAndMayGiveUp(t *testing.T) {
	r := serving(t)
	jobs := []*scripted{r.begin(Append).takes(Run), r.begin(Sleep).takes(Wait), r.begin(Configure).takes(Wait), r.begin(Append).takes(Wait)}
	jobs[1].after(errFault, Done)
	jobs[0].takes(Done)
	if woken := slices.IndexFunc(jobs, func(j *scripted) bool { return j.wakes > 0 }); woken != 2 || jobs[3].wakes > 0 {
		t.Fatalf("job %d was woken", woken)
	}
	jobs[2].takes(Run, Done)
	jobs[3].takes(Run, Done)
}

func TestNoNumberOfRequestsChangesThePhase(t *testing.T) {
	r := serving(t)
	for range 1<<countWidth + 1 {
		r.Admit(Operation)
	}
	r.is(Serving)
}
