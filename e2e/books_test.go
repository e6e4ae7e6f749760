package e2e

import (
	"context"
	"flag"
	"log"
	"testing"
	"time"

	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

var crashTenants = flag.Int("crash-tenants", 300, "tenants under load when every process is killed")

// ledgersOn opens so many ledgers on the cluster.
func ledgersOn(t *testing.T, c *devcluster.Cluster, n int) (*bench.Site, []*bench.Tenant) {
	t.Helper()
	s, err := bench.Join(client.Config{URLs: c.URLs(), Token: c.AdminToken}, log.New(t.Output(), "", log.Ltime))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	tenants, err := s.Ledgers(t.Context(), "books", n, bench.SmallLedger)
	if err == nil {
		err = s.Wake(t.Context(), tenants)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s, tenants
}

// postEveryWay starts a closed loop for each way, under its name. Stop ends them.
func postEveryWay(t *testing.T, s *bench.Site, tenants []*bench.Tenant, ways ...bench.Via) *load.Generator {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	g := load.New(time.Now())
	t.Cleanup(func() { cancel(); g.Stop() })
	traffic := bench.Posting
	traffic.Tenants = len(tenants)
	for _, via := range ways {
		d, err := s.Driver(via)
		if err != nil {
			t.Fatal(err)
		}
		g.Closed(string(via), 16, func() load.Outcome { return d.Post(ctx, tenants[traffic.Pick()]) })
	}
	return g
}

// awaitCommits returns once each way has had postings acknowledged that it sent after the call.
func awaitCommits(t *testing.T, g *load.Generator, ways ...bench.Via) {
	t.Helper()
	from := g.Second() + 1
	for _, via := range ways {
		for g.Window(from, g.Second()+1, string(via)).Succeeded.Count() < 200 {
			if g.Second() > from+60 {
				t.Fatalf("nothing is committed via %s", via)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// auditBooks stops the load, and checks the books and that clients that retry saw no error.
func auditBooks(t *testing.T, s *bench.Site, tenants []*bench.Tenant, g *load.Generator) {
	t.Helper()
	recording := g.Stop()
	all := recording.Window(0, g.Second()+1)
	t.Log(bench.Summarize(all))
	if failed := recording.Window(0, g.Second()+1, string(bench.ViaKeyed), string(bench.ViaWriter)).Failed.Count(); failed > 0 {
		t.Errorf("%d keyed postings failed: %v", failed, recording.Errors)
	}
	if err := bench.CheckAnswers(recording); err != nil {
		t.Error(err)
	}
	if err := s.Audit(t.Context(), tenants); err != nil {
		t.Error(err)
	}
}

func TestBooksSurviveKillingEveryProcess(t *testing.T) {
	c := devtest.Start(t, devcluster.Config{WorkerArgs: []string{"--checkpoint-after", "3s"}})
	s, tenants := ledgersOn(t, c, *crashTenants)
	ways := []bench.Via{bench.ViaAny, bench.ViaKeyed, bench.ViaWriter}
	g := postEveryWay(t, s, tenants, ways...)
	for range 3 {
		awaitCommits(t, g, ways...)
		c.Kill()
		if err := c.Restart(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	awaitCommits(t, g, ways...)
	auditBooks(t, s, tenants, g)
}

func TestKeyedClientsOutlastAPausedWorker(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{})
	s, tenants := ledgersOn(t, c, 30)
	ways := []bench.Via{bench.ViaKeyed, bench.ViaWriter}
	g := postEveryWay(t, s, tenants, ways...)
	awaitCommits(t, g, ways...)
	paused := c.Node(tenants[0].Writer())
	paused.Pause()
	awaitCommits(t, g, ways...)
	paused.Resume()
	awaitCommits(t, g, ways...)
	auditBooks(t, s, tenants, g)
}
