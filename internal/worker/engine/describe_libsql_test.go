package engine_test

import (
	"strings"
	"testing"
)

func TestLibSQLCannotPrepareALimitThatItWouldSwap(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), "CREATE TABLE t(id INTEGER PRIMARY KEY, v)")
	describe := func(sql, ending string) string {
		body := `{"baton":null,"requests":[{"type":"describe","sql":"` + sql + `"` + ending + `]}`
		answer, _, err := tn.Serve(t.Context(), tn.request("", []byte(body)), nil)
		must(t, err)
		results, err := tn.stream().take(answer)
		must(t, err)
		return results[0].String()
	}
	const libsql, serverless = `,"sql_id":null,"replication_index":null}`, `},{"type":"get_autocommit"}`
	for want, statements := range map[string]string{
		"SQLITE_MISUSE": `SELECT * FROM t limit 0, 2
			SELECT * FROM t LIMIT ?, ?
			SELECT * FROM t LIMIT 2, 2 * 3
			SELECT * FROM t LIMIT (SELECT max(1, 2) LIMIT 1), 2
			DELETE FROM t WHERE id IN (SELECT id FROM t LIMIT 2, -1)
			CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1 LIMIT 1, 1; SELECT 1 LIMIT 1, 2; END`,
		"": `SELECT id, v FROM t LIMIT 2 OFFSET min(1, 2)
			SELECT * FROM t LIMIT 10, 10
			SELECT (SELECT 1 LIMIT :n, :n), 'LIMIT 1, 2', 3 AS [limit], 4 /* LIMIT 1, 2 */
			INSERT INTO t SELECT * FROM t LIMIT 1 RETURNING id, v
			INSERT INTO t SELECT * FROM t WHERE 1 LIMIT 1 ON CONFLICT DO UPDATE SET id = 1, v = 2
			CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1 LIMIT 1; SELECT 1, 2; END
			CREATE TABLE u AS SELECT * FROM t LIMIT 1, 2
			CREATE TEMP TABLE u AS SELECT * FROM t LIMIT 1, 2`,
	} {
		for sql := range strings.Lines(statements) {
			sql = strings.TrimSpace(sql)
			if got, others := describe(sql, libsql), describe(sql, serverless); got != want || others != "" {
				t.Errorf("%s gave %q, and to another client %q", sql, got, others)
			}
		}
	}
}
