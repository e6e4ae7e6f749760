package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/storage/storagetest"
)

var (
	bucketBinary    = flag.String("binary", "", "the build whose writes to S3 are counted")
	checkpointAfter = flag.Duration("checkpoint-after", 10*time.Minute, "its setting, in real time")
)

// BenchmarkWritesToS3 counts what a fleet's 40,000 active tenants, of which 100 wake and 100 go cold
// each second, would ask of a bucket. It has a 200th of the tenants, and runs 30 times as fast.
func BenchmarkWritesToS3(b *testing.B) {
	const fewer, faster = 200, 30
	const active, session, idle = 40_000 / fewer, 400 * time.Second / faster, 2 * time.Minute / faster
	var mu sync.Mutex
	counts := map[string]int{}
	endpoint := s3test.Proxy(b, s3test.Start(b), func(r *http.Request) s3test.Fault {
		kind := "reads"
		if r.Method == http.MethodPut {
			kind = strings.Split(r.URL.Path, "/")[3] // heads, files or due
		} else if r.URL.Query().Has("list-type") && strings.Contains(r.URL.RawQuery, "files") {
			kind = "listings"
		}
		mu.Lock()
		defer mu.Unlock()
		counts[kind]++
		return s3test.None
	})
	cluster := devtest.Start(b, devcluster.Config{
		Binary: *bucketBinary, Storage: s3test.Location(endpoint, "books"), Coordinators: 1,
		WorkerArgs: []string{fmt.Sprint("--idle-after=", idle), fmt.Sprint("--checkpoint-after=", *checkpointAfter/faster), "--balance=false"},
		Prepare:    func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: cluster.AdminToken})
	storagetest.Must(b, err)
	defer c.Close()

	ctx, stop := context.WithCancel(b.Context())
	var clients, prepared sync.WaitGroup
	commit := func(tenant, sql string) {
		if _, err := c.Tenant(tenant).Exec(b.Context(), sql); err != nil {
			b.Error(err)
		}
	}
	prepared.Add(active)
	for i := range active {
		clients.Go(func() {
			var tenants [4]string // used in turn, so that each is cold again by its next
			for j := range tenants {
				tenants[j] = fmt.Sprint("t", i, "-", j)
				if _, err := c.CreateTenant(b.Context(), tenants[j]); err != nil {
					b.Error(err)
				}
				commit(tenants[j], "CREATE TABLE entries(v)")
			}
			prepared.Done()
			for turn := 0; ctx.Err() == nil; turn++ {
				end := time.Now().Add(time.Duration(rand.ExpFloat64() * float64(session)))
				for more := true; more; more = ctxtime.Sleep(ctx, min(time.Second/2, time.Until(end))) && time.Now().Before(end) {
					commit(tenants[turn%len(tenants)], "INSERT INTO entries VALUES (randomblob(100))")
				}
			}
		})
	}
	prepared.Wait()
	time.Sleep(3 * session)
	mu.Lock()
	clear(counts)
	mu.Unlock()
	const measured = 6 * session
	time.Sleep(measured)
	mu.Lock()
	for kind, n := range counts {
		b.ReportMetric(float64(n)/measured.Seconds()*fewer/faster, kind+"/s")
	}
	mu.Unlock()
	stop()
	clients.Wait()
}
