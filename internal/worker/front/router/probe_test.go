package router

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestProberAsksASlowWorkerLessOften(t *testing.T) {
	for delay, want := range map[time.Duration]int64{time.Millisecond: 34, 500 * time.Millisecond: 7, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			var pings atomic.Int64
			p := prober{ping: func(string) bool { pings.Add(1); time.Sleep(delay); return true }, latest: map[string]*probe{}}
			for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(watchEvery) {
				if answered, prompt := p.ask("b"); answered == p.silent("b") || prompt != (delay < probeWait) {
					t.Fatalf("with a delay of %v: answered %v, prompt %v, silent %v", delay, answered, prompt, p.silent("b"))
				}
			}
			if pings.Load() != want {
				t.Errorf("with a delay of %v: %d pings in 10 s, want %d", delay, pings.Load(), want)
			}
			time.Sleep(delay)
		})
	}
}
