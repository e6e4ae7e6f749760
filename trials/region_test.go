package trials

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

var regionTenants = flag.Int("region-tenants", 1000, "how many tenants the lost region has; a tenth have data of their own, and 40 are busy")

// A region is a cluster, and a place that is 60 ms away.
type region struct {
	*testing.T
	*devcluster.Cluster
	place    string
	away     atomic.Bool
	withheld sync.Map // the ids of tenants whose files the place doesn't give for now
	client   *client.Client
	tenants  []*books
}

// books is what a tenant's client has sent, and been told. Entry n has the key n.
type books struct {
	name, id string
	sent     int
	acked    []time.Time
}

func (r *region) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *region) env() []string {
	return []string{"PADDOCK_URL=" + strings.Join(r.URLs(), ","), "PADDOCK_TOKEN=" + r.AdminToken}
}

func (r *region) connect() {
	c, err := client.New(client.Config{URLs: r.URLs(), Token: r.AdminToken, RetryFor: time.Minute})
	r.must(err)
	r.client = c
	r.Cleanup(c.Close)
}

func (r *region) each(tenants []*books, atOnce int, do func(*books) error) {
	r.Helper()
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, b := range tenants {
		group.Go(func() error { return do(b) })
	}
	r.must(group.Wait())
}

// post commits an entry and its share of the total. A few are so large that they go to storage before their commit.
func (r *region) post(ctx context.Context, b *books, n int) error {
	size := 2000
	if n == 7 && strings.HasSuffix(b.name, "00") {
		size = 3 << 20
	}
	b.sent = max(b.sent, n)
	_, err := r.client.Tenant(b.name).Batch(client.WithKey(ctx, fmt.Sprint(n)),
		client.SQL("INSERT INTO entries VALUES (?, randomblob(?))", n, size), client.SQL("UPDATE total SET amount = amount + ?", n))
	if err == nil && n > len(b.acked) {
		b.acked = append(b.acked, time.Now())
	}
	return err
}

// entriesSQL gives how many entries a tenant has, or -1 unless they are the first ones, each once, with their total.
const entriesSQL = `SELECT iif(count(*) = coalesce(max(n), 0) AND count(*) = count(DISTINCT n)
	AND total(n) = (SELECT amount FROM total) AND count(*) = total(length(hex(scan)) >= 4000), count(*), -1) FROM entries`

func (r *region) entries(b *books) (n int, _ error) {
	result, err := r.client.Tenant(b.name).Batch(r.Context(), client.SQL(entriesSQL))
	if err != nil {
		return 0, fmt.Errorf("%s: %w", b.name, err)
	}
	return int(result[0].Rows[0].Values[0].(int64)), nil
}

func (r *region) fill() (own []*books) {
	_, err := r.client.PutTemplate(r.Context(), "ledger", strings.NewReader("BEGIN; CREATE TABLE entries(n, scan); CREATE TABLE total(amount); INSERT INTO total VALUES (0); COMMIT;"))
	r.must(err)
	for i := range *regionTenants {
		if r.tenants = append(r.tenants, &books{name: fmt.Sprintf("t%08d", i)}); i%10 == 0 {
			own = append(own, r.tenants[i])
		}
	}
	r.each(r.tenants, 64, func(b *books) error {
		created, err := r.client.CreateTenantFrom(r.Context(), b.name, "ledger")
		b.id = created.ID
		return err
	})
	r.each(own, 32, func(b *books) error {
		err := r.post(r.Context(), b, 1)
		if err == nil {
			_, err = r.client.SleepTenant(r.Context(), b.name)
		}
		return err
	})
	return own
}

// loseUnderLoad kills every node and the backup's process while the tenants commit, and returns when.
func (r *region) loseUnderLoad(busy []*books) time.Time {
	ctx, stop := context.WithCancel(r.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i, b := range busy {
		clients.Go(func() {
			for r.post(ctx, b, b.sent+1) == nil && ctxtime.Sleep(ctx, time.Duration(i+1)*10*time.Millisecond) {
				continue
			}
		})
	}
	follower := exec.CommandContext(ctx, devtest.Binary(r), "backup", "run", r.place, "--follow")
	follower.Env, follower.Stderr = append(os.Environ(), r.env()...), r.Output()
	r.must(follower.Start())
	clients.Go(func() { _ = follower.Wait() }) // it is killed
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if status, err := r.client.Status(ctx); err == nil && status.BackupLag != nil && status.BackupLag.Until.After(began) && status.BackupLag.Seconds < 10 {
			break
		} else if time.Since(began) > 10*time.Minute {
			r.Fatalf("the backup never catches up: %+v, %v", status, err)
		}
	}
	time.Sleep(8 * time.Second)
	lost := time.Now()
	r.Kill()
	return lost
}

func (r *region) restore() *exec.Cmd {
	command, token := devtest.StartRestore(r.T, r.env(), r.place, "--keep-tokens")
	r.AdminToken = token
	r.connect()
	return command
}

// Only outcomes are judged. The times are logged.
func TestARegionIsLostUnderLoadAndItsTenantsAreServedElsewhere(t *testing.T) {
	devtest.Long(t)
	r := &region{T: t}
	r.place = s3test.Location(s3test.Proxy(t, s3test.Start(t), func(req *http.Request) s3test.Fault {
		id, _, _ := strings.Cut(path.Base(req.URL.Path), "-")
		time.Sleep(60 * time.Millisecond)
		if _, withheld := r.withheld.Load(id); withheld || r.away.Load() {
			return s3test.SlowDown
		}
		return s3test.None
	}), "backups")
	r.Cluster = devtest.Start(t, devcluster.Config{Workers: 4, Coordinators: 1})
	r.connect()
	own := r.fill()
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
	busy, idle := own[:40], own[40:80]
	lost := r.loseUnderLoad(busy)
	r.must(r.StartAfresh(t.Context()))

	late := slices.Concat(busy[20:], idle[20:])
	for _, b := range late { // so that they aren't copied before the faults
		r.withheld.Store(b.id, true)
	}
	began := time.Now()
	command := r.restore()
	t.Logf("the command printed its token after %v", time.Since(began))
	restored := map[*books]int{}
	var mu sync.Mutex
	ask := func(kind string, tenants []*books) {
		var waits []time.Duration
		r.each(tenants, 10, func(b *books) error {
			asked := time.Now()
			n, err := r.entries(b)
			mu.Lock()
			defer mu.Unlock()
			if restored[b], waits = n, append(waits, time.Since(asked)); len(restored) == 1 {
				t.Logf("the first tenant was served after %v", time.Since(began))
			}
			return err
		})
		slices.Sort(waits)
		t.Logf("reading all of a tenant that was %s took %v, and at most %v", kind, waits[len(waits)/2], waits[len(waits)-1])
	}
	ask("idle", idle[:20])
	ask("busy", busy[:20])

	// The rest are asked for while the command and a worker are dead, and at first the place is away too.
	r.away.Store(true)
	if r.must(command.Process.Kill()); command.Wait() == nil {
		t.Fatal("the restore has finished, though it lacks files")
	}
	r.Node("worker-1").Kill()
	time.AfterFunc(3*time.Second, func() { r.withheld.Clear(); r.away.Store(false) })
	ask("asked for during the faults", late)
	r.must(r.Restart(t.Context()))

	said := fmt.Sprint(command.Stderr)
	until, err := time.Parse(time.RFC3339Nano, regexp.MustCompile(`before (\S+Z)|$`).FindStringSubmatch(said)[1])
	r.must(err)
	t.Logf("nothing was lost up to %v before the end", lost.Sub(until))
	for b, n := range restored {
		if safe, _ := slices.BinarySearchFunc(b.acked, until, time.Time.Compare); n < safe || n > b.sent {
			t.Errorf("%s has %d entries; %d were acknowledged before %v, and %d were sent", b.name, n, safe, until, b.sent)
		}
	}
	r.each(busy, len(busy), func(b *books) (err error) { // clients send again what may be lost, and some of what isn't
		for n := max(restored[b]-20, 1); n <= b.sent && err == nil; n++ {
			err = r.post(t.Context(), b, n)
		}
		return err
	})
	if command = r.restore(); command.Wait() != nil || !strings.Contains(fmt.Sprint(command.Stderr), fmt.Sprintf("Restored %d tenants", len(r.tenants))) {
		t.Fatalf("the second run said: %s", command.Stderr)
	}
	t.Logf("all was copied after %v", time.Since(began))

	r.away.Store(true)
	seen := 0
	for result, err := range r.client.QueryTenants(t.Context(), api.Query{Selector: api.Selector{All: true}, SQL: entriesSQL}) {
		r.must(err)
		if b := r.tenants[seen]; result.Tenant != b.name || result.Rows[0].Values[0] != int64(b.sent) {
			t.Fatalf("%s has %v entries, where %s was sent %d", result.Tenant, result.Rows, b.name, b.sent)
		}
		seen++
	}
	if seen != len(r.tenants) {
		t.Errorf("there are %d tenants, and not %d", seen, len(r.tenants))
	}
}
