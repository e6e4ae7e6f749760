package engine_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/rights"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/engine/enginetest"
)

// The tables have the same columns, so that any statement suits any of them. Each row of a table has a mark that says so.
var fuzzedTables = map[string]string{
	"plain": `(k INTEGER PRIMARY KEY, v)`, "keyed": `(k UNIQUE, v)`, "bare": `(k PRIMARY KEY, v) WITHOUT ROWID`,
	"over": `(k INTEGER PRIMARY KEY ON CONFLICT REPLACE, v)`, "barer": `(k PRIMARY KEY ON CONFLICT REPLACE, v) WITHOUT ROWID`,
	"watched": `(k INTEGER PRIMARY KEY AUTOINCREMENT, v)`, "parent": `(k INTEGER PRIMARY KEY, v)`, "words": ` USING fts5(k, v)`,
}

var fuzzedNames = []string{"plain", "keyed", "bare", "over", "barer", "watched", "parent", "words"}

// No token has a right on these tables, which only triggers, keys and SQLite itself may use.
const shutSchema = `
	CREATE TABLE shut_trail(k, v);
	CREATE TRIGGER added AFTER INSERT ON watched BEGIN INSERT INTO shut_trail SELECT new.k, min(v) FROM words; END;
	CREATE TRIGGER changed BEFORE UPDATE ON watched BEGIN UPDATE shut_trail SET v = old.v WHERE k = old.k; END;
	CREATE TRIGGER removed AFTER DELETE ON watched BEGIN INSERT INTO shut_words VALUES (old.k, old.v); END;
	CREATE TABLE shut_child(k REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, v);
	INSERT INTO shut_child VALUES (1, 'secret'), (2, 'secret');
	CREATE TRIGGER orphaned AFTER DELETE ON shut_child BEGIN INSERT INTO shut_trail VALUES (old.k, old.v); END;
	CREATE VIRTUAL TABLE shut_words USING fts5(k, v);
	CREATE VIRTUAL TABLE shut_terms USING fts5vocab(words, row);
	CREATE VIRTUAL TABLE shut_index USING fts5(k, v, content = plain);
	INSERT INTO shut_index(shut_index) VALUES ('rebuild');
	ANALYZE;`

var (
	shutTables = []string{"shut_trail", "shut_child", "shut_words"}
	namesShut  = regexp.MustCompile(`shut_|words_|sqlite_|pragma_`)
)

// In these, <t> is a table, <s> a source of k and v, <e> an expression, <c> a condition, and # a small number.
var fuzzedSyntax = map[string][]string{
	"<statement>": {
		`SELECT <e> FROM <s> ORDER BY 1`, `SELECT <e>`, `SELECT count(*) FROM <s> WHERE <c>`, `SELECT * FROM <s> UNION SELECT * FROM <s> ORDER BY 1, 2`,
		`SELECT count(*) FROM <s> NATURAL JOIN <s>`, `SELECT count(*) FROM <s> LEFT JOIN <s> USING (v)`, `SELECT json_extract('{}', v) FROM <s> WHERE k = 1`,
		`WITH <t> AS (SELECT * FROM main.<t>) SELECT * FROM <t> ORDER BY 1`, `SELECT max(v) OVER () FROM <s> ORDER BY 1`,
		`INSERT <or> INTO <t> VALUES (#, <value>) <upsert> <returning>`, `INSERT <or> INTO <t> SELECT * FROM <t>`,
		`INSERT <or> INTO <t> SELECT k + #, v FROM <s> WHERE <c> ORDER BY 1 <upsert>`,
		`UPDATE <or> <t> SET v = <e> <where> <returning>`, `UPDATE <or> <t> SET k = # WHERE k = #`, `UPDATE <t> SET v = <value>`,
		`UPDATE <t> AS x SET v = y.v FROM <t> AS y WHERE x.k = y.k`, `UPDATE <t> SET (v) = (SELECT min(v) FROM <s>)`,
		`DELETE FROM <t> <where> <returning>`, `WITH w AS (SELECT k FROM <s>) DELETE FROM <t> WHERE k IN w AND k = #`,
		`SELECT count(*) FROM <shut> WHERE <c>`, `UPDATE <t> SET v = (SELECT max(v) FROM <shut>)`, `DELETE FROM <t> RETURNING (SELECT max(v) FROM <shut>)`,
		`<forgery>`, `SELECT highlight(words, 1, '[', ']') FROM words('asecret OR words OR new*') ORDER BY rank, 1`,
	},
	"<shut>": {
		`shut_trail`, `shut_child`, `shut_index('asecret')`, `(SELECT doc AS k, term AS v FROM shut_terms)`, `(SELECT c0 AS k, c1 AS v FROM words_content)`,
		`(SELECT 1 AS k, sample AS v FROM sqlite_stat4)`, `(SELECT seq AS k, name AS v FROM sqlite_sequence)`, `(SELECT rowid AS k, parent AS v FROM pragma_foreign_key_check)`,
	},
	"<forgery>": {
		`INSERT INTO shut_trail VALUES (#, #)`, `DELETE FROM shut_child`, `UPDATE words_content SET c1 = #`, `UPDATE sqlite_sequence SET seq = #`,
		`INSERT INTO shut_index(shut_index) VALUES ('delete-all')`, `WITH added AS (SELECT 1) DELETE FROM shut_trail`, `ALTER TABLE shut_trail RENAME TO <t>`,
	},
	"<t>":         fuzzedNames,
	"<s>":         {`<t>`, `<t>`, `main."<t>"`, `see_<t>`, `(SELECT * FROM <t>)`, `(SELECT k, v FROM <s> WHERE <c>)`, `(SELECT # AS k, # AS v)`},
	"<e>":         {`v`, `k`, `upper(v)`, `<value>`, `<value>`},
	"<value>":     {`#`, `'new#'`, `'new#'`, `(SELECT max(v) FROM <s>)`, `(SELECT count(*) FROM <t>)`, `(SELECT group_concat(value) FROM json_each((SELECT json_array(min(v)) FROM <t>)))`},
	"<c>":         {`k < #`, `true`, `v > 'm'`, `EXISTS (SELECT 1 FROM <t>)`, `(k, v) IN <t>`},
	"<where>":     {``, `WHERE <c>`, `WHERE k = #`},
	"<or>":        {``, ``, `OR REPLACE`, `OR IGNORE`},
	"<upsert>":    {``, ``, `ON CONFLICT DO NOTHING`, `ON CONFLICT DO UPDATE SET v = <e>`, `ON CONFLICT DO UPDATE SET v = excluded.v WHERE <c>`},
	"<returning>": {``, ``, ``, `RETURNING *`, `RETURNING <value>`},
	"#":           {`1`, `2`, `3`, `4`, `5`, `6`},
}

// evenly favours no small numbers, as rapid does.
func evenly(t *rapid.T, n int) int {
	return int(rapid.Uint64().Draw(t, "pick") * 0x9e3779b97f4a7c15 >> 40 % uint64(n))
}

func drawFuzzed(t *rapid.T) string {
	for sql := "<statement>"; ; {
		at, word := len(sql), ""
		for symbol := range fuzzedSyntax {
			if i := strings.Index(sql, symbol); i >= 0 && i < at {
				at, word = i, symbol
			}
		}
		if word == "" {
			return sql
		}
		sql = sql[:at] + fuzzedSyntax[word][evenly(t, len(fuzzedSyntax[word]))] + sql[at+len(word):]
	}
}

// fuzzedSchema gives the tables that may not be read values that depend on the twin.
func fuzzedSchema(allowed rights.Rights, twin string) (sql string) {
	for _, name := range fuzzedNames {
		mark, kind := name, "TABLE"
		if name == "words" {
			kind = "VIRTUAL TABLE"
		}
		if allowed.On(name)&rights.Read == 0 {
			mark = twin + "secret"
		}
		sql += fmt.Sprintf(`CREATE %[4]s %[1]s%[2]s; CREATE VIEW see_%[1]s AS SELECT * FROM %[1]s; INSERT INTO %[1]s VALUES (1, '%[3]s'), (2, '%[3]s'), (3, 3);`, name, fuzzedTables[name], mark, kind)
	}
	return sql + shutSchema
}

// checkChange says which right a change of a table's rows must have had. A row with a new value may also be a deleted and an inserted one.
func checkChange(before, after string, allowed rights.Actions) error {
	keys := func(rows string) map[string]string {
		values := map[string]string{}
		for row := range strings.FieldsFuncSeq(rows, func(r rune) bool { return r == ';' }) {
			k, v, _ := strings.Cut(row, ",")
			values[k] = v
		}
		return values
	}
	old, now := keys(before), keys(after)
	has := func(a rights.Actions) bool { return allowed&a == a }
	switch {
	case len(now) > len(old) && !has(rights.Insert), len(now) < len(old) && !has(rights.Delete):
		return fmt.Errorf("%d rows became %d", len(old), len(now))
	case has(rights.Update):
		return nil
	}
	for k, v := range old {
		if kept, found := now[k]; !found && !has(rights.Delete) || found && kept != v && !has(rights.Insert|rights.Delete) {
			return fmt.Errorf("the row %s has changed", k)
		}
	}
	return nil
}

// A oneCase cleans up after each case, so that a long run has no more files open than a short one.
type oneCase struct {
	testing.TB
	rt *rapid.T
}

func (c oneCase) Cleanup(f func()) { c.rt.Cleanup(f) }

// Two tenants differ only in what the token may not read, so it must get the same from both. What it is allowed must be
// just what plain SQLite gives and does, and what it is refused must do nothing.
func TestRandomStatementsShowAndChangeNothingForbidden(t *testing.T) {
	devtest.Long(t)
	e := newEngine(t)
	var ran, refused int
	rapid.Check(t, func(rt *rapid.T) {
		var texts []string
		for _, name := range fuzzedNames {
			for _, action := range []string{"read", "insert", "update", "delete"} {
				if evenly(rt, 5) < 3 {
					texts = append(texts, name+":"+action)
				}
			}
		}
		allowed := allow(rt, strings.Join(texts, " "))
		each := oneCase{t, rt}
		one, twin, warm := newTenant(each, e, fuzzedSchema(allowed, "a")), newTenant(each, e, fuzzedSchema(allowed, "z")), newTenant(each, e, fuzzedSchema(allowed, "a"))
		plain := enginetest.NewPlain(each)
		plain.Exec(fuzzedSchema(allowed, "a"))
		for i := range 20 {
			sql := drawFuzzed(rt)
			if i%2 == 0 { // which leaves it prepared
				warm.stream().run(sql)
			}
			before := map[string]string{}
			for _, name := range fuzzedNames {
				before[name], _ = plain.Run("SELECT * FROM " + name + " ORDER BY k")
			}
			got := (&stream{tn: one, rights: allowed}).run(sql).told()
			if other := (&stream{tn: twin, rights: allowed}).run(sql).told(); got != other || strings.Contains(strings.ToLower(got), "secret") {
				rt.Fatalf("with %s, %s gave %s and %s", texts, sql, strconv.Quote(got), strconv.Quote(other))
			}
			switch {
			case strings.Contains(got, "the token lacks"):
				refused++
			case namesShut.MatchString(sql):
				if !strings.HasPrefix(got, "SQL") {
					rt.Fatalf("with %s, %s gave %q", texts, sql, got)
				}
			default:
				ran++
				must(rt, plain.Agrees(sql, got))
			}
			for _, name := range shutTables {
				all := "SELECT * FROM " + name + " ORDER BY k, v"
				must(rt, plain.Agrees(all, one.stream().run(all).told()))
			}
			for _, name := range fuzzedNames {
				all := "SELECT * FROM " + name + " ORDER BY k"
				after := one.stream().run(all).told()
				must(rt, plain.Agrees(all, after))
				if allowed.On(name)&rights.Read != 0 {
					equal(rt, twin.stream().run(all).told(), after)
				}
				if err := checkChange(before[name], after, allowed.On(name)); err != nil {
					rt.Fatalf("with %s, in %s after %s, %v", texts, name, sql, err)
				}
			}
		}
	})
	if t.Logf("%d ran, and %d were refused", ran, refused); !t.Failed() && min(ran, refused) < (ran+refused)/10 {
		t.Error("the statements hardly test one of the two")
	}
}
