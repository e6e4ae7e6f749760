package engine_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const notes = `CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT UNIQUE);`

func TestValuesSurvive(t *testing.T) {
	s := newTenant(t, newEngine(t), "").stream()
	s.want(`SELECT ?, ?, ?, ?, ?`, "-9223372036854775808,float:1.5,é\x00\"\n😀,blob:AQ,NULL", -1<<63, 1.5, "é\x00\"\n😀", []byte{1}, nil)
	s.want(`SELECT typeof(?1), typeof(?2), typeof(?3), ?1, ?2`, "text,blob,real,,blob:", "", []byte{}, 7.0)
	s.want(`SELECT length('`+strings.Repeat("a", 1<<20)+`')`, "1048576")
	s.want(`SELECT 1e999, -1e999, char(65533)`, "float:1e999,float:-1e999,\uFFFD")
	s.want(`SELECT cast(x'61ff' AS TEXT)`, "SQLITE_MISMATCH")
	s.script(`CREATE TABLE names(name)`).want(`INSERT INTO names VALUES (cast(x'61ff' AS TEXT)) RETURNING name`, "SQLITE_MISMATCH")
	s.want(`SELECT count(*) FROM names`, "0")
}

func TestResultsDescribeWhatHappened(t *testing.T) {
	s := newTenant(t, newEngine(t), notes+`CREATE TABLE days(at datetime)`).stream()
	inserted := s.run(`INSERT INTO notes VALUES (6, 'a'), (7, 'b')`).Response.Result
	equal(t, fmt.Sprint(inserted.Affected, *inserted.RowID), "27")
	selected := s.run(`SELECT at, 1 AS one FROM days`).Response.Result
	equal(t, fmt.Sprint(selected.Cols, selected.Affected, selected.RowID, selected.Rows != nil), "[{at datetime} {one }] 0 <nil> true")
	equal(t, *s.run(`INSERT INTO notes VALUES (8, 'a')`).Error,
		wireError{"SQLITE_CONSTRAINT", "UNIQUE constraint failed: notes.body", "SQLITE_CONSTRAINT_UNIQUE"})
	equal(t, s.run(`SELECT * FROM absent`).Error.Message, "no such table: absent")

	s.script(`BEGIN`).want(`SELECT * FROM notes WHERE id = 6`, "6,a")
	s.script(`ALTER TABLE notes ADD more DEFAULT 3`).want(`SELECT * FROM notes WHERE id = 6`, "6,a,3")
}

func TestExecuteTakesOneStatement(t *testing.T) {
	s := newTenant(t, newEngine(t), notes).stream()
	s.want(`; SELECT 1; -- done`, "1")
	s.want(`SELECT 1; SELECT 2`, "SQL_MANY_STATEMENTS")
	s.want("DELETE FROM notes \x00 WHERE 0", "SQL_MANY_STATEMENTS")
	s.want(` /* nothing */ `, "SQL_NO_STATEMENT")
	s.want(`CREATE TRIGGER t AFTER INSERT ON notes BEGIN SELECT CASE 1 WHEN 1 THEN ';' END; SELECT 2; END;`, "")
}

func TestArguments(t *testing.T) {
	s := newTenant(t, newEngine(t), "").stream()
	named := func(sql string, names ...string) string {
		var args []object
		for i, name := range names {
			args = append(args, object{"name": name, "value": value(i)})
		}
		return s.send(object{"type": "execute", "stmt": object{"sql": sql, "named_args": args}})[0].String()
	}
	equal(t, named(`SELECT :a, @b, $c, $a`, "a", "@b", "c"), "0,1,2,0")
	equal(t, named(`SELECT '?', ?3 -- ?`, "?3"), "?,0")
	equal(t, named(`SELECT ?, ?3`, "?3"), "ARGS_INVALID")
	equal(t, named(`SELECT ?3, ?`, "?3"), "ARGS_INVALID")
	equal(t, named(`SELECT :a, @a`, ":a", "@a"), "0,1")
	equal(t, named(`SELECT :a, @a`, ":a", "a"), "0,1")
	equal(t, named(`SELECT :a, @a`, "a", ":a"), "1,0")
	equal(t, named(`SELECT :a`, ":a", "a"), "ARGS_INVALID")
	equal(t, named(`SELECT :a`, "a", "a"), "ARGS_INVALID")
	equal(t, named(`SELECT :a, :b`, "a"), "ARGS_INVALID")
	equal(t, named(`SELECT :a`, "a", "b"), "ARGS_INVALID")
	s.want(`SELECT ?2, ?1`, "2,1", 1, 2)
	s.want(`SELECT ?2, ?1`, "ARGS_INVALID", 1)
	s.want(`SELECT 1`, "ARGS_INVALID", 1)
	equal(t, s.run(`EXPLAIN SELECT ?`).Error, nil)
}

func TestBatchFollowsItsConditions(t *testing.T) {
	s := newTenant(t, newEngine(t), notes).stream()
	ok := func(step int) object { return object{"type": "ok", "step": step} }
	got := s.send(object{"type": "store_sql", "sql_id": 0, "sql": `INSERT INTO notes(body) VALUES ('a') RETURNING id`},
		object{"type": "batch", "batch": object{"steps": []object{
			{"stmt": stmt(`BEGIN`)},
			{"stmt": object{"sql_id": 0, "want_rows": false}, "condition": ok(0)},
			{"stmt": object{"sql_id": 0}, "condition": ok(1)},
			{"stmt": stmt(`COMMIT`), "condition": ok(2)},
			{"stmt": stmt(`ROLLBACK`), "condition": object{"type": "not", "cond": ok(3)}},
			{"stmt": stmt(`SELECT count(*) FROM notes`), "condition": object{"type": "is_autocommit"}},
		}}}, closeStream, execute(`SELECT 1`))
	batch := got[1].Response.Result
	var outcomes []string
	for i, r := range batch.Results {
		outcomes = append(outcomes, fmt.Sprint(r != nil, batch.Errors[i] != nil))
	}
	equal(t, outcomes, []string{"true false", "true false", "false true", "false false", "true false", "true false"})
	equal(t, fmt.Sprint(batch.Results[1].Rows, batch.Results[1].Affected, batch.Results[5].Rows), "[] 1 [[0]]")
	equal(t, got[3].String(), "STREAM_CLOSED")
	equal(t, s.baton, nil)
}

func TestDescribeRunsNothing(t *testing.T) {
	s := newTenant(t, newEngine(t), notes).stream()
	describe := func(sql string) string {
		r := s.send(object{"type": "describe", "sql": sql})[0].Response.Result
		return fmt.Sprint(r.Params, r.Cols, r.ReadOnly)
	}
	equal(t, describe(`INSERT INTO notes VALUES (?, :body) RETURNING id`), "[{} {:body}] [{id INTEGER}] false")
	equal(t, describe(`PRAGMA journal_mode = WAL`), "[] [{journal_mode }] true")
	describe(`PRAGMA foreign_keys = off`)
	s.want(`PRAGMA foreign_keys`, "1")
}

func TestSQLiteFeatures(t *testing.T) {
	tn := newTenant(t, newEngine(t), notes+`
		CREATE VIRTUAL TABLE search USING fts5(body);
		CREATE VIRTUAL TABLE places USING rtree(id, x0, x1);
		CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN INSERT INTO search VALUES (new.body); END;
		CREATE VIEW bodies AS SELECT body FROM notes;
		INSERT INTO places VALUES (1, 0, 10), (2, 20, 30);`)
	tn.moveTo(newEngine(t))
	s := tn.stream()
	s.script(`INSERT INTO notes(body) VALUES ('paid the rent'), ('{"a": [1, 2]}')`).script(`ANALYZE`).script(`PRAGMA optimize`).script(`REINDEX`).script(`VACUUM`)
	s.want(`SELECT body FROM search WHERE search MATCH 'rent'`, "paid the rent")
	s.want(`SELECT id FROM places WHERE x0 <= 25 AND x1 >= 25`, "2")
	s.want(`SELECT sum(value) FROM bodies, json_each(body, '$.a') WHERE json_valid(body)`, "3")
	s.want(`SELECT name FROM pragma_table_xinfo('notes')`, "id;body")
	s.want(`SELECT count(*) > 0 FROM sqlite_stat1`, "1")
	s.want(`PRAGMA integrity_check`, "ok")
}

func TestVacuumShrinks(t *testing.T) {
	tn := newTenant(t, newEngine(t), `CREATE TABLE big AS SELECT value, randomblob(3000) FROM generate_series(1, 4000)`)
	tn.stream().script(`DELETE FROM big WHERE value > 2000; VACUUM`).want(`PRAGMA integrity_check`, "ok")
	equal(t, tn.pages.Size()>>20, 7)
}

func TestStartUpPragmas(t *testing.T) {
	s := newTenant(t, newEngine(t), notes).stream()
	s.want(`PRAGMA journal_mode = OFF`, "wal")
	s.script(`PRAGMA synchronous = NORMAL; PRAGMA busy_timeout = 5000; PRAGMA cache_size = -900000; PRAGMA temp_store = MEMORY;
		PRAGMA journal_size_limit = 1; PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 512; PRAGMA wal_checkpoint(TRUNCATE);
		PRAGMA user_version = 7; PRAGMA nonsense = 1; VACUUM; BEGIN; INSERT INTO notes(body) VALUES ('a'); ROLLBACK`)
	s.want(`SELECT * FROM pragma_user_version, pragma_locking_mode, pragma_page_size, pragma_cache_size`, "7,normal,4096,-4096")
	s.want(`SELECT count(*) FROM notes`, "0")
}

// Migrations turn foreign keys off before BEGIN, and lose child rows if that has no effect.
func TestForeignKeys(t *testing.T) {
	tn := newTenant(t, newEngine(t), notes+`CREATE TABLE tags(note REFERENCES notes ON DELETE CASCADE);
		INSERT INTO notes VALUES (1, 'a'); INSERT INTO tags VALUES (1)`)
	s := tn.stream().script(`PRAGMA foreign_keys = off`)
	tn.stream().want(`INSERT INTO tags VALUES (2)`, "SQLITE_CONSTRAINT")
	s.script(`BEGIN; PRAGMA foreign_keys = on; DROP TABLE notes;` + notes + `COMMIT; PRAGMA foreign_keys = on`)
	s.want(`SELECT * FROM tags, pragma_foreign_keys`, "1,1")
}

// SQLite's authorizer shows an empty argument as it shows none, and SQLite reads it as 0.
func TestPragmaWithEmptyArgumentStaysInItsStream(t *testing.T) {
	e := newEngine(t)
	mine, theirs := newTenant(t, e, notes), newTenant(t, e, notes)
	for _, sql := range []string{
		`PRAGMA foreign_keys = ''`, `; PRAGMA main.automatic_index("")`, `EXPLAIN QUERY PLAN PRAGMA foreign_keys = []`,
		`PRAGMA trusted_schema = ''`, `PRAGMA cache_size = ''`,
	} {
		mine.stream().send(object{"type": "describe", "sql": sql}, execute(sql), closeStream)
		theirs.stream().want(`SELECT * FROM pragma_foreign_keys, pragma_automatic_index, pragma_trusted_schema, pragma_cache_size`, "1,1,1,-4096")
	}
	mine.stream().script(`PRAGMA foreign_keys = ''`).want(`PRAGMA foreign_keys`, "0")
}

func TestIntegrityCheckSeesOthersChangesToFullTextIndex(t *testing.T) {
	tn := newTenant(t, newEngine(t), notes+`;
		CREATE VIRTUAL TABLE search USING fts5(body);
		CREATE VIRTUAL TABLE "an ""odd"" one" USING fts5(body);
		CREATE VIEW health AS SELECT * FROM pragma_integrity_check`)
	s := tn.stream().script(`CREATE TEMP TABLE keeps_the_connection(a)`)
	for _, check := range []string{`PRAGMA integrity_check`, `PRAGMA quick_check`, `SELECT * FROM pragma_quick_check`, `SELECT * FROM health`} {
		for _, before := range []string{`BEGIN`, `BEGIN IMMEDIATE`, `BEGIN; INSERT INTO notes DEFAULT VALUES`, `BEGIN; INSERT INTO search VALUES ('mine')`} {
			s.want(check, "ok")
			tn.stream().script(`INSERT INTO search VALUES ('word'); INSERT INTO "an ""odd"" one" VALUES ('word')`)
			s.script(before).want(check, "ok")
			s.script(`COMMIT`)
			tn.stream().script(`INSERT INTO search VALUES ('word')`)
		}
	}
	s.want(`SELECT count(*) FROM search('mine')`, "4")
}

func TestIntegrityCheckPassesOverUnreadableVirtualTable(t *testing.T) {
	s := newTenant(t, newEngine(t), `CREATE VIRTUAL TABLE orphan USING fts5(body, content = missing)`).stream()
	s.script(`BEGIN IMMEDIATE`).want(`PRAGMA integrity_check`, "ok")
}

func TestSQLReachesNoFile(t *testing.T) {
	s := newTenant(t, newEngine(t), notes).stream()
	dir := t.TempDir()
	path := filepath.Join(dir, "out.db")
	for _, sql := range []string{
		`ATTACH '%s' AS other`, `ATTACH 'file:%s?vfs=os' AS other`, `ATTACH '' AS other -- %s`,
		`VACUUM INTO '%s'`, `VACUUM INTO 'file:' || '%s' || '?vfs=os'`, `PRAGMA temp_store_directory = '%s'`,
	} {
		s.want(fmt.Sprintf(sql, path), "SQLITE_AUTH")
	}
	s.want(`SELECT load_extension(?)`, "SQLITE_ERROR", path)
	s.script(`PRAGMA writable_schema = ON`).want(`DELETE FROM sqlite_schema`, "SQLITE_ERROR")
	files, err := os.ReadDir(dir)
	must(t, err)
	equal(t, len(files), 0)
}

func TestSQLReadsNoOtherTenantsStatementsOrArguments(t *testing.T) {
	e := newEngine(t)
	first, second := newTenant(t, e, notes).stream(), newTenant(t, e, notes).stream()
	first.want(`SELECT ? || 'literal'`, "argumentliteral", "argument")
	second.want(`SELECT ? || 'literal'`, "ARGS_INVALID")
	second.want(`SELECT sql FROM sqlite_stmt`, "SQLITE_ERROR")
}

func TestReadOnly(t *testing.T) {
	tn := newTenant(t, newEngine(t), notes)
	txid := tn.pages.TXID()
	reader := &stream{tn: tn, readOnly: true}
	for _, sql := range []string{
		`INSERT INTO notes(body) VALUES ('a')`, `WITH x AS (SELECT 1) DELETE FROM notes`, `PRAGMA user_version = 1`,
		`DROP TABLE notes`, `VACUUM`, `ANALYZE`, `BEGIN IMMEDIATE`,
	} {
		reader.want(sql, "SQLITE_READONLY")
	}
	reader.want(`SELECT * FROM pragma_optimize`, "SQLITE_AUTH")
	reader.script(`BEGIN; SELECT * FROM notes; PRAGMA user_version; COMMIT`)
	tn.stream().script(`BEGIN TRANSACTION READONLY`).want(`DELETE FROM notes`, "SQLITE_READONLY")
	equal(t, tn.pages.TXID(), txid)

	writer := tn.stream().script(`BEGIN; INSERT INTO notes(body) VALUES ('a')`)
	reader.baton = writer.baton
	if _, err := reader.try(execute(`COMMIT`)); err == nil {
		t.Fatal("a read-only token committed another token's transaction")
	}
}

func TestSQLitesOwnLimitsHold(t *testing.T) {
	s := newTenant(t, newEngine(t), notes).stream()
	terms := func(count int) string {
		return `INSERT INTO notes(body) SELECT NULL` + strings.Repeat(` UNION ALL SELECT NULL`, count-1)
	}
	equal(t, s.want(terms(500), "").Response.Result.Affected, 500)
	equal(t, s.run(terms(501)).Error.Message, "too many terms in compound SELECT")
	s.want(`SELECT 1`+strings.Repeat(` UNION SELECT 1`, 499)+` ORDER BY 1`, "1")
	s.want(`SELECT 1`+strings.Repeat(`+1`, 999), "1000")
	s.want(`SELECT `+strings.Repeat(`abs(`, 500)+`1`+strings.Repeat(`)`, 500), "1")
	s.want(`SELECT count(*) FROM notes WHERE id = 1`+strings.Repeat(` OR body IS NULL`, 990), "500")
	s.want(`SELECT json_valid(?)`, "1", strings.Repeat(`[`, 1000)+strings.Repeat(`]`, 1000))
	equal(t, s.run(`SELECT 1`+strings.Repeat(`+1`, 1000)).Error.Message, "Expression tree is too large (maximum depth 1000)")
}

func TestDumpWithVirtualTableLoads(t *testing.T) {
	tn := newTenant(t, newEngine(t), `PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
PRAGMA writable_schema=ON;
INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','ft','ft',0,'CREATE VIRTUAL TABLE ft USING fts5(a, tokenize=''porter'')');
CREATE TABLE IF NOT EXISTS 'ft_data'(id INTEGER PRIMARY KEY, block BLOB);
INSERT INTO ft_data VALUES(1,X'0101');
INSERT INTO ft_data VALUES(10,X'000000000101010001010101');
INSERT INTO ft_data VALUES(137438953473,X'0000000d053072656e7401020204');
CREATE TABLE IF NOT EXISTS 'ft_idx'(segid, term, pgno, PRIMARY KEY(segid, term)) WITHOUT ROWID;
INSERT INTO ft_idx VALUES(1,X'',2);
CREATE TABLE IF NOT EXISTS 'ft_content'(id INTEGER PRIMARY KEY, c0);
INSERT INTO ft_content VALUES(1,'rents');
CREATE TABLE IF NOT EXISTS 'ft_docsize'(id INTEGER PRIMARY KEY, sz BLOB);
INSERT INTO ft_docsize VALUES(1,X'01');
CREATE TABLE IF NOT EXISTS 'ft_config'(k PRIMARY KEY, v) WITHOUT ROWID;
INSERT INTO ft_config VALUES('version',4);
CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq);
DELETE FROM sqlite_sequence;
PRAGMA writable_schema=OFF;
COMMIT;`)
	s := tn.stream()
	s.want(`SELECT a FROM ft('renting')`, "rents")
	const declare = `INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','x','x',0,'CREATE VIRTUAL TABLE %s')`
	for _, bad := range []string{"ft USING fts5(a)", "IF NOT EXISTS ft USING fts5(a)", "x USING", "temp.x USING fts5(a)"} {
		s.want(fmt.Sprintf(declare, bad), "SQLITE_ERROR")
	}
	s.want(`PRAGMA integrity_check`, "ok")
}

func TestTheDataVersionOutlastsAWriteInItsRequest(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE t(a)`).stream()
	equal(t, s.send(execute(`INSERT INTO t VALUES (1)`), execute(`BEGIN`), execute(`PRAGMA data_version`))[2].String(), "1")
}
