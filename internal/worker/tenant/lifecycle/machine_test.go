package lifecycle

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A runner is a job at some step.
type runner struct {
	*Job
	step   Step
	woken  bool
	stores bool // it has begun a checkpoint
	holds  bool
}

func (j *runner) atOwnStep() bool { return j.step == Run || j.step == Retire }

func (j *runner) publishes() bool {
	return j.stores || j.atOwnStep() && slices.Contains([]Kind{Checkpoint, Configure, Republish, Purge}, j.kind)
}

func (j *runner) ownsLog() bool {
	return j.holds || j.atOwnStep() && j.kind != Checkpoint && j.kind != Load
}

func (j *runner) readsData() bool { return j.step == Run && (j.kind == Load || j.kind == Republish) }

func (j *runner) advance(now time.Duration, outcome error) {
	j.holds = j.holds && j.step != ResumeWrites && (j.step != Retire || outcome != nil)
	j.woken = false
	j.step = j.Next(now, outcome)
	j.stores, j.holds = j.stores || j.step == Store, j.holds || j.step == HoldWrites
}

func TestAnyJobsInAnyOrderKeepTheRulesAndEnd(t *testing.T) {
	for seed := range uint64(3000) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		var jobs []*runner
		var visits []Visit
		readers := 0
		count := func(does func(*runner) bool) int {
			return len(slices.DeleteFunc(slices.Clone(jobs), func(j *runner) bool { return !does(j) }))
		}
		advance := func(j *runner) {
			var outcome error
			canFail := !slices.Contains([]Step{HoldWrites, Offer, AwaitSuccessor, ResumeWrites}, j.step)
			if j.step == Wait && !j.woken || canFail && random.IntN(6) == 0 || j.step == Retire && random.IntN(3) > 0 {
				outcome = errFault
			}
			r.now += Grace / 4
			if j.advance(r.now, outcome); j.step == Done && j.holds {
				t.Fatalf("seed %d: a job of kind %d has left the writes held", seed, j.kind)
			}
			jobs = slices.DeleteFunc(jobs, func(j *runner) bool { return j.step == Done })
			publishers, loaders := count((*runner).publishes), count((*runner).readsData)
			if publishers > 1 || loaders > 1 || count((*runner).ownsLog) > 1 || r.frees > 0 && publishers+loaders+readers > 0 {
				t.Fatalf("seed %d: a job of kind %d has been given step %d", seed, j.kind, j.step)
			}
		}
		for range 100 {
			switch n := random.IntN(100); {
			case n < 20:
				j := &runner{woken: true, step: Wait}
				j.Job = r.Begin(Kind(random.IntN(len(scripts))), func() { j.woken = true })
				jobs = append(jobs, j)
			case n < 23:
				visit, _ := r.Admit([]Class{Poll, Statement, Transaction, Operation}[random.IntN(4)])
				visits = append(visits, visit)
			case n < 29 && len(visits) > 0:
				visits[0].Exit()
				visits = visits[1:]
			case n == 29 && r.Retain() == nil:
				readers++
			case n == 30:
				r.Close()
			case len(jobs) > 0:
				if j := jobs[random.IntN(len(jobs))]; j.step != Wait || j.woken || random.IntN(10) == 0 {
					advance(j)
				}
			}
		}
		for len(jobs) > 0 {
			i := slices.IndexFunc(jobs, func(j *runner) bool { return j.step != Wait || j.woken })
			if i < 0 {
				t.Fatalf("seed %d: %d jobs wait for ever", seed, len(jobs))
			}
			advance(jobs[i])
		}
		for i := range visits {
			visits[i].Exit()
		}
		for r.Close(); readers > 0; readers-- {
			r.Release()
		}
		if s := r.State(); !s.Quiet() || s.Reason() != Staying || r.frees != 1 {
			t.Fatalf("seed %d: it ends in state %b, and was freed %d times", seed, s, r.frees)
		}
	}
}

func TestNoOperationRunsBesideAnIdleSleep(t *testing.T) {
	r := serving(t)
	var running atomic.Int32
	var requests sync.WaitGroup
	var over atomic.Bool
	defer requests.Wait()
	defer over.Store(true)
	for range 2 {
		requests.Go(func() {
			for !over.Load() {
				visit, wait := r.Admit(Operation)
				if !wait {
					running.Add(1)
					running.Add(-1)
				}
				visit.Exit()
			}
		})
	}
	for drains := 0; drains < 1000; {
		sleep := r.begin(IdleSleep).takes(Store)
		if sleep.Next(0, nil) == Done {
			continue
		}
		if drains++; running.Load() > 0 {
			t.Fatal("an operation runs")
		}
		sleep.after(ErrInUse, Done)
	}
}

func TestARequestAllocatesNothing(t *testing.T) {
	r := serving(t)
	if n := testing.AllocsPerRun(100, func() {
		visit, _ := r.Admit(Statement)
		visit.Exit()
	}); n > 0 {
		t.Errorf("it made %v allocations", n)
	}
}

func BenchmarkAdmitAndExit(b *testing.B) {
	var m Machine
	for b.Loop() {
		visit, _ := m.Admit(Statement)
		visit.Exit()
	}
}
