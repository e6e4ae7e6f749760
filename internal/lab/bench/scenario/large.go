package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// Large puts one large tenant with many indexes through a cold open and then through failures of its
// writer, while it commits Rate times a second. Each commit is a posting and two payments.
type Large struct {
	SizeMB       int64
	Rate         float64
	Keys         ledger.Keys
	Events       []string
	Steady, Gap  time.Duration // how long to measure with no event; and to wait before that, and after each event
	StorageDelay time.Duration
	Files        string // a folder that keeps the tenant's first content for later runs
}

// LargeEvents are what can happen to the writer.
var LargeEvents = []string{"kill", "pause", "move", "restart"}

// How many seconds after an event its effect must be over, and for how many that is then watched.
const (
	coldRecovery  = 5
	eventRecovery = 3
	watched       = 4
)

// Run implements Scenario.
func (c Large) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	for _, event := range c.Events {
		if !slices.Contains(LargeEvents, event) {
			return Report{}, fmt.Errorf("there is no event %q: choose from %v", event, LargeEvents)
		}
	}
	payments := ledger.Payments{Size: c.SizeMB * 1e6, Keys: c.Keys}
	return perform(ctx, withStorageDelay(lab, c.StorageDelay), 5, func(s *stage) error {
		if err := enterThroughLast(ctx, s); err != nil {
			return err
		}
		large, err := c.create(ctx, s, payments)
		if err != nil {
			return err
		}
		if err := c.play(ctx, s, large); err != nil {
			return err
		}
		s.noFailures()
		return payments.Audit(ctx, s.Query(large), ledger.EntriesIn(bench.SmallLedger))
	})
}

// enterThroughLast sends all requests through a worker that has no tenants, and so never fails. A stock
// client of the victim itself would just see an error.
func enterThroughLast(ctx context.Context, s *stage) error {
	workers := s.Local.Role(api.RoleWorker)
	if len(workers) < 5 {
		return errors.New("this scenario needs at least 5 workers")
	}
	for _, w := range workers[:len(workers)-1] {
		if err := s.Avoid(w.URL); err != nil {
			return err
		}
	}
	return s.Admin.DrainNode(ctx, workers[len(workers)-1].Name)
}

// create imports the tenant, so that its files are its own and no worker that can write it has any.
func (c Large) create(ctx context.Context, s *stage, payments ledger.Payments) (*bench.Tenant, error) {
	dir := c.Files
	if dir == "" {
		dir = s.Local.Dir
	}
	path := filepath.Join(dir, fmt.Sprintf("payments-%d-%s.db", c.SizeMB, c.Keys))
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		s.Log.Printf("making a ledger of %d MB", c.SizeMB)
		partial := fmt.Sprintf("%s.%d", path, os.Getpid())
		if err := ledger.WriteFile(partial, bench.SmallLedger, payments.SQL("lines")); err != nil {
			return nil, errors.Join(err, os.Remove(partial))
		}
		if err := os.Rename(partial, path); err != nil {
			return nil, err
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s.Log.Printf("importing it")
	imported, err := s.Admin.ImportTenant(ctx, "large", file)
	if err != nil {
		return nil, err
	}
	s.note("size, MB", float64(imported.SizeBytes/1e6))
	t, err := s.Tenant(ctx, "large", bench.Template{History: ledger.EntriesIn(bench.SmallLedger)})
	s.tenants = append(s.tenants, t)
	return t, err
}

func (c Large) play(ctx context.Context, s *stage, large *bench.Tenant) error {
	plain, err := s.open(ctx, "plain", 1, bench.SmallLedger)
	if err != nil {
		return err
	}
	d, err := s.begin(bench.ViaAny)
	if err != nil {
		return err
	}
	var target atomic.Pointer[bench.Tenant]
	target.Store(plain[0])
	s.Open("hot", c.Rate, func() load.Outcome { return d.Post(ctx, target.Load()) })
	const opened = settle + 1
	s.Await(ctx, opened)
	target.Store(large)

	recovered := opened + coldRecovery + watched
	from := recovered + bench.Seconds(c.Gap) // by when the standbys have copied its files
	to := from + max(bench.Seconds(c.Steady), 1)
	s.Await(ctx, from)
	before, beforeErr := readCosts(ctx, s)
	s.Await(ctx, to)
	after, afterErr := readCosts(ctx, s)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	var struck []int
	for _, event := range c.Events {
		struck = append(struck, s.Second()+1)
		if err := c.strike(ctx, s, large, event, struck[len(struck)-1]); err != nil {
			return fmt.Errorf("%s: %w", event, err)
		}
	}
	struck = append(struck, s.Second()+1)

	usual, steady := s.waits(1, opened).P99, s.waits(from, to)
	for second := range struck[len(struck)-1] - 1 {
		s.Log.Printf("second %d: %v", second, s.waits(second, second+1))
	}
	s.note("plain posting's p99, ms", usual)
	s.note("p50, ms", steady.P50)
	s.atMost("p99, ms", steady.P99, twice(usual))
	commits := float64(max(steady.Succeeded, 1))
	s.note("bytes stored a commit", (after.stored-before.stored)/commits)
	s.note("CPU a commit, µs", float64((after.cpu-before.cpu).Microseconds())/commits)
	s.note("cold: longest wait, ms", s.waits(opened-1, recovered).Max)
	s.atMost("cold: p99 after 5 s, ms", s.waits(opened+coldRecovery, recovered).P99, twice(steady.P99))
	for i, event := range c.Events {
		at := struck[i]
		s.atMost(event+": longest wait, ms", s.waits(at-1, struck[i+1]-1).Max, c.longestWaitMS(event)) // also those under way as it strikes
		s.atMost(event+": p99 after 3 s, ms", s.waits(at+eventRecovery, at+eventRecovery+watched).P99, twice(steady.P99))
	}
	return nil
}

func twice(ms float64) float64 { return float64(int(200*ms)) / 100 }

func (c Large) longestWaitMS(event string) float64 {
	switch {
	case event == "kill":
		return 1000
	case event == "pause":
		return 2500
	case c.StorageDelay > 0:
		return 150
	}
	return 50
}

// strike lets the event befall the tenant's writer as a second begins, and returns once the cluster
// has been whole again for the gap.
func (c Large) strike(ctx context.Context, s *stage, t *bench.Tenant, event string, second int) error {
	shown, err := s.Admin.ShowTenant(ctx, t.Name)
	if err != nil {
		return err
	}
	writer := s.Local.Node(shown.Writer)
	s.Await(ctx, second)
	s.Log.Printf("second %d: %s %s", second, event, writer.Name)
	switch event {
	case "kill":
		writer.Kill()
	case "pause":
		writer.Pause()
		s.Await(ctx, second+eventRecovery+watched)
		writer.Resume()
	case "move":
		_, err = s.Admin.MoveTenant(ctx, t.Name, outsider(s, shown).Name)
	case "restart":
		err = writer.Stop()
	}
	if err != nil {
		return err
	}
	s.Log.Printf("second %d: done", s.Second())
	if err := s.Local.Restart(ctx); err != nil {
		return err
	}
	s.awaitRedundant(ctx)
	s.Await(ctx, max(s.Second()+bench.Seconds(c.Gap), second+eventRecovery+watched))
	return nil
}

// outsider returns a worker that is no member of the tenant's lease.
func outsider(s *stage, t api.Tenant) *devcluster.Node {
	workers := s.Local.Role(api.RoleWorker)
	return workers[slices.IndexFunc(workers, func(w *devcluster.Node) bool {
		return w.Name != t.Writer && !slices.Contains(t.Standbys, w.Name)
	})]
}

// costs are what the cluster has spent so far.
type costs struct {
	stored float64 // bytes, on each store
	cpu    time.Duration
}

func readCosts(ctx context.Context, s *stage) (costs, error) {
	c := costs{cpu: s.Local.CPU()}
	for _, worker := range s.Local.Role(api.RoleWorker) {
		if err := s.addMetrics(ctx, worker, map[string]*float64{"paddock_pages_stored_bytes_total": &c.stored}); err != nil {
			return c, err
		}
	}
	return c, nil
}
