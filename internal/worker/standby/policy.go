package standby

import (
	"cmp"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/replication"
)

// This file decides which tenants have copies, and when those are brought up to date. It does no I/O and reads no clock.
// A poor choice costs time, never data.

const (
	// A tenant is busy for wantedFor once it has had busyRecords within busySpan. Only such a one is likely to have a request
	// in the first moment of a failover, and to have done far more work than its copy costs.
	busyRecords, busySpan = 8, 20 * time.Second
	// A tenant stays wanted for wantedFor after a caller could have used its copy, and urgent for urgentFor.
	wantedFor, urgentFor = 2 * time.Minute, time.Minute
	// Once one in usualShare of a worker's tenants is wanted, the others get copies at their first commits.
	// First transactions would otherwise be a few in every hundred, and so set the p99.
	usualShare = 4
	// Records are applied once there are batchRecords, or the first has waited for longestLag. A batch reads and hashes
	// each page once, however many of its records change it.
	batchRecords = 32
	longestLag   = 3 * time.Second
)

// A priority is how much a tenant needs a copy.
type priority byte

const (
	unneeded priority = iota
	likely            // to be used: by a takeover of a busy tenant, or by a caller who has yet to come
	wanted            // callers in this zone begin transactions on it
	urgent            // those queue for the write turn, or it would be slow to take over with no copy
)

const (
	// pagesShare is the part of the page cache that copies may have. A cache is full when it works, so its fullness says nothing.
	pagesShare = 3
	// Copies are built while those that matter as much take under buildBelow of their room, and are dropped once all take more than that room.
	buildBelow = 0.75
	// guessBelow is how full the page cache may be for a copy that is only likely to be used.
	guessBelow = 0.7
	// After a copy was dropped for memory, none that matters no more is built for shortFor, unless it is urgent.
	shortFor = time.Minute
	// usualPages is the least that a copy counts for, since a new one grows to about that.
	usualPages = 128 << 10
)

// A size is an amount of memory, in bytes.
type size struct{ pages, heap int64 }

func (s size) plus(o size) size  { return size{s.pages + o.pages, s.heap + o.heap} }
func (s size) minus(o size) size { return size{s.pages - o.pages, s.heap - o.heap} }
func (s size) counted() size     { return size{max(s.pages, usualPages), s.heap} }

// A room is the memory for copies.
type room struct {
	limit    size
	taken    [urgent + 1]size          // by the copies of each priority
	full     bool                      // the page cache is: see guessBelow
	strained bool                      // unsaved pages are running out of room
	shortAt  [urgent + 1]time.Duration // when a copy of at least each priority was last dropped for memory
}

// share returns how much of the room the copies take that have at least that priority.
func (r *room) share(least priority) float64 {
	var s size
	for _, taken := range r.taken[least:] {
		s = s.plus(taken)
	}
	return max(float64(s.pages)/float64(r.limit.pages), float64(s.heap)/float64(r.limit.heap))
}

func (r *room) add(p priority, s size) { r.taken[p] = r.taken[p].plus(s.counted()) }

// admits says whether to build another copy.
func (r *room) admits(p priority, now time.Duration) bool {
	short := r.shortAt[p] != 0 && now-r.shortAt[p] < shortFor
	return !r.strained && r.share(p) < buildBelow && (p == urgent || !short) && (p >= wanted || !r.full)
}

func (r *room) overfull() bool { return r.strained || r.share(unneeded) > 1 }

// facts are what is known of one tenant. Times are on one monotonic clock, where 0 is never.
type facts struct {
	replication.Standing
	wantedAt, contendedAt, demandingAt time.Duration
	stirredAt                          time.Duration // when its log last grew, since this worker has stood by for it
	busyAt, countedFrom                time.Duration
	counted                            lease.TXID    // records since then
	behindAt                           time.Duration // when the first record came that its copy lacks
	retryAt                            time.Duration // after a failure

	usual  bool // it is usual for this worker's tenants to be wanted
	copied bool
	progress
}

// grow notes that the log now has a later end.
func (f *facts) grow(end lease.TXID, now time.Duration) {
	if now-f.countedFrom >= busySpan {
		f.countedFrom, f.counted = now, 0
	}
	if f.stirredAt, f.counted = now, f.counted+end-f.End; f.counted >= busyRecords {
		f.busyAt = now
	}
}

func (f *facts) priority(now time.Duration) priority {
	within := func(at, span time.Duration) bool { return at != 0 && now-at < span }
	switch {
	case within(f.contendedAt, urgentFor), f.Rank != 2 && within(f.demandingAt, urgentFor):
		return urgent
	case within(f.wantedAt, wantedFor):
		return wanted
	case f.copied, f.Rank != 2 && within(f.busyAt, wantedFor), f.usual && within(f.stirredAt, wantedFor):
		return likely
	}
	return unneeded
}

// A step is what to do about one tenant.
type step byte

const (
	rest step = iota
	build
	apply  // records
	rebase // on a later checkpoint
)

// next returns the tenant's step, if there is room for it.
func (f *facts) next(now time.Duration) step {
	switch p := f.priority(now); {
	case p == unneeded, f.Writes, f.Rank == 0:
	case !f.copied:
		if now >= f.retryAt {
			return build
		}
	case f.Checkpoint > f.based && now >= f.retryAt:
		return rebase
	case f.End >= f.applied+batchRecords, f.End > f.applied && now-f.behindAt >= longestLag:
		return apply
	}
	return rest
}

// A task is a step for the tenant that has the facts.
type task struct {
	*facts
	step     step
	priority priority
}

// byWorth puts the least valuable copy first.
func byWorth(a, b task) int {
	return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(max(a.wantedAt, a.stirredAt), max(b.wantedAt, b.stirredAt)))
}

// plan returns the copies to drop at once, and the other steps with the most pressing last. It fills in what the copies take of the room.
func plan(tenants []*facts, r *room, now time.Duration) (drops, tasks []task) {
	clear(r.taken[:])
	borrowed := 0
	for _, f := range tenants {
		p := f.priority(now)
		if p >= wanted && f.wantedAt != 0 {
			borrowed++
		}
		if f.copied {
			r.add(p, f.size)
		}
	}
	overfull := r.overfull()
	for _, f := range tenants {
		f.usual = borrowed*usualShare >= len(tenants)
		t := task{f, f.next(now), f.priority(now)}
		switch {
		case overfull && f.copied:
			drops = append(drops, t)
		case t.step != rest && (t.step != build || r.admits(t.priority, now)):
			tasks = append(tasks, t)
		}
	}
	slices.SortFunc(drops, byWorth)
	drops = slices.DeleteFunc(drops, func(t task) (kept bool) {
		switch kept = !r.overfull(); {
		case kept && t.step != rest:
			tasks = append(tasks, t)
		case !kept:
			r.taken[t.priority] = r.taken[t.priority].minus(t.size.counted())
			for p := range t.priority + 1 {
				r.shortAt[p] = now
			}
		}
		return kept
	})
	slices.SortFunc(tasks, func(a, b task) int { // a copy that falls behind a checkpoint may be lost
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.step, b.step), byWorth(a, b))
	})
	return drops, tasks
}
