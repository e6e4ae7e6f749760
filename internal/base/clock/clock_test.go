package clock_test

import (
	"math/rand/v2"
	"slices"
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

func TestADateHoldsTheRightTimeWhateverOneClockDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		skews := []time.Duration{0, month, -month, time.Hour, -5 * time.Second}
		for seed := range uint64(300) {
			random := rand.New(rand.NewPCG(seed, 0))
			var c clock.Clock
			var skew time.Duration
			var last clock.Date
			wrong := random.IntN(3)
			for range 30 {
				if random.IntN(3) == 0 {
					skew = skews[random.IntN(len(skews))]
				}
				votes := slices.Repeat([]time.Time{time.Now()}, 4)
				votes[wrong] = votes[wrong].Add(skew)
				answers := random.IntN(4)
				c.Vote(votes[0], votes[1:1+answers]...)
				time.Sleep(time.Duration(random.Int64N(int64(time.Hour))))
				last = c.Date().After(last)
				if now := time.Now().UnixMicro(); now < last.Earliest || last.Latest < now || answers > 1 && !last.Sure() {
					t.Fatalf("seed %d: %d is dated %+v", seed, now, last)
				}
			}
		}
	})
}

func TestADriftingClockDoesNotBreakTiesForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c clock.Clock // this machine's wall clock and its monotonic one drift together
		c.Vote(time.Now(), time.Now())
		for minutes := range 120 {
			time.Sleep(time.Minute)
			c.Vote(time.Now(), time.Now().Add(time.Duration(minutes)*100*time.Millisecond))
		}
		if c.Date().Sure() {
			t.Error("two clocks that are 12 s apart give a sure date")
		}
	})
}

func TestTheRightTimeIsBetweenTheBoundsThoughOneClockIsSlightlyOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if least, most := new(clock.Clock).Between(); !least.IsZero() || !most.IsZero() {
			t.Errorf("with no vote it is between %s and %s", least, most)
		}
		for _, skew := range []time.Duration{900 * time.Millisecond, -900 * time.Millisecond, month, -month} {
			for others := 1; others <= 3; others++ {
				var c clock.Clock
				c.Vote(time.Now().Add(skew), slices.Repeat([]time.Time{time.Now()}, others)...)
				time.Sleep(time.Minute)
				if least, most := c.Between(); least.After(time.Now()) || most.Before(time.Now()) || others > 1 && most.Sub(least) > time.Second {
					t.Errorf("off by %s beside %d others, it is between %s and %s", skew, others, least, most)
				}
			}
		}
	})
}

func TestAClockThatIsSlightlyOffDatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, skew := range []time.Duration{900 * time.Millisecond, -900 * time.Millisecond, 5 * time.Millisecond} {
			for machines := 2; machines <= 5; machines++ {
				for wrong := range machines {
					var c clock.Clock
					c.Vote(time.Now(), time.Now())
					votes := slices.Repeat([]time.Time{time.Now()}, machines)
					votes[wrong] = votes[wrong].Add(skew)
					if c.Vote(votes[0], votes[1:]...); c.Date() != clock.At(time.Now().UnixMicro()) {
						t.Errorf("clock %d of %d is off by %s, and the date by %s", wrong, machines, skew, time.Until(c.Now()))
					}
				}
			}
		}
	})
}

func TestASlowAnswerMovesAClockOnlyAsFarAsItProves(t *testing.T) {
	const ms = time.Millisecond
	now := time.Now().Round(0)
	for skew, want := range map[time.Duration]time.Duration{0: 0, 900 * ms: 100 * ms, -900 * ms: -200 * ms} {
		if got := clock.Heard(now.Add(skew), now.Add(-300*ms), 100*ms, 400*ms).Sub(now); got != want {
			t.Errorf("to a clock that is off by %s, the other seems off by %s", skew, got)
		}
	}
}
