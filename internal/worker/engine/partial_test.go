package engine_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPartialIndexServesOnlyTheValueThatItsConditionComputes(t *testing.T) {
	t.Parallel()
	constants := []string{"-'2.0'", "-(-'2.0')", "+(-'2.0')", "-'2e0'", "-' 2.0'", "-x'322e30'", "-'2.0' COLLATE nocase", "-CAST('2.0' AS TEXT)",
		"CAST('2.0' AS NUMERIC)", "CAST(2 AS REAL)", "CAST(2.0 AS INTEGER)", "CAST(2.0 AS TEXT)", "CAST(-'2.0' AS TEXT)", "CAST('2' AS BLOB)",
		"-2.0", "-(-2.0)", "-(2.0)", "2.0", "2", "-2", "'2'", "TRUE", "-TRUE", "-(+2.0)"}
	values := []string{"2", "-2", "2.0", "-2.0", "'2'", "'-2'", "'2.0'", "'-2.0'", "x'32'", "1", "-1"}
	e := newEngine(t)
	for _, kind := range []string{"TEXT", "", "INTEGER", "REAL"} {
		for _, constant := range constants {
			s := newTenant(t, e, fmt.Sprintf("CREATE TABLE t(a, k %s); CREATE INDEX i ON t(a) WHERE k = %s; INSERT INTO t VALUES (1, %s)",
				kind, constant, strings.Join(values, "), (1, "))).stream()
			for _, value := range values {
				query := "SELECT rowid FROM t %s WHERE a = 1 AND k = " + value + " ORDER BY +rowid"
				if planned, scanned := s.run(fmt.Sprintf(query, "")), s.run(fmt.Sprintf(query, "NOT INDEXED")); planned.String() != scanned.String() {
					t.Errorf("an index on %s k = %s gives the rows %q for %s, and a scan %q", kind, constant, planned, value, scanned)
				}
			}
		}
	}
}

func TestAnArgumentStillMatchesAPlainLiteralOfAPartialIndex(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for literal, arg := range map[string]any{"2": 2, "-2": -2, "2.5": 2.5, "-2.5": -2.5, "'open'": "open", "x'32'": []byte("2")} {
		s := newTenant(t, e, "CREATE TABLE t(a, k); CREATE INDEX i ON t(a) WHERE k = "+literal+"; INSERT INTO t VALUES (1, "+literal+")").stream()
		if plan := s.run("EXPLAIN QUERY PLAN SELECT a FROM t WHERE a = 1 AND k = ?", arg).String(); !strings.Contains(plan, "INDEX i") {
			t.Errorf("k = %s: %s", literal, plan)
		}
	}
}
