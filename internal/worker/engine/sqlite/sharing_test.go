package sqlite

import (
	"strings"
	"sync/atomic"
	"testing"

	"paddock/internal/base/hrana"
)

type patient struct{}

func (patient) Tick() error      { return nil }
func (patient) Grow(int64) error { return nil }
func (patient) Stuck() error     { return nil }

type texts []string

func (*texts) Begin(hrana.Columns) {}

func (t *texts) Row(values []hrana.Value) error {
	*t = append(*t, string(values[0].Bytes))
	return nil
}

// ask runs a query on a connection from the pool, and returns the text in its first column.
func ask(t *testing.T, p *Pool, pages Pages, sql string) string {
	limits := Limits{}.WithDefaults()
	on := Binding{Ctx: t.Context(), Pages: pages, Limits: &limits, TempBytes: new(atomic.Int64), Session: new(Session), Watcher: patient{}}
	schema, err := ReadSchema(on.Ctx, pages)
	if err != nil {
		t.Fatal(err)
	}
	c, err := p.Get(on, schema)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Put(c)
	defer c.Detach(Version{})
	if err := c.Attach(on, schema); err != nil {
		t.Fatal(err)
	}
	var rows texts
	if _, err := c.Execute(&hrana.Step{SQL: hrana.SQL{Text: []byte(sql)}}, &rows); err != nil {
		t.Fatal(err)
	}
	return strings.Join(rows, " ")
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
