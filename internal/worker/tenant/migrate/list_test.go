package migrate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/wire"
)

// planOf returns a plan of names and their SQL, in turn.
func planOf(steps ...string) *Plan {
	p := new(Plan)
	for pair := range slices.Chunk(steps, 2) {
		p.Steps = append(p.Steps, Step{Migration: api.Migration{Name: pair[0], SQL: pair[1]}})
	}
	return p
}

// A database is a Script on plain SQLite, with the progress that a writer would keep for it.
type database struct {
	*testing.T
	conn *sqlite3.Conn
	at   Progress
}

func newDatabase(t *testing.T, sql string) *database {
	conn, err := sqlite3.Open(":memory:")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	db := &database{T: t, conn: conn}
	db.must(db.Exec(sql))
	return db
}

func (db *database) must(err error) {
	db.Helper()
	if err != nil {
		db.Fatal(err)
	}
}

func sqlError(err error) error {
	if err == nil {
		return nil
	}
	return &hrana.Error{Message: strings.TrimPrefix(err.Error(), "sqlite3: SQL logic error: ")}
}

func (db *database) Exec(sql string) error { return sqlError(db.conn.Exec(sql)) }

func (db *database) Query(sql string, args ...any) (rows [][]any, _ error) {
	stmt, _, err := db.conn.Prepare(sql)
	if err != nil {
		return nil, sqlError(err)
	}
	for i, arg := range args {
		db.must(stmt.BindText(i+1, arg.(string)))
	}
	for stmt.Step() {
		rows = append(rows, []any{stmt.ColumnText(0)})
	}
	return rows, sqlError(stmt.Close())
}

func (db *database) value(sql string) string {
	rows, err := db.Query(sql)
	db.must(err)
	return rows[0][0].(string)
}

// catchUp does what a writer does.
func (db *database) catchUp(p *Plan) {
	db.Helper()
	for {
		at, err := p.Locate(db, db.at)
		db.must(err)
		db.at = ReadProgress(wire.NewReader(at.Append(nil)))
		if _, due := p.Next(db.at); !due {
			return
		}
		db.at, err = p.Advance(db, db.at)
		db.must(err)
	}
}

const listed = `CREATE TABLE t(n); CREATE TABLE libsql_migrations(name PRIMARY KEY, applied_at); INSERT INTO libsql_migrations VALUES ('a', 0);`

func TestWhatATenantDoesNext(t *testing.T) {
	p := planOf("a", "CREATE TABLE IF NOT EXISTS t(n); INSERT INTO t VALUES ('a')", "b", "INSERT INTO t VALUES ('b')", "c", "INSERT INTO t VALUES ('c')")
	imported := func(has string) Progress {
		at, err := p.Imported(has)
		if err != nil {
			t.Fatal(err)
		}
		return at
	}
	for name, c := range map[string]struct {
		content string
		at      Progress
		ran     string
		held    api.Hold
	}{
		"new":                         {"", Progress{}, "abc", ""},
		"from a migrated template":    {listed, Progress{}, "bc", ""},
		"it dropped its list":         {"CREATE TABLE t(n)", Progress{Level: 2}, "c", ""},
		"restored":                    {listed, p.Rewound(Progress{Level: 3}, api.HeldRestore), "", api.HeldRestore},
		"restored while it was stuck": {listed, p.Rewound(Progress{Level: 1, Failure: "no"}, api.HeldRestore), "", api.HeldRestore},
		"an export is imported":       {listed, imported(""), "bc", ""},
		"an empty file is imported":   {"", imported(""), "abc", ""},
		"an unknown file is imported": {"CREATE TABLE t(n)", imported(""), "", api.HeldImport},
		"it is said to have two":      {"CREATE TABLE t(n)", imported("b"), "c", ""},
		"it is said to have none":     {"CREATE TABLE t(n)", imported(api.HasNone), "abc", ""},
		"0.1.0 counted what it lists": {listed, Progress{Level: 1, Mirrored: true}, "bc", ""},
		"0.1.0 counted more":          {listed, Progress{Level: 2, Mirrored: true}, "", api.HeldUnlisted},
	} {
		db := newDatabase(t, c.content)
		db.at = c.at
		db.catchUp(p)
		if ran := db.value("SELECT group_concat(n, '') FROM t"); ran != c.ran || db.at.Hold != c.held {
			t.Errorf("%s: it ran %q, and is at %+v", name, ran, db.at)
		}
		if complete, err := p.Complete(db, db.at); !complete || err != nil {
			t.Errorf("%s: its list isn't complete: %v", name, err)
		}
	}
}

func TestAReleaseNeedsToKnowWhatTheTenantHas(t *testing.T) {
	p := planOf("a", "SELECT 1")
	held := p.Rewound(Progress{}, api.HeldRestore)
	for has, want := range map[string]api.Code{"": api.Conflict, "typo": api.NotFound, "a": "", api.HasNone: ""} {
		if at, err := p.Release(held, has); api.CodeOf(err) != want || (err == nil) != (at.Hold == "") {
			t.Errorf("%q gave %+v, %v", has, at, err)
		}
	}
}

// Each step appends its number to a text, so the content shows any that ran twice or not at all.
func TestNoOrderOfOrdinaryActionsRunsAStepTwice(t *testing.T) {
	const content = "SELECT v FROM books"
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		p, db, want := new(Plan), newDatabase(t, "CREATE TABLE books(v); INSERT INTO books VALUES ('')"), ""
		var past []string // scripts that bring back earlier content
		truth := func() string {
			if had := strings.Count(db.value(content), ";"); had > 0 {
				return p.Steps[had-1].Name
			}
			return api.HasNone
		}
		release := func() {
			at, err := p.Release(db.at, "")
			if err != nil { // it asks, and the operator looks
				at, err = p.Release(db.at, truth())
			}
			db.must(err)
			db.at = at
		}
		for range 40 {
			before, frozen := db.value(content), db.at.Hold != ""
			switch action := random.IntN(8); {
			case action < 2:
				n := fmt.Sprint(len(p.Steps))
				p.Steps, want = append(p.Steps, planOf(n, "UPDATE books SET v = v || '"+n+";'").Steps[0]), want+n+";"
			case action == 2:
				db.must(db.Exec("DROP TABLE IF EXISTS libsql_migrations"))
				past = append(past, fmt.Sprintf("UPDATE books SET v = '%s'; DROP TABLE IF EXISTS libsql_migrations", before))
			case action == 3 && len(past) > 0:
				db.must(db.Exec(past[random.IntN(len(past))]))
				db.at, before, frozen = p.Rewound(db.at, api.HeldRestore), db.value(content), true
			case action == 4: // it is imported again, without its list
				db.must(db.Exec("DROP TABLE IF EXISTS libsql_migrations"))
				db.at, _ = p.Imported("")
				frozen = true
			case action == 5 && db.at.Level < strings.Count(before, ";"):
				name := p.Steps[db.at.Level].Name
				db.at = p.Skipping(db.at, name)
				db.must(Skip(db, name))
			case action == 6 && (db.at.Hold != api.HeldSkip || db.at.Level == strings.Count(before, ";")):
				release()
				frozen = false
			}
			db.catchUp(p)
			now := db.value(content)
			if !strings.HasPrefix(want, now) || frozen && now != before || db.at.Hold == "" && now != want {
				t.Fatalf("seed %d: %q became %q, of %q, at %+v", seed, before, now, want, db.at)
			}
			if db.at.Level > 0 && db.at.Level == strings.Count(now, ";") {
				past = append(past, fmt.Sprintf("UPDATE books SET v = '%s'; DROP TABLE IF EXISTS libsql_migrations; "+
					"CREATE TABLE libsql_migrations(name PRIMARY KEY, applied_at); INSERT INTO libsql_migrations VALUES %s",
					now, db.value("SELECT group_concat(format('(%Q, 0)', name)) FROM libsql_migrations")))
			}
		}
	}
}

func TestWhatAnotherToolAppliedCountsAsTaken(t *testing.T) {
	const first, second = "INSERT INTO t VALUES (1);\n", "INSERT INTO t VALUES (2);\n"
	for tool, c := range map[string]struct{ names, mark, table, rows, ran string }{
		"goose":           {"001_a 002_b", "-- +goose Up\n", "goose_db_version(id, version_id, is_applied)", "(1,0,1), (2,1,1), (3,2,1), (4,2,0)", "2"},
		"dbmate":          {"001_a 002_b", "-- migrate:up\n", "schema_migrations(version)", "('001')", "2"},
		"golang-migrate":  {"1_a.up 2_b.up", "", "schema_migrations(version, dirty)", "(2, 1)", "2"},
		"its last only":   {"1_a.up 2_b.up", "", "schema_migrations(version, dirty)", "(2, 0)", ""},
		"sqlx":            {"1_a_b.up 2_b.up", "", "_sqlx_migrations(version, description, success)", "(1, 'a b', 1), (2, 'other', 1)", "2"},
		"Atlas":           {"01_a 02_b", "", "atlas_schema_revisions(version, description, applied, total)", "('01','a',1,1), ('02','b',0,1)", "2"},
		"diesel":          {"2027-01-05-090000_a 2027-01-06-090000_b", "", "__diesel_schema_migrations(version)", "('20270105090000')", "2"},
		"Prisma":          {"1_a 2_b", "", "_prisma_migrations(migration_name, finished_at, rolled_back_at)", "('1_a',1,NULL), ('2_b',NULL,NULL)", "2"},
		"Flyway":          {"V1__a V2__b", "", "flyway_schema_history(script, success, type)", "('V1__a.sql',1,'SQL'), ('V2__b.sql',0,'SQL')", "2"},
		"sql-migrate":     {"1_a 2_b", "", "gorp_migrations(id)", "('1_a.sql')", "2"},
		"Drizzle":         {"0000_a 0001_b", "", "__drizzle_migrations(hash)", "('" + digest(first) + "')", "2"},
		"unrelated files": {"001_a 002_b", "", "goose_db_version(id, version_id, is_applied)", "(1,1,1), (2,2,1)", "12"},
		"another's table": {"1_a.up 2_b.up", "", "schema_migrations(version)", "('20270105090000')", "12"},
	} {
		table, _, _ := strings.Cut(c.table, "(")
		db := newDatabase(t, "CREATE TABLE t(n); CREATE TABLE "+c.table+"; INSERT INTO "+table+" VALUES "+c.rows)
		names := strings.Fields(c.names)
		db.catchUp(planOf(names[0], c.mark+first, names[1], c.mark+second))
		if ran := db.value("SELECT group_concat(n, '') FROM t"); ran != c.ran || db.value("SELECT count(*) FROM libsql_migrations") != "2" {
			t.Errorf("%s: it ran %q, want %q", tool, ran, c.ran)
		}
	}
}
