package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

// The callers share a connection to whichever worker writes.
func TestASharedConnectionAppliesEachCallOnce(t *testing.T) {
	s := startSite(t, devcluster.Config{Workers: 4, Coordinators: 1})
	ctx := t.Context()
	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	db := c.Tenant("acme")
	if _, err = c.CreateTenant(ctx, "acme"); err == nil {
		err = db.Script(ctx, "CREATE TABLE t(n)")
	}
	if err != nil {
		t.Fatal(err)
	}

	var sent atomic.Int64
	var callers sync.WaitGroup
	running, stop := context.WithCancel(ctx)
	defer callers.Wait()
	defer stop()
	for range 16 {
		callers.Go(func() {
			for running.Err() == nil {
				n, echo := sent.Add(1), int64(0)
				if err := db.QueryRow(ctx, "INSERT INTO t VALUES (?) RETURNING n", n).Scan(&echo); err != nil || echo != n {
					t.Errorf("%d came back as %d: %v", n, echo, err)
				}
			}
		})
	}
	// sharedWriter waits until a worker other than the last writer has served calls on a shared connection.
	sharedWriter := func(last string) string {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			if route := db.Route(); route.Writer != last && route.Writer != "" && sharedCalls(s, route.Writer) > 0 {
				return route.Writer
			}
		}
		t.Fatalf("no writer after %q got a shared connection", last)
		return ""
	}
	paused := sharedWriter("")
	s.Node(paused).Pause()
	killed := sharedWriter(paused)
	s.Node(paused).Resume()
	if err := s.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}
	s.Node(killed).Kill()
	sharedWriter(killed)
	stop()
	callers.Wait()

	var rows, distinct int64
	if err := db.QueryRow(ctx, "SELECT count(*), count(DISTINCT n) FROM t").Scan(&rows, &distinct); err != nil || rows != sent.Load() || distinct != rows {
		t.Fatalf("%d calls left %d rows, with %d values: %v", sent.Load(), rows, distinct, err)
	}
}

func sharedCalls(s site, worker string) (calls int) {
	s.Cluster = &devcluster.Cluster{AdminToken: s.AdminToken, Nodes: []*devcluster.Node{s.Node(worker)}}
	_, rest, _ := strings.Cut(string(s.admin("GET /metrics", "").body), "\npaddock_http_shared_calls ")
	_, _ = fmt.Sscan(rest, &calls)
	return calls
}
