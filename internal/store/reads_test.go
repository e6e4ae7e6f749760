package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
)

func TestAGroupThatIsSlowIsSentLittleNewWork(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r := newRig(t, first)
	r.stop("b")
	r.stop("c")
	const burst = 200
	sent := func(opts ...storage.ReadOption) int {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		var reads sync.WaitGroup
		var waited atomic.Int64
		for i := range burst {
			reads.Go(func() {
				if _, err := r.Read(ctx, tenant(i), opts...); errors.Is(err, context.DeadlineExceeded) {
					waited.Add(1)
				}
			})
		}
		reads.Wait()
		return int(waited.Load())
	}
	before := sent(storage.Deferrable)
	if after := sent(storage.Deferrable); before >= burst || after >= before {
		t.Errorf("of %d reads, it was sent %d, and then %d", burst, before, after)
	}
	if n := sent(); n != burst {
		t.Errorf("only %d reads were sent for work that is under way", n)
	}
	r.start("b")
	r.start("c")
	r.awaitUp()
	_, err := r.Read(t.Context(), tenant(0), storage.Deferrable)
	must(t, err)
}

// readsASecond runs a client that always has reads waiting, for a minute, and returns their rate and time at its end.
func readsASecond(delay func(running int) time.Duration) (rate float64, last time.Duration) {
	type read struct {
		began, ends time.Duration
		few         bool
	}
	var (
		d     distance
		reads []read
	)
	window := pace.NewWindow(readLimits)
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		reads = slices.DeleteFunc(reads, func(r read) bool {
			if r.ends > now {
				return false
			}
			outcome, _ := d.judge(now-r.began, true, r.few)
			window.Leave(r.began, now, outcome, true)
			if last = now - r.began; now >= 50*time.Second {
				rate += 0.1
			}
			return true
		})
		for window.Open(now) {
			window.Enter()
			reads = append(reads, read{now, now + delay(window.Running()), float64(window.Running()) <= readLimits.Floor})
		}
	}
	return rate, last
}

func TestDistanceIsNotTakenForAQueue(t *testing.T) {
	t.Parallel()
	for _, far := range []time.Duration{540 * time.Millisecond, 800 * time.Millisecond, 1200 * time.Millisecond} {
		if rate, _ := readsASecond(func(int) time.Duration { return far }); rate < 25 {
			t.Errorf("idle stores that are %v away get %.0f reads a second", far, rate)
		}
	}
	for _, far := range []time.Duration{0, 540 * time.Millisecond} {
		_, last := readsASecond(func(running int) time.Duration { return far + time.Duration(running)*20*time.Millisecond })
		if last > max(slowAfter, far*3/2)+200*time.Millisecond {
			t.Errorf("with a queue %v away, reads come to take %v", far, last)
		}
	}
}

func TestOnlyASteadyDelayIsADistanceAndOnlyUntilAQuickRead(t *testing.T) {
	t.Parallel()
	var d distance
	for i, c := range []struct {
		ms   time.Duration
		want pace.Outcome
	}{
		{1200, pace.Felt}, {1000, pace.Felt}, {800, pace.Felt}, {600, pace.Felt}, {600, pace.Felt}, {600, pace.Felt},
		{600, pace.Unfelt}, {800, pace.Unfelt}, {1, pace.Unfelt}, {600, pace.Felt},
	} {
		if got, _ := d.judge(c.ms*time.Millisecond, true, true); got != c.want {
			t.Errorf("read %d has the outcome %d, want %d", i, got, c.want)
		}
	}
}

func TestAGlanceFeelsAQueueSoonerThanAReadOfAQuorum(t *testing.T) {
	t.Parallel()
	g := newReadGate()
	glance, _ := g.glances.judge(slowAfter/2, true, false)
	read, _ := g.judge(slowAfter/2, true, false)
	if glance != pace.Felt || read != pace.Unfelt {
		t.Errorf("the glance's outcome is %v, and the read's %v", glance, read)
	}
}
