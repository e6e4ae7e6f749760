package standby

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/worker/replication"
)

func TestTheStepForOneTenant(t *testing.T) {
	t.Parallel()
	const now = time.Hour
	first, second := replication.Standing{Held: true, Rank: 1, Checkpoint: 5, End: 10}, replication.Standing{Held: true, Rank: 2, Checkpoint: 5, End: 10}
	long, own := first, replication.Standing{Held: true, Writes: true, Checkpoint: 9, End: 100}
	long.End = 9 + batchRecords
	behind := progress{based: 5, applied: 9}
	for name, c := range map[string]struct {
		facts
		want step
	}{
		"a first standby":                 {facts{Standing: first, stirredAt: now}, rest},
		"one of a busy tenant":            {facts{Standing: first, busyAt: now}, build},
		"one that has just failed":        {facts{Standing: first, busyAt: now, retryAt: now + 1}, rest},
		"one of a demanding tenant":       {facts{Standing: first, demandingAt: now}, build},
		"a second standby":                {facts{Standing: second, busyAt: now, demandingAt: now}, rest},
		"a second that is wanted":         {facts{Standing: second, wantedAt: now}, build},
		"a second where that is usual":    {facts{Standing: second, usual: true, stirredAt: now}, build},
		"one of a tenant that only reads": {facts{Standing: second, usual: true}, rest},
		"a short backlog":                 {facts{Standing: first, copied: true, progress: behind, behindAt: now}, rest},
		"an old one":                      {facts{Standing: first, copied: true, progress: behind, behindAt: now - longestLag}, apply},
		"a long one":                      {facts{Standing: long, copied: true, progress: behind, behindAt: now}, apply},
		"a new checkpoint":                {facts{Standing: first, copied: true, progress: progress{based: 4, applied: 10}}, rebase},
		"a takeover that has yet to use":  {facts{Standing: own, copied: true, progress: behind}, rest},
	} {
		if got := c.next(now); got != c.want {
			t.Errorf("%s gets step %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyATenantThatCommitsOftenIsBusy(t *testing.T) {
	t.Parallel()
	for gap, want := range map[time.Duration]bool{time.Second: true, 2 * time.Second: true, 4 * time.Second: false, time.Minute: false} {
		var f facts
		for now := time.Hour; now < 2*time.Hour; now += gap {
			f.grow(f.End+1, now)
			f.End++
		}
		if busy := f.busyAt != 0; busy != want {
			t.Errorf("with a record every %v, busy is %v", gap, busy)
		}
	}
}

// Tenants of all priorities ask for more than there is, while the room jumps about and their copies grow.
func TestCopiesStayWithinTheirRoomAndSettle(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const now = time.Hour
		r := room{limit: size{heap: rapid.Int64Range(200, 2000).Draw(t, "heap")}}
		tenants, grown := make([]*facts, rapid.IntRange(1, 200).Draw(t, "tenants")), map[*facts]size{}
		for i := range tenants {
			f := &facts{Standing: replication.Standing{Tenant: fmt.Sprint(i), Held: true, Rank: rapid.IntRange(1, 2).Draw(t, "rank")}}
			switch grown[f] = (size{rapid.Int64Range(1, 3*usualPages).Draw(t, "pages"), 5}); rapid.IntRange(0, 3).Draw(t, "use") {
			case 1:
				f.wantedAt = now
			case 2:
				f.contendedAt = now
			case 3:
				f.busyAt = now
			}
			tenants[i] = f
		}
		builds := map[*facts]int{}
		survey := func() {
			drops, tasks := plan(tenants, &r, now)
			for _, d := range drops {
				d.copied = false
			}
			for _, d := range drops {
				if slices.ContainsFunc(tenants, func(f *facts) bool { return f.copied && f.priority(now) < d.priority }) {
					t.Fatalf("a copy of priority %d was dropped before a lesser one", d.priority)
				}
			}
			if r.share(unneeded) > 1 {
				t.Fatalf("copies take %v of %v", r.taken, r.limit)
			}
			for _, task := range slices.Backward(tasks) {
				if task.step == build && r.admits(task.priority, now) {
					if builds[task.facts]++; builds[task.facts] > 1 && task.priority != urgent || task.priority == likely && r.full {
						t.Fatalf("a copy of priority %d is built %d times, in a cache that is full: %v", task.priority, builds[task.facts], r.full)
					}
					r.add(task.priority, size{1, 5})
					task.copied, task.size = true, grown[task.facts]
				}
			}
		}
		for _, pages := range rapid.SliceOfN(rapid.Int64Range(1, 100*usualPages), 1, 6).Draw(t, "room") {
			r.limit.pages, r.full = pages, rapid.Bool().Draw(t, "full")
			for range 3 {
				survey()
			}
			for p := wanted; p <= urgent; p++ {
				lacks := func(f *facts) bool { return f.priority(now) == p && !f.copied }
				if slices.ContainsFunc(tenants, lacks) && r.share(p) < buildBelow && r.shortAt[p] == 0 {
					t.Fatalf("a tenant of priority %d has no copy, though copies take only %v of %v", p, r.taken, r.limit)
				}
			}
		}
	})
}

func TestSecondStandbysBuildAheadOnlyWhereManyTenantsAreWanted(t *testing.T) {
	t.Parallel()
	for borrowed, want := range map[int]int{0: 0, 24: 24, 25: 100} {
		tenants := make([]*facts, 100)
		for i := range tenants {
			if tenants[i] = (&facts{Standing: replication.Standing{Held: true, Rank: 2}, stirredAt: time.Hour}); i < borrowed {
				tenants[i].wantedAt = time.Hour
			}
		}
		if _, tasks := plan(tenants, &room{limit: size{1, 1}}, time.Hour); len(tasks) != want {
			t.Errorf("with %d wanted, it builds %d copies", borrowed, len(tasks))
		}
	}
}
