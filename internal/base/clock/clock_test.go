package clock_test

import (
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/clock"
)

const month = 30 * 24 * time.Hour

func TestOneWrongClockMovesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for machines := 2; machines <= 5; machines++ {
			for wrong := range machines {
				for _, skew := range []time.Duration{month, -month, 5 * time.Second} {
					var c clock.Clock
					c.Vote(time.Now(), time.Now())
					for range 3 {
						time.Sleep(2 * time.Second)
						votes := make([]time.Time, machines)
						for i := range votes {
							votes[i] = time.Now()
						}
						votes[wrong] = votes[wrong].Add(skew)
						c.Vote(votes[0], votes[1:]...)
						if !c.Now().Equal(time.Now()) || c.Passed().After(time.Now()) || machines > 2 && c.Passed().Before(time.Now()) {
							t.Errorf("clock %d of %d is off by %s: now is %s, and %s has passed", wrong, machines, skew, c.Now(), c.Passed())
						}
					}
				}
			}
		}
	})
}

func TestAFirstVoteThatIsTiedDestroysNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, skew := range []time.Duration{month, -month} {
			var c clock.Clock
			c.Vote(time.Now().Add(skew), time.Now())
			if c.Now().Before(time.Now()) || c.Passed().After(time.Now()) {
				t.Errorf("off by %s: now is %s, and %s has passed", skew, c.Now(), c.Passed())
			}
		}
	})
}

func TestNothingPassesWithoutASecondClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c clock.Clock
		c.Vote(time.Now())
		if !c.Passed().IsZero() {
			t.Errorf("%s has passed", c.Passed())
		}
		start := time.Now()
		c.Vote(start, start)
		time.Sleep(month)
		c.Vote(time.Now())
		if c.Passed().Sub(start) > time.Minute || !c.Now().Equal(time.Now()) {
			t.Errorf("now is %s, and %s has passed", c.Now(), c.Passed())
		}
	})
}
