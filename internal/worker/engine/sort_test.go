package engine_test

import (
	"fmt"
	"testing"

	"paddock/internal/worker/engine/enginetest"
)

// Ties are left open, since they too must come out as in SQLite.
func TestSortsAsSQLiteDoes(t *testing.T) {
	const mixed = `(value * 2654435761 % 1000003)`
	s, plain := newTenant(t, newEngine(t), "").stream(), enginetest.NewPlain(t)
	for _, key := range []string{
		`7`, mixed + ` % 3`, mixed + ` % 600 - 300`, `(` + mixed + ` - 500000) << (value % 45)`,
		`iif(value % 3, 9223372036854775807, -9223372036854775808)`,
		`'same'`, `date(` + mixed + ` % 900 * 86400, 'unixepoch')`, `'a long prefix ' || ` + mixed + ` % 100`,
		`substr('ab' || char(0, 0) || 'é' || ` + mixed + `, 1, value % 4)`, `cast(zeroblob(value % 12) AS TEXT)`,
		`printf('%.*c%d', value % 90, 'x', ` + mixed + `)`, `iif(value % 50, value % 9, 'text')`, `nullif(value % 9, 3)`, mixed + ` % 7 / 2.0`,
	} {
		for _, order := range []string{`k`, `k DESC`, `k, other DESC`, `k DESC, other`, `k COLLATE nocase NULLS LAST`} {
			sql := fmt.Sprintf(`WITH t AS MATERIALIZED (SELECT value, %s AS k, value %% 5 AS other FROM generate_series(1, 700))
				SELECT value FROM t ORDER BY %s`, key, order)
			must(t, plain.Agrees(sql, s.run(sql).String()))
		}
	}
	// This one outgrows memory, so its sorted parts are merged.
	large := `SELECT sum(value * place % 1000) FROM (SELECT value, row_number() OVER (ORDER BY ` + mixed + ` % 5000, pad) AS place
		FROM (SELECT value, printf('%.300c', 'x') AS pad FROM generate_series(1, 40000)))`
	must(t, plain.Agrees(large, s.run(large).String()))
}
