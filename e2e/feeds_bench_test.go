package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// BenchmarkFeeds runs postings at a fixed rate, and follows the feed of all tenants in every other period. It gives the servers'
// CPU with and without that, and the delays of both feeds from when a probe's commit is sent.
func BenchmarkFeeds(b *testing.B) {
	const rate, periods, period = 5000, 16, 4 * time.Second
	cluster := devtest.Start(b, devcluster.Config{Coordinators: 1})
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: cluster.AdminToken})
	if err != nil {
		b.Fatal(err)
	}
	load := exec.CommandContext(b.Context(), devtest.Binary(b), "bench", "app", "--url", strings.Join(cluster.URLs(), ","), "--token", cluster.AdminToken,
		"--tenants", "1000", "--large-mb", "5", "--warmup", "1s", "--duration", "10m", fmt.Sprint("posting@", rate))
	load.Stderr, load.Cancel = os.Stderr, func() error { return load.Process.Signal(os.Interrupt) }
	if err := load.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = load.Wait() })
	for began := time.Now(); commitRate(b, c) < rate*0.9; time.Sleep(time.Second) {
		if time.Since(began) > 3*time.Minute {
			b.Fatal("the load hasn't reached its rate")
		}
	}

	p := &feedProbe{b: b, c: c, sent: map[string][]time.Time{}, arrived: map[string]int{}, delays: map[string][]time.Duration{}}
	p.start()
	var cpu [2]time.Duration
	for i := range periods {
		followed, before := (i+1)/2%2, cluster.CPU() // in the order 0 1 1 0, so that a drift cancels
		p.run(period, followed == 1)
		cpu[followed] += cluster.CPU() - before
	}
	b.ReportMetric(commitRate(b, c), "commits/s")
	b.ReportMetric(float64(p.notices)/(periods/2*period).Seconds(), "notices/s")
	b.ReportMetric(cpu[0].Seconds()/(periods/2*period).Seconds(), "cores")
	b.ReportMetric(100*(cpu[1].Seconds()/cpu[0].Seconds()-1), "%more-CPU")
	for feed, delays := range p.delays {
		slices.Sort(delays)
		b.ReportMetric(delays[len(delays)/2].Seconds()*1000, feed+"-p50-ms")
		b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, feed+"-p99-ms")
	}
}

func commitRate(b *testing.B, c *client.Client) (rate float64) {
	nodes, err := c.Nodes(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	for _, n := range nodes {
		rate += n.CommitsPerS
	}
	return rate
}

const probeTenants = 8

// A feedProbe commits to a few tenants of its own, in turn.
type feedProbe struct {
	b       *testing.B
	c       *client.Client
	cursor  string
	notices int

	mu      sync.Mutex
	sent    map[string][]time.Time // by tenant, for each txid from 1
	arrived map[string]int         // by feed and tenant, the last txid
	delays  map[string][]time.Duration
}

func (p *feedProbe) start() {
	for i := range probeTenants {
		if _, err := p.c.CreateTenant(p.b.Context(), fmt.Sprint("probe-", i)); err != nil {
			p.b.Fatal(err)
		}
	}
	for n, err := range p.c.ChangedTenants(p.b.Context(), client.NoticeOptions{}) {
		p.check(p.b.Context(), err)
		p.cursor = n.Cursor
	}
}

func (p *feedProbe) check(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		p.b.Error(err)
	}
}

// arrive notes the delay of each commit up to a txid that was sent since some time.
func (p *feedProbe) arrive(feed, tenant string, txid *uint64, since time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key := feed + tenant; txid != nil && p.arrived[key] < min(int(*txid), len(p.sent[tenant])); p.arrived[key]++ {
		if sent := p.sent[tenant][p.arrived[key]]; sent.After(since) {
			p.delays[feed] = append(p.delays[feed], time.Since(sent))
		}
	}
}

// run stops committing a second before the end, and fails unless every commit has been told by then.
func (p *feedProbe) run(period time.Duration, followed bool) {
	ctx, cancel := context.WithTimeout(p.b.Context(), period)
	defer cancel()
	began := time.Now()
	var following sync.WaitGroup
	following.Go(func() {
		for e, err := range p.c.Tenant("probe-0").Changes(ctx, client.ChangeOptions{After: api.AfterNow, Follow: true}) {
			p.check(ctx, err)
			p.arrive("rows", "probe-0", e.TXID, began)
		}
	})
	if followed {
		following.Go(func() {
			for n, err := range p.c.ChangedTenants(ctx, client.NoticeOptions{After: p.cursor, Follow: true}) {
				p.check(ctx, err)
				p.notices, p.cursor = p.notices+1, cmp.Or(n.Cursor, p.cursor)
				p.arrive("notice", n.Tenant, n.TXID, began)
			}
		})
	}
	for i, pace := 0, time.Tick(13*time.Millisecond); (<-pace).Sub(began) < period-time.Second; i++ {
		name := fmt.Sprint("probe-", i%probeTenants)
		p.mu.Lock()
		p.sent[name] = append(p.sent[name], time.Now())
		p.mu.Unlock()
		if err := p.c.Tenant(name).Script(p.b.Context(), "CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (1)"); err != nil {
			p.b.Fatal(err)
		}
	}
	following.Wait()
	for name, sent := range p.sent {
		if late := len(sent) - p.arrived["notice"+name]; followed && late > 0 {
			p.b.Errorf("%d commits of %s took over a second to be told", late, name)
		}
	}
}
