package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// MonthEnd has some tenants do heavy work that is within every stated limit, while their neighbours
// post, and now and then store a document of 1 MB. Nobody sends a request again.
type MonthEnd struct {
	Cases    []string      // run at the same time
	Percent  int           // of the usual number of requests, and of the usual time
	Patience time.Duration // that the heavy requests declare; 0 for the usual
	MemoryMB int64         // each worker's budget
}

// A burden is one kind of heavy work.
type burden struct {
	tenants, requests int   // at 100%
	size              int64 // of each tenant
	spread            bool  // over all workers, and not only the first
	mustFinish        bool  // a refusal misses the target, if a patience was declared
	request           func(ctx context.Context, m *monthEnd, t *bench.Tenant) error
}

var burdens = map[string]burden{
	"snapshots": {tenants: 25, requests: 2500, size: 3e6, request: holdSnapshot},
	"readers":   {tenants: 1, requests: 120, size: 1e6, request: readSlowly},
	"sorts":     {tenants: 300, requests: 300, size: 3e6, mustFinish: true, request: report(4)},
	"blobs":     {tenants: 100, requests: 100, size: 1e6, mustFinish: true, request: makeBlob},
	"uploads":   {tenants: 1, requests: 14, size: 1e6, request: uploadSlowly},
	"writes":    {tenants: 40, requests: 40, size: 1e6, request: storeLargeDocument},
	"indexes":   {tenants: 100, requests: 100, size: 17e6, mustFinish: true, request: buildIndex},
	"giants":    {tenants: 20, requests: 20, size: 1e6, request: fillMemory},
	"crowd":     {tenants: 20, requests: 8000, size: 1e6, request: dribble},
	"reports":   {tenants: 200, requests: 200, size: 3e6, spread: true, mustFinish: true, request: report(24)},
}

// MonthEndCases returns the names that [MonthEnd] knows.
func MonthEndCases() []string { return slices.Sorted(maps.Keys(burdens)) }

const (
	neighbourCount = 30
	neighbourRate  = 300 // postings a second
	documentRate   = 1
	clientThreads  = 64
	dawdle         = 12 * time.Second // how long slow clients take, at 100%
)

// A monthEnd is one run.
type monthEnd struct {
	*stage
	MonthEnd
	heavy map[string][]*bench.Tenant
}

func (c MonthEnd) scaled(n int) int { return max(1, n*c.Percent/100) }

func (c MonthEnd) dawdle() time.Duration { return dawdle * time.Duration(c.Percent) / 100 }

// Run implements Scenario.
func (c MonthEnd) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	unknown := func(name string) bool { return burdens[name].request == nil }
	if len(c.Cases) == 0 || slices.ContainsFunc(c.Cases, unknown) || c.Percent < 1 || c.Patience < 0 {
		return Report{}, fmt.Errorf("--case must be some of %s, --percent positive, and --patience not negative", strings.Join(MonthEndCases(), ", "))
	}
	lab.Cluster.WorkerArgs = append([]string{fmt.Sprintf("--memory=%dMB", c.MemoryMB)}, lab.Cluster.WorkerArgs...)
	return perform(ctx, lab, 3, func(s *stage) error {
		m := &monthEnd{stage: s, MonthEnd: c, heavy: map[string][]*bench.Tenant{}}
		neighbours, err := m.gather(ctx)
		if err != nil {
			return err
		}
		return m.play(ctx, neighbours)
	})
}

// gather opens the tenants, and returns the neighbours, which share every worker that has heavy work.
func (m *monthEnd) gather(ctx context.Context) ([]*bench.Tenant, error) {
	used := m.workers()[:1]
	for _, name := range m.Cases {
		b, workers := burdens[name], m.workers()[:1]
		if b.spread {
			workers, used = m.workers(), m.workers()
		}
		tenants, err := m.open(ctx, name, m.scaled(b.tenants), b.size, workers...)
		if err != nil {
			return nil, err
		}
		m.heavy[name] = tenants
	}
	return m.open(ctx, "neighbour", neighbourCount, bench.SmallLedger, used...)
}

func (m *monthEnd) play(ctx context.Context, neighbours []*bench.Tenant) error {
	alone, errAlone := m.timeReports(ctx, 1)
	abreast, err := m.timeReports(ctx, m.cores())
	if err := errors.Join(errAlone, err); err != nil {
		return err
	}
	leases, err := m.leases(ctx, m.tenants)
	if err != nil {
		return err
	}
	noise() // before the clock starts
	// Real clients don't share a scheduler. With few threads, the neighbours would wait here, behind the uploads.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(clientThreads))
	d, err := m.begin(bench.ViaAny)
	if err != nil {
		return err
	}
	from := 1 + m.scaled(settle-1)
	m.Open("posting", neighbourRate, postToAny(ctx, d, neighbours[1:]))
	m.Open("document", documentRate, func() load.Outcome {
		return bench.Failure(m.storeDocument(ctx, neighbours[0], m.Local.URLs()[0], 1e6, 0))
	})
	cpu := m.Local.CPU()
	m.Await(ctx, from)
	busyCores := (m.Local.CPU() - cpu).Seconds() / float64(from)

	cpu = m.Local.CPU()
	took := m.burden(ctx)
	cpu = m.Local.CPU() - cpu
	to := m.Second() + 1
	m.Await(ctx, to)

	for _, name := range m.Cases {
		w := m.waits(0, math.MaxInt, name)
		m.note(name+": finished", float64(w.Succeeded))
		if burdens[name].mustFinish && m.Patience > 0 {
			m.atMost(name+": failed", float64(w.Failed), 0)
		} else {
			m.note(name+": refused", float64(w.Failed))
		}
		m.note(name+": all ended after, s", took[name].Seconds())
	}
	if alone > 0 {
		idle := float64(m.cores()) - busyCores
		done := float64(m.waits(0, math.MaxInt, "reports").Succeeded)
		m.note("a report alone, s", alone.Seconds())
		m.note("one report on each core, s", abreast.Seconds())
		m.note("CPU for each report, s", (cpu.Seconds()-busyCores*took["reports"].Seconds())/done)
		m.note("cores in use, %", 100*cpu.Seconds()/took["reports"].Seconds()/float64(m.cores()))
		m.atLeast("reports' rate, % of what the idle cores allow", 100*done*alone.Seconds()/idle/took["reports"].Seconds(), 80)
		// Virtual cores share caches and real cores, so each is slower once all are busy.
		m.note("the same, by the time with one on each core", 100*done*abreast.Seconds()/idle/took["reports"].Seconds())
	}
	m.logSeconds(from, to, "posting")
	during := m.waits(from, to, "posting")
	m.note("neighbours' p99 before, ms", m.waits(1, from, "posting").P99)
	m.atMost("neighbours' p99, ms", during.P99, 20)
	m.note("neighbours' longest wait, ms", during.Max)
	m.noFailures("posting", "document")
	m.atMost("errors other than 429", float64(otherErrors(m.Stop().Errors)), 0)
	peak, err := m.peakMemory()
	m.atMost("a worker's peak memory, MB", float64(peak)/1e6, float64(m.MemoryMB))
	after, leaseErr := m.leases(ctx, m.tenants)
	m.atMost("takeovers", after-leases, 0)
	return errors.Join(err, leaseErr)
}

// burden sends all the heavy requests at once, and returns how long each case took to end.
func (m *monthEnd) burden(ctx context.Context) map[string]time.Duration {
	var (
		mu    sync.Mutex
		cases sync.WaitGroup
	)
	took, start := map[string]time.Duration{}, time.Now()
	for name, tenants := range m.heavy {
		b := burdens[name]
		done := m.Each(name, m.scaled(b.requests), 500*time.Microsecond, func(i int) load.Outcome {
			return bench.Failure(b.request(ctx, m, tenants[i%len(tenants)]))
		})
		cases.Go(func() {
			<-done
			mu.Lock()
			defer mu.Unlock()
			took[name] = time.Since(start)
		})
	}
	cases.Wait()
	return took
}

// timeReports returns the shortest of three mean times that so many reports at once take on an idle cluster,
// if the run has reports.
func (m *monthEnd) timeReports(ctx context.Context, count int) (best time.Duration, err error) {
	tenants := m.heavy["reports"]
	tenants = tenants[:min(count, len(tenants))]
	for i := 0; i < 3 && len(tenants) > 0 && err == nil; i++ {
		var reports errgroup.Group
		var total atomic.Int64
		start := time.Now()
		for _, t := range tenants {
			reports.Go(func() error {
				defer func() { total.Add(int64(time.Since(start))) }()
				return burdens["reports"].request(ctx, m, t)
			})
		}
		err = reports.Wait()
		best = min(cmp.Or(best, time.Hour), time.Duration(total.Load())/time.Duration(len(tenants)))
	}
	return best, err
}

func otherErrors(errs map[string]load.Errors) (count int64) {
	for code, e := range errs {
		if code != string(api.Overloaded) {
			count += e.Count
		}
	}
	return count
}

func (s *stage) workerStatus() (all []procfs.ProcStatus, err error) {
	for _, worker := range s.Local.Role(api.RoleWorker) {
		process, err := procfs.NewProc(worker.PID())
		if err != nil {
			return nil, fmt.Errorf("%s has ended: %w", worker.Name, err)
		}
		status, err := process.NewStatus()
		if err != nil {
			return nil, err
		}
		all = append(all, status)
	}
	return all, nil
}

// peakMemory returns the most that any worker has ever had resident, by the kernel's count. A hard cap
// above that would have killed none.
func (s *stage) peakMemory() (peak uint64, err error) {
	all, err := s.workerStatus()
	for _, status := range all {
		peak = max(peak, status.VmHWM)
	}
	return peak, err
}

// cores returns how many the workers may run on.
func (s *stage) cores() int {
	all, err := s.workerStatus()
	if err != nil {
		return 0
	}
	return len(all[0].CpusAllowedList)
}
