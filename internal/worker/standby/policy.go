package standby

import (
	"cmp"
	"slices"
	"time"

	"paddock/internal/worker/replication"
)

// This file decides which tenants have copies, and when those are brought up to date. It does no I/O and reads no clock.
// A poor choice costs time, never data.

const (
	// settleTime is how long a worker stands by for a tenant before it builds a copy that only a failover would use.
	// Many tenants wake for one request, and a failover gives thousands new standbys at a bad moment.
	settleTime = 10 * time.Second
	// A tenant stays wanted for wantedFor after a caller could have used its copy, and urgent for urgentFor.
	wantedFor, urgentFor = 2 * time.Minute, time.Minute
	// Once one in usualShare of a worker's tenants is wanted, the others get copies before their first transactions.
	// Those would otherwise be a few in every hundred, and so set the p99.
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
	likely            // to be wanted: it has been, or many others are
	heir              // this worker is the first to take it over
	wanted            // callers in this zone begin transactions on it
	urgent            // those queue for the write turn, or it would be slow to take over with no copy
)

// A copy is built while the worker's memory is less full than its priority's first figure, and dropped once that is fuller
// than the second. So the worker's own tenants displace all of them, and those that are wanted displace the others.
var fullness = [...]struct{ build, drop float64 }{likely: {0.60, 0.70}, heir: {0.70, 0.80}, wanted: {0.85, 0.93}}

// urgentShare is how much urgent copies may take, however full the memory is.
const urgentShare = 0.25

// A size is an amount of memory, in bytes.
type size struct{ pages, heap int64 }

func (s size) plus(o size) size  { return size{s.pages + o.pages, s.heap + o.heap} }
func (s size) minus(o size) size { return size{s.pages - o.pages, s.heap - o.heap} }

// A room is the worker's memory. Its pages are those of all tenants, and its heap only the part for copies.
type room struct {
	used, urgent, limit size
	strained            bool // unsaved pages are running out of room
}

func (r room) share(s size) float64 {
	return max(float64(s.pages)/float64(r.limit.pages), float64(s.heap)/float64(r.limit.heap))
}

// admits says whether to build another copy.
func (r room) admits(p priority) bool {
	if p == urgent {
		return !r.strained && (r.share(r.urgent) < urgentShare*3/4 || r.admits(wanted))
	}
	return !r.strained && r.share(r.used) < fullness[p].build
}

// keeps says whether a copy may stay.
func (r room) keeps(p priority) bool {
	if p == urgent {
		return !r.strained && (r.share(r.urgent) <= urgentShare || r.keeps(wanted))
	}
	return !r.strained && r.share(r.used) <= fullness[p].drop
}

// facts are what is known of one tenant. Times are on one monotonic clock, where 0 is never.
type facts struct {
	replication.Standing
	since                              time.Duration // when this worker first stood by for it
	wantedAt, contendedAt, demandingAt time.Duration
	stirredAt                          time.Duration // when its log last grew
	behindAt                           time.Duration // when the first record came that its copy lacks
	retryAt                            time.Duration // after a failure

	usual  bool // it is usual for this worker's tenants to be wanted
	copied bool
	progress
}

func (f *facts) priority(now time.Duration) priority {
	within := func(at, span time.Duration) bool { return at != 0 && now-at < span }
	switch {
	case within(f.contendedAt, urgentFor), f.Rank != 2 && within(f.demandingAt, urgentFor):
		return urgent
	case within(f.wantedAt, wantedFor):
		return wanted
	case f.Rank != 2: // or a takeover is under way
		return heir
	case f.usual, f.copied:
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
		if now >= f.retryAt && (p > heir || f.usual || now-f.since >= settleTime) {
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
	r.used.heap, r.urgent = 0, size{}
	borrowed := 0
	for _, f := range tenants {
		p := f.priority(now)
		if p >= wanted && f.wantedAt != 0 {
			borrowed++
		}
		if f.copied {
			if r.used.heap += f.size.heap; p == urgent {
				r.urgent = r.urgent.plus(f.size)
			}
		}
	}
	short := !r.keeps(likely)
	for _, f := range tenants {
		f.usual = borrowed*usualShare >= len(tenants)
		t := task{f, f.next(now), f.priority(now)}
		switch {
		case short && f.copied:
			drops = append(drops, t)
		case t.step != rest && (t.step != build || r.admits(t.priority)):
			tasks = append(tasks, t)
		}
	}
	slices.SortFunc(drops, byWorth)
	drops = slices.DeleteFunc(drops, func(t task) (kept bool) {
		switch kept = r.keeps(t.priority); {
		case kept && t.step != rest:
			tasks = append(tasks, t)
		case !kept && t.priority == urgent:
			r.used, r.urgent = r.used.minus(t.size), r.urgent.minus(t.size)
		case !kept:
			r.used = r.used.minus(t.size)
		}
		return kept
	})
	slices.SortFunc(tasks, func(a, b task) int { // a copy that falls behind a checkpoint may be lost
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.step, b.step), byWorth(a, b))
	})
	return drops, tasks
}
