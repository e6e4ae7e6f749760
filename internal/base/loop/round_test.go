//go:build linux

package loop

import (
	"testing"
	"time"
)

func TestARoundIsCutShortUnlessTheLoopIsBehind(t *testing.T) {
	t.Parallel()
	const now = time.Second
	for waited, want := range map[time.Duration]bool{0: true, roundLength: true, behindAfter: false} {
		l := &loop{poller: new(poller)}
		l.jobs.push(NewTask(nil), now-waited)
		l.jobs.push(NewTask(nil), now-waited)
		l.next(now)
		l.cutRound(now)
		if ended := l.next(now) == l.poller; ended != want {
			t.Errorf("with a job that has waited %v, that the round ends is %t", waited, ended)
		}
	}
}

func TestAJobThatGoesFirstIsAnsweredBeforeTheOthersStart(t *testing.T) {
	l, now := &loop{poller: new(poller)}, time.Second
	ordinary, first, write := NewTask(nil), NewTask(nil), NewTask(nil)
	l.jobs.push(ordinary, now)
	l.putFirst(first, now)
	l.deferred = append(l.deferred, write)
	for i, want := range []Job{first, write, ordinary} {
		if l.next(now) != want {
			t.Fatalf("step %d ran out of order", i)
		}
	}
}

func TestAFloodOfJobsThatGoFirstStarvesNothing(t *testing.T) {
	l, now := &loop{poller: new(poller)}, time.Second
	ordinary := NewTask(nil)
	l.jobs.push(ordinary, now)
	for range 100 * maxAhead {
		l.putFirst(NewTask(nil), now)
	}
	for range maxAhead {
		l.next(now)
	}
	if l.next(now) != ordinary {
		t.Error("the ordinary job still waits")
	}
	if l.next(now+2*roundLength) != l.poller {
		t.Error("the sockets still wait")
	}
}
