package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/client"
	"paddock/internal/base/parallel"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/storage/storagetest"
)

var (
	choreTenants   = flag.Int("tenants", 2000, "how many tenants the chores are measured with")
	choreWorkers   = flag.Int("workers", 6, "and how many workers")
	choresOnStores = flag.Bool("on-stores", false, "keep only the backup in S3")
	choreSteps     = flag.String("chores", "idle,wakes,restart,backup,full,seal,expiry", "which are measured")
)

// A bucketRig is a cluster on S3, behind a relay that counts requests, and can add Amazon's delays.
type bucketRig struct {
	*testing.B
	*devcluster.Cluster
	client   *client.Client
	binary   string
	endpoint string
	late     atomic.Bool

	mu     sync.Mutex
	counts map[string]int
	swept  map[string]bool // the tenants of which a file has been deleted
}

// BenchmarkChoresOnS3 measures the work that must not grow with the idle tenants. Run it with -benchtime 1x, at two sizes.
func BenchmarkChoresOnS3(b *testing.B) {
	r := &bucketRig{B: b, counts: map[string]int{}, swept: map[string]bool{}, binary: *bucketBinary}
	if r.binary == "" {
		r.binary = devtest.Binary(b)
	}
	r.endpoint = s3test.Proxy(b, s3test.Start(b), r.relay)
	location := s3test.Location(r.endpoint, "books")
	if *choresOnStores {
		location = ""
	}
	r.Cluster = devtest.Start(b, devcluster.Config{
		Binary: r.binary, Storage: location, Coordinators: 1, Workers: *choreWorkers, IdleAfter: time.Hour,
		WorkerArgs: []string{"--balance=false", "--memory=1GiB"}, Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
	var err error
	r.client, err = client.New(client.Config{URLs: r.URLs(), Token: r.AdminToken})
	storagetest.Must(b, err)
	defer r.client.Close()

	steps := strings.Split(*choreSteps, ",")
	if slices.Contains(steps, "idle") {
		time.Sleep(70 * time.Second)
		r.measure("five idle minutes", func() string { time.Sleep(5 * time.Minute); return "" })
	}
	r.each(*choreTenants, func(name string) error { _, err := r.client.CreateTenant(b.Context(), name); return err })
	for _, step := range steps {
		if run := map[string]func(){"wakes": r.wakes, "restart": r.restart, "backup": r.backup, "seal": r.seal, "expiry": r.expiry}[step]; run != nil {
			run()
		}
	}
}

func (r *bucketRig) relay(req *http.Request) s3test.Fault {
	r.mu.Lock()
	kind := "LIST"
	if path := strings.Split(req.URL.Path, "/"); len(path) > 4 {
		if kind = req.Method + " " + path[2] + "/" + path[3]; path[3] == "heads" && path[4][0] == '.' {
			kind += "/."
		} else if req.Method == http.MethodDelete && path[3] == "files" {
			r.swept[path[4]] = true
		}
	}
	r.counts[kind]++
	r.mu.Unlock()
	if r.late.Load() {
		time.Sleep(s3test.Delay(req))
	}
	return s3test.None
}

func (r *bucketRig) measure(what string, do func() string) {
	r.late.Store(true)
	defer r.late.Store(false)
	r.mu.Lock()
	clear(r.counts)
	clear(r.swept)
	r.mu.Unlock()
	began := time.Now()
	said := do()
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Printf("%d tenants, %d workers: %s: %.1f s. %s %v\n", *choreTenants, *choreWorkers, what, time.Since(began).Seconds(), said, r.counts)
}

func (r *bucketRig) each(n int, do func(name string) error) {
	storagetest.Must(r, parallel.Times(r.Context(), 32, n, func(_ context.Context, i int) error { return do(choreName(i)) }))
}

func choreName(i int) string { return fmt.Sprintf("t%08x", uint32(i)*2654435761) }

func (r *bucketRig) commit(name string) error {
	_, err := r.client.Tenant(name).Exec(r.Context(), fmt.Sprintf("CREATE TABLE t%d(x)", time.Now().UnixNano()))
	return err
}

func (r *bucketRig) sleep(name string) error {
	return r.client.Call(r.Context(), http.MethodPost, "/v1/tenants/"+name+"/sleep", nil, nil)
}

func (r *bucketRig) command(args ...string) string {
	cmd := exec.CommandContext(r.Context(), r.binary, append(args, "--cluster", r.Dir)...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		r.Fatalf("%v: %v: %s", args, err, out)
	}
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	return lines[len(lines)-1]
}

// settle restarts each worker, after which none has a tenant on its list, or in its caches.
func (r *bucketRig) settle() {
	for _, w := range r.Role("worker") {
		storagetest.Must(r, w.Stop())
		storagetest.Must(r, w.Start())
		storagetest.Must(r, r.WaitReady(r.Context()))
		r.awaitRedundant()
	}
	time.Sleep(5 * time.Second)
}

func (r *bucketRig) awaitRedundant() {
	for ; ; time.Sleep(100 * time.Millisecond) {
		if status, err := r.client.Status(r.Context()); err == nil && status.Redundant {
			return
		}
	}
}

// wakes reads 1,000 cold tenants at 100 a second, and then again.
func (r *bucketRig) wakes() {
	const n = 1000
	r.each(n, func(name string) error { return errors.Join(r.commit(name), r.sleep(name)) })
	r.settle()
	for _, what := range []string{"first wakes", "second wakes"} {
		r.measure(what, func() string {
			waits, began := make([]time.Duration, n), time.Now()
			storagetest.Must(r, parallel.Times(r.Context(), parallel.All, n, func(ctx context.Context, i int) error {
				due := began.Add(time.Duration(i) * 10 * time.Millisecond)
				time.Sleep(time.Until(due))
				_, err := r.client.Tenant(choreName(i)).Exec(ctx, "SELECT count(*) FROM sqlite_schema")
				waits[i] = time.Since(due).Round(time.Millisecond)
				return err
			}))
			slices.Sort(waits)
			return fmt.Sprint("p50 ", waits[n/2], ", p99 ", waits[n*99/100])
		})
		r.each(n, r.sleep)
	}
}

func (r *bucketRig) restart() {
	for _, how := range []string{"stopped", "killed"} {
		r.settle()
		r.each(600, r.commit)
		time.Sleep(5 * time.Second)
		two := r.Role("worker")[:2]
		r.measure("two workers are "+how+" and start", func() string {
			parallel.Do(two, func(w *devcluster.Node) {
				if how == "killed" {
					w.Kill()
				} else {
					_ = w.Stop()
				}
			})
			began := time.Now()
			storagetest.Must(r, errors.Join(two[0].Start(), two[1].Start(), r.WaitReady(r.Context())))
			r.awaitRedundant()
			return fmt.Sprintf("Redundant %.1f s after the start", time.Since(began).Seconds())
		})
		r.each(600, r.sleep)
	}
}

func (r *bucketRig) backup() {
	place := s3test.Location(r.endpoint, "backup")
	r.settle()
	r.command("backup", "run", place)
	time.Sleep(30 * time.Second) // stores give the changes of some seconds more than they are asked for
	r.command("backup", "run", place)
	for range 2 {
		r.each(100, func(name string) error { return errors.Join(r.commit(name), r.sleep(name)) })
		r.measure("a backup with 100 changed", func() string { return r.command("backup", "run", place) })
	}
	r.command("backup", "check", place)
	if slices.Contains(strings.Split(*choreSteps, ","), "full") {
		r.measure("a full pass", func() string { return r.command("backup", "run", place, "--full") })
	}
}

func (r *bucketRig) sum(metric string) (sum int) {
	for _, url := range r.URLs() {
		text, err := r.client.Metrics(r.Context(), url)
		storagetest.Must(r, err)
		if found := regexp.MustCompile(`\n` + regexp.QuoteMeta(metric) + ` (\d+)`).FindSubmatch(text); found != nil {
			n, _ := strconv.Atoi(string(found[1]))
			sum += n
		}
	}
	return sum
}

// rate watches a count for 40 s from when it first moves, or until it has grown by most.
func (r *bucketRig) rate(count func() int, most int) string {
	first := count()
	for count() == first {
		time.Sleep(100 * time.Millisecond)
	}
	began := time.Now()
	for time.Since(began) < 40*time.Second && count()-first < most {
		time.Sleep(250 * time.Millisecond)
	}
	return fmt.Sprintf("%d, at %.0f a second", count()-first, float64(count()-first)/time.Since(began).Seconds())
}

func (r *bucketRig) seal() {
	sealed := func() int { return r.sum(`paddock_tag_changes_total{change="SEAL"}`) }
	r.measure("sealing a group's tag", func() string {
		r.command("tag", "create", "close", "--group", "default")
		return r.rate(sealed, *choreTenants)
	})
	for sealed() < *choreTenants {
		time.Sleep(time.Second)
	}
}

// expiry gives 2,000 tenants two checkpoints each, and counts the first deletion of a file of each.
func (r *bucketRig) expiry() {
	n := min(*choreTenants, 2000)
	for range 2 {
		r.each(n, func(name string) error { return errors.Join(r.commit(name), r.sleep(name)) })
	}
	r.measure("expiry", func() string {
		r.command("retention", "1s", "--yes")
		return r.rate(func() int {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.swept)
		}, n)
	})
}
