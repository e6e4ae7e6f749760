package sqlite

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"paddock/internal/base/sqlcall"
)

type patient struct{}

func (patient) Tick() error      { return nil }
func (patient) Grow(int64) error { return nil }
func (patient) PageRead()        {}
func (patient) Stuck() error     { return nil }

type texts []string

func (*texts) Begin(sqlcall.Columns) {}

func (t *texts) Row(values []sqlcall.Value) error {
	*t = append(*t, string(values[0].Bytes))
	return nil
}

// ask runs a query on a connection from the pool, and returns the text in its first column.
func ask(t *testing.T, p *Pool, pages Pages, sql string) string {
	limits := Limits{}.WithDefaults()
	return askOn(t, p, Binding{Ctx: t.Context(), Pages: pages, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: patient{}}, sql)
}

func askOn(t *testing.T, p *Pool, on Binding, sql string) string {
	rows, err := tryOn(p, on, sql)
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func tryOn(p *Pool, on Binding, sql string) (string, error) {
	schema, err := ReadSchema(on.Ctx, on.Pages)
	if err != nil {
		return "", err
	}
	c, err := p.Get(on, schema)
	if err != nil {
		return "", err
	}
	defer p.Put(c)
	defer c.Detach(Version{})
	if err := c.Attach(on, schema); err != nil {
		return "", err
	}
	var rows texts
	if _, err := c.Execute(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql)}}, &rows); err != nil {
		return "", err
	}
	return strings.Join(rows, " "), nil
}

func TestCollationsOfASchemaStayWithIt(t *testing.T) {
	odd := fileOf(t, `CREATE TABLE t(a); PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a COLLATE secret)'`)
	p := NewPool(t.TempDir(), 1<<30)
	ask(t, p, odd, `SELECT a FROM t`)
	p.maxBytes = p.Stats().IdleBytes // so that it is full
	if names := ask(t, p, fileOf(t, `CREATE TABLE t(a)`), `SELECT name FROM pragma_collation_list`); strings.Contains(names, "secret") {
		t.Fatal(names)
	}
}

func TestNoStatementWithValuesServesAnotherDatabase(t *testing.T) {
	pages, limits := fileOf(t, `CREATE TABLE t(a)`), Limits{}.WithDefaults()
	on := Binding{Ctx: t.Context(), Pages: pages, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: patient{}}
	c, err := NewPool(t.TempDir(), 1<<30).OpenAlone(on)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for sql, shared := range map[string]bool{
		`SELECT a FROM t WHERE a = ?`:                true,
		`SELECT "a" FROM "t" WHERE a > 0 LIMIT 1`:    true,
		`SELECT a FROM t WHERE a = 'alice'`:          false,
		`SELECT a FROM t WHERE a = 4711`:             false,
		`SELECT a FROM t WHERE a = 0.5`:              false,
		`SELECT a FROM t WHERE a = x'00'`:            false,
		`SELECT a FROM t WHERE a = ? /* user=bob */`: false,
	} {
		var prepared []*stmt
		for _, c.on.Owner = range []uint64{1, 2, 1} {
			s, err := c.prepare([]byte(sql))
			if c.finish(); err != nil {
				t.Fatal(err)
			}
			prepared = append(prepared, s)
		}
		if prepared[0] == prepared[1] != shared || prepared[0] != prepared[2] {
			t.Errorf("%s: the two databases got %p, %p, and then %p", sql, prepared[0], prepared[1], prepared[2])
		}
	}
}

// A tenant that guesses another's literal or argument must need as many compilations as one that guesses wrong.
func TestARightGuessIsNoCheaperThanAWrongOne(t *testing.T) {
	pages, limits := fileOf(t, `CREATE TABLE t(a TEXT); CREATE INDEX i ON t(a COLLATE NOCASE); CREATE VIRTUAL TABLE words USING fts5(a)`), Limits{}.WithDefaults()
	for _, sql := range []string{
		`SELECT a FROM t WHERE a = 'WHO'`, `SELECT a FROM t WHERE a LIKE 'WHO%'`, `SELECT a || 'WHO' FROM t`, `SELECT a FROM t /* WHO */`,
		`SELECT a || a /* WHO */ FROM t`, `SELECT 1 -- WHO`, `SELECT a FROM t ORDER BY a = 'WHO'`, `SELECT a = 'WHO' FROM words`,
	} {
		cost := func(guess string) int64 {
			p := NewPool(t.TempDir(), 1<<30)
			defer p.Resize(0)
			for owner, who := range []string{"alice", guess} {
				on := Binding{Ctx: t.Context(), Owner: uint64(1 + owner), Pages: pages, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: patient{}}
				askOn(t, p, on, strings.ReplaceAll(sql, "WHO", who))
			}
			return p.Prepares()
		}
		if right, wrong := cost("alice"), cost("carol"); right != wrong {
			t.Errorf("%s: %d and %d compilations", sql, right, wrong)
		}
	}
}

// An imported file may have rows in sqlite_schema that SQLite would never write. None may reach another tenant's statements.
func TestARowThatMisnamesItsObjectStaysWithItsDatabase(t *testing.T) {
	const (
		tables  = `CREATE TABLE t(a UNIQUE); CREATE TABLE other(b UNIQUE); INSERT INTO t VALUES ('right');`
		query   = `SELECT a FROM t WHERE a > ''`
		indexed = `'CREATE INDEX i ON t(a, a) WHERE a > '''''`
	)
	for _, row := range []string{
		`('view', 't', 't', 0, 'CREATE TEMP VIEW t AS SELECT ''wrong'' AS a')`,
		`('index', 'sqlite_autoindex_t_1', 'other', 5, NULL)`,
		`('index', 'i', 'other', 5, ` + indexed + `)`,
		`('index', 'i', 't' || char(0), 5, ` + indexed + `)`,
	} {
		p, limits := NewPool(t.TempDir(), 1<<30), Limits{}.WithDefaults()
		odd := fileOf(t, tables+`PRAGMA writable_schema = ON; INSERT INTO sqlite_schema VALUES `+row)
		on := Binding{Ctx: t.Context(), Pages: odd, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: patient{}}
		for _, sql := range []string{`SELECT a FROM t, other`, `SELECT a FROM t, t AS u`, query} {
			_, _ = tryOn(p, on, sql) // SQLite may call the schema malformed
		}
		on.Pages = fileOf(t, tables)
		if got, err := tryOn(p, on, query); got != "right" {
			t.Errorf("after a database with %s, another got %q, %v", row, got, err)
		}
	}
}

func TestAConnectionIsSharedOnlyWithTheSwitchesThatWeSet(t *testing.T) {
	pages, limits := fileOf(t, `CREATE TABLE t(a)`), Limits{}.WithDefaults()
	shared := func(use func(c *Conn) error) bool {
		c, err := NewPool(t.TempDir(), 1<<30).OpenAlone(Binding{
			Ctx: t.Context(), Pages: pages, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: patient{},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if err := use(c); err != nil {
			t.Fatal(err)
		}
		return c.scrub()
	}
	for _, s := range switches {
		slip := func(c *Conn, on bool) {
			defer c.trust()()
			_ = c.db.Exec(fmt.Sprintf("PRAGMA %s(%t).refused", s.pragma, on))
		}
		if !shared(func(c *Conn) error {
			return errors.Join(c.runText(fmt.Sprintf("PRAGMA %s = %t", s.pragma, !s.on), nil), c.runText(`SELECT a FROM t`, nil))
		}) {
			t.Errorf("%s, as a stream sets it, closed the connection", s.pragma)
		}
		if shared(func(c *Conn) error { slip(c, !s.on); return nil }) {
			t.Errorf("%s slipped through", s.pragma)
		}
		if shared(func(c *Conn) error {
			slip(c, !s.on)
			defer slip(c, s.on)
			return c.runText(`SELECT 1 WHERE 0`, nil)
		}) {
			t.Errorf("a statement that was compiled under %s slipped through", s.pragma)
		}
	}
}
