package engine_test

import "testing"

func TestAParameterHidesNoWriteFromAReadOnlyTransaction(t *testing.T) {
	t.Parallel()
	s := newTenant(t, newEngine(t), `CREATE TABLE entry(cents); INSERT INTO entry VALUES (1)`).stream()
	results := s.send(execute(`BEGIN TRANSACTION READONLY`), execute(`WITH z AS (SELECT $a(')) DELETE FROM entry --')) SELECT 1`, 1),
		execute(`COMMIT`), execute(`INSERT INTO entry VALUES (2)`))
	equal(t, results[1].String(), "SQLITE_READONLY")
	s.want(`SELECT * FROM entry`, "1;2")
}
