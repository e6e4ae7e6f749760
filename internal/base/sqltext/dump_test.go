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

func TestTheRowsOfAnInsertAreFound(t *testing.T) {
	for sql, want := range map[string]string{
		"INSERT OR IGNORE INTO main.t(a) VALUES (1.5||x'00'), (2e-1) -- last": "SELECT * FROM (VALUES (1.5||x'00'), (2e-1) -- last\n)",
		`WITH u AS (SELECT 1) REPLACE INTO t SELECT * FROM u, "main".t;`:      "WITH u AS (SELECT 1) SELECT * FROM (SELECT * FROM u, t\n)",
		"INSERT INTO t SELECT 1 FROM u JOIN v ON a>=b ON CONFLICT DO NOTHING": "SELECT * FROM (SELECT 1 FROM u JOIN v ON a>=b \n)",
		"INSERT INTO t WITH u AS (VALUES (1)) SELECT * FROM u RETURNING (a)":  "SELECT * FROM (WITH u AS (VALUES (1)) SELECT * FROM u \n)",
		"INSERT INTO t DEFAULT VALUES RETURNING a":                            "", "INSERT INTO t DEFAULT VALUES": "", "UPDATE t SET a = (SELECT 1)": "", "": "",
	} {
		if got := InsertedRows([]byte(sql)); got != want {
			t.Errorf("%s: got %q", sql, got)
		}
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
