package convert_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/pages/sqlitefile"
)

// wronglyIndexed returns a tenant as release 0.4.0 left it, in which a search for 33 or for a word misses its row.
func wronglyIndexed(t *testing.T, e convert.Converter) *tenant {
	file := writtenBy(t, e, core.UnsettledStamp, addedTariff+`
		CREATE TABLE a(n, note); CREATE INDEX an ON a(n * 10); CREATE INDEX plain ON a(note, n); CREATE INDEX last ON a(n * 10, n); INSERT INTO a VALUES (3, 'x');
		CREATE TABLE u(n); CREATE UNIQUE INDEX un ON u(n * 10); INSERT INTO u VALUES (3);
		CREATE TABLE w(n PRIMARY KEY) WITHOUT ROWID; CREATE INDEX wn ON w(n * 10); INSERT INTO w VALUES (3);
		CREATE VIRTUAL TABLE s USING fts5(k, tokenize = 'ascii separators _'); INSERT INTO s VALUES ('1y2')`)
	return tenantWith(t, e, []byte(strings.NewReplacer("n * 10", "n * 11", "separators _", "separators y").Replace(string(file))))
}

func TestNothingRestsOnAnIndexThatIsBeingChecked(t *testing.T) {
	var meanwhile func()
	e := newConverter(t)
	e.Young = func() bool { meanwhile(); return true }
	tn := wronglyIndexed(t, e)
	const lookup = "SELECT count(*) FROM a WHERE n * 11 = 33"
	twin, err := pagestest.Bytes(t.Context(), tn.pages)
	must(t, err)
	(*sqlitefile.Header)(twin).Settle((*sqlitefile.Header)(twin).Dialect(), core.CheckedStamp)
	tenantWith(t, e, twin).stream().want(lookup, "0") // which leaves its plan on a connection
	meanwhile = func() {
		tn.ServeMeanwhile()
		for _, sql := range []string{
			lookup, "SELECT count(*) FROM w WHERE n * 11 = 33", "SELECT count(*) FROM a", "SELECT max(n * 11) = 33 FROM u", "SELECT 1 FROM u WHERE n * 11 = 33",
			"INSERT INTO a VALUES (1, 'y') RETURNING n", "INSERT INTO s VALUES ('new') RETURNING 1",
		} {
			tn.stream().want(sql, "1")
		}
		for _, sql := range []string{
			"SELECT * FROM s('2')", "INSERT OR IGNORE INTO u VALUES (3)", "DELETE FROM a INDEXED BY an WHERE n * 11 = 33",
		} {
			if got, err := tn.stream().try(execute(sql)); !errors.Is(err, engine.ErrStaleIndexes) {
				t.Errorf("%s: got %v, %v", sql, got, err)
			}
			s := tn.stream()
			s.run("BEGIN")
			if got := s.send(execute(sql), execute("ROLLBACK")).String(); !strings.Contains(got, "SQLITE_BUSY") {
				t.Errorf("%s in a transaction: got %s", sql, got)
			}
		}
	}
	s := tn.repaired(t)
	s.want("SELECT (SELECT count(*) FROM s('2 OR new')), (SELECT count(*) FROM u), integrity_check = 'ok' FROM pragma_integrity_check", "2,1,1")
	if plan := s.run("EXPLAIN QUERY PLAN " + lookup).String(); !strings.Contains(plan, "SEARCH") {
		t.Errorf("afterwards the plan is %s", plan)
	}
}

func TestAStreamWithATemporaryTableWaitsForARepairAndOutlastsIt(t *testing.T) {
	tn := wronglyIndexed(t, newConverter(t))
	s := tn.stream()
	tn.SetRepairStage(engine.RepairServes)
	s.script("CREATE TEMP TABLE kept AS SELECT '2' AS word")
	ended, end := context.WithCancel(t.Context())
	end()
	if _, err := tn.repair(ended, tn.commit); err == nil {
		t.Fatal("the repair wasn't cut short")
	}
	const search = "SELECT count(*) FROM kept, s(word)"
	for _, sql := range []string{search, "INSERT INTO u VALUES (4)"} {
		if got, err := s.try(execute(sql)); !errors.Is(err, engine.ErrStaleIndexes) {
			t.Fatalf("%s: got %v, %v", sql, got, err)
		}
		tn.SetRepairStage(engine.RepairServes)
	}
	tn.repaired(t)
	s.want(search, "1")
}

func TestASearchIndexTakesNoWritesWhileItsLeftoversAreRemoved(t *testing.T) {
	e := newConverter(t)
	file := writtenBy(t, e, core.UnsettledStamp, "CREATE TABLE log(line); CREATE VIRTUAL TABLE s USING fts5(total, content = '')")
	(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.ShortFloats}, core.RepairingStamp)
	tn := tenantWith(t, e, file)
	tn.SetRepairStage(engine.RepairServes)
	tn.stream().script("INSERT INTO log VALUES (1)")
	if got, err := tn.stream().try(execute("INSERT INTO s(rowid, total) VALUES (2, '3 desks')")); !errors.Is(err, engine.ErrStaleIndexes) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestWhatARepairWouldSpoilOrFailWaitsForIt(t *testing.T) {
	e := newConverter(t)
	file := []byte(strings.Replace(string(writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE n AS SELECT 1 AS total; CREATE VIRTUAL TABLE s USING fts5(total, content = n);
		CREATE TABLE d(k TEXT COLLATE rtrim); CREATE INDEX dk ON d(k); INSERT INTO d SELECT value FROM generate_series(1, 3000);
		CREATE TABLE j AS SELECT '{' AS doc; CREATE INDEX p ON j(doc ->> 'a') WHERE json_valid(doc)`)), "rtrim", "uint ", 1))
	(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.ShortFloats}, core.RepairingStamp)
	tn := tenantWith(t, e, file)
	tn.SetRepairStage(engine.RepairServes)
	tn.stream().want("SELECT total FROM n", "1")
	equal(t, tn.stream().send(execute("SELECT json('{')")).String(), "SQLITE_ERROR")
	for _, sql := range []string{"DELETE FROM n", "DELETE FROM n WHERE rowid = 1", "DELETE FROM d WHERE rowid < 2000", "SELECT * FROM j WHERE doc ->> 'a' = 1 AND json_valid(doc)"} {
		if got, err := tn.stream().try(execute(sql)); !errors.Is(err, engine.ErrStaleIndexes) {
			t.Errorf("%s: got %v, %v", sql, got, err)
		}
	}
}

func TestARebuildThatFindsNoRoomGoesOnInPieces(t *testing.T) {
	e := newConverter(t)
	file := writtenBy(t, e, core.UnsettledStamp, "CREATE VIRTUAL TABLE s USING fts5(k, tokenize = 'ascii separators _'); INSERT INTO s VALUES ('1y2')")
	tn, commits := tenantWith(t, e, []byte(strings.Replace(string(file), "separators _", "separators y", 1))), 0
	_, err := tn.repair(t.Context(), func(w *pages.Writer) (lease.TXID, error) {
		if commits++; commits == 2 {
			return 0, pages.ErrFull
		}
		return tn.commit(w)
	})
	must(t, err)
	tn.stream().want("SELECT count(*) FROM s('2')", "1")
}

func TestDuringARepairPlainIndexesServeAndALongDetourWaits(t *testing.T) {
	e := newConverter(t)
	tn := tenantWith(t, e, writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE t(n UNIQUE, k, "Vat" REAL DEFAULT 0.19); CREATE INDEX plain ON t(k);
		CREATE INDEX rates ON t([vat]); CREATE INDEX computed ON t(n + 1); INSERT INTO t(n, k) SELECT value, value FROM generate_series(1, 4000)`))
	tn.SetRepairStage(engine.RepairServes)
	tn.stream().want("INSERT INTO t(n) SELECT -k FROM t INDEXED BY plain WHERE k = 7 RETURNING n", "-7")
	for _, sql := range []string{
		"SELECT n FROM t INDEXED BY rates WHERE vat = 1", "SELECT sum((SELECT count(*) FROM t WHERE n + 1 = a.k)) FROM t AS a",
		"SELECT sum(length(hex(zeroblob(200000 + n + value)))) FROM t, generate_series(1, 200)", // in few steps, which take minutes
	} {
		if got, err := tn.stream().try(execute(sql)); !errors.Is(err, engine.ErrStaleIndexes) {
			t.Errorf("%s: got %v, %v", sql, got, err)
		}
	}
}
