//go:build long

package trials

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/client"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/nemesis"
)

var (
	rollbacksFor = flag.Duration("rollbacks", time.Minute, "how long to roll migrations out and back under random faults")
	rollbackSeed = flag.Uint64("rollback-seed", 1, "decides those faults")
)

// A canary is a tenant whose every write notes whether a bad migration was in place.
type canary struct {
	*client.DB
	name  string
	mu    sync.Mutex
	clean []int64 // the acknowledged writes that came before the bad migration, or after its rollback
}

func (c *canary) write(ctx context.Context) {
	for id := int64(1); ctx.Err() == nil; id++ {
		var bad int
		err := c.QueryRow(ctx, "INSERT INTO entries SELECT ?, count(*) FROM steps WHERE version = 'bad' RETURNING bad", id).Scan(&bad)
		c.mu.Lock()
		if err == nil && bad == 0 {
			c.clean = append(c.clean, id)
		}
		c.mu.Unlock()
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(len(c.name)%2*1500+20) * float64(time.Millisecond))) // half of them go cold
	}
}

// check requires each amended migration once, no trace of a bad one, and every clean write.
func (c *canary) check(t *testing.T, steps string) {
	c.mu.Lock()
	clean := slices.Clone(c.clean)
	c.mu.Unlock()
	ids := strings.ReplaceAll(fmt.Sprint(clean), " ", ",")
	var taken, lost string
	var tainted int
	row := c.QueryRow(t.Context(), `SELECT (SELECT group_concat(round || version, ' ' ORDER BY rowid) FROM steps), (SELECT count(*) FROM entries WHERE bad),
		(SELECT coalesce(group_concat(value), '') FROM json_each(?) WHERE value NOT IN (SELECT id FROM entries))`, ids)
	if err := row.Scan(&taken, &tainted, &lost); err != nil || taken != steps || tainted > 0 || lost != "" {
		t.Fatalf("%s has the steps %q for %q and %d writes from after a bad one, and has lost [%s] (%v)", c.name, taken, steps, tainted, lost, err)
	}
}

// insist runs a `paddock migrate` command until it succeeds.
func (tr *trial) insist(input, line string) {
	tr.Helper()
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		cmd := exec.CommandContext(tr.Context(), devtest.Binary(tr.T), strings.Fields("migrate "+line)...)
		cmd.Env = append(os.Environ(), "PADDOCK_URL="+strings.Join(tr.n.URLs(), ","), "PADDOCK_TOKEN="+tr.n.AdminToken)
		cmd.Stdin = strings.NewReader(input)
		output, err := cmd.CombinedOutput()
		tr.Logf("%.3f s: migrate %s: %v\n%s", tr.History.Now().Seconds(), line, err, output)
		if err == nil {
			return
		}
		if time.Since(start) > time.Minute {
			tr.Fatalf("migrate %s keeps failing", line)
		}
	}
}

func TestMigrationsRollOutAndBackUnderFaults(t *testing.T) {
	tr := startTrial(t, verify.Config{Tenants: 1, Cluster: restless(4)})
	admin, err := client.New(client.Config{URLs: tr.n.URLs(), Token: tr.n.AdminToken, RetryFor: time.Minute})
	tr.check(err)
	defer admin.Close()
	tr.insist("CREATE TABLE entries(id PRIMARY KEY, bad); CREATE TABLE steps(round, version)", "add - --name tables --has none")

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var canaries []*canary
	for i := range 20 {
		name := fmt.Sprint("canary-", i)
		_, err := admin.CreateTenant(ctx, name)
		tr.check(err)
		c := &canary{DB: admin.Tenant(name), name: name}
		canaries = append(canaries, c)
		running.Go(func() { c.write(ctx) })
	}
	running.Go(func() {
		if err := tr.n.Run(ctx, nemesis.Schedule{Seed: *rollbackSeed, For: *rollbacksFor, Longest: 4 * time.Second}); err != nil {
			t.Error(err)
		}
	})

	var steps []string
	for round, end := 1, time.Now().Add(*rollbacksFor); time.Now().Before(end); round++ {
		name, step := fmt.Sprint("round-", round), fmt.Sprintf("INSERT INTO steps VALUES (%d, 'bad')", round)
		tr.insist(step, "add - --percent 30 --name "+name)
		tr.insist("", "roll-out --percent 70 "+name)
		tr.insist("", "roll-back "+name)
		tr.insist(strings.Replace(step, "bad", "good", 1), "amend "+name+" -")
		tr.insist("", "roll-out --percent 100 "+name)
		tr.insist("", "resume "+name)
		tr.insist("", "release-all "+name)
		steps = append(steps, fmt.Sprint(round, "good"))
		for _, c := range canaries {
			c.check(t, strings.Join(steps, " "))
		}
	}
	t.Logf("%d rounds", len(steps))
}
