package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

var lifeSeeds = flag.Uint64("life-seeds", 2, "how many orders of an operator's actions to try on migrations")

// Each migration appends its number to a text, so a tenant's content shows any that ran twice or never.
func TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for seed := range *lifeSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			l := &life{site: startSite(t, devcluster.Config{Coordinators: 1}), random: rand.New(rand.NewPCG(seed, 26)), place: t.TempDir()}
			l.add()
			l.born("", func(name string) { l.create(name, "") })
			actions := []func(){
				l.add, l.add, l.amend, l.pause, l.rollBack, l.changeByHand, l.spoilList, l.spoilList, l.spoilList, l.release, l.release, l.release,
				l.restore, l.restore, l.fork, l.exportAndImport, l.undelete, l.backUpAndRestore, l.sleep,
			}
			for round := range 4 {
				for _, i := range l.random.Perm(len(actions)) {
					actions[i]()
					l.checkAll()
				}
				if round == 1 {
					l.failOver()
				}
			}
			l.resume()
			for _, tenant := range l.tenants {
				l.releaseOne(tenant)
				if had := l.check(tenant); had != l.steps {
					t.Errorf("in the end %s has %d migrations of %d", tenant.name, had, l.steps)
				}
			}
		})
	}
}

// A life is an operator who does things in a random order, and tells Paddock no lie.
type life struct {
	site
	random  *rand.Rand
	place   string // of backups
	steps   int
	paused  int // the index of the step that is, or 0
	tenants []*lifeTenant
	births  int
}

type lifeTenant struct {
	name, token string
	txids       []uint64 // to go back to
	unrun       []int    // the steps that it may have without a commit of theirs
}

func stepName(i int) string { return fmt.Sprint("step-", i) }

func stepSQL(i int) string {
	if i == 0 {
		return "CREATE TABLE books AS SELECT '0;' AS taken"
	}
	return fmt.Sprintf("UPDATE books SET taken = taken || '%d;'", i)
}

func pick[T any](l *life, from []T) T { return from[l.random.IntN(len(from))] }

// do logs a call, so that a failure shows what led to it.
func (l *life) do(what, body string) siteReply {
	l.t.Helper()
	l.t.Log(what, body)
	return l.admin(what, body)
}

func (l *life) change(what, body string) {
	l.t.Helper()
	if reply := l.do(what, body); reply.status/100 != 2 {
		l.t.Fatalf("%s: %s", what, reply.body)
	}
	waitUntil(l.t, "the open tenants have had their turn", func() bool {
		rollout := bodyOf[api.Rollout](l.admin("GET /v1/migrations?after=~", "").is(http.StatusOK))
		return rollout.OpenWaiting == 0 && len(rollout.Silent) == 0
	})
}

func (l *life) command(args ...string) ([]byte, error) {
	output, err := exec.CommandContext(l.t.Context(), devtest.Binary(l.t), append(args, "--cluster", l.Dir)...).CombinedOutput()
	l.t.Logf("paddock %s: %v\n%s", args, err, output)
	return output, err
}

// check returns how many migrations a tenant has, which must be the first ones, each once. Unless it is held, it
// must have all that it is due, and be counted so.
func (l *life) check(tenant *lifeTenant) (had int) {
	l.t.Helper()
	var taken, want string
	if result := bodyOf[siteResults](l.sql(tenant.token, "SELECT taken FROM books").is(http.StatusOK)).Results[0]; result.Error == nil {
		taken = fmt.Sprint(result.Response.Result.Rows[0][0].Value)
	}
	for had < strings.Count(taken, ";") {
		want, had = fmt.Sprint(want, had, ";"), had+1
	}
	due, shown := l.steps, l.show(tenant.name)
	if l.paused > 0 {
		due = l.paused
	}
	if taken != want || had > l.steps || shown.Held == "" && (had < due || shown.Migration != had) {
		l.t.Fatalf("%s has taken %q, is due %d migrations, and is %+v", tenant.name, taken, due, shown)
	}
	if !slices.Contains(tenant.txids, shown.TXID) {
		tenant.txids = append(tenant.txids, shown.TXID)
	}
	return had
}

func (l *life) checkAll() {
	l.t.Helper()
	for _, tenant := range l.tenants {
		l.check(tenant)
	}
}

// born has create make a tenant, perhaps in place of one that it deletes. Only a few are kept.
func (l *life) born(replaces string, create func(name string)) {
	l.births++
	tenant := &lifeTenant{name: fmt.Sprint("t", l.births), txids: []uint64{0}}
	create(tenant.name)
	for step := range l.steps {
		tenant.unrun = append(tenant.unrun, step)
	}
	tenant.token = l.token(tenant.name, "")
	l.tenants = append(slices.DeleteFunc(l.tenants, func(t *lifeTenant) bool { return t.name == replaces }), tenant)
	if len(l.tenants) > 4 {
		l.do("DELETE /v1/tenants/"+l.tenants[1].name, "").is(http.StatusNoContent)
		l.tenants = slices.Delete(l.tenants, 1, 2)
	}
}

// point returns a tenant's present, which is "", or one of its txids in the format.
func (l *life) point(tenant *lifeTenant, format string) string {
	if l.random.IntN(3) == 0 {
		return ""
	}
	return fmt.Sprintf(format, pick(l, tenant.txids))
}

func (l *life) add() {
	l.change("POST /v1/migrations", fmt.Sprintf(`{"name": %q, "sql": %q}`, stepName(l.steps), stepSQL(l.steps)))
	l.steps++
}

func (l *life) amend() {
	step := l.random.IntN(l.steps)
	l.change("PUT /v1/migrations/"+stepName(step), fmt.Sprintf(`{"keep": true, "sql": "%s -- %d"}`, stepSQL(step), l.random.Uint64()))
}

// pause adds a migration that is paused, or else resumes the one that is.
func (l *life) pause() {
	if l.paused > 0 {
		l.resume()
		return
	}
	l.change("POST /v1/migrations", fmt.Sprintf(`{"name": %q, "sql": %q, "paused": true}`, stepName(l.steps), stepSQL(l.steps)))
	l.paused, l.steps = l.steps, l.steps+1
}

func (l *life) resume() {
	l.change("POST /v1/migrations/"+stepName(l.paused)+"/resume", "")
	l.paused = 0
}

// rollBack must reach every tenant that ran the migration, and name the others that have it.
func (l *life) rollBack() {
	l.resume()
	l.add()
	l.checkAll()
	step := l.steps - 1 - l.random.IntN(min(l.steps-1, 3))
	output, _ := l.command("migrate", "roll-back", stepName(step), "--yes")
	l.paused = step
	for _, tenant := range l.tenants {
		named := bytes.Contains(output, []byte("\n"+tenant.name+" "))
		if l.check(tenant) > step && (!named || !slices.Contains(tenant.unrun, step)) {
			l.t.Fatalf("%s still has %s", tenant.name, stepName(step))
		}
	}
	l.resume()
	_, _ = l.command("migrate", "release-all", stepName(step)) // which leaves a tenant that is in doubt
}

// changeByHand gives a tenant that is behind its next change, and then says so in one of the two ways.
func (l *life) changeByHand() {
	if l.paused == 0 {
		l.pause()
	}
	tenant := pick(l, l.tenants)
	step := l.check(tenant)
	if shown := l.show(tenant.name); step == l.steps || shown.Held == api.HeldImport {
		return
	}
	l.t.Log(tenant.name, stepSQL(step))
	l.repair(tenant.name, stepSQL(step))
	tenant.txids, tenant.unrun = append(tenant.txids, l.show(tenant.name).TXID), append(tenant.unrun, step)
	if l.random.IntN(2) == 0 && l.show(tenant.name).Migration == step {
		l.change("POST /v1/migrations/"+stepName(step)+"/skip", fmt.Sprintf(`{"tenant": %q}`, tenant.name))
	} else {
		l.change("POST /v1/migrations/release", fmt.Sprintf(`{"tenant": %q, "has": %q}`, tenant.name, stepName(step)))
	}
}

func (l *life) spoilList() {
	tenant := pick(l, l.tenants)
	had := l.check(tenant)
	sql := pick(l, []string{
		"DROP TABLE libsql_migrations",
		fmt.Sprintf("DELETE FROM libsql_migrations WHERE name = '%s'", stepName(had-1)),
		fmt.Sprintf("DELETE FROM libsql_migrations WHERE name = '%s'", stepName(l.random.IntN(l.steps))),
		fmt.Sprintf("INSERT OR IGNORE INTO libsql_migrations VALUES ('%s', 'never')", stepName(had)),
	})
	l.t.Log(tenant.name, sql)
	l.send(l.AdminToken, "POST /db/"+tenant.name+"/v2/pipeline", statements(nil, sql)) // which fails if the table is gone, or the tenant is an unknown import
}

func (l *life) release() { l.releaseOne(pick(l, l.tenants)) }

// releaseOne says what the tenant has only if Paddock asks.
func (l *life) releaseOne(tenant *lifeTenant) {
	has, had := api.HasNone, l.check(tenant)
	if had > 0 {
		has = stepName(had - 1)
	}
	if l.do("POST /v1/migrations/release", fmt.Sprintf(`{"tenant": %q}`, tenant.name)).status == http.StatusConflict {
		l.change("POST /v1/migrations/release", fmt.Sprintf(`{"tenant": %q, "has": %q}`, tenant.name, has))
	}
}

func (l *life) restore() {
	tenant := pick(l, l.tenants)
	l.do("POST /v1/tenants/"+tenant.name+"/restore", fmt.Sprintf(`{"at_txid": %d}`, pick(l, tenant.txids))).is(http.StatusOK)
}

func (l *life) fork() {
	from := pick(l, l.tenants)
	l.born("", func(name string) {
		l.do("POST /v1/tenants/"+from.name+"/fork", fmt.Sprintf(`{"name": %q%s}`, name, l.point(from, `, "at_txid": %d`))).is(http.StatusCreated)
	})
}

func (l *life) exportAndImport() {
	from := pick(l, l.tenants)
	file := l.do("GET /v1/tenants/"+from.name+"/export"+l.point(from, "?at_txid=%d"), "").is(http.StatusOK).body
	l.born("", func(name string) { l.importFile(name, file).is(http.StatusCreated) })
}

func (l *life) undelete() {
	from := l.tenants[len(l.tenants)-1]
	l.do("DELETE /v1/tenants/"+from.name, "").is(http.StatusNoContent)
	l.born(from.name, func(name string) {
		l.do("POST /v1/tenants/"+from.name+"/undelete", fmt.Sprintf(`{"as": %q%s}`, name, l.point(from, `, "at_txid": %d`))).is(http.StatusCreated)
	})
}

func (l *life) backUpAndRestore() {
	from := pick(l, l.tenants)
	_, err := l.command("backup", "run", l.place)
	l.ok(err)
	held, had, point := l.show(from.name).Held != "", l.check(from), l.point(from, "--at-txid=%d")
	l.born("", func(name string) {
		_, err := l.command(append([]string{"backup", "restore", l.place, from.name, "--as", name}, strings.Fields(point)...)...)
		l.ok(err)
	})
	if now := l.check(l.tenants[len(l.tenants)-1]); held && point == "" && now != had {
		l.t.Fatalf("%s is held with %d migrations, and its backup has gone on to %d", from.name, had, now)
	}
}

func TestASnapshotFromBeforeAMigrationIsRestoredAsItWas(t *testing.T) {
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.admin("POST /v1/migrations", `{"name":"1","sql":"CREATE TABLE t(v)"}`).is(http.StatusCreated)
	s.sql(s.create("acme", ""), "INSERT INTO t VALUES ('kept') RETURNING v").gives("kept")
	cli := s.terminal()
	cli.Prints("", "backup run", place)
	cli.Prints("", "backup restore --as current", place, "acme")
	s.admin("POST /v1/migrations", `{"name":"2","sql":"DELETE FROM t"}`).is(http.StatusCreated)
	cli.Prints("migrate release rescued", "backup restore --as rescued", place, "acme")
	s.sql(s.token("rescued", ""), "SELECT v FROM t").gives("kept")
	s.admin("POST /v1/migrations/2/pause", "").is(http.StatusOK)
	cli.Prints("migrate release paused", "backup restore --as paused", place, "acme")
	s.admin("POST /v1/migrations/2/resume", "").is(http.StatusOK)
	s.sql(s.token("paused", ""), "SELECT v FROM t").gives("kept")
	waitUntil(t, "the copy that lacked nothing takes the migration", func() bool {
		return strings.Contains(string(s.sql(s.token("current", ""), "SELECT 'rows: ' || count(*) FROM t").body), "rows: 0")
	})
}

func (l *life) sleep() {
	l.do("POST /v1/tenants/"+pick(l, l.tenants).name+"/sleep", "").is(http.StatusOK)
}

// failOver kills a writer whose log alone has a migration, and the loss of its list.
func (l *life) failOver() {
	tenant := l.tenants[0]
	l.resume()
	l.releaseOne(tenant)
	l.add()
	l.check(tenant)
	l.sql(tenant.token, "DROP TABLE libsql_migrations").gives("")
	l.Node(l.show(tenant.name).Writer).Kill()
	l.ok(l.Restart(l.t.Context()))
	l.awaitStatus(true, "")
	l.resume()
	l.checkAll()
}
