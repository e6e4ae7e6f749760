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
