//go:build linux

package loop

import (
	"testing"
	"time"
)

// jobsInARound counts those that start 100 µs apart before the sockets are looked at. The first has waited so long.
func jobsInARound(a *agenda, waited time.Duration, hurried bool) (jobs int) {
	now := time.Second
	for range 100 {
		a.jobs.push(NewTask(nil), now-waited)
	}
	for ; a.next(now, false) != lookAround; jobs++ {
		if now += 100 * time.Microsecond; hurried {
			a.cutRound(now)
		}
	}
	return jobs
}

func TestARoundGrowsWithTheQueueAndWithTheLoad(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		shortest, waited time.Duration
		hurried          bool
		jobs             int
	}{
		"no queue":                    {jobs: 2},
		"a short queue":               {waited: 500 * time.Microsecond, jobs: 3},
		"a long queue":                {waited: time.Second, jobs: 11},
		"few cores to spare":          {shortest: tightRound, jobs: 6},
		"a commit":                    {waited: tightRound, hurried: true, jobs: 1},
		"a commit behind others":      {waited: behindAfter, hurried: true, jobs: 6},
		"a commit and no spare cores": {shortest: tightRound, hurried: true, jobs: 6},
	} {
		if jobs := jobsInARound(&agenda{shortestRound: c.shortest}, c.waited, c.hurried); jobs != c.jobs {
			t.Errorf("with %s, a round has %d jobs, want %d", name, jobs, c.jobs)
		}
	}
}

func TestAJobThatGoesFirstIsAnsweredBeforeTheOthersStart(t *testing.T) {
	a, now := new(agenda), time.Second
	ordinary, first, write := NewTask(nil), NewTask(nil), NewTask(nil)
	a.jobs.push(ordinary, now)
	a.putFirst(first, now)
	a.deferred = append(a.deferred, write)
	for i, want := range []Job{first, write, ordinary} {
		if a.next(now, false) != want {
			t.Fatalf("step %d ran out of order", i)
		}
	}
}

func TestAFloodOfJobsThatGoFirstStarvesNothing(t *testing.T) {
	a, now := new(agenda), time.Second
	ordinary := NewTask(nil)
	a.jobs.push(ordinary, now)
	for range 100 * maxAhead {
		a.putFirst(NewTask(nil), now)
	}
	for range maxAhead {
		a.next(now, false)
	}
	if a.next(now, false) != ordinary {
		t.Error("the ordinary job still waits")
	}
	if a.next(now+2*longestRound, false) != lookAround {
		t.Error("the sockets still wait")
	}
}

func TestARoundEndsWithItsWritesThoughAnotherRunnerLooksAtTheSockets(t *testing.T) {
	a, now, write := new(agenda), time.Second, NewTask(nil)
	a.jobs.push(NewTask(nil), now)
	a.next(now, true)
	a.deferred = append(a.deferred, write)
	if a.next(now, true) != write || a.next(now, true) != nil {
		t.Error("the write was left out, or the sockets were looked at")
	}
}
