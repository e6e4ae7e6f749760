package convert_test

import (
	"bytes"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/sqlitefile"
)

// upgradedAndImported returns streams on a file after each of the two kinds of repair.
func upgradedAndImported(t *testing.T, e convert.Converter, file []byte) []*stream {
	imported, err := adopted(t, e, file, 0)
	must(t, err)
	must(t, e.Check(t.Context(), bytes.NewReader(imported), int64(len(imported))))
	return []*stream{tenantWith(t, e, file).repaired(t), tenantWith(t, e, imported).stream()}
}

func TestARepairLeavesASearchIndexThatTheApplicationFills(t *testing.T) {
	e := newConverter(t)
	for _, s := range upgradedAndImported(t, e, writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE n(body TEXT, vat REAL DEFAULT 0.19, tariff TEXT DEFAULT 1.10);
		CREATE VIRTUAL TABLE s USING fts5(body, content = n); INSERT INTO n(body) VALUES ('rent'); INSERT INTO s(rowid, body) VALUES (1, 'rent office')`)) {
		s.want("SELECT count(*) FROM s('office')", "1")
	}
}

func TestASearchIndexShowsHowADefaultWasRead(t *testing.T) {
	e := newConverter(t)
	tn := tenantWith(t, e, printedBy(t, e, core.UnsettledStamp, "CREATE VIRTUAL TABLE s USING fts5(tariff, content = t); INSERT INTO s(s) VALUES ('rebuild')"))
	tn.repaired(t).want("SELECT length(tariff) FROM s('1 + 1')", "3")
}

func TestAFailingColumnNeitherCondemnsNorHidesAnIndex(t *testing.T) {
	e := newConverter(t)
	file := writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE t(n REAL, ref TEXT UNIQUE, doc); CREATE INDEX wrong ON t(n * 10 DESC, n) WHERE n > 2;
		INSERT INTO t SELECT value, printf('%08d%.900c', 30000 - value, 'x'), '' FROM generate_series(1, 30000); ALTER TABLE t ADD memo TEXT AS (doc ->> 'memo')`)
	tn, unrepaired := repairedInLittleRoom(t, e, strings.ReplaceAll(string(file), "n * 10", "n * 11"))
	equal(t, strings.Join(append(unrepaired.Dropped, unrepaired.Left...), " "), "")
	tn.stream().want("SELECT count(*) FROM t INDEXED BY wrong WHERE n * 11 = 77 AND n > 2", "1")
}

func TestAYoungClustersTenantKeepsItsDefaultsWhateverItsDigits(t *testing.T) {
	e := newConverter(t)
	e.Young = func() bool { return true }
	file := writtenBy(t, e, core.UnsettledStamp, addedTariff)
	(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.ShortFloats}, core.UnsettledStamp)
	tenantWith(t, e, file).repaired(t).want("SELECT length(tariff) FROM t", "3")
}
