package engine_test

import (
	"fmt"
	"testing"

	"paddock/internal/worker/engine/enginetest"
)

// The first value of each pair selects nearly all rows, and the second a few. Their order tells which index was used.
func TestANarrowSearchDoesNotInheritABroadOnesPlan(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE t(id INTEGER PRIMARY KEY, kind, path TEXT COLLATE NOCASE, day TEXT, price REAL, debt INT);
		INSERT INTO t SELECT 20000 - value, value % 2, format('assets:receivable:%05d', value), date('2000-01-01', value || ' days'), value / 100.0, -value
			FROM generate_series(1, 19999);
		CREATE INDEX kinds ON t(kind); CREATE INDEX paths ON t(path); CREATE INDEX days ON t(day); CREATE INDEX prices ON t(price);
		CREATE INDEX debts ON t(debt DESC); ANALYZE`
	tw := &twin{tenant: newTenant(t, newEngine(t), schema), plain: enginetest.NewPlain(t)}
	tw.plain.Exec(schema)
	for condition, values := range map[string][2]string{
		`path > 'assets:receivable:%s'`: {"00005", "19990"},
		`path LIKE 'assets:%s%%'`:       {"rec", "receivable:1999"},
		`path LIKE '%s%%' ESCAPE '$'`:   {"", "assets:receivable:1999"},
		`day > '%s'`:                    {"2000", "2054"},
		`price > '%s'`:                  {"0.50", "199.90"},
		`debt < -%s`:                    {"5", "19990"},
	} {
		for _, value := range []string{values[0], values[1], values[0], values[1]} {
			sql := `SELECT substr(group_concat(id), 1, 20) FROM t WHERE kind = 1 AND ` + fmt.Sprintf(condition, value)
			if err := agreesWholly(tw, sql, nil); err != nil {
				t.Error(err)
			}
		}
	}
}

// BenchmarkSearch repeats a full-text search that has a literal.
func BenchmarkSearch(b *testing.B) {
	for _, count := range []int{1, 100} {
		b.Run(fmt.Sprint(count, " tenants"), func(b *testing.B) {
			tenants := benchTenants(b, count, 10, "", func(int) string { return `CREATE VIRTUAL TABLE w USING fts5(a); INSERT INTO w VALUES ('rent');` })
			search := execute(`SELECT w.a, e.* FROM w JOIN entries e ON e.id = w.rowid WHERE w MATCH ? LIMIT 20`, "rent")
			measure(b, tenants, tenants[0].stream().body(search, closeStream))
		})
	}
}

func TestAPlanForAPartialIndexServesOnlyArgumentsOfItsLiteralsType(t *testing.T) {
	s := newTenant(t, newEngine(t), `CREATE TABLE lines(account, cents, kind TEXT);
		CREATE INDEX small ON lines(account) WHERE cents / 100.0 <= 5;
		CREATE INDEX second ON lines(cents) WHERE kind = 2;
		INSERT INTO lines VALUES (1, 500, '2'), (1, 550, '2.0')`).stream()
	const small, second = "SELECT sum(cents) FROM lines WHERE account = 1 AND cents / ? <= 5", "SELECT sum(cents) FROM lines WHERE cents > 0 AND kind = ?"
	for range 2 {
		s.want(small, "500", 100.0)
		s.want(small, "1050", 100)
		s.want(second, "500", 2)
		s.want(second, "550", 2.0)
	}
}
