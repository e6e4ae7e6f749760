package scenario

import (
	"context"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

const (
	endlessQuery = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"
	hugeBlob     = "SELECT randomblob(1000000000)"
)

// Noisy has one tenant flood writes, run 50 endless queries and ask for 1 GB blobs, while a
// neighbour on the same worker posts.
type Noisy struct {
	Duration time.Duration
}

// Run implements Scenario.
func (c Noisy) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	return perform(ctx, lab, 3, func(s *stage) error {
		tenants, err := s.open(ctx, "tenant", 2, bench.SmallLedger, s.workers()[0])
		if err != nil {
			return err
		}
		leases, err := s.leases(ctx, tenants)
		if err != nil {
			return err
		}
		d, err := s.begin(bench.ViaAny)
		if err != nil {
			return err
		}
		noisy, neighbour := tenants[:1], tenants[1:]
		s.Open("neighbour", HotRate, postToAny(ctx, d, neighbour))
		s.Await(ctx, settle)

		queries, cancel := context.WithCancel(ctx)
		defer cancel()
		db := s.DB(noisy[0])
		query := func(sql string) load.Request {
			return func() load.Outcome {
				_, err := db.Query(queries, sql)
				if queries.Err() != nil {
					return load.Outcome{} // we gave up on it ourselves
				}
				return bench.Failure(err)
			}
		}
		s.Closed("flood", 256, postToAny(ctx, d, noisy))
		s.Closed("query", 50, query(endlessQuery))
		s.Closed("query", 4, query(hugeBlob))
		end := settle + bench.Seconds(c.Duration)
		s.Await(ctx, end)
		memory := s.Local.Node(s.workers()[0]).RSS()
		cancel()

		during := s.waits(settle, end, "neighbour")
		s.note("neighbour's p99 before, ms", s.waits(1, settle, "neighbour").P99)
		s.atMost("neighbour's p99, ms", during.P99, 20)
		s.note("neighbour's longest wait, ms", during.Max)
		s.noFailures("neighbour")
		s.note("the flood's commits/s", float64(s.waits(settle, end, "flood").Succeeded)/float64(end-settle))
		s.note("the worker's memory, MB", float64(memory)/1e6)
		after, err := s.leases(ctx, tenants)
		s.atMost("leases lost", after-leases, 0)
		return err
	})
}
