package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/prefault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/bench/office"
	"paddock/internal/lab/load"
	"paddock/internal/lab/partition"
)

// longestWaitMS is the target for each way that a stampede can start.
var longestWaitMS = map[string]float64{"kill": 1000, "pause": 2000, "partition": 3000, "maroon": 3000, "cold": 10_000}

// A Stampede is the failure of a worker with many open tenants, three of them hot and one of those
// large. Every tenant sends a request within the next second. For the fault "cold" nothing fails,
// and the quiet tenants start cold. For "maroon" the worker loses only the stores, and the second
// begins when it finds that out. Once the cluster is redundant again, the worker comes back.
type Stampede struct {
	Fault        string
	Tenants      int
	LargeMB      int64
	Rate         float64 // commits a second, of each hot tenant
	StorageDelay time.Duration
	OfficeRate   float64 // requests a second of the office's mix, to more tenants of the other workers
	AppRate      float64 // commits a second of an application's traffic, likewise, and always through the proxy
	Via          bench.Via
	Calm         time.Duration // of load before the failure, in which standbys build their copies
}

const (
	appTenants  = 200
	afterReturn = 5 // seconds
)

// The tenants of a stampede. All but others are on the victim.
type herd struct {
	quiet, hot, others []*bench.Tenant
	offices            office.Offices
	app                *app.Traffic
}

// Run implements Scenario.
func (c Stampede) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	if longestWaitMS[c.Fault] == 0 {
		return Report{}, fmt.Errorf("--fault must be kill, pause, partition, maroon or cold, not %q", c.Fault)
	}
	network := partition.New()
	defer network.Close()
	if c.Fault == "partition" || c.Fault == "maroon" {
		lab.Cluster.Advertise = network.Advertise
	}
	return perform(ctx, withStorageDelay(lab, c.StorageDelay), 4, func(s *stage) error {
		network.Identify(func(name string) int { return s.Local.Node(name).PID() })
		victim := s.Local.Node(s.workers()[0])
		h, err := c.gather(ctx, s, victim)
		if err != nil {
			return err
		}
		return c.play(ctx, s, h, victim, network)
	})
}

func (c Stampede) gather(ctx context.Context, s *stage, victim *devcluster.Node) (h herd, err error) {
	if h.quiet, err = s.open(ctx, "quiet", c.Tenants, bench.SmallLedger, victim.Name); err != nil {
		return h, err
	}
	small, smallErr := s.open(ctx, "hot", 2, bench.SmallLedger, victim.Name)
	large, largeErr := s.open(ctx, "large", 1, c.LargeMB*1e6, victim.Name)
	h.hot = slices.Concat(small, large)
	h.others, err = s.open(ctx, "other", 1+c.Tenants/8, bench.SmallLedger, s.workers()[1:]...)
	if err := errors.Join(smallErr, largeErr, err); err != nil {
		return h, err
	}
	if c.OfficeRate > 0 {
		if h.offices, err = office.Create(ctx, s.Site, "office", len(h.others), 1); err != nil {
			return h, err
		}
		if err := errors.Join(s.Place(ctx, h.offices.Tenants, s.workers()[1:]...), s.Wake(ctx, h.offices.Tenants)); err != nil {
			return h, err
		}
	}
	if c.AppRate > 0 {
		if h.app, err = s.application(ctx, min(appTenants, len(h.others)), s.workers()[1:]); err != nil {
			return h, err
		}
	}
	s.note("the worker's memory with all open, MB", float64(victim.RSS())/1e6)
	if c.Fault == "cold" {
		return h, s.Sleep(ctx, h.quiet)
	}
	s.awaitRedundant(ctx)
	return h, s.Avoid(victim.URL) // a stock client of the victim itself would just see an error
}

// application opens so many tenants of an application on the workers.
func (s *stage) application(ctx context.Context, n int, workers []string) (*app.Traffic, error) {
	d, err := s.BehindProxy()
	if err != nil {
		return nil, err
	}
	tenants := app.Population{Tenants: n, Seed: 1}.All()
	db, err := app.OnPaddock(ctx, d, tenants, false)
	if err == nil {
		err = s.Place(ctx, app.Remotes(tenants), workers...)
	}
	if err != nil {
		return nil, err
	}
	return app.Open(ctx, db, tenants, app.UsualHabits, 1)
}

func (c Stampede) play(ctx context.Context, s *stage, h herd, victim *devcluster.Node, network *partition.Network) error {
	defer steadyGenerator()()
	d, err := s.begin(c.Via)
	if err != nil {
		return err
	}
	bystanders, err := s.Driver(c.Via) // with connections of their own, as other applications have
	if err != nil {
		return err
	}
	s.Open("hot", c.Rate*float64(len(h.hot)), postToAny(ctx, d, h.hot))
	s.Open("other", float64(len(h.others)), postToAny(ctx, bystanders, h.others))
	s.Open("nothing", 500, func() load.Outcome { return load.Outcome{} })
	h.offices.Offer(ctx, s.Site, s.Generator, c.OfficeRate)
	if h.app != nil {
		h.app.Send(ctx, s.Generator, app.Mix, c.AppRate, 0)
	}
	if c.Fault != "cold" {
		s.Open("quiet", float64(len(h.quiet))/8, postToAny(ctx, d, h.quiet))
	}
	calm := max(bench.Seconds(c.Calm), settle)
	s.Await(ctx, calm)

	s.Log.Printf("the stampede begins: %s", c.Fault)
	began, order := time.Now(), rand.Perm(len(h.quiet))
	heal := c.strike(s, victim, network)
	for marooned := 0.0; c.Fault == "maroon" && marooned == 0; time.Sleep(20 * time.Millisecond) {
		if err := s.addMetrics(ctx, victim, map[string]*float64{"paddock_storage_marooned": &marooned}); err != nil {
			return err
		}
		began = time.Now()
	}
	<-s.Each("quiet", len(order), time.Second/time.Duration(len(order)), func(i int) load.Outcome { return d.Post(ctx, h.quiet[order[i]]) })
	served := s.Second() + 1
	s.awaitRedundant(ctx)
	repair := time.Since(began)
	end := s.Second() + 2
	s.Await(ctx, end)
	var warm float64
	for _, name := range s.workers()[1:] {
		sums := map[string]*float64{"paddock_pages_warm_opens_total": &warm}
		if err := s.addMetrics(ctx, s.Local.Node(name), sums); err != nil {
			return err
		}
	}
	if err := heal(); err != nil {
		return err
	}
	s.Await(ctx, end+afterReturn)

	s.logSeconds(calm, end+afterReturn, "other")
	limit := longestWaitMS[c.Fault]
	if c.StorageDelay > 0 {
		limit = 10_000
	}
	s.atMost("longest wait of a quiet tenant, ms", s.waits(calm-1, end, "quiet").Max, limit)
	s.atMost("longest wait of a hot tenant, ms", s.waits(calm-1, end, "hot").Max, limit)
	s.note("tenants that were taken over warm", warm)
	s.note("others' p99 before, ms", s.waits(1, calm-1, "other").P99)
	s.atMost("others' p99 until all are served, ms", s.waits(calm, served, "other").P99, 25)
	s.note("others' p99 until redundant, ms", s.waits(calm, end, "other").P99)
	s.note("the generator's own share of that, ms", s.waits(calm, served, "nothing").P99)
	s.atMost("redundant again after, s", repair.Seconds(), 30)
	s.note("others' p99 after the worker's return, ms", s.waits(end, end+afterReturn, "other").P99)
	s.atMost("anyone's longest wait after it, ms", s.waits(end, end+afterReturn).Max, 1000)
	s.noFailures()
	if h.app != nil {
		for _, class := range []string{app.Reads, app.Commits, app.Transactions} {
			s.logSeconds(calm, end+afterReturn, class)
			s.note("the application's p99 before, "+class+", ms", s.waits(2, calm, class).P99)
			s.note("and until all are served, ms", s.waits(calm, served, class).P99)
		}
		err = h.app.Audit(ctx)
	}
	return errors.Join(err, h.offices.Audit(ctx, s.Site))
}

func (c Stampede) strike(s *stage, victim *devcluster.Node, network *partition.Network) (heal func() error) {
	switch c.Fault {
	case "kill":
		go victim.Kill() // it returns only once the kernel has freed the process's memory
		return func() error { victim.Kill(); return victim.Start() }
	case "pause":
		victim.Pause()
		return func() error { victim.Resume(); return nil }
	case "partition", "maroon":
		var lost []string
		for _, n := range s.Local.Nodes {
			if c.Fault == "partition" || n.Role == api.RoleStore {
				lost = append(lost, n.Name)
			}
		}
		mend := network.Split([]string{victim.Name}, lost)
		return func() error { mend(); return nil }
	}
	return func() error { return nil }
}

// steadyGenerator keeps this process's own memory out of the bystanders' waits, which would otherwise include
// its collections and first touches for thousands of new connections. It returns what undoes that.
func steadyGenerator() (undo func()) {
	const room = 768 << 20
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(2*room)
	(&prefault.Cursor{Step: room}).Touch(prefault.Of(make([]byte, room)))
	runtime.GC()
	return func() { debug.SetGCPercent(percent); debug.SetMemoryLimit(limit) }
}
