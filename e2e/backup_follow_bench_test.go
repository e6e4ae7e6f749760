package e2e

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/storage/s3/s3test"
)

var (
	followedLoad = flag.String("followed-load", "--tenants 1000 mix@1000", "arguments of `paddock bench app`, for the benchmarks of a continuous backup")
	followedCold = flag.Int("followed-cold", 0, "how many empty, cold tenants those have besides")
)

// A followedBench is a cluster under load, and a bucket that is 60 ms away.
type followedBench struct {
	*testing.B
	cluster  *devcluster.Cluster
	c        *client.Client
	follower *process.Process
	requests atomic.Int64
}

func startFollowedBench(b *testing.B, workers int) *followedBench {
	f := &followedBench{B: b, cluster: devtest.Start(b, devcluster.Config{Workers: workers, Coordinators: 1})}
	place := s3test.Location(s3test.Proxy(b, s3test.Start(b), func(*http.Request) s3test.Fault {
		f.requests.Add(1)
		time.Sleep(60 * time.Millisecond)
		return s3test.None
	}), "backups")
	reach := []string{"--url", strings.Join(f.cluster.URLs(), ","), "--token", f.cluster.AdminToken}
	f.follower = &process.Process{Argv: append([]string{devtest.Binary(b), "backup", "run", place, "--follow"}, reach...)}
	b.Cleanup(f.follower.Kill)
	var err error
	f.c, err = client.New(client.Config{URLs: f.cluster.URLs()[:1], Token: f.cluster.AdminToken})
	f.must(err)
	var creating errgroup.Group
	creating.SetLimit(128)
	for i := range *followedCold {
		creating.Go(func() error {
			_, err := f.c.CreateTenant(b.Context(), fmt.Sprint("cold-", i))
			return err
		})
	}
	f.must(creating.Wait())
	load := exec.CommandContext(b.Context(), devtest.Binary(b), append(strings.Fields("bench app --large-mb 5 --warmup 1s --duration 10m "+*followedLoad), reach...)...)
	load.Cancel = func() error { return load.Process.Signal(os.Interrupt) }
	f.must(load.Start())
	b.Cleanup(func() { _ = load.Wait() })
	for began, steady := time.Now(), 0; steady < 8; time.Sleep(time.Second) {
		if steady++; commitRate(b, f.c) < 50 {
			steady = 0
		}
		if time.Since(began) > 10*time.Minute {
			b.Fatal("the load hasn't begun")
		}
	}
	return f
}

func (f *followedBench) must(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

// until returns the moment that the status says the backup has reached.
func (f *followedBench) until() (moment time.Time) {
	status, err := f.c.Status(f.Context())
	if f.must(err); status.BackupLag != nil {
		moment = status.BackupLag.Until
	}
	return moment
}

func (f *followedBench) follow() {
	began := time.Now()
	for f.must(f.follower.Start()); f.until().Before(began); {
		time.Sleep(250 * time.Millisecond)
	}
	f.ReportMetric(time.Since(began).Seconds(), "first-copy-s")
}

// worstLag takes the mark to have stood still between two readings.
func (f *followedBench) worstLag(span time.Duration) (worst float64) {
	for began, last := time.Now(), f.until(); time.Since(began) < span; time.Sleep(250 * time.Millisecond) {
		next := f.until()
		if worst = max(worst, time.Since(last).Seconds()); next.After(last) {
			last = next
		}
	}
	return worst
}

// BenchmarkFollowing follows each of two like clusters in turn. Both run all the while, so the machine's noise cancels.
func BenchmarkFollowing(b *testing.B) {
	const span = 40 * time.Second
	twins := []*followedBench{startFollowedBench(b, 3), startFollowedBench(b, 3)}
	ratio, lag, means := 1.0, 0.0, map[string]float64{}
	for i, f := range twins {
		f.follow()
		time.Sleep(6 * time.Second) // for its first snapshot
		requests, own, followed, other := f.requests.Load(), f.follower.CPU(), f.workersCPU(), twins[1-i].workersCPU()
		lag = max(lag, f.worstLag(span))
		ratio *= float64(f.workersCPU()-followed) / float64(twins[1-i].workersCPU()-other)
		means["requests/s"] += float64(f.requests.Load()-requests) / span.Seconds() / 2
		means["follower-cores"] += (f.follower.CPU() - own).Seconds() / span.Seconds() / 2
		means["commits/s"] += commitRate(b, f.c) / 2
		f.follower.Kill()
	}
	means["%more-CPU"], means["worst-lag-s"] = 100*(math.Sqrt(ratio)-1), lag
	for unit, value := range means {
		b.ReportMetric(value, unit)
	}
}

func (f *followedBench) workersCPU() (cpu time.Duration) {
	for _, w := range f.cluster.Role("worker") {
		cpu += w.CPU()
	}
	return cpu
}

// BenchmarkFollowingThroughFailovers gives the worst lag after a worker is killed, and after one hangs.
func BenchmarkFollowingThroughFailovers(b *testing.B) {
	const span = 16 * time.Second
	f := startFollowedBench(b, 5)
	if f.follow(); *followedCold > 0 {
		time.Sleep(25 * time.Second) // the first copy has settled every cold head, which stores count as a change
	}
	workers := f.cluster.Role("worker")
	workers[4].Kill()
	b.ReportMetric(f.worstLag(span), "killed-lag-s")
	workers[3].Pause()
	b.ReportMetric(f.worstLag(span), "hung-lag-s")
}
