package sqlite

import "testing"

func fragilityOf(table, index string) Fragility {
	return FragilityOf([]Definition{{Kind: "table", Name: "T", Table: "T", SQL: table}, {Kind: "index", Name: "i", Table: "t", SQL: index}})
}

func TestWhichIndexesAreFragile(t *testing.T) {
	t.Parallel()
	const plain = `CREATE TABLE t(a DECIMAL(9, 2) DEFAULT (random()) CHECK (CAST(a AS INT) > 0.5), b REAL DEFAULT 0.0 REFERENCES u ON DELETE SET DEFAULT ON UPDATE CASCADE,
		c TEXT DEFAULT '1.10' COLLATE "NOCASE", d DEFAULT (CAST(strftime('%s') AS INT)), e INT DEFAULT -1 NOT NULL, f DEFAULT NULL)`
	for _, c := range []struct {
		table, index string
		want         bool
	}{
		{plain, ``, false},
		{plain, `CREATE INDEX "round(" ON t(a COLLATE nocase DESC, b)`, false},
		{plain, `CREATE INDEX i ON t(a) WHERE b IS NULL AND (a IN (1, 'x || y') OR b <> 2) -- exp(a)`, false},
		{plain, `CREATE INDEX i ON t(lower(a))`, true},
		{plain, `CREATE INDEX i ON t(c + 0)`, true},
		{plain, `CREATE INDEX i ON t(c >> 1)`, true},
		{plain, `CREATE INDEX i ON t(c COLLATE decimal)`, true},
		{plain, `CREATE INDEX i ON t(a * POW (b, 2))`, true},
		{plain, `CREATE INDEX i ON t("exp"(a))`, true},
		{plain, `CREATE INDEX i ON t(a || ',')`, true},
		{plain, `CREATE INDEX i ON t(b ->> 'lat')`, true},
		{plain, `CREATE INDEX i ON t(CAST(a AS TEXT))`, true},
		{plain, `CREATE INDEX i ON t(a) WHERE b > 0.1`, true},
		{plain, `CREATE INDEX i ON t(a) WHERE b > '0.1'`, true},
		{plain, `CREATE INDEX i ON t(a) WHERE b > 1E5`, true},
		{plain, `CREATE INDEX i ON t(a) WHERE b LIKE '%5'`, true},
		{`CREATE TABLE T(a, b REAL AS (a))`, `CREATE INDEX i ON t(b)`, true},
		{`CREATE TABLE T(a, c AS (a), b GENERATED ALWAYS AS ((a + 1) * ln(a)) UNIQUE)`, ``, true},
		{`CREATE TABLE T(a COLLATE decimal UNIQUE)`, ``, true},
		{`CREATE TABLE T(a, b VARCHAR(8) DEFAULT 1.00)`, `CREATE INDEX i ON t(b)`, true},
		{`CREATE TABLE T(a, b REAL DEFAULT 0.123456)`, `CREATE INDEX i ON t(b)`, true},
		{`CREATE TABLE T(a, b DEFAULT (CAST((-1.50) AS CHAR(4))))`, `CREATE INDEX i ON t(b)`, true},
	} {
		if found := fragilityOf(c.table, c.index).Indexes; (len(found) > 0) != c.want {
			t.Errorf("%s; %s gave %v", c.table, c.index, found)
		}
	}
}

func FuzzFragility(f *testing.F) {
	f.Add(`CREATE TABLE t(a TEXT DEFAULT (CAST(-1.10 AS TEXT)), b AS (a), UNIQUE (a))`, `CREATE INDEX i ON t(a) WHERE b > 1`)
	f.Add(`CREATE VIRTUAL TABLE t USING fts5(a, content = 't')`, `(`)
	f.Fuzz(func(_ *testing.T, table, index string) { fragilityOf(table, index) }) // an upload's schema is judged before SQLite has read it
}

func TestOnlyAnIndexThatHoldsADefaultIsAWitnessOfIt(t *testing.T) {
	got := FragilityOf([]Definition{
		{Kind: "table", Name: "t", Table: "t", SQL: "CREATE TABLE t(ref UNIQUE, customer, rate REAL DEFAULT 0.19, discount TEXT DEFAULT 0.00)"},
		{Kind: "index", Name: "sqlite_autoindex_t_1", Table: "t"},
		{Kind: "index", Name: "other", Table: "t", SQL: "CREATE INDEX other ON t(customer, rate)"},
		{Kind: "index", Name: "holding", Table: "t", SQL: `CREATE INDEX holding ON t(customer, "Discount")`},
	}).Witnesses
	if len(got) != 1 || got[0].Name != "holding" {
		t.Errorf("got %+v", got)
	}
}
