package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

const smallPerRound = 10

// Cold times the first commit of tenants that no worker has anything of, and scans of a large one.
// Before each round, every tenant is put to sleep and every worker's disk is emptied.
type Cold struct {
	LargeMB      int64
	Commits      int64 // in the history of the old tenant
	Rounds       int
	StorageDelay time.Duration
}

// Run implements Scenario.
func (c Cold) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	if c.LargeMB < 200 {
		return Report{}, errors.New("--large-mb must be at least 200, so that there are documents to scan")
	}
	return perform(ctx, withStorageDelay(lab, c.StorageDelay), 3, func(s *stage) error {
		small, smallErr := ownLedgers(ctx, s, c.Rounds*smallPerRound)
		large, largeErr := s.open(ctx, "large", 1, c.LargeMB*1e6)
		old, oldErr := s.open(ctx, "old", 1, bench.SmallLedger)
		warm, warmErr := s.open(ctx, "warm", 30, 2*bench.SmallLedger) // its template is nobody else's
		if err := errors.Join(smallErr, largeErr, oldErr, warmErr); err != nil {
			return err
		}
		if err := errors.Join(age(ctx, s, old[0], c.Commits), s.Sleep(ctx, small)); err != nil {
			return err
		}
		kinds := []string{"1 MB", fmt.Sprintf("%d MB", c.LargeMB), fmt.Sprintf("%d commits of history", c.Commits)}
		waits := make([]load.Histogram, len(kinds))
		awake := slices.Concat(large, old, warm)
		for batch := range slices.Chunk(small, smallPerRound) {
			if err := forget(ctx, s, awake, warm); err != nil {
				return err
			}
			if err := timeFirstCommits(ctx, s, [][]*bench.Tenant{batch, large, old}, waits); err != nil {
				return err
			}
			awake = slices.Concat(large, old, warm, batch)
		}
		for i, kind := range kinds {
			s.note("first commit's p50 at "+kind+", ms", bench.MS(waits[i].Quantile(0.5)))
			if p99, name := bench.MS(waits[i].Quantile(0.99)), "first commit's p99 at "+kind+", ms"; c.StorageDelay == 0 {
				s.atMost(name, p99, 50)
			} else {
				s.note(name, p99)
			}
		}
		if err := forget(ctx, s, awake, warm); err != nil {
			return err
		}
		return scan(ctx, s, large[0])
	})
}

// ownLedgers returns small tenants that share no page, so that opening one warms no other.
func ownLedgers(ctx context.Context, s *stage, n int) ([]*bench.Tenant, error) {
	tenants, err := s.open(ctx, "small", n, bench.SmallLedger)
	if err != nil {
		return nil, err
	}
	_, err = s.Step(ctx, "rewriting tenants", n, func(ctx context.Context, i int) error {
		return s.DB(tenants[i]).Script(ctx, "UPDATE entries SET posted_at = posted_at + 1; VACUUM")
	})
	return tenants, err
}

// age gives the tenant a history of so many commits.
func age(ctx context.Context, s *stage, t *bench.Tenant, commits int64) error {
	d, err := s.Driver(bench.ViaWriter)
	if err != nil {
		return err
	}
	_, err = s.Step(ctx, "making history", int(commits), func(ctx context.Context, _ int) error { return d.Post(ctx, t).Err })
	return err
}

// forget leaves the workers with empty disks and caches. Then it wakes the warm tenants, so that
// the workers have connected to each other, as they have when a real tenant wakes.
func forget(ctx context.Context, s *stage, awake, warm []*bench.Tenant) error {
	if err := s.Sleep(ctx, awake); err != nil {
		return err
	}
	for _, worker := range s.Local.Role(api.RoleWorker) {
		if err := worker.Wipe(); err != nil {
			return err
		}
	}
	if err := s.Local.Restart(ctx); err != nil {
		return err
	}
	return s.Wake(ctx, warm)
}

func timeFirstCommits(ctx context.Context, s *stage, kinds [][]*bench.Tenant, waits []load.Histogram) error {
	d, err := s.Driver(bench.ViaAny)
	if err != nil {
		return err
	}
	for kind, tenants := range kinds {
		for _, t := range tenants {
			start := time.Now()
			if err := d.Post(ctx, t).Err; err != nil {
				return fmt.Errorf("the first commit of %s: %w", t.Name, err)
			}
			waits[kind].Add(time.Since(start))
		}
	}
	return nil
}

// scan reads the large tenant's small rows, and then up to a gigabyte of its documents.
func scan(ctx context.Context, s *stage, t *bench.Tenant) error {
	for _, query := range []struct{ what, sql string }{
		{"entries", "SELECT sum(octet_length(ref) + octet_length(memo) + 8) FROM entries"},
		{"documents", "SELECT sum(length(scan)) FROM documents WHERE id <= 10000 AND substr(scan, -1) NOT NULL"},
	} {
		var bytes float64
		start := time.Now()
		if err := s.DB(t).QueryRow(ctx, query.sql).Scan(&bytes); err != nil {
			return fmt.Errorf("scan the %s: %w", query.what, err)
		}
		s.atLeast("cold scan of "+query.what+", MB/s", bytes/1e6/time.Since(start).Seconds(), 200)
	}
	return nil
}
