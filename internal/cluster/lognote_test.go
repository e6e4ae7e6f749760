package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type fakeLog struct {
	Log
	busy atomic.Bool
}

func (l *fakeLog) Grow(context.Context) (uint64, error) { return 1, nil }
func (l *fakeLog) Idle() bool                           { return !l.busy.Load() }

func TestOnlyAWorkerWithNoReplicasRestsBetweenPaidNotes(t *testing.T) {
	for paid, idle := range map[bool]int32{true: 30, false: 720} {
		synctest.Test(t, func(t *testing.T) {
			var notes atomic.Int32
			var failing atomic.Bool
			var running sync.WaitGroup
			defer running.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			log := new(fakeLog)
			running.Go(func() { keepNoting(ctx, log, paid, func(uint64) bool { return notes.Add(1) > 0 && !failing.Load() }) })
			time.Sleep(time.Second)
			expect := func(what string, during time.Duration, least, most int32) {
				notes.Store(0)
				time.Sleep(during)
				if n := notes.Load(); n < least || n > most {
					t.Errorf("with paid = %v, %s has %d notes", paid, what, n)
				}
			}
			expect("an idle hour", time.Hour, idle, idle)
			if log.busy.Store(true); paid {
				expect("the moment after the first replica", idleLookEvery+time.Millisecond, 1, 1)
			}
			expect("an hour with a replica", time.Hour, 720, 720)
			log.busy.Store(false)
			failing.Store(true)
			expect("an hour in which the last replica's end can't be noted", time.Hour, 720, 720)
		})
	}
}
