package txn_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"paddock/internal/base/sqltext"
	"paddock/internal/base/txn"
)

var statements = []string{
	"BEGIN", "BEGIN IMMEDIATE", "COMMIT", "END", "ROLLBACK",
	"SAVEPOINT a", `SAVEPOINT "A"`, "SAVEPOINT b", "SAVEPOINT [c]", "SAVEPOINT a", "SAVEPOINT b",
	"RELEASE a", "RELEASE SAVEPOINT b", "RELEASE c", "RELEASE a", "ROLLBACK TO a", "ROLLBACK TRANSACTION TO SAVEPOINT b", "ROLLBACK TO c",
	"SELECT 1", "INSERT INTO t VALUES (NULL, NULL)", "INSERT INTO t VALUES (1, NULL)",
}

// These end a transaction unasked, or keep it from committing.
var accidents = []string{"INSERT OR ROLLBACK INTO t VALUES (1, NULL)", "INSERT INTO t VALUES (NULL, -1)"}

type plain struct{ *sqlite3.Conn }

func newPlain(t *testing.T) plain {
	conn, err := sqlite3.Open(":memory:")
	if err == nil {
		t.Cleanup(func() { _ = conn.Close() })
		err = conn.Exec(`PRAGMA foreign_keys = on; CREATE TABLE t(id INTEGER PRIMARY KEY, up REFERENCES t DEFERRABLE INITIALLY DEFERRED);
			INSERT INTO t VALUES (1, NULL)`)
	}
	if err != nil {
		t.Fatal(err)
	}
	return plain{conn}
}

// run drives a state as the writer does, and says whether the statement ran and succeeded.
func (p plain) run(state *txn.State, sql string) bool {
	kind := sqltext.Classify([]byte(sql))
	if state.Admit(kind) != txn.Run {
		return false
	}
	failed := p.Exec(sql) != nil
	state.Settle(kind, []byte(sql), txn.Result{Failed: failed, Open: !p.GetAutocommit()})
	return !failed
}

// From whatever state accidents have left, a plan foresees what SQLite makes of a pipeline that has none.
func TestPlansForeseeWhatSQLiteDoes(t *testing.T) {
	t.Parallel()
	random, db := rand.New(rand.NewPCG(1, 2)), newPlain(t)
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	commits := 0
	db.CommitHook(func() bool { commits++; return true })
	var state txn.State
	for round := range 20_000 {
		if random.IntN(4) == 0 {
			was := state.Inside()
			db.run(&state, accidents[0])
			if state.Lost() != was || was && db.run(&state, pick(statements[:4])) {
				t.Fatalf("round %d: a transaction that SQLite rolled back went on", round)
			}
			db.run(&state, "ROLLBACK")
		} else if state.Inside() && random.IntN(4) == 0 { // a RELEASE that fails keeps its savepoints
			_, _, _ = db.run(&state, accidents[1]), db.run(&state, pick(statements[11:14])), db.run(&state, "DELETE FROM t WHERE up < 0")
		}

		var plan txn.Plan
		plan.Start(&state, false)
		script, inherited, before := []string{}, state.Inside(), commits
		for i := range random.IntN(6) {
			sql := pick(statements)
			script = append(script, sql)
			plan.Add(&txn.Statement{SQL: []byte(sql), Kind: sqltext.Classify([]byte(sql)), At: txn.PositionOf(0, i)})
		}
		began := -1
		for i, sql := range script {
			was := state.Inside()
			if db.run(&state, sql); !was && state.Inside() {
				began = i
			}
		}
		open := !db.GetAutocommit()
		got := fmt.Sprint(state.Inside(), plan.Open(), plan.Begins, plan.Concludes || commits == before)
		plan.Close()
		got += fmt.Sprint(plan.Severs(), plan.Unended(txn.PositionOf(0, began-1)), plan.Unended(txn.PositionOf(0, max(began, 0))))
		want := fmt.Sprint(open, open, began >= 0, true) + fmt.Sprint(inherited && open && began < 0 && len(script) > 0, false, open && began >= 0)
		if got != want {
			t.Fatalf("round %d: %q gave %s, want %s", round, script, got, want)
		}
	}
}

func TestALimitLosesATransactionThatWritesOrIsAboutTo(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		begin, before, cut sqltext.Kind
		want               txn.Change
	}{
		{sqltext.Begin, sqltext.Query, sqltext.Query, txn.Stays},
		{sqltext.Begin, sqltext.Query, sqltext.Insert, txn.Loses},
		{sqltext.Begin, sqltext.Insert, sqltext.Query, txn.Loses},
		{sqltext.BeginReadOnly, sqltext.Insert, sqltext.Insert, txn.Stays},
	} {
		var state txn.State
		state.Settle(c.begin, nil, txn.Result{Open: true})
		state.Settle(c.before, nil, txn.Result{Open: true})
		if got := state.Settle(c.cut, nil, txn.Result{Open: true, Failed: true, CutShort: true}); got != c.want {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestNotesAreReadAsReleasesHaveStoredThem(t *testing.T) {
	const refused, named, legacy = "\x01\x00\x00\x00\x00\x01\x00\x00", "\x01\x07\x00\x00\x00\x01\x01\x00", "\x02\x01\x00\x00\x00\xff\xff\xff"
	for notes, want := range map[txn.Notes][2]txn.Switch{
		"": {}, refused: {txn.KeysOff, 0}, named: {txn.KeysOff, txn.KeysOff}, refused + legacy: {txn.KeysOff | txn.LegacyAlter, txn.LegacyAlter},
	} {
		if got := [2]txn.Switch{notes.Binding(true), notes.Binding(false)}; got != want {
			t.Errorf("%q binds a tenant's token and another with %v, want %v", notes, got, want)
		}
	}
	if got := txn.Notes(refused + legacy + named).Without(txn.KeysOff); got != legacy {
		t.Errorf("clearing one switch left %q", got)
	}
}
