package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/worker/chore"
)

// This file finds the names that are due, and hands their visits to all the workers.

const (
	janitorEvery = 5 * time.Second
	janitorBatch = 1000
	// On distant storage, once nothing has been due for restAfter, the janitor looks less often. A purge must still end within a minute.
	restAfter, janitorAtRest = time.Minute, 25 * time.Second

	// So many visits at once make about 2,000 writes a second beneath heads/, where Amazon starts at 3,500.
	distantVisits = 512
	nearVisits    = 32
)

var (
	visitLimits = pace.Limits{Floor: 2, Usual: 4, Ceiling: 16}
	checkLimits = pace.Limits{Floor: 2, Usual: 16, Ceiling: 64}
)

// shared is a janitor's part in the work of all.
type shared struct {
	joining        sync.Once
	visits, checks *chore.Chore
	visited        prometheus.Counter
	late           prometheus.Gauge

	visiting sync.Map // the names that this janitor has handed out
}

func (j *Janitor) join() {
	j.joining.Do(func() {
		atOnce := nearVisits
		if j.Distant {
			atOnce = distantVisits
		}
		j.visited = promauto.With(j.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "paddock_janitor_visits_total", Help: "Cold or deleted tenants whose history this worker has expired, or whose tags it has sealed.",
		})
		j.late = promauto.With(j.Metrics).NewGauge(prometheus.GaugeOpts{
			Name: "paddock_janitor_backlog_seconds", Help: "For how long more tenants have been due than the workers could visit; 0 on all workers but one.",
		})
		j.visits = j.Crew.Define(chore.Config{Name: "visit", Do: j.visit, Each: visitLimits, AtOnce: atOnce})
		j.checks = j.Crew.Define(chore.Config{Name: "plan", Do: j.check, Each: checkLimits, AtOnce: atOnce / 2})
	})
}

// Run works until ctx ends.
func (j *Janitor) Run(ctx context.Context) {
	j.join()
	for ctxtime.Sleep(ctx, janitorEvery) {
		if j.Active() {
			j.lead(ctx)
		}
	}
}

// lead finds the work for as long as this worker is active. No visit holds up the next round, and no plan holds up any.
func (j *Janitor) lead(ctx context.Context) {
	j.plan = plan{} // another may have planned meanwhile
	finding, stop := context.WithCancel(ctx)
	var r round
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for running := true; running; running = ctxtime.Sleep(finding, janitorEvery) {
			j.keepPlan(finding)
		}
	})
	tasks.Go(func() {
		var version uint64
		var stirred, looked time.Time // when something was last due, or the record new; and when it last asked
		for running := true; running; running = ctxtime.Sleep(finding, janitorEvery) {
			if now := j.Record().Version; now != version {
				version, stirred = now, time.Now()
			}
			if j.Distant && time.Since(stirred) > restAfter && time.Since(looked) < janitorAtRest {
				continue
			}
			if looked = time.Now(); j.handOut(ctx, finding, &r) {
				stirred = time.Now()
			}
		}
	})
	for running := true; running; running = ctxtime.Sleep(ctx, janitorEvery) && j.Active() {
		j.endTags(ctx)
	}
	stop()
	tasks.Wait()
	r.Wait()
}

// Round does all the work that there is now, and returns how many visits it finished.
func (j *Janitor) Round(ctx context.Context) int {
	j.join()
	j.endTags(ctx)
	j.keepPlan(ctx)
	var r round
	j.handOut(ctx, ctx, &r)
	r.Wait()
	return int(r.tidied.Load())
}

func (j *Janitor) endTags(ctx context.Context) {
	if j.EndTags == nil {
		return
	}
	if err := j.EndTags(ctx, j.passed()); err != nil && ctx.Err() == nil {
		j.Logger.Warn("can't end the tags whose time has passed; will try again", "error", err)
	}
}

func (j *Janitor) keepPlan(ctx context.Context) {
	if err := j.replan(ctx); err != nil && ctx.Err() == nil {
		j.Logger.Warn("can't check the sweep times against the retention; will try again", "error", err)
	}
}

// A round counts the visits that are under way, and those that have been finished.
type round struct {
	sync.WaitGroup
	tidied atomic.Int64
}

// handOut starts a visit for each reminder that is due, until finding ends, and says whether there were any. Each listing starts at
// the earliest, so deletions go first. It is made longer by the reminders that have stayed, so those hold up no others.
func (j *Janitor) handOut(ctx, finding context.Context, r *round) (some bool) {
	defer j.late.Set(0)
	began, tried := time.Now(), map[storage.Reminder]bool{}
	for limit := janitorBatch; ; j.late.Set(time.Since(began).Seconds()) {
		listing, cancel := context.WithTimeout(finding, tidyTimeout)
		due, err := j.Storage.Due(listing, j.dueBy(), limit)
		if cancel(); err != nil && finding.Err() == nil {
			j.Logger.Warn("can't list the tenants whose history is due to expire", "error", err)
		}
		listed, stayed := make(map[storage.Reminder]bool, len(due)), 0
		for _, reminder := range due {
			if listed[reminder], some = true, true; tried[reminder] {
				stayed++
			} else if finding.Err() == nil {
				j.start(ctx, reminder, r)
			}
		}
		if len(due) < limit || finding.Err() != nil {
			return some
		}
		tried, limit = listed, stayed+janitorBatch
	}
}

func (j *Janitor) start(ctx context.Context, due storage.Reminder, r *round) {
	if _, visiting := j.visiting.LoadOrStore(due.Name, nil); visiting {
		return
	}
	done := func(tidied []byte, err error) {
		defer r.Done()
		j.visiting.Delete(due.Name)
		if r.tidied.Add(int64(len(tidied))); err != nil && !errors.Is(err, chore.ErrCutOff) && ctx.Err() == nil {
			j.Logger.Warn("can't expire a tenant's files; will try again", "tenant", due.Name, "error", err)
		}
	}
	r.Add(1)
	if err := j.visits.Go(ctx, wire.Uint(wire.Uint(wire.Int(wire.Bytes(nil, due.Name), due.At), due.Version.Lease), due.Version.Seq), done); err != nil {
		done(nil, err)
	}
}

// visit is one piece of a round, on any worker. Its result has one byte if the name was due.
func (j *Janitor) visit(ctx context.Context, piece []byte) (tidied []byte, _ error) {
	r := wire.NewReader(piece)
	due := storage.Reminder{Name: r.Text(), At: r.Int(), Version: lease.Version{Lease: lease.Number(r.Uint()), Seq: r.Uint()}}
	if err := r.Close(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(pace.WithRank(ctx, pace.Background), tidyTimeout)
	defer cancel()
	switch err := j.tidy(ctx, due.Name); {
	case err == nil:
		j.visited.Inc()
		tidied = []byte{1}
	case !errors.Is(err, errNotDue) && !errors.Is(err, storage.ErrStale):
		return nil, err
	}
	return tidied, j.Storage.Dismiss(ctx, due)
}
