package tenant

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/migrate"
)

const listCents = "CREATE TABLE libsql_migrations AS SELECT 'cents' AS name, '' AS applied_at"

var cents = step("cents", "UPDATE t SET n = n * 100")

func (f *fleet) expectHeld(name string, held api.Hold, amount string) {
	f.Helper()
	f.expect(name, "SELECT n FROM t", amount)
	if got := f.admin(name, call.Show, ""); got.Held != held || (got.Migration == 0) != (held != "") {
		f.Errorf("%s has %d migrations and is held as %q, want %q", name, got.Migration, got.Held, held)
	}
}

func (f *fleet) copyByFile(from, to string) {
	file := rest(must(f.send(request(from, call.Export, ""))))
	must(f.workers[1].provisioner.FromFile(f.Context(), to, bytes.NewReader(file), api.Import{MaxBytes: 1 << 30}, nil))
}

func TestARowThatATenantListsBeforeAnyMigrationHoldsIt(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (5)", "")
	f.expect("a", listCents, "")
	f.copyByFile("a", "whole") // with no migrations, the table is the tenant's own
	f.expect("whole", "SELECT group_concat(name) FROM libsql_migrations", "cents")
	f.kill(0) // the pin is only in the log
	f.admin("a", call.Fork, `{"name":"fork"}`)
	f.admin("a", call.Restore, `{"at_txid":3}`)
	f.plan(cents)
	f.copyByFile("a", "exported")
	for _, name := range []string{"a", "fork", "exported"} {
		f.expectHeld(name, api.HeldUnclear, "5")
		f.order(name, `{"release":{"has":"none"}}`)
		f.expectHeld(name, "", "500")
	}
}

func TestTheListOfAFileCountsUntilTheTenantChangesIt(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("source")
	f.expect("source", "INSERT INTO t VALUES (500)", "")
	f.expect("source", listCents, "")
	f.workers[0].lookup("source").data.Load().configure(func(s *Settings) { s.Migration = migrate.Progress{} }) // as if another cluster had written it
	changes := map[string]string{"kept": "CREATE TABLE other(n)", "dropped": "DROP TABLE libsql_migrations"}
	for name, sql := range changes {
		f.copyByFile("source", name)
		f.expect(name, sql, "")
		f.admin(name, call.Sleep, "")
	}
	f.plan(cents)
	f.expectHeld("kept", "", "500")
	f.expectHeld("dropped", api.HeldUnclear, "500")
}

func TestATenantWakesOnlyWithARecentPlan(t *testing.T) {
	var missed atomic.Pointer[func() error]
	f := newFleet(t, 3, Config{Plans: stub{replan: func(_ context.Context, _ time.Time) error {
		if missed.Load() == nil {
			return nil
		}
		return (*missed.Load())()
	}}})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (5)", "")
	f.admin("a", call.Sleep, "")
	var asked atomic.Int32
	missed.Store(new(func() error {
		if asked.Add(1) == 1 {
			return errors.New("storage is down")
		}
		for _, w := range f.workers {
			w.SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{cents}})
		}
		return nil
	}))
	f.expect("a", "SELECT n FROM t", "500")
}

func TestAMovedTenantNeedsNoPlanFromAfterItsMove(t *testing.T) {
	var lastRead atomic.Pointer[time.Time]
	f := newFleet(t, 3, Config{Plans: stub{replan: func(_ context.Context, moment time.Time) error {
		if last := lastRead.Load(); last != nil && moment.After(*last) {
			return errors.New("storage is down")
		}
		return nil
	}}})
	f.create("a")
	f.admin("a", call.Move, `{"to":"w1"}`)
	lastRead.Store(new(time.Now().Add(-planAge)))
	f.expect("a", "SELECT count(*) FROM t", "0")
}
