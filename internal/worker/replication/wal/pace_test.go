package wal

import (
	"testing"
	"time"
)

func TestOnlyABusyLogWaitsToSync(t *testing.T) {
	const syncTime = 300 * time.Microsecond
	pace, now, entries := newPacer(8), time.Unix(0, 0), 0.0
	for _, load := range []struct {
		perSecond float64
		wait      time.Duration
	}{{500, 0}, {15_000, 0}, {30_000, busyGap - syncTime}, {5000, 0}} {
		for start := now; now.Sub(start) < time.Second; {
			wait := pace.delay(now, uint64(entries))
			if now.Sub(start) > 3*rateWindow && wait != load.wait {
				t.Fatalf("at %v entries a second, an fsync waits %v, want %v", load.perSecond, wait, load.wait)
			}
			now, entries = now.Add(wait+syncTime), entries+load.perSecond*(wait+syncTime).Seconds()
		}
	}
}
