package migrate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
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

// digested returns a copy of a plan whose steps have digests, as those added since 0.6.0 do.
func digested(earlier *Plan) *Plan {
	p := new(Plan)
	for _, s := range earlier.Steps {
		s.Digest = versionOf(s.Name, s.SQL)
		p.Steps = append(p.Steps, s)
	}
	return p
}

// A database is plain SQLite, with the progress that a writer would keep for it.
type database struct {
	*testing.T
	conn *sqlite3.Conn
	at   Progress
	txid lease.TXID
	// untraced has it log no trail, as release 0.4.0 did.
	untraced bool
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
	return &sqlcall.Error{Message: strings.TrimPrefix(err.Error(), "sqlite3: SQL logic error: ")}
}

func (db *database) Exec(sql string, _ ...sqltext.Watcher) error { return sqlError(db.conn.Exec(sql)) }

func (db *database) Query(sql string) (rows [][]any, _ error) {
	stmt, _, err := db.conn.Prepare(sql)
	if err != nil {
		return nil, sqlError(err)
	}
	for stmt.Step() {
		rows = append(rows, []any{stmt.ColumnText(0), stmt.ColumnText(stmt.ColumnCount() - 1)})
	}
	return rows, sqlError(stmt.Close())
}

func (db *database) value(sql string) string {
	rows, err := db.Query(sql)
	db.must(err)
	return rows[0][0].(string)
}

// commit counts a commit, which logs the progress.
func (db *database) commit(at func(lease.TXID) Progress) {
	db.txid++
	db.at = ReadProgress(wire.NewReader(at(db.txid).Append(nil)))
	if db.untraced {
		entries := db.at.past.entries()
		for i := range entries {
			entries[i].trail = 0
		}
		db.at.trail, db.at.past = 0, timelineOf(entries)
	}
}

func (db *database) note(at Progress, err error) {
	db.Helper()
	db.must(err)
	db.commit(at.Since)
}

// catchUp does what a writer does.
func (db *database) catchUp(p *Plan) {
	db.Helper()
	for {
		db.note(p.Locate(db.Query, db.at))
		if _, due := p.Next(db.at); !due {
			db.must(p.Relist(db.Query, db.at))
			return
		}
		db.must(p.Advance(db.Query, db.Exec, db.at))
		db.commit(p.Took(db.at))
	}
}

// listing returns the SQL of a database with the table t, and a list of the names.
func listing(names ...string) string {
	return `CREATE TABLE t(n); CREATE TABLE libsql_migrations(name PRIMARY KEY, applied_at);
		INSERT INTO libsql_migrations VALUES ('` + strings.Join(names, "', 0), ('") + `', 0);`
}

var abc = planOf("a", "CREATE TABLE IF NOT EXISTS t(n); INSERT INTO t VALUES ('a')", "b", "INSERT INTO t VALUES ('b')", "c", "INSERT INTO t VALUES ('c')")

func TestWhatATenantDoesNext(t *testing.T) {
	p, listed := abc, listing("a")
	sure := func(at Progress, err error) Progress {
		if err != nil {
			t.Fatal(err)
		}
		return at
	}
	imported := func(has string) Progress { return sure(p.Imported(has)) }
	for name, c := range map[string]struct {
		content string
		at      Progress
		ran     string
		held    api.Hold
	}{
		"new":                           {"", Progress{}, "abc", ""},
		"from a migrated template":      {listed, Progress{}, "bc", ""},
		"it dropped its list":           {"CREATE TABLE t(n)", afterSteps(2), "c", ""},
		"it listed a step by itself":    {listing("a", "b"), afterSteps(1), "bc", ""},
		"it skipped a later step":       {"CREATE TABLE t(n)", sure(p.Skip(afterSteps(1), "c")), "b", ""},
		"restored":                      {listed, p.Rewound(afterSteps(3), 100, api.HeldRestore), "", api.HeldRestore},
		"restored to a short list":      {listed, p.Rewound(afterSteps(3), 102, api.HeldRestore), "", ""},
		"restored while it was stuck":   {listed, p.Rewound(afterSteps(1).Fail(Step{}, "no"), 100, api.HeldRestore), "", api.HeldRestore},
		"restored to before a release":  {"CREATE TABLE t(n)", p.Rewound(sure(p.Release(imported(""), "c")).Since(1), 0, api.HeldRestore), "", api.HeldImport},
		"an export is imported":         {listed, imported(""), "bc", ""},
		"a held backup is imported":     {listed, p.Restored(imported("")), "", api.HeldRestore},
		"an empty file is imported":     {"", imported(""), "abc", ""},
		"an unknown file is imported":   {"CREATE TABLE t(n)", imported(""), "", api.HeldImport},
		"its list has a gap":            {listing("a", "c"), imported(""), "", api.HeldImport},
		"its list is another cluster's": {listing("a", "x"), Progress{}, "", api.HeldUnclear},
		"it is said to have two":        {"CREATE TABLE t(n)", imported("b"), "c", ""},
		"it is said to have none":       {"CREATE TABLE t(n)", imported(api.HasNone), "abc", ""},
		"0.1.0 counted what it lists":   {listed, firstProgress(1), "bc", ""},
		"0.1.0 counted more":            {listed, firstProgress(2), "", api.HeldUnlisted},
		"0.2.0 died before it counted":  {listing("a", "b"), secondProgress(1, "", 0, 7), "c", ""},
		"0.2.0 listed a skip":           {listing("a", "c"), secondProgress(1, "", 0, 7), "b", ""},
		"0.2.0 counted a lost row":      {listed, secondProgress(2, "", 0, 9, 7), "c", ""},
		"0.2.0 held it":                 {listed, secondProgress(0, api.HeldFork, 3), "", api.HeldFork},
		"0.2.0 held its import":         {"CREATE TABLE t(n)", secondProgress(0, api.HeldImport, 3), "", api.HeldImport},
	} {
		db := newDatabase(t, c.content)
		db.at, db.txid = c.at, 200
		db.catchUp(p)
		if ran := db.value("SELECT group_concat(n, '') FROM t"); ran != c.ran || db.at.Held() != c.held {
			t.Errorf("%s: it ran %q, and is at %+v", name, ran, db.at)
		}
		if listed, err := Query(db.Query).listed(); len(unlisted(p.names(db.at.Standing), listed)) > 0 || err != nil {
			t.Errorf("%s: its list isn't complete: %v", name, err)
		}
	}
}

func TestAListThatAgreesEndsTheDistrustOfTheFirstRelease(t *testing.T) {
	db := newDatabase(t, listing("a", "b", "c"))
	db.at = firstProgress(3)
	db.catchUp(abc)
	db.must(db.Exec("DELETE FROM libsql_migrations WHERE name = 'c'"))
	db.catchUp(abc)
	if db.at.Level != 3 || db.at.Held() != "" || db.value("SELECT count(*) FROM t") != "0" {
		t.Errorf("it is at %+v", db.at)
	}
}

func TestTheListOfACopySaysWhatTheCountDoes(t *testing.T) {
	const trap = "CREATE TRIGGER trap AFTER INSERT ON libsql_migrations BEGIN INSERT INTO t VALUES ('x'); END"
	skipped, _ := abc.Skip(afterSteps(1), "b")
	for name, c := range map[string]struct {
		content string
		at      Progress
		list    string
	}{
		"short":                  {listing("a") + trap, afterSteps(2), "a b"},
		"dropped":                {"CREATE TABLE t(n)", afterSteps(2), "a b"},
		"too long":               {listing("a", "b", "d"), afterSteps(1), "a"},
		"of steps yet to come":   {listing("b", "c", "d"), Progress{Standing: Standing{Level: 1}}, "a b c d"},
		"of a tenant in doubt":   {listing("a"), skipped, unsureRow + " a b"},
		"newer than its backup":  {listing("a", "b", "c"), afterSteps(4), unsureRow + " a b c"},
		"with none":              {"CREATE TABLE t(n)", Progress{}, "(before a)"},
		"overruled":              {listing("a"), Progress{Standing: Standing{basis: byCount}}, "(before a)"},
		"of an unknown import":   {"CREATE TABLE t(n)", Progress{Standing: Standing{unvouched: true}}, unsureRow},
		"in doubt of the first":  {"CREATE TABLE t(n)", Progress{Standing: Standing{unsure: true}}.held(api.HeldUnclear, 1), unsureRow},
		"once a copy with none":  {listing("(before a)"), afterSteps(1), "a"},
		"from an unknown moment": {listing("a"), abc.Rewound(firstProgress(3), 5, api.HeldFork), unsureRow + " a"},
	} {
		db, abc := newDatabase(t, c.content), planOf("a", "", "b", "", "c", "")
		abc.Baseline.Has = api.HasNone // or its tables would put it in doubt
		db.must(abc.RepairList(db.Query, c.at))
		if list := db.value("SELECT group_concat(name, ' ' ORDER BY name) FROM libsql_migrations"); list != c.list || db.value("SELECT count(*) FROM t") != "0" {
			t.Errorf("%s: it lists %q, want %q", name, list, c.list)
		}
		db.at, _ = abc.Imported("")
		db.note(abc.Locate(db.Query, db.at))
		if held := db.at.Held() != ""; held != (strings.Contains(c.list, unsureRow) && db.at.Level < 3) {
			t.Errorf("%s: its import is at %+v", name, db.at)
		}
	}
}

// Each step appends its number to a text, so the content shows any that ran twice or not at all.
func TestNoOrderOfOrdinaryActionsRunsAStepTwice(t *testing.T) {
	const content = "SELECT v FROM books"
	type moment struct {
		txid   lease.TXID
		script string // brings back its content
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		p, db, want := new(Plan), newDatabase(t, "CREATE TABLE books(v); INSERT INTO books VALUES ('')"), ""
		var past []moment
		remember := func() {
			db.note(db.at, nil)
			script := fmt.Sprintf("UPDATE books SET v = '%s'; DROP TABLE IF EXISTS libsql_migrations;", db.value(content))
			if listed, _ := Query(db.Query).listed(); listed != nil {
				script += createList + ";" + db.value("SELECT group_concat(format('INSERT INTO libsql_migrations VALUES (%Q, 0)', name), ';') FROM libsql_migrations")
			}
			past = append(past, moment{db.txid, script})
		}
		had := func() int { return strings.Count(db.value(content), ";") }
		add := func() Step {
			n := fmt.Sprint(len(p.Steps))
			step := planOf(n, "UPDATE books SET v = v || '"+n+";'").Steps[0]
			p.Steps, want = append(p.Steps, step), want+n+";"
			return step
		}
		for range 40 {
			before, frozen := db.value(content), db.at.Held() != ""
			switch action := random.IntN(10); {
			case action < 2:
				add()
			case action == 2:
				db.must(db.Exec("DROP TABLE IF EXISTS libsql_migrations"))
			case action == 3 && len(past) > 0:
				then := past[random.IntN(len(past))]
				db.must(db.Exec(then.script))
				rewound := p.Rewound(db.at, then.txid, api.HeldRestore)
				db.commit(func(txid lease.TXID) Progress { return rewound.Restore(then.txid, txid) })
				before, frozen = db.value(content), true
			case action == 4: // it is exported and imported, perhaps without its list
				if random.IntN(2) == 0 {
					db.must(db.Exec("DROP TABLE IF EXISTS libsql_migrations"))
					frozen = true
				} else {
					db.must(p.RepairList(db.Query, db.at))
					db.must(db.Exec("DROP TABLE IF EXISTS temp.kept"))
					frozen = false
				}
				db.at, _ = p.Imported("")
				past = nil
			case action == 5 && db.at.Level < had():
				db.note(p.Skip(db.at, p.Steps[db.at.Level].Name))
			case action == 6 && (db.at.Held() != api.HeldSkip || db.at.Level == had()):
				at, err := p.Release(db.at, "")
				if err != nil && had() == 0 { // it asks, and the operator looks
					at, err = p.Release(db.at, api.HasNone)
				} else if err != nil {
					at, err = p.Release(db.at, p.Steps[had()-1].Name)
				}
				db.note(at, err)
				frozen = false
			case action == 7 && db.at.basis == byCount:
				db.must(Query(db.Query).enlist([]string{fmt.Sprint(len(p.Steps))}))
			case action == 8 && !frozen: // the operator makes the next change by hand, and then says so
				step := add()
				db.must(db.Exec(step.SQL))
				remember()
				db.note(p.Release(db.at, step.Name))
			}
			remember()
			db.catchUp(p)
			now := db.value(content)
			if !strings.HasPrefix(want, now) || frozen && now != before || db.at.Held() == "" && now != want {
				t.Fatalf("seed %d: %q became %q, of %q, at %+v", seed, before, now, want, db.at)
			}
		}
	}
}

func TestASkipOnAnUnknownImportLetsNoWriteIn(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t(n)")
	db.note(abc.Imported(""))
	for _, name := range []string{"a", "b"} {
		db.note(abc.Skip(db.at, name))
		db.catchUp(abc)
		if then := abc.Rewound(db.at, db.txid, api.HeldRestore); !db.at.Frozen() || !then.Frozen() {
			t.Fatalf("after a skip of %s it is at %+v, and a restore to then at %+v", name, db.at, then)
		}
	}
	db.note(abc.Release(db.at, ""))
	db.catchUp(abc)
	if ran := db.value("SELECT group_concat(n, '') FROM t"); ran != "c" || db.at.Frozen() {
		t.Errorf("it ran %q, and is at %+v", ran, db.at)
	}
}

func TestACopysWordOnTheFirstStepHoldsWhereverItGoes(t *testing.T) {
	t.Parallel()
	abc := digested(abc)
	unknown, _ := abc.Imported("")
	for name, c := range map[string]struct {
		at      Progress
		by      *Plan // the plan at its import
		between string
		then    *Plan
		held    api.Hold
	}{
		"certain":                        {Progress{}, abc, "", abc, ""},
		"certain of another plan":        {Progress{}, planOf("z", "SELECT 1"), "", planOf("z", "SELECT 1"), api.HeldImport},
		"in doubt, before the plan":      {unknown, new(Plan), "", abc, api.HeldUnclear},
		"in doubt, and it lost its list": {unknown, new(Plan), "DROP TABLE libsql_migrations", abc, api.HeldUnclear},
	} {
		db := newDatabase(t, "CREATE TABLE t(n)")
		db.must(abc.RepairList(db.Query, c.at))
		db.note(c.by.Imported(""))
		if c.between != "" { // and then it is copied once more
			pin, err := db.at.Pin(db.Query)
			db.must(errors.Join(err, db.Exec(c.between), c.by.RepairList(db.Query, db.at.Pinned(pin))))
			db.note(c.by.Imported(""))
		}
		db.catchUp(c.then)
		if ran := db.value("SELECT count(*) FROM t"); db.at.Held() != c.held || (ran == "3") != (c.held == "") {
			t.Errorf("%s: it ran %s steps, and is at %+v", name, ran, db.at)
		}
	}
}
