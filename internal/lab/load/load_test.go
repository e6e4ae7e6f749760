package load

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestQuantilesAreCloseAndNeverLow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		micros := rapid.SliceOfN(rapid.Int64Range(0, 100e6), 1, -1).Draw(t, "micros")
		q := rapid.Float64Range(0.001, 1).Draw(t, "q")
		var halves [2]Histogram
		for i, us := range micros {
			halves[i%2].Add(time.Duration(us) * time.Microsecond)
		}
		halves[0].Merge(halves[1])
		slices.Sort(micros)
		want := micros[int(math.Ceil(q*float64(len(micros))))-1]
		if got := halves[0].Quantile(q).Microseconds(); got < want || got > want+want/64 {
			t.Fatalf("got %d, want %d", got, want)
		}
	})
}

func TestAFaultsVictimsAreToldFromTheRest(t *testing.T) {
	var one, other Recording
	one.add("post", 0, time.Millisecond, Outcome{Writer: "a"})
	one.add("post", time.Second, 3*time.Second, Outcome{Writer: "a"})
	other.add("post", time.Second, 2*time.Second, Outcome{Writer: "b", Via: "a", Err: errors.New("broken"), Code: "X"})
	other.add("read", time.Second, 50*time.Millisecond, Outcome{Writer: "b"})
	one.Merge(&other)

	affected, rest := one.Window(0, 2).Split(func(node string) bool { return node == "a" })
	if affected.Longest() != 3*time.Second || affected.Succeeded.Count() != 1 || affected.Failed.Count() != 1 {
		t.Errorf("affected: %+v", affected)
	}
	if rest.Longest().Milliseconds() != 50 || rest.Succeeded.Count() != 2 || rest.Failed.Count() != 0 {
		t.Errorf("the rest: %+v", rest)
	}
	if finished := one.Window(4, 5).Finished; finished != 1 || one.Errors["X"].Count != 1 {
		t.Errorf("%d finished in second 4, with errors %v", finished, one.Errors)
	}
}

func TestAStallShowsInRequestsThatCouldNotBeSent(t *testing.T) {
	const n, stall = maxInFlight + 100, 300 * time.Millisecond
	var inFlight atomic.Int64
	resume := make(chan struct{})
	g := New(time.Now())
	done := g.Each("post", n, 0, func(int) Outcome {
		inFlight.Add(1)
		<-resume
		return Outcome{}
	})
	for inFlight.Load() < maxInFlight {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(stall)
	if sent := inFlight.Load(); sent != maxInFlight {
		t.Errorf("%d requests are in flight", sent)
	}
	close(resume)
	<-done
	waits := g.Stop().Window(0, math.MaxInt).Succeeded
	if shortest := waits.Quantile(1.0 / n); waits.Count() != n || shortest < stall {
		t.Errorf("of %d waits, the shortest is %s", waits.Count(), shortest)
	}
}
