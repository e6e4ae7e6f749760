package tenant

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant/migrate"
)

func step(name, sql string) migrate.Step {
	return migrate.Step{Migration: api.Migration{Name: name, SQL: sql}, Digest: 1}
}

// plan puts steps in force, and waits for the open tenants.
func (f *fleet) plan(steps ...migrate.Step) {
	plan := &migrate.Plan{Revision: f.workers[0].group("").plan.Load().Revision + 10, Steps: steps}
	for _, w := range f.workers {
		w.SetPlan(plan)
	}
	for _, w := range f.workers {
		f.eventually("the rollout ends", func() bool {
			waiting := w.Migrating("")
			return waiting == 0
		})
	}
}

func TestAMigrationIsTakenOnceWhereverTheTenantGoes(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("open")
	f.create("cold")
	before := f.admin("cold", call.Sleep, "")
	f.plan(step("one", "INSERT INTO t VALUES (1)"), step("two", "BEGIN; UPDATE t SET n = n * 10; COMMIT"))
	if level := f.admin("open", call.Show, "").Migration; level != 2 {
		t.Errorf("the open tenant is at level %d", level)
	}
	if head := f.head("cold"); !head.Cold() || uint64(head.Lease) != before.Lease {
		t.Error("the cold tenant was woken")
	}
	f.kill(0) // before any checkpoint
	f.admin("open", call.Fork, `{"name":"fork"}`)
	f.admin("open", call.Restore, `{"at_txid":1}`)
	f.order("open", `{"release":{"has":"none"}}`)
	for _, name := range []string{"open", "cold", "fork"} {
		f.expect(name, "SELECT group_concat(n) FROM t", "10")
		if level := f.admin(name, call.Sleep, "").Migration; level != 2 {
			t.Errorf("the head of %s has level %d", name, level)
		}
		f.expect(name, "SELECT group_concat(n) FROM t", "10")
	}
}

func TestAnOperatorsWordOnMigrationsIsInStorageOnceItIsAnswered(t *testing.T) {
	f := newFleet(t, 3, Config{})
	orders := map[string]string{"skipped": `{"skip":"cents"}`, "released": `{"release":{"has":"cents"}}`}
	for name := range orders {
		f.create(name)
	}
	cents := step("cents", "UPDATE t SET n = n * 100")
	cents.Paused = true
	f.plan(cents)
	for name, order := range orders {
		f.order(name, order)
		if at := f.workers[0].Progress(f.head(name)); !at.Has(0) {
			t.Errorf("the head of %s has %+v", name, at)
		}
	}
}

// order has a tenant's writer carry out a migrate.Order, given as JSON.
func (f *fleet) order(tenant, order string) {
	must(f.send(request(tenant, call.Migrate, "\x01"+order)))
}

func TestThePastIsHeldThroughAFailoverAndASleep(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	steps := []migrate.Step{step("seed", "INSERT INTO t VALUES (7)"), step("cents", "UPDATE t SET n = n * 100")}
	f.plan(steps[0])
	before := fmt.Sprint(f.admin("a", call.Show, "").TXID)
	f.plan(steps...)
	f.admin("a", call.Fork, `{"name":"fork","at_txid":`+before+`}`)
	if restored := f.admin("a", call.Restore, `{"at_txid":`+before+`}`); restored.Held != api.HeldRestore || restored.Migration != 1 {
		t.Errorf("the restore gave %+v", restored)
	}
	f.kill(0) // the hold is only in the log
	f.admin("a", call.Fork, `{"name":"copy"}`)
	f.plan(append(steps, step("fee", "UPDATE t SET n = n + 1"))...)
	for _, name := range []string{"a", "fork", "copy"} {
		f.expect(name, "SELECT n FROM t", "7")
		f.admin(name, call.Sleep, "")
		f.expect(name, "UPDATE t SET n = n + 1 RETURNING n", "8")
		f.order(name, `{"release":{}}`)
		f.expect(name, "SELECT n FROM t", "801")
	}
}

func TestARestoreThatUndoesNoMigrationHoldsNothing(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	seed := step("seed", "INSERT INTO t VALUES (7)")
	f.plan(seed)
	after := fmt.Sprint(f.admin("a", call.Show, "").TXID)
	f.admin("a", call.Restore, `{"at_txid":1}`)
	if undone := f.admin("a", call.Restore, `{"at_txid":`+after+`}`); undone.Held != "" || undone.Migration != 1 {
		t.Errorf("undoing the restore gave %+v", undone)
	}
	f.plan(seed, step("cents", "UPDATE t SET n = n * 100"))
	f.expect("a", "SELECT group_concat(n) FROM t", "700")
}

func TestALateReleaseLeavesALaterHold(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.plan(step("seed", "INSERT INTO t VALUES (7)"))
	for _, want := range []string{"1", "0"} {
		f.admin("a", call.Restore, `{"at_txid":1}`)
		must(f.send(keyed(request("a", call.Migrate, "\x01"+`{"release":{"has":"none"}}`), "the same")))
		f.expect("a", "SELECT count(*) FROM t", want)
	}
}

func TestATenantThatLosesItsListTakesNothingAgain(t *testing.T) {
	f := newFleet(t, 4, Config{})
	losses := map[string]string{
		"drop": "DROP TABLE libsql_migrations", "rename": "ALTER TABLE libsql_migrations RENAME TO old",
		"delete": "DELETE FROM libsql_migrations WHERE name = 'cents'", "update": "UPDATE libsql_migrations SET name = upper(name)",
	}
	for name := range losses {
		f.create(name)
	}
	steps := []migrate.Step{step("seed", "INSERT INTO t VALUES (7)"), step("cents", "UPDATE t SET n = n * 100")}
	f.plan(steps...)
	for name, sql := range losses {
		f.expect(name, sql, "")
	}
	f.kill(0) // before any checkpoint
	for name := range losses {
		f.admin(name, call.Fork, `{"name":"fork-`+name+`"}`)
	}
	f.plan(append(steps, step("fee", "UPDATE t SET n = n + 1"))...)
	for name := range losses {
		f.expect(name, "SELECT group_concat(n) FROM t", "701")
		f.expect("fork-"+name, "SELECT group_concat(n) FROM t", "701")
		f.expect(name, "SELECT count(*) FROM libsql_migrations WHERE name IN ('seed', 'cents', 'fee')", "3")
	}
}

// A checkpoint trims the log, so its head must have the progress that goes with its pages.
func TestACheckpointThatAMigrationOvertakesCountsIt(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	writer := f.workers[0].lookup("a")
	blocking, overtaken := make(chan struct{}), make(chan struct{})
	var saving sync.WaitGroup
	saving.Go(func() { // the next checkpoint waits behind this one
		_, _ = writer.data.Load().db.Checkpoint(t.Context(), pages.CheckpointOptions{Sections: func(lease.TXID) (map[string][]byte, error) {
			close(blocking)
			<-overtaken
			return nil, errors.New("never mind")
		}})
	})
	<-blocking
	saving.Go(func() { must(writer.saver.checkpoint(t.Context())) })
	time.Sleep(100 * time.Millisecond) // until it waits; if it comes later, the result is the same
	f.plan(step("seed", "INSERT INTO t VALUES (7)"))
	f.expect("a", "DROP TABLE libsql_migrations", "")
	close(overtaken)
	saving.Wait()
	f.kill(0)
	f.expect("a", "SELECT group_concat(n) FROM t", "7")
}

func TestAWriteQueuedBehindARestoreWaitsForTheMigrations(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.plan(step("cents", "UPDATE t SET n = n * 100"))
	baton := parse(must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN IMMEDIATE"))))).Baton
	var queued sync.WaitGroup
	queued.Go(func() { f.admin("a", call.Restore, `{"at_txid":1}`) })
	time.Sleep(300 * time.Millisecond)
	queued.Go(func() { f.expect("a", "INSERT INTO t VALUES (5)", "") })
	time.Sleep(100 * time.Millisecond)
	must(f.send(request("a", call.PipelineV2, pipeline(baton, true, "ROLLBACK"))))
	queued.Wait()
	f.expect("a", "SELECT count(*) FROM t WHERE n != 5", "0") // if the insert came first after all, the restore undid it
}

func TestAFailedMigrationChangesNothingAndHoldsBackTheNext(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (1), (1)", "")
	unique, later := step("unique", "CREATE TABLE half(n); CREATE UNIQUE INDEX u ON t(n)"), step("later", "CREATE TABLE later(n)")
	f.plan(unique, later)
	f.expect("a", "DELETE FROM t", "")
	f.admin("a", call.Sleep, "")
	if at := f.workers[0].Progress(f.head("a")); at.Level != 0 || !strings.Contains(at.Failure, "UNIQUE") {
		t.Errorf("the head has %+v", at)
	}
	f.expect("a", "SELECT group_concat(name) FROM sqlite_schema", "t")

	unique.Attempt++
	f.plan(unique, later)
	f.expect("a", "SELECT count(*) FROM half, later", "0")
}

func TestATableRebuildKeepsChildRows(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.plan(step("schema", `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE);
		INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)`),
		step("rebuild", `PRAGMA foreign_keys=off; BEGIN; CREATE TABLE q(id INTEGER PRIMARY KEY, x); INSERT INTO q(id) SELECT id FROM p;
		DROP TABLE p; ALTER TABLE q RENAME TO p; COMMIT`))
	f.expect("a", "SELECT count(*) FROM c JOIN p WHERE x IS NULL", "1")
	f.expect("a", "INSERT INTO c VALUES (2)", "FOREIGN KEY constraint failed")
}

func TestATenantThatSpoilsTheTableStillServes(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.expect("a", "CREATE TABLE libsql_migrations(other)", "")
	f.plan(step("one", "INSERT INTO t VALUES (1)"))
	f.admin("a", call.Sleep, "")
	f.expect("a", "SELECT count(*) FROM t", "0")
}

func TestAMigrationThatUnlistsOneFails(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.plan(step("one", "INSERT INTO t VALUES (1)"), step("tidy", "DELETE FROM libsql_migrations WHERE name = 'one'"))
	f.expect("a", "SELECT count(*) FROM t", "1")
	f.admin("a", call.Sleep, "")
	if at := f.workers[0].Progress(f.head("a")); at.Level != 1 || !strings.Contains(at.Failure, "libsql_migrations") {
		t.Errorf("the head has %+v", at)
	}
}

func TestATenantThatKeepsAMigrationUnlistedStillServes(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	one := step("one", "SELECT 1")
	f.plan(one)
	f.expect("a", "CREATE TRIGGER forget AFTER INSERT ON libsql_migrations BEGIN DELETE FROM libsql_migrations WHERE name = new.name; END", "")
	f.plan(one, step("two", "INSERT INTO t VALUES (1)"))
	f.expect("a", "SELECT count(*) FROM t", "0")
}

func TestAMigrationThatWaitedForItsTurnFollowsTheLatestPlan(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	baton := parse(must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN IMMEDIATE"))))).Baton
	wrong := step("one", "INSERT INTO t VALUES (1)")
	f.workers[0].SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{wrong}})
	time.Sleep(2 * surveyEvery)
	wrong.Paused = true
	f.workers[0].SetPlan(&migrate.Plan{Revision: 2, Steps: []migrate.Step{wrong}})
	must(f.send(request("a", call.PipelineV2, pipeline(baton, true, "ROLLBACK"))))
	f.plan(wrong)
	f.expect("a", "SELECT count(*) FROM t", "0")
}

// The status and the sweep go by a cold tenant's head.
func TestAHeadNeverHasMoreMigrationsThanARestoreLeft(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.plan(step("one", "INSERT INTO t VALUES (1)"))
	f.admin("a", call.Restore, `{"at_txid":1}`)
	if slept := f.admin("a", call.Sleep, ""); slept.Migration != 0 {
		t.Errorf("the head has level %d", slept.Migration)
	}
}

// openUncached makes a tenant whose writer, w1, has to fetch the rows of t from storage.
func (f *fleet) openUncached(name string) {
	f.create(name)
	f.expect(name, "INSERT INTO t WITH RECURSIVE r(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM r LIMIT 4000) SELECT randomblob(2000) FROM r", "")
	f.admin(name, call.Sleep, "")
	f.eventually("w1 hears that the tenant is cold, and opens it", func() bool {
		_, err := f.workers[1].Serve(f.Context(), request(name, call.PipelineV2, pipeline("", true, "SELECT count(*) FROM sqlite_schema")))
		return err == nil
	})
}

func TestADryRunGivesUpOnWaitsInTime(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.openUncached("a")
	refused := func(why string) {
		t.Helper()
		req := request("a", call.Migrate, "\x01"+`{"dry_run":"CREATE INDEX i ON t(length(n)) /* `+why+` */"}`)
		req.Patience = 300 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		if answer, err := f.workers[1].Serve(ctx, req); err == nil || ctx.Err() != nil {
			t.Errorf("%s: got %s, %v", why, answer.Body, err)
		}
	}
	baton := parse(must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN IMMEDIATE"))))).Baton
	f.storage.unreadable.Store(true)
	f.storage.hangs.Store(true)
	refused("another has the turn")
	must(f.send(request("a", call.PipelineV2, pipeline(baton, true, "ROLLBACK"))))
	refused("storage hangs")
}

func TestAStorageErrorIsNoFailedMigration(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.openUncached("a")
	f.storage.unreadable.Store(true)
	before := f.workers[1].ProgressOfOpen(t.Context(), "")["a"].Progress
	index := step("index", "CREATE INDEX i ON t(length(n))")
	f.workers[1].SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{index}})
	time.Sleep(3 * surveyEvery)
	if waiting, seen := f.workers[1].Migrating(""), f.workers[1].ProgressOfOpen(t.Context(), "")["a"]; waiting != 1 || seen.Progress != before {
		t.Errorf("%d tenants wait, and the progress is %+v", waiting, seen)
	}
	f.storage.unreadable.Store(false)
	f.plan(index)
	f.expect("a", "SELECT count(*) FROM sqlite_schema WHERE name = 'i'", "1")
}

func TestAnEarlierReleasesMigrationReadsNoNameAsText(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("open")
	f.create("cold")
	f.admin("cold", call.Sleep, "")
	f.plan(must(migrate.ReadPlan([]byte("\x01" + `{"steps": [{"name": "seed", "digest": 1, "sql": "INSERT INTO t VALUES ('word')"},
		{"name": "wrong", "sql": "UPDATE t SET n = \"gone\""}]}`))).Steps...)
	for _, name := range []string{"open", "cold"} {
		f.expect(name, "SELECT n FROM t", "word")
		if level := f.admin(name, call.Show, "").Migration; level != 1 {
			t.Errorf("%s is at level %d", name, level)
		}
	}
}
