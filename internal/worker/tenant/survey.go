package tenant

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/placement"
	"paddock/internal/base/pulse"
)

const (
	surveyEvery = 250 * time.Millisecond
	// rateMemory is the time constant of a tenant's rate of commits.
	rateMemory = 3 * time.Second
	hottest    = 5
	// strainRelief is how many of the dirtiest tenants each survey checkpoints while memory is short.
	strainRelief = 4 * saveWidth
)

// activity is how much a tenant is used.
type activity struct {
	used       moment
	served     atomic.Bool             // it has had SQL from a client
	commits    atomic.Uint64           // since the last survey
	rate       atomic.Uint64           // commits per second, as the bits of a float64
	pinned     moment                  // until when the balancer leaves it here
	copiers    atomic.Pointer[copiers] // set once it is demanding
	contention contention
	callers    callers
	committed  highWater // of the answers that waited here for their commit
}

func (a *activity) touch(now time.Duration) {
	a.used.set(now)
	a.served.Store(true)
}

func (a *activity) commitsPerS() float64 { return math.Float64frombits(a.rate.Load()) }

// sleepSoonIfUnused follows work for the whole fleet, which may have woken the tenant.
func (t *tenant) sleepSoonIfUnused() {
	if !t.served.Load() {
		t.used.set(min(t.used.get(), t.host.now()+sweptIdle-t.host.cfg.IdleAfter))
	}
}

// Load is what a host is doing, as of a moment ago.
type Load struct {
	Open               int  // tenants
	Moving             int  // tenants being handed over
	FailingCheckpoints int  // tenants whose last checkpoint failed
	Serving            bool // some tenant has had SQL from a client in the last second
	BacklogBytes       int64
	CommitsPerS        float64
	Contended          []string // some tenants whose transactions queue for the write turn
	Hottest            []api.HotTenant
	Drawn              map[string]placement.Drawn // the tenants whose callers are nearer to another worker, by that
}

// Load returns the result of the last survey.
func (h *Host) Load() Load { return *h.load.Load() }

func (h *Host) surveyLoop() {
	last := h.now()
	for range pulse.Every(h.ctx, min(surveyEvery, h.cfg.CheckpointAfter)) {
		now := h.now()
		h.survey(now, now-last)
		last = now
	}
}

// survey takes the host's load, and queues the migrations and the chores that have come due.
func (h *Host) survey(now, elapsed time.Duration) {
	tenants := h.all()
	h.thinOut(tenants, now)
	load, weight := Load{Open: len(tenants)}, 1-math.Exp(-elapsed.Seconds()/rateMemory.Seconds())
	for _, t := range tenants {
		retry := t.saver.retry.get()
		switch {
		case now < retry:
		case t.mustClose(now):
			h.chores.push(t, routine)
		case t.saver.undated.Load() || t.saver.isDue(now):
			h.chores.push(t, routine)
		case t.isIdle(now):
			h.sleeps.push(t, routine)
		case t.saver.isUntidy(now) && t.saver.isTidyingDue(now, len(tenants)):
			h.tidying.push(t, routine)
		}
		if t.tagsDue(now) {
			h.sealing.push(t, routine)
		}
		if t.awaitsMigration() {
			h.migrating.push(t, routine)
		}
		if d := t.data.Load(); d != nil {
			d.sql.DropEarlier()
			if due := d.keysDue.get(); due != 0 && due <= now {
				d.keysDue.set(0)
				h.keysAhead.Go(pace.Work{}, d.readKeysAhead)
			}
			contended := t.contention.sample(d.sql.TakeContention(), elapsed, weight)
			if contended && len(load.Contended) < maxContended {
				load.Contended = append(load.Contended, t.name)
			}
			if now-t.used.get() <= elapsed {
				t.isDemanding(d, contended)
			}
			t.shareFiles(d)
			t.giveKey(d)
		}
		if retry != 0 {
			load.FailingCheckpoints++
		}
		if t.life.State().Moving() {
			load.Moving++
		}
		load.Serving = load.Serving || t.served.Load() && now-t.used.get() < time.Second
		load.BacklogBytes += t.saver.unsaved.Load()
		rate := t.sample(elapsed, weight)
		load.count(t.name, rate)
		if to := t.weighCallers(now); to != "" {
			load.countDrawn(to, rate)
		}
	}
	h.load.Store(&load)
	h.dueBytes.Store(dueBytes(tenants, load.BacklogBytes-backlogBytes))
	if h.cfg.Pages.Strained() {
		relieve(tenants, func(d *data) float64 { return float64(d.db.DirtyBytes()) })
	}
	h.relieveReceipts(tenants)
}

// sample folds the commits of the last elapsed time into the tenant's rate, and returns that.
func (a *activity) sample(elapsed time.Duration, weight float64) float64 {
	rate := a.commitsPerS()
	rate += weight * (float64(a.commits.Swap(0))/elapsed.Seconds() - rate)
	if rate < 0.01 {
		rate = 0
	}
	a.rate.Store(math.Float64bits(rate))
	return rate
}

func (l *Load) count(name string, rate float64) {
	l.CommitsPerS += rate
	i := len(l.Hottest)
	for i > 0 && l.Hottest[i-1].CommitsPerS < rate {
		i--
	}
	if rate > 0 && i < hottest {
		l.Hottest = slices.Insert(l.Hottest, i, api.HotTenant{Name: name, CommitsPerS: rate})
		l.Hottest = l.Hottest[:min(len(l.Hottest), hottest)]
	}
}

// relieve checkpoints the tenants that hold the most of something unsaved.
func relieve(tenants []*tenant, unsaved func(*data) float64) {
	dirtiest := rankBy(tenants, func(t *tenant) float64 {
		if d := t.data.Load(); d != nil {
			return unsaved(d)
		}
		return 0
	})
	for _, r := range dirtiest[:min(len(dirtiest), strainRelief)] {
		if r.score > 0 {
			r.t.saver.hurry()
		}
	}
}

type ranked struct {
	t     *tenant
	score float64
}

// rankBy returns the tenants with their scores, highest first.
func rankBy(tenants []*tenant, score func(*tenant) float64) []ranked {
	list := make([]ranked, len(tenants))
	for i, t := range tenants {
		list[i] = ranked{t, score(t)}
	}
	slices.SortFunc(list, func(a, b ranked) int { return cmp.Compare(b.score, a.score) })
	return list
}

// maxHandovers is enough to remember the whole of a large failover.
const maxHandovers = 1 << 14

// handovers is a ring of the times that this worker became a writer.
type handovers struct {
	mu    sync.Mutex
	ring  []api.Handover
	count int
}

func (h *handovers) add(tenant string, route lease.Route) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.ring) < maxHandovers {
		h.ring = append(h.ring, api.Handover{})
	}
	h.ring[h.count%maxHandovers] = api.Handover{Tenant: tenant, Time: fault.Now(), Lease: uint64(route.Lease), Writer: route.Writer}
	h.count++
}

// Handovers returns, in no order, the times that this worker lately became the tenant's writer.
func (h *Host) Handovers(tenant string) (list []api.Handover) {
	h.handovers.mu.Lock()
	defer h.handovers.mu.Unlock()
	for _, handover := range h.handovers.ring {
		if handover.Tenant == tenant {
			list = append(list, handover)
		}
	}
	return list
}
