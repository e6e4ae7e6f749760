package sqltext

import (
	"maps"
	"testing"
)

func TestGeneratorsAreFoundByTheirColumns(t *testing.T) {
	got := Generators([]byte(`CREATE TABLE "t("(a DECIMAL(9, 2) CHECK (CAST(a AS TEXT) <> ','), "as" AS (round(a, 2) -- )
		) STORED, c, d TEXT GENERATED ALWAYS as/**/(')'), UNIQUE (a, c))`))
	if want := map[int]string{1: "(round(a, 2) -- )\n\t\t)", 3: "(')')"}; !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestTheTableOfAWriteIsFound(t *testing.T) {
	for sql, want := range map[string]bool{
		`INSERT INTO t VALUES (1)`: true, `;insert or ignore into main."T"(a) VALUES (1)`: true, "REPLACE INTO [t] SELECT 1": true, "DELETE FROM t": true,
		"UPDATE t SET a = 1": true, "UPDATE OR FAIL main.t SET a = 1": true, "UPDATE u SET t = 1": false,
		"WITH u(a) AS (SELECT 1) INSERT INTO t SELECT a FROM u": true, "WITH u AS (SELECT 1) SELECT * FROM t": false,
		"INSERT INTO u SELECT * FROM t": false, "SELECT * FROM t": false, "INSERT INTO t.u VALUES (1)": false, "INSERT OR": false, "": false,
	} {
		if IsName(WrittenTable([]byte(sql)), "t") != want {
			t.Errorf("%s: want %t", sql, want)
		}
	}
}
