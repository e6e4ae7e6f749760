package call

import (
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/clock"
)

func TestNoOneWrongClockPutsACutoffBeforeItsMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := Cutoff(t.Context(), new(clock.Clock)); err == nil || AsRefusal(err).Code != api.Unavailable {
			t.Errorf("with only its own clock it got %v", err)
		}
		for _, skew := range []time.Duration{-time.Hour, -900 * time.Millisecond, 900 * time.Millisecond, time.Hour} {
			now := time.Now()
			for others := [][]time.Time{{now}, {now, now}, {now, now, now}}; len(others) > 0; others = others[1:] {
				var c clock.Clock
				c.Vote(now.Add(skew), others[0]...)
				if cutoff, err := Cutoff(t.Context(), &c); err != nil || cutoff < EpochAt(now) || len(others[0]) > 1 && cutoff != EpochAt(now) {
					t.Errorf("off by %s beside %d others, the cutoff is %d µs ahead: %v", skew, len(others[0]), int64(cutoff-EpochAt(now)), err)
				}
			}
		}
	})
}

func TestATokenFromAfterTheWaitIsAfterTheCutoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 50 {
			time.Sleep(137 * time.Millisecond)
			cutoff := EpochAfter(EpochAt(time.Now()), EpochAt(time.Now()))
			if Outwait(t.Context(), nil, cutoff); EpochAt(time.Now().Truncate(time.Second)) < cutoff {
				t.Fatalf("at %s a token is still refused", time.Now())
			}
		}
		began := time.Now()
		if Outwait(t.Context(), nil, EpochAt(began.Add(time.Hour))); time.Since(began) > 0 {
			t.Error("it has waited for a misdated cutoff")
		}
	})
}
