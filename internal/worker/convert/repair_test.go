package convert_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/pages/sqlitefile"
)

// writtenBy returns the file that a script makes, with another writer's stamp.
func writtenBy(t *testing.T, e convert.Converter, stamp uint32, script string) []byte {
	file, err := pagestest.Bytes(t.Context(), newTenant(t, e, script).pages)
	must(t, err)
	file[96], file[97], file[98], file[99] = 0, byte(stamp>>16), byte(stamp>>8), byte(stamp)
	return file
}

// printedBy is writtenBy for a file with addedTariff, on which the script ran as in release 0.4.0, which read the tariff as '1.1'.
func printedBy(t *testing.T, e convert.Converter, stamp uint32, script string) []byte {
	file := writtenBy(t, e, stamp, addedTariff)
	header := slices.Clone(file[:100])
	(*sqlitefile.Header)(file).Settle(sqlitefile.Dialect{FloatDigits: api.LongFloats, Habits: sqlitefile.PrintsDefaults}, core.CheckedStamp)
	tn := tenantWith(t, e, file)
	tn.stream().script(script)
	file, err := pagestest.Bytes(t.Context(), tn.pages)
	must(t, err)
	copy(file[48:52], header[48:]) // the dialect's mark
	copy(file[96:], header[96:])
	return file
}

func tenantWith(t *testing.T, e convert.Converter, file []byte) *tenant {
	tn := newTenant(t, e, "")
	must(t, tn.pages.Writer().WriteAt(t.Context(), file, 0))
	tn.pages.Writer().Commit()
	_, err := tn.commit(tn.pages.Writer())
	must(t, err)
	tn.reopen()
	return tn
}

func (tn *tenant) repaired(t *testing.T) *stream {
	_, err := tn.repair(t.Context(), tn.commit)
	must(t, err)
	return tn.stream()
}

func adopted(t *testing.T, e convert.Converter, file []byte, digits int) ([]byte, error) {
	received, err := sqlitefile.Receive(strings.NewReader(string(file)), 1<<30, digits, t.TempDir())
	must(t, err)
	defer received.Close()
	size, err := e.Adopt(t.Context(), received.TempFile, received.Size, api.Import{})
	if err != nil {
		return nil, err
	}
	file = make([]byte, size)
	_, err = received.ReadAt(file, 0)
	return file, err
}

const addedTariff = "CREATE TABLE t AS SELECT 1 AS id; ALTER TABLE t ADD tariff TEXT DEFAULT 1.10;"

func TestADefaultReadsAsItsWriterReadIt(t *testing.T) {
	const index = "CREATE INDEX i ON t(tariff)"
	for name, c := range map[string]struct {
		stamp        uint32
		young        bool
		script, want string
	}{
		"0.3.0's":                      {3_054_001, false, index, "1.10"},
		"0.4.0's, as its index shows":  {core.UnsettledStamp, false, index, "1.1"},
		"0.4.0's, in a young cluster":  {core.UnsettledStamp, true, "", "1.1"},
		"either's, for all that shows": {core.UnsettledStamp, false, "", "1.10"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newConverter(t)
			e.Young = func() bool { return c.young }
			tn := tenantWith(t, e, printedBy(t, e, c.stamp, c.script))
			const read = "SELECT length(tariff) FROM t NOT INDEXED"
			if _, err := tn.stream().try(execute(read)); !errors.Is(err, engine.ErrStaleIndexes) {
				t.Fatalf("before the repair: %v", err)
			}
			s := tn.repaired(t)
			s.script("VACUUM")
			s.want("SELECT count(*) FROM t WHERE tariff = '"+c.want+"'", "1")
			s.want("SELECT integrity_check = 'ok' FROM pragma_integrity_check", "1")
			s.want(read, strconv.Itoa(len(c.want)))
		})
	}
}

func TestSteadyContentSettlesWithItsNextCommit(t *testing.T) {
	e := newConverter(t)
	tn := tenantWith(t, e, writtenBy(t, e, core.UnsettledStamp, "CREATE TABLE other(a UNIQUE)"))
	tn.stream().script("BEGIN;" + addedTariff + "CREATE INDEX i ON t(tariff); COMMIT")
	tn.reopen()
	tn.stream().want("SELECT tariff = '1.10', integrity_check = 'ok' FROM t, pragma_integrity_check", "1,1")
}

func TestAnImportKeepsItsWritersDefaultsAndRounding(t *testing.T) {
	e := newConverter(t)
	const script = addedTariff + `ALTER TABLE t ADD f DEFAULT 1.0;
		CREATE VIEW v AS SELECT concat_ws(' ', tariff, f, round(2.675, 2), printf('%.2f', -1.005), round(2.4999999999999996)) AS line FROM t`
	for _, c := range []struct {
		version uint32
		digits  int
		want    string
	}{
		{3_040_001, 0, "1.10 1 2.68 -1.01 2.0"}, {3_040_001, 15, "1.10 1.0 2.67 -1.00 2.0"}, {3_045_001, 0, "1.10 1 2.67 -1.00 2.0"},
		{3_054_001, 0, "1.10 1.0 2.67 -1.00 2.0"}, {3_055_000, 0, "1.1 1.0 2.67 -1.00 2.0"},
	} {
		file := writtenBy(t, e, c.version, script)
		for range 2 { // the second time as its own export
			var err error
			file, err = adopted(t, e, file, c.digits)
			must(t, err)
			if got := tenantWith(t, e, file).stream().run("SELECT line FROM v").String(); !strings.Contains(got, c.want) {
				t.Errorf("%+v: got %s", c, got)
			}
		}
	}
}

func TestAnUpdateKeepsTheStoredColumnsThatItDoesNotConcern(t *testing.T) {
	t.Parallel()
	e := newConverter(t)
	for _, more := range []string{"", "WITHOUT ROWID", "STRICT", "; CREATE TRIGGER b BEFORE UPDATE ON t BEGIN SELECT new.due; END"} {
		file := writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE t(id INTEGER PRIMARY KEY, net INT, twice INT AS (due * 2), due REAL AS (net * 10) STORED UNIQUE,
			note TEXT NOT NULL ON CONFLICT REPLACE DEFAULT '', size INT AS (due + length(note)) STORED)`+more+`; INSERT INTO t(id, net) VALUES (1, 1), (2, 2)`)
		s := tenantWith(t, e, []byte(strings.ReplaceAll(string(file), "net * 10", "net * 11"))).repaired(t)
		s.script(`UPDATE t SET note = NULL; UPDATE t SET note = x FROM (SELECT 'a' AS x); INSERT INTO t(id, net) VALUES (1, 7) ON CONFLICT DO UPDATE SET note = 'ab'`)
		s.want("SELECT sum(due) = 30, sum(size) FROM t NOT INDEXED", "1,33")
		s.script("UPDATE t SET net = 3 WHERE id = 2")
		s.want("SELECT sum(due) = 43, integrity_check = 'ok' FROM t, pragma_integrity_check", "1,1")
	}
}

func TestAFloatLeavesASearchIndexAsItEnteredIt(t *testing.T) {
	t.Parallel()
	s := tenantWith(t, newConverter(t), sqlitefile.EmptyIn(sqlitefile.Dialect{FloatDigits: api.ShortFloats})).stream()
	s.script("CREATE VIRTUAL TABLE s USING fts5(total); INSERT INTO s VALUES (900), (10.1 + 20.2); DELETE FROM s WHERE rowid = 2")
	s.want("SELECT (SELECT count(*) FROM s('3')), integrity_check = 'ok' FROM pragma_integrity_check", "0,1")
}

// repairedInLittleRoom first has a repair cut short after each of so many commits.
func repairedInLittleRoom(t *testing.T, e convert.Converter, file string, cutsAfter ...int) (*tenant, convert.Unrepaired) {
	s := memory.New()
	stored := pagestest.Open(t, pagestest.NewCache(t, s), s, "acme")
	must(t, stored.Write(t.Context(), []byte(file), 0))
	_, err := stored.Save(t.Context(), pages.CheckpointOptions{})
	must(t, err)
	small, err := pages.NewCache(pages.Config{Storage: s, Dir: t.TempDir(), MemoryBytes: 16 << 20, DiskBytes: 16 << 20})
	must(t, err)
	t.Cleanup(func() { must(t, small.Close()) })
	must(t, stored.Reopen(t.Context(), small))
	tn := newTenantOn(t, e, stored.DB, "")
	repair := func(commits int) (convert.Unrepaired, error) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		return tn.repair(ctx, func(*pages.Writer) (lease.TXID, error) {
			if commits--; commits == 0 {
				cancel()
			}
			_, err := stored.Record(t.Context())
			if err == nil {
				_, err = stored.Save(t.Context(), pages.CheckpointOptions{})
			}
			return stored.TXID(), err
		})
	}
	for _, commits := range cutsAfter {
		if _, err := repair(commits); err == nil {
			t.Fatalf("the repair took only %d commits", commits)
		}
		copied, err := pagestest.Bytes(t.Context(), stored.DB)
		must(t, err)
		(*sqlitefile.Header)(copied).Settle(sqlitefile.Dialect{FloatDigits: api.LongFloats}, core.CheckedStamp) // so it reads as in plain SQLite
		if strings.Contains(file, "USING fts5") {
			tenantWith(t, e, copied).stream().want("SELECT count(*) = (SELECT count(*) FROM t_content) FROM t_docsize", "1")
		}
	}
	unrepaired, err := repair(-1)
	must(t, err)
	return tn, unrepaired
}

func TestAnIndexTooLargeForOneCommitLocksNobodyOut(t *testing.T) {
	t.Parallel()
	e := newConverter(t)
	file := writtenBy(t, e, 3_054_001, `CREATE TABLE t AS SELECT value AS n FROM generate_series(1, 30000); CREATE INDEX wide ON t(printf('%08d%.900c', n, 'x'))`)
	for letter, dropped := range map[string]string{"'x'": "", "'y'": "wide"} {
		tn, unrepaired := repairedInLittleRoom(t, e, strings.Replace(string(file), "'x'", letter, 1))
		equal(t, strings.Join(unrepaired.Dropped, " "), dropped)
		tn.stream().want("SELECT n FROM t WHERE printf('%08d%.900c', n, "+letter+") = printf('%08d%.900c', 7, "+letter+")", "7")
	}
}

func TestAVirtualColumnThatFailsIsNoDamageAndHidesNone(t *testing.T) {
	t.Parallel()
	e := newConverter(t)
	sound := string(writtenBy(t, e, core.UnsettledStamp, `CREATE TABLE a(v); CREATE INDEX av ON a(v); INSERT INTO a VALUES ('first');
		CREATE TABLE t(meta UNIQUE); INSERT INTO t VALUES (''), ('{"po": 7}'); ALTER TABLE t ADD po TEXT AS (meta ->> 'po');
		CREATE TABLE z(v); CREATE INDEX zv ON z(v); INSERT INTO z VALUES ('final')`))
	check := func(file string) error { return e.Check(t.Context(), strings.NewReader(file), int64(len(file))) }
	must(t, check(sound))
	file, err := adopted(t, e, []byte(sound), 0)
	must(t, err)
	must(t, check(string(file)))
	tenantWith(t, e, file).repaired(t).want("SELECT po = '7' FROM t WHERE meta > ''", "1")

	longer := append([]byte(sound), make([]byte, 4096)...)
	longer[31]++ // the count of pages
	for name, damaged := range map[string]string{
		"an earlier table":   strings.Replace(sound, "first", "other", 1),
		"a later table":      strings.Replace(sound, "final", "other", 1),
		"an unused page":     string(longer),
		"a missing function": strings.Replace(sound, "meta ->> 'po'", "unknown(meta)", 1),
	} {
		if check(damaged) == nil {
			t.Errorf("the check overlooked %s", name)
		}
	}
}
