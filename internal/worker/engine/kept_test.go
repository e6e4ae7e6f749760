package engine_test

import (
	"strings"
	"testing"
)

func TestAnErrorSaysWhetherItsStatementHasCommittedRows(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, x CHECK (x != 0)); CREATE VIEW v AS SELECT x FROM t;
		CREATE TRIGGER through INSTEAD OF INSERT ON v BEGIN INSERT INTO t(x) VALUES (new.x); END;
		CREATE TRIGGER early BEFORE INSERT ON t WHEN new.x > 9 BEGIN SELECT RAISE(FAIL, 'large'); END;
		CREATE TRIGGER late AFTER INSERT ON t WHEN new.x < 0 BEGIN SELECT RAISE(FAIL, 'negative'); END`)
	for sql, kept := range map[string]bool{
		"INSERT INTO v VALUES (-1)": true, "INSERT INTO t(x) VALUES (1), (10)": true,
		"INSERT INTO v VALUES (10)": false, "INSERT OR FAIL INTO t(x) VALUES (0), (1)": false, "INSERT INTO v VALUES (1), (0)": false,
	} {
		answer, _, err := tn.Serve(t.Context(), tn.request("", tn.stream().body(execute(sql), closeStream)), nil)
		must(t, err)
		if strings.Contains(string(answer), `"kept_rows":true`) != kept {
			t.Errorf("%s gave %s", sql, answer)
		}
	}
}
