package sqlite

import "testing"

func TestWhichIndexesAreFragile(t *testing.T) {
	t.Parallel()
	const plain = `CREATE TABLE t(a DECIMAL(9, 2) DEFAULT (random()) CHECK (round(a) > 0.5), b)`
	for _, c := range []struct {
		table, index string
		want         bool
	}{
		{plain, ``, false},
		{plain, `CREATE INDEX "round(" ON t(a COLLATE nocase DESC, b)`, false},
		{plain, `CREATE INDEX i ON t(lower(a), (a + b) * 2) WHERE b IS NULL AND a IN ('1.5', 'x || y') -- exp(a)`, false},
		{plain, `CREATE INDEX i ON t(a * POW (b, 2))`, true},
		{plain, `CREATE INDEX i ON t("exp"(a))`, true},
		{plain, `CREATE INDEX i ON t(a || ',')`, true},
		{plain, `CREATE INDEX i ON t(b ->> 'lat')`, true},
		{plain, `CREATE INDEX i ON t(CAST(a AS TEXT))`, true},
		{plain, `CREATE INDEX i ON t(a) WHERE b > 0.1`, true},
		{plain, `CREATE INDEX i ON t(a) WHERE b > 1E-5`, true},
		{plain, `CREATE INDEX i ON t(a) WHERE b LIKE '%5'`, true},
		{`CREATE TABLE T(a, b AS (lower(a)) CHECK (exp(a)))`, `CREATE INDEX i ON t(b)`, false},
		{`CREATE TABLE T(a, c AS (a), b GENERATED ALWAYS AS ((a + 1) * ln(a)) UNIQUE)`, ``, true},
	} {
		found := FragileIndexes([]Definition{{Kind: "table", Name: "T", Table: "T", SQL: c.table}, {Kind: "index", Name: "i", Table: "t", SQL: c.index}})
		if (len(found) > 0) != c.want {
			t.Errorf("%s; %s gave %v", c.table, c.index, found)
		}
	}
}
