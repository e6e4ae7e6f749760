package tenant

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/record"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

// Wherever a log ends, the count must be that of its pages.
func TestAMigrationOrARestoreIsOneRecordWithItsCount(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	a := f.workers[0].lookup("a")
	lastRecordHas := func(level int) {
		t.Helper()
		last := a.tenure.Last()
		must(0, a.log().Outlines(last-1, last, func(_ lease.TXID, r record.Record) error {
			if len(r.Change) == 0 || r.Settings == nil || r.Settings.Migration.Level != level {
				t.Errorf("record %d has %d bytes of change, and the settings %+v", last, len(r.Change), r.Settings)
			}
			return nil
		}))
	}
	f.plan(step("one", "INSERT INTO t VALUES (1)"))
	lastRecordHas(1)
	f.admin("a", call.Restore, `{"at_txid":1}`)
	lastRecordHas(0)
}

func TestARepeatedRestoreNamesTheSameTxidToUndoIt(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	want := fmt.Appendf(nil, `"undo_txid":%d`, must(f.send(insert("a", "first"))).TXID)
	for _, key := range []string{"second", "third"} {
		if got := must(f.send(keyed(request("a", call.Restore, `{"at_txid":1}`), "restore"))).Body; !bytes.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
		must(f.send(insert("a", key)))
	}
}

func TestReadsGoOnWhileAReleasedTenantMigrates(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	one := step("one", "INSERT INTO t VALUES (1)")
	f.plan(one)
	f.admin("a", call.Restore, `{"at_txid":1}`)
	f.plan(one, endless)
	w := f.workers[0]
	w.Start(t.Context(), keyed(request("a", call.Migrate, "\x01"+`{"release":{"has":"none"}}`), "release"), func(call.Answer, error) {})
	f.eventually("it is released", func() bool { return w.lookup("a").settings.Load().Migration.Level == 1 })
	f.expect("a", "SELECT count(*) FROM t", "1")
}

func TestAWorkerRemembersEveryStepThatFailed(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.create("b")
	f.expect("a", "CREATE TABLE one(n)", "")
	f.expect("b", "CREATE TABLE two(n)", "")
	f.plan(step("one", "CREATE TABLE one(n)"), step("two", "CREATE TABLE two(n)"))
	if got := f.workers[0].Failures(); len(got) != 2 {
		t.Errorf("the failures are %v", got)
	}
	f.admin("a", call.Move, `{"to":"w1"}`)
	f.expect("a", "SELECT count(*) FROM t", "0")
	if got := f.workers[1].Failures(); len(got) != 1 {
		t.Errorf("the next writer's failures are %v", got)
	}
}

func TestAnExportMendsItsListAndLeavesTheTenantAlone(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.plan(step("seed", "INSERT INTO t VALUES (7)"), step("cents", "UPDATE t SET n = n * 100"))
	for i, loss := range []string{"DELETE FROM libsql_migrations WHERE name = 'cents'", "DROP TABLE libsql_migrations"} {
		f.expect("a", loss, "")
		txid := f.admin("a", call.Show, "").TXID
		for j, point := range []string{"", fmt.Sprintf(`{"at_txid":%d}`, txid)} {
			name, export := fmt.Sprint("copy", i, "-", j), must(f.send(request("a", call.Export, point)))
			must(f.workers[0].provisioner.FromFile(t.Context(), name, bytes.NewReader(rest(export)), api.Import{MaxBytes: 1 << 30}, nil))
			f.expect(name, "SELECT group_concat(n) FROM t", "700")
		}
		if now := f.admin("a", call.Show, "").TXID; now != txid {
			t.Errorf("the exports moved the tenant from txid %d to %d", txid, now)
		}
	}
}

// A list that is spoilt goes out as it is, so one that only couldn't be fetched must not pass for that.
func TestAPageThatCannotBeFetchedIsNoErrorOfTheCopysSQL(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.openUncached("a")
	f.storage.unreadable.Store(true)
	content := f.workers[1].lookup("a").data.Load().db.Snapshot()
	defer content.Release()
	_, err := f.workers[1].cfg.Engine.Edit(t.Context(), content.Reader(t.Context()), func(query func(string) ([][]any, error)) error {
		_, err := query("SELECT sum(length(hex(n))) FROM t")
		return err
	})
	if _, own := errors.AsType[*sqlcall.Error](err); own || err == nil {
		t.Errorf("got %v", err)
	}
}

func TestAStepThatChangesNoPageIsCounted(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	one := step("one", "SELECT 1")
	f.plan(one)
	f.expect("a", "INSERT INTO libsql_migrations VALUES ('two', '')", "")
	f.plan(one, step("two", "CREATE TABLE IF NOT EXISTS t(n)"), step("three", "INSERT INTO t VALUES (3)"))
	f.expect("a", "SELECT group_concat(n) FROM t", "3")
}

func TestAReleasedImportTakesNoWriteBeforeItsMigrations(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	file := rest(must(f.send(request("a", call.Export, ""))))
	f.plan(step("cents", "UPDATE t SET n = n * 100"))
	w := f.workers[0]
	must(w.provisioner.FromFile(t.Context(), "b", bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}, settings.First(migrate.Membership{}, must(w.group("").plan.Load().Imported("")), api.Limits{})))
	f.expect("b", "SELECT count(*) FROM t", "0")
	b := w.lookup("b")
	var refusal error
	// Only within the write turn is it certain that no rollout has come to the tenant yet.
	err := b.inTurn(t.Context(), b.data.Load(), func(_ *engine.Script, plan *migrate.Plan) error {
		err := b.noteProgress(b.data.Load(), must(plan.Release(b.settings.Load().Migration, api.HasNone)))
		b.migrated.Store(new(migrate.Plan))
		write := new(attempt)
		write.Request, write.t = request("b", call.PipelineV3, ""), b
		refusal = write.mayWrite()
		return err
	})
	if err != nil || refusal == nil {
		t.Fatalf("the release gave %v, and a write %v", err, refusal)
	}
	f.admin("b", call.Migrate, "\x01{}")
	f.expect("b", "INSERT INTO t VALUES (500)", "")
	f.expect("b", "SELECT n FROM t", "500")
}
