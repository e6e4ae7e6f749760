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
		"a new first standby":            {facts{Standing: first, since: now - time.Second}, rest},
		"a settled one":                  {facts{Standing: first, since: now - settleTime}, build},
		"one that has just failed":       {facts{Standing: first, retryAt: now + 1}, rest},
		"a new one that is demanding":    {facts{Standing: first, since: now, demandingAt: now}, build},
		"a second standby":               {facts{Standing: second, demandingAt: now}, rest},
		"a second that is wanted":        {facts{Standing: second, since: now, wantedAt: now}, build},
		"a second where that is usual":   {facts{Standing: second, since: now, usual: true}, build},
		"a short backlog":                {facts{Standing: first, copied: true, progress: behind, behindAt: now}, rest},
		"an old one":                     {facts{Standing: first, copied: true, progress: behind, behindAt: now - longestLag}, apply},
		"a long one":                     {facts{Standing: long, copied: true, progress: behind, behindAt: now}, apply},
		"a new checkpoint":               {facts{Standing: first, copied: true, progress: progress{based: 4, applied: 10}}, rebase},
		"a takeover that has yet to use": {facts{Standing: own, copied: true, progress: behind}, rest},
	} {
		if got := c.next(now); got != c.want {
			t.Errorf("%s gets step %d, want %d", name, got, c.want)
		}
	}
}

// Tenants of all priorities ask for more than there is, while the worker's own take a share that jumps about.
func TestCopiesStayWithinTheirRoomAndSettle(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const now, largest = time.Hour, 20
		limit := size{pages: 1000, heap: rapid.Int64Range(200, 2000).Draw(t, "heap")}
		tenants := make([]*facts, rapid.IntRange(1, 200).Draw(t, "tenants"))
		for i := range tenants {
			f := &facts{Standing: replication.Standing{Tenant: fmt.Sprint(i), Held: true, Rank: rapid.IntRange(1, 2).Draw(t, "rank")}}
			switch f.size = (size{rapid.Int64Range(1, largest).Draw(t, "pages"), 5}); rapid.IntRange(0, 3).Draw(t, "use") {
			case 1:
				f.wantedAt = now
			case 2:
				f.contendedAt = now
			}
			tenants[i] = f
		}
		// survey returns how many copies it has built and dropped, and the room afterwards.
		survey := func(own int64) (changes int, r room) {
			r = room{limit: limit, used: size{pages: own}}
			for _, f := range tenants {
				if f.copied {
					r.used.pages += f.size.pages
				}
			}
			drops, tasks := plan(tenants, &r, now)
			for _, d := range drops {
				d.copied = false
			}
			for _, d := range drops {
				if slices.ContainsFunc(tenants, func(f *facts) bool { return f.copied && f.priority(now) < d.priority }) {
					t.Fatalf("a copy of priority %d was dropped before a lesser one", d.priority)
				}
			}
			for _, task := range slices.Backward(tasks) {
				if task.step == build && r.admits(task.priority) {
					task.copied, changes = true, changes+1
					if r.used = r.used.plus(task.size); task.priority == urgent {
						r.urgent = r.urgent.plus(task.size)
					}
				}
			}
			return changes + len(drops), r
		}
		for _, own := range rapid.SliceOfN(rapid.Int64Range(0, limit.pages), 1, 6).Draw(t, "own") {
			for range 3 {
				survey(own)
			}
			changes, r := survey(own)
			if changes > 0 {
				t.Fatalf("%d copies still come or go", changes)
			}
			if copies := r.used.minus(size{pages: own}); r.share(r.used) > 1 && (copies != r.urgent || r.share(copies) > urgentShare) {
				t.Fatalf("copies take %v, of which %v are urgent, beside %d of %v", copies, r.urgent, own, limit)
			}
			lacks := func(f *facts) bool { return f.priority(now) == urgent && !f.copied }
			if slices.ContainsFunc(tenants, lacks) && r.share(r.urgent) < urgentShare/2 {
				t.Fatalf("a contended tenant has no copy, though those take only %v", r.urgent)
			}
		}
	})
}

func TestSecondStandbysBuildAheadOnlyWhereManyTenantsAreWanted(t *testing.T) {
	t.Parallel()
	for borrowed, want := range map[int]int{0: 0, 24: 24, 25: 100} {
		tenants := make([]*facts, 100)
		for i := range tenants {
			if tenants[i] = (&facts{Standing: replication.Standing{Held: true, Rank: 2}}); i < borrowed {
				tenants[i].wantedAt = time.Hour
			}
		}
		if _, tasks := plan(tenants, &room{limit: size{1, 1}}, time.Hour); len(tasks) != want {
			t.Errorf("with %d wanted, it builds %d copies", borrowed, len(tasks))
		}
	}
}
