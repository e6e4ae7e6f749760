// Package enginetest draws random SQL, and says what plain SQLite makes of it.
package enginetest

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"
	"pgregory.net/rapid"
)

// Schema is what a database holds before the first random statement.
const Schema = `
	CREATE TABLE parents(id INTEGER PRIMARY KEY, name TEXT, n INTEGER DEFAULT 0 CHECK (n < 5));
	CREATE TABLE children(id INTEGER PRIMARY KEY AUTOINCREMENT, parent REFERENCES parents ON DELETE CASCADE, note TEXT);
	CREATE TABLE trail(seen DEFAULT (changes()));
	CREATE TABLE changes(id PRIMARY KEY, n);
	CREATE VIEW tally AS SELECT changes() AS recent, total_changes() AS total;
	CREATE TRIGGER tallied INSTEAD OF INSERT ON tally BEGIN
		INSERT INTO trail(seen) SELECT recent FROM tally;
		UPDATE changes SET n = n + 1 WHERE id = new.recent;
		INSERT INTO changes SELECT new.recent, 1 WHERE changes() = 0;
	END;
	CREATE INDEX by_parent ON children(parent);
	CREATE TRIGGER adopted AFTER INSERT ON children BEGIN
		UPDATE parents SET n = n + 1 WHERE id = new.parent;
		INSERT INTO trail(seen) VALUES (changes());
	END;`

// Audit reads everything that Statements can change. It also asks for fewer counts, so that the refusal of one hides no other.
var Audit = slices.Concat(reads, []string{`SELECT changes(), total_changes()`, `SELECT total_changes()`})

var reads = []string{
	`SELECT * FROM parents ORDER BY id`,
	`SELECT * FROM children ORDER BY id`,
	`SELECT * FROM trail ORDER BY rowid`,
	`SELECT * FROM changes ORDER BY id`,
	`SELECT * FROM extra ORDER BY 1`,
	`SELECT * FROM scratch ORDER BY 1`,
	`SELECT body FROM search('word') ORDER BY rowid`,
	`SELECT name, sql FROM sqlite_schema ORDER BY name`,
	`SELECT last_insert_rowid(), changes(), total_changes()`,
	`SELECT * FROM pragma_foreign_keys, pragma_recursive_triggers, pragma_ignore_check_constraints, pragma_user_version`,
	`SELECT 'a' LIKE 'A'`,
	`PRAGMA integrity_check`,
}

// In these, # is a small number and @ is text that only one tenant ever uses.
var (
	common = append([]string{
		`INSERT INTO parents(id, name) VALUES (#, '@')`,
		`INSERT OR REPLACE INTO parents(id, name) VALUES (#, '@' || hex(zeroblob(#00)))`,
		`INSERT INTO children(parent, note) VALUES (#, '@') RETURNING id`,
		`INSERT OR FAIL INTO parents(id) VALUES (#), (#), (#)`,
		`INSERT INTO trail(seen) VALUES (changes() || last_insert_rowid())`,
		`INSERT INTO trail DEFAULT VALUES`,
		`INSERT INTO trail(seen) SELECT recent || total FROM tally`,
		`INSERT INTO tally(recent) VALUES (#) -- changes`,
		`INSERT INTO tally(recent) SELECT id FROM changes`,
		`UPDATE parents SET n = n + # WHERE id < #`,
		`DELETE FROM parents WHERE id = #`,
		`WITH old AS (SELECT # AS id) DELETE FROM children WHERE id IN old`,
		`BEGIN`, `BEGIN IMMEDIATE`, `COMMIT`, `COMMIT`, `ROLLBACK`, `SAVEPOINT a`, `RELEASE a`, `ROLLBACK TO a`,
	}, reads...)
	rare = []string{
		`CREATE TABLE extra(a DEFAULT '@')`, `CREATE TABLE extra(a DEFAULT 1)`, `DROP TABLE extra`,
		`INSERT INTO extra DEFAULT VALUES`, `ALTER TABLE extra ADD b# DEFAULT #`,
		`CREATE TEMP TABLE scratch AS SELECT '@'`, `DROP TABLE scratch`,
		`CREATE VIRTUAL TABLE search USING fts5(body)`, `INSERT INTO search VALUES ('word @ #')`,
		`PRAGMA foreign_keys = off`, `PRAGMA foreign_keys = on`, `PRAGMA recursive_triggers = on`,
		`PRAGMA ignore_check_constraints = on`, `PRAGMA case_sensitive_like = on`, `PRAGMA user_version = #`,
		`PRAGMA foreign_keys = 0x#`, `CREATE TABLE extra AS SELECT changes() AS a`,
		`ALTER TABLE trail ADD own# DEFAULT #`, `CREATE INDEX by_note# ON children(note)`, `DELETE FROM trail`,
		`CREATE TABLE extra(a DEFAULT # REFERENCES parents ON DELETE CASCADE)`,
		`CREATE TRIGGER traced AFTER DELETE ON children BEGIN INSERT INTO trail(seen) VALUES ('@'); END`,
		`ANALYZE`, `VACUUM`,
	}
)

// Statements draws SQL that leaves secret in the database.
func Statements(secret string) *rapid.Generator[string] {
	return rapid.Custom(func(t *rapid.T) string {
		// Rapid favours small numbers, and here every statement should be as likely as its neighbours.
		pick := func(n int) int { return int(rapid.Uint64().Draw(t, "pick") * 0x9e3779b97f4a7c15 >> 40 % uint64(n)) }
		from := common
		if pick(5) == 4 {
			from = rare
		}
		sql := strings.ReplaceAll(from[pick(len(from))], "@", secret)
		for strings.Contains(sql, "#") {
			sql = strings.Replace(sql, "#", strconv.Itoa(1+pick(6)), 1)
		}
		return sql
	})
}

// Plain is an ordinary SQLite database in a file, with [Schema].
type Plain struct {
	t    testing.TB
	path string
	conn *sqlite3.Conn
	history
}

// NewPlain returns a database that is closed when the test ends.
func NewPlain(t testing.TB) *Plain {
	p := &Plain{t: t, path: filepath.Join(t.TempDir(), "plain.db")}
	p.Reconnect()
	p.Exec(Schema)
	t.Cleanup(func() { p.must(p.conn.Close()) })
	return p
}

func (p *Plain) must(err error) {
	if err != nil {
		p.t.Fatal(err)
	}
}

// Exec runs a script.
func (p *Plain) Exec(sql string) { p.must(p.conn.Exec(sql)) }

// InTransaction says whether one has begun and not ended.
func (p *Plain) InTransaction() bool { return !p.conn.GetAutocommit() }

// Reconnect does what closing a stream and opening another does.
func (p *Plain) Reconnect() {
	p.must(p.conn.Close())
	p.history = history{}
	var err error
	p.conn, err = sqlite3.Open("file:" + p.path + "?_pragma=synchronous(off)&_pragma=trusted_schema(on)")
	p.must(err)
	p.must(fts5.Register(p.conn))
	p.must(rtree.Register(p.conn))
}

var errNoMemory = errors.New("SQLITE_NOMEM")

// Agrees runs sql, and fails unless the outcome is got: rows as "1,a;2,NULL", or an error that ends
// with SQLite's message.
func (p *Plain) Agrees(sql, got string, args ...any) error {
	mayRefuse, mustRefuse := p.refusesCount(sql)
	if mayRefuse && strings.Contains(got, countRefusal) {
		if inserts.MatchString(sql) {
			p.Exec("DELETE FROM trail WHERE 0") // like any failed write, it has changed no row
		}
		return nil
	}
	want, err := p.Run(sql, args...)
	if p.add(sql, err); mustRefuse && err == nil {
		want = countRefusal
	}
	if errors.Is(err, errNoMemory) && strings.HasPrefix(got, err.Error()) {
		return nil
	}
	if err != nil {
		// The library's message has two prefixes.
		parts := strings.SplitN(err.Error(), ": ", 3)
		want = parts[len(parts)-1]
	}
	if got != want && (err == nil || !strings.HasSuffix(got, ": "+want)) {
		return fmt.Errorf("%s\n got: %.500s\nwant: %.500s", sql, got, want)
	}
	return nil
}

// Columns returns the name and the declared type of each of a statement's columns, or nothing if it is invalid.
func (p *Plain) Columns(sql string) (columns []struct{ Name, Decltype string }) {
	s, _, err := p.conn.Prepare(sql)
	if err != nil {
		return nil
	}
	for i := range s.ColumnCount() {
		columns = append(columns, struct{ Name, Decltype string }{s.ColumnName(i), s.ColumnDeclType(i)})
	}
	p.must(s.Close())
	return columns
}

// Run returns the rows of sql, as Agrees wants them.
func (p *Plain) Run(sql string, args ...any) (result string, err error) {
	s, _, err := p.conn.Prepare(sql)
	if err != nil {
		return "", err
	}
	defer func() {
		// The library panics on SQLITE_NOMEM, which some functions give for NULL.
		if recover() != nil {
			result, err = "", errNoMemory
			defer func() { _ = recover() }()
			_ = s.Close()
		}
	}()
	for i, arg := range args {
		switch arg := arg.(type) {
		case int:
			p.must(s.BindInt(i+1, arg))
		case float64:
			p.must(s.BindFloat(i+1, arg))
		case string:
			p.must(s.BindText(i+1, arg))
		}
	}
	var rows []string
	for s.Step() {
		cells := make([]string, s.ColumnCount())
		for i := range cells {
			cells[i] = "NULL"
			if s.ColumnType(i) != sqlite3.NULL {
				cells[i] = s.ColumnText(i)
			}
		}
		rows = append(rows, strings.Join(cells, ","))
	}
	return strings.Join(rows, ";"), s.Close()
}
