package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/ledger"
	"paddock/internal/storage/storagetest"
)

var (
	queriedTenants = flag.Int("queried-tenants", 2000, "how many cold ledgers of 1 MB the queries read")
	queriedDir     = flag.String("queried-dir", "", "keep their cluster in this folder, and use it again")
)

// BenchmarkQueriesAcrossTenants gives all nodes' CPU for each cold tenant, and what the queries do to the p99 of other tenants' postings.
func BenchmarkQueriesAcrossTenants(b *testing.B) {
	cluster := devtest.Start(b, devcluster.Config{Dir: *queriedDir, Coordinators: 1, IdleAfter: 2 * time.Second})
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: cluster.AdminToken})
	storagetest.Must(b, err)
	defer c.Close()
	importLedgers(b, c, "cold", *queriedTenants)
	importLedgers(b, c, "busy", busyLedgers)
	time.Sleep(5 * time.Second)

	for _, q := range []struct {
		name, sql string
		want      int64
	}{
		{"recent row", "SELECT length(ref) FROM entries ORDER BY id DESC LIMIT 1", 32},
		{"old row", "SELECT entry_id FROM lines WHERE id = 4000", 2000},
		{"join", "SELECT e.id FROM lines l JOIN entries e ON e.id = l.entry_id WHERE l.id = 4000 AND e.ref NOT LIKE ''", 2000},
		{"sum", "SELECT sum(amount) FROM lines", 0},
	} {
		// ask repeats the query for so long, or with 0 runs it once, and returns how many tenants answered.
		ask := func(b *testing.B, length time.Duration) (tenants float64) {
			for end := time.Now().Add(length); ; {
				for r, err := range c.QueryTenants(b.Context(), api.Query{Selector: api.Selector{Prefix: "cold"}, SQL: q.sql}) {
					if err != nil || r.Rows[0].Values[0] != q.want {
						b.Fatalf("got %+v: %v", r, err)
					}
					if tenants++; length > 0 && time.Now().After(end) {
						return tenants
					}
				}
				if length == 0 {
					return tenants
				}
			}
		}
		b.Run(q.name, func(b *testing.B) {
			before, tenants := cluster.CPU(), 0.0
			for b.Loop() {
				tenants += ask(b, 0)
			}
			b.ReportMetric(float64((cluster.CPU()-before).Microseconds())/tenants, "cpu-µs/tenant")
			b.ReportMetric(tenants/b.Elapsed().Seconds(), "tenants/s")
		})
		b.Run(q.name+" beside postings", func(b *testing.B) {
			const round = 1500 * time.Millisecond
			var calm, beside []time.Duration
			before := coldReads(b, c, cluster.URLs()) // a round is too short for most of their lines to leave in order
			postWhile(b, c, func() { time.Sleep(round) })
			for b.Loop() {
				calm = append(calm, postWhile(b, c, func() { time.Sleep(round) }))
				beside = append(beside, postWhile(b, c, func() { ask(b, round) }))
			}
			b.ReportMetric(quantile(calm, 0.5).Seconds()*1000, "calm-p99-ms")
			b.ReportMetric(quantile(beside, 0.5).Seconds()*1000, "p99-ms")
			b.ReportMetric((coldReads(b, c, cluster.URLs())-before)/round.Seconds()/float64(b.N), "tenants/s")
		})
	}
}

func coldReads(b *testing.B, c *client.Client, workers []string) (all float64) {
	for _, url := range workers {
		text, err := c.Metrics(b.Context(), url)
		storagetest.Must(b, err)
		_, value, _ := bytes.Cut(text, []byte(`paddock_query_tenants_total{from="storage"}`))
		var reads float64
		_, err = fmt.Sscan(string(value), &reads)
		storagetest.Must(b, err)
		all += reads
	}
	return all
}

func quantile(waits []time.Duration, share float64) time.Duration {
	slices.Sort(waits)
	return waits[int(float64(len(waits))*share)]
}

const busyLedgers = 100

// importLedgers gives each its own files, and three postings in a later one.
func importLedgers(b *testing.B, c *client.Client, prefix string, count int) {
	path := filepath.Join(b.TempDir(), "ledger.db")
	storagetest.Must(b, ledger.WriteFile(path, 1<<20, ""))
	file, err := os.ReadFile(path)
	storagetest.Must(b, err)
	var importing errgroup.Group
	importing.SetLimit(16)
	for i := range count {
		importing.Go(func() error {
			name, book := fmt.Sprint(prefix, i), ledger.NewBook(i, 0)
			if _, err := c.ShowTenant(b.Context(), name); err == nil {
				return nil
			}
			_, err := c.ImportTenant(b.Context(), name, bytes.NewReader(file))
			for n := 0; n < 3 && err == nil; n++ {
				_, err = c.Tenant(name).Batch(b.Context(), book.Next().Statements()...)
			}
			return err
		})
	}
	storagetest.Must(b, importing.Wait())
}

// postWhile makes 2,000 postings a second in an open loop, and returns their p99.
func postWhile(b *testing.B, c *client.Client, work func()) time.Duration {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	var mu sync.Mutex
	var waits []time.Duration
	var posting sync.WaitGroup
	posting.Go(func() {
		book := ledger.NewBook(0, 0)
		for i, due := 0, time.Now(); ctx.Err() == nil; i, due = i+1, due.Add(500*time.Microsecond) {
			time.Sleep(time.Until(due))
			statements := book.Next().Statements()
			posting.Go(func() {
				if _, err := c.Tenant(fmt.Sprint("busy", i%busyLedgers*(i%7)/6)).Batch(b.Context(), statements...); err != nil {
					b.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, time.Since(due))
			})
		}
	})
	work()
	stop()
	posting.Wait()
	return quantile(waits, 0.99)
}
