package engine_test

import (
	"fmt"
	"strings"
	"testing"
)

const virtualColumns = `CREATE TABLE t(id INTEGER PRIMARY KEY, firm, doc, list TEXT AS (json_extract(doc, '$.list')), same AS (list), nested AS (json_array(list)))%s;
	CREATE TABLE u(firm); CREATE VIEW v AS SELECT * FROM t; CREATE VIEW w AS SELECT * FROM v; %s;
	INSERT INTO t VALUES (1, 1, '{"list":[4]}'), (2, 1, '{"list":"[5]"}'), (3, 2, '{"list":[6]}'), (4, 3, '{}'); INSERT INTO u VALUES (2), (9)`

var virtualIndexes = []string{
	"SELECT 1", "CREATE INDEX i ON t(list)", "CREATE INDEX i ON t(firm)", "CREATE INDEX i ON t(firm, list, same)", "CREATE INDEX i ON t(same)",
	"CREATE INDEX i ON t(list, firm, doc, same, nested, id)", "CREATE INDEX i ON t(list); CREATE INDEX j ON t(firm, list)",
	"CREATE INDEX i ON t(firm, json_extract(doc, '$.list'))", "CREATE INDEX i ON t(firm) WHERE list = '[4]'",
	"CREATE INDEX i ON t(firm, coalesce(list, 0), +list)",
}

// The second row's list is a string that only looks like JSON.
var virtualAnswers = map[string]string{
	"SELECT json_array(list, same), nested FROM t WHERE list > '' ORDER BY list":                   `[[4],[4]],[[4]];["[5]","[5]"],["[5]"];[[6],[6]],[[6]]`,
	"SELECT json_array(same) FROM t WHERE same = '[4]'":                                            `[[4]]`,
	"SELECT json_array(list) FROM t WHERE firm = 1 AND list = '[4]'":                               `[[4]]`,
	"SELECT json_array(+list, coalesce(list, 0), CASE WHEN id THEN list END) FROM t WHERE firm=2":  `[[6],[6],[6]]`,
	"SELECT id FROM t WHERE list > '' AND json_array(list) = '[[6]]'":                              `3`,
	"SELECT json_array(list) FROM t WHERE list = '[4]' OR firm = 2 ORDER BY id":                    `[[4]];[[6]]`,
	"SELECT json_array(list) FROM u CROSS JOIN t USING (firm)":                                     `[[6]]`,
	"SELECT json_array(list) FROM u LEFT JOIN t USING (firm) ORDER BY u.firm":                      `[[6]];[null]`,
	"SELECT json_array(list) FROM t RIGHT JOIN u USING (firm) ORDER BY u.firm":                     `[[6]];[null]`,
	"SELECT json_array(list) FROM u LEFT JOIN w USING (firm) ORDER BY u.firm":                      `[[6]];[null]`,
	"SELECT json_array(list) FROM w WHERE list = '[6]'":                                            `[[6]]`,
	"SELECT (SELECT json_array(list)) FROM t WHERE list = '[6]'":                                   `[[6]]`,
	"SELECT DISTINCT json_array(list) FROM t WHERE list > '[5]'":                                   `[[6]]`,
	"SELECT list, json_array(list), count(*) FROM t WHERE list = '[6]'":                            `[6],[[6]],1`,
	"SELECT json_array(max(list)), json_group_array(list) FROM t WHERE list > '[5]'":               `[[6]],[[6]]`,
	"SELECT list, json_array(list) FROM t WHERE list > '' GROUP BY list":                           `[4],[[4]];[5],["[5]"];[6],[[6]]`,
	"SELECT json_group_array(list ORDER BY id) FROM t GROUP BY firm":                               `[[4],"[5]"];[[6]];[null]`,
	"SELECT count(list), json_group_array(same) FROM w WHERE firm > 1 GROUP BY firm":               `1,[[6]];0,[null]`,
	"SELECT firm, (SELECT json_array(list)) FROM t GROUP BY firm HAVING json_array(list)='[[6]]'":  `2,[[6]]`,
	"SELECT json_group_array(list) FROM u LEFT JOIN v USING (firm) GROUP BY u.firm":                `[[6]];[null]`,
	"SELECT json_group_array(list), count(*) OVER () FROM t WHERE firm = 2 GROUP BY +firm":         `[[6]],1`,
	"SELECT json_array(a.list, b.list) FROM t a, t b WHERE a.id = 2 AND b.firm = 2 GROUP BY +b.id": `["[5]",[6]]`,
	"SELECT json_group_array(coalesce(list, 0)) FROM t WHERE firm > 1 GROUP BY firm":               `[[6]];[0]`,
	"SELECT json_group_array(coalesce(list, 0)) FROM t WHERE firm > 1 GROUP BY +firm":              `[[6]];[0]`,
	"SELECT json_array((SELECT list FROM t WHERE firm = 2))":                                       `[[6]]`,
	"SELECT json_array((SELECT list FROM t WHERE list = '[6]'))":                                   `[[6]]`,
	"SELECT json_array((SELECT max(list) FROM t))":                                                 `[[6]]`,
	"SELECT json_array(min(list)) FROM t":                                                          `[[4]]`,
	"SELECT list AS l FROM t WHERE list > '' AND json_array(l) = '[[6]]'":                          `[6]`,
	"SELECT list AS l FROM t GROUP BY list HAVING json_array(l) = '[[6]]'":                         `[6]`,
	"SELECT json_array(list) FROM t GROUP BY 1":                                                    `["[5]"];[[4]];[[6]];[null]`,
	// A sorted subquery gives a string, as it does for all other JSON.
	"SELECT json_array((SELECT list FROM t WHERE firm = 2 ORDER BY id))":                            `["[6]"]`,
	"SELECT json_array((SELECT list FROM t WHERE firm < 3 ORDER BY firm DESC))":                     `["[6]"]`,
	"SELECT json_array((SELECT same FROM w ORDER BY list LIMIT 1 OFFSET 1))":                        `["[4]"]`,
	"SELECT json_array((SELECT coalesce(list, 0) FROM t WHERE firm > 1 ORDER BY firm))":             `["[6]"]`,
	"SELECT json_array((SELECT max(list) FROM t WHERE firm > 1 GROUP BY firm ORDER BY firm))":       `["[6]"]`,
	"SELECT json_array((SELECT DISTINCT list FROM t ORDER BY list DESC))":                           `["[6]"]`,
	"SELECT json_array((SELECT list FROM (SELECT * FROM t WHERE firm > 1 ORDER BY firm)))":          `["[6]"]`,
	"SELECT json_array((SELECT (SELECT list) FROM t WHERE firm > 1 ORDER BY firm))":                 `["[6]"]`,
	"SELECT json_array(coalesce((SELECT list FROM t WHERE firm > 1 ORDER BY firm), 0))":             `["[6]"]`,
	"SELECT json_array(l) FROM (SELECT (SELECT list FROM t WHERE firm > 1 ORDER BY firm) l FROM u)": `["[6]"];["[6]"]`,
	"SELECT json_array(json((SELECT list FROM t WHERE firm > 1 ORDER BY firm)))":                    `[[6]]`,
	// A window's rows, and those of a subquery that is run by itself, have no subtypes, whatever the column.
	"SELECT json_array(list), count(*) OVER (ORDER BY list) FROM t WHERE list = '[6]'": `["[6]"],1`,
	"SELECT json_array(list) FROM (SELECT DISTINCT list FROM t WHERE list = '[6]')":    `["[6]"]`,
}

func TestJSONOfAVirtualColumnIsTheSameUnderAnyPlan(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	for _, kind := range []string{"", " WITHOUT ROWID"} {
		for _, index := range virtualIndexes {
			t.Run(index+kind, func(t *testing.T) {
				s := newTenant(t, e, fmt.Sprintf(virtualColumns, kind, index)).stream()
				for query, want := range virtualAnswers {
					if got := s.run(query).String(); got != want {
						t.Errorf("%s: got %s, want %s", query, got, want)
					}
				}
				s.want("UPDATE t SET doc = json_object('list', json_array(list)) WHERE list = '[6]' RETURNING list", "[[6]]")
				s.want("PRAGMA integrity_check", "ok")
			})
		}
	}
}

// Whichever of JSON and a string a query gives, no index may change that.
func TestNoIndexChangesTheJSONOfAVirtualColumn(t *testing.T) {
	t.Parallel()
	var queries []string
	for _, source := range []string{
		"t", "w", "(SELECT * FROM t ORDER BY firm)", "(SELECT * FROM t ORDER BY list LIMIT 9)", "(SELECT DISTINCT * FROM t)",
		"(SELECT * FROM t GROUP BY firm)", "(SELECT * FROM t UNION ALL SELECT * FROM t WHERE id < 0)", "(SELECT * FROM t UNION SELECT * FROM t)",
		"u LEFT JOIN v USING (firm)", "(SELECT firm, same, coalesce(list, 0) list FROM t)", "(SELECT firm, same, list COLLATE nocase list FROM t)",
		"u LEFT JOIN (SELECT firm, same, +list list FROM t) USING (firm)", "(SELECT firm, same, (SELECT list) list FROM t)",
	} {
		for _, value := range []string{"list", "same", "+list", "coalesce(list, 0)", "iif(firm, list, 0)", "list COLLATE nocase", "CAST(list AS TEXT)", "(SELECT list)", "nullif(list, 0)"} {
			for _, shape := range []string{
				"SELECT json_array(%s) FROM %s", "SELECT json_array(%s) FROM %s ORDER BY list", "SELECT json_group_array(%s) FROM %s GROUP BY firm",
				"SELECT json_array(%[1]s) FROM %[2]s GROUP BY %[1]s", "SELECT json_array(max(%s)) FROM %s GROUP BY list", "SELECT json_group_array(DISTINCT %s) FROM %s",
				"SELECT max(%[1]s), json_array(max(%[1]s)) FROM %[2]s GROUP BY firm", "SELECT json_group_array(%s ORDER BY list) FROM %s",
				"SELECT json_group_array(%s) OVER (ORDER BY firm) FROM %s", "SELECT json_array((SELECT %s FROM %s))",
				"SELECT json_array((SELECT %s FROM %s ORDER BY firm))", "SELECT json_array((SELECT %s FROM %s GROUP BY firm))",
				"SELECT max(%[1]s), json_array(max(%[1]s)) FROM %[2]s", "SELECT DISTINCT %[1]s, json_array(%[1]s) FROM %[2]s ORDER BY 1, 2",
				"SELECT json_group_array(%[1]s ORDER BY %[1]s) FROM %[2]s GROUP BY firm", "SELECT json_group_object(firm, %s ORDER BY firm) FROM %s GROUP BY +firm",
				"SELECT json_array((SELECT DISTINCT %s FROM %s))", "SELECT json_set('{}', '$.a', %[1]s), json_quote(%[1]s) FROM %[2]s",
			} {
				queries = append(queries, fmt.Sprintf(shape, value, source+" WHERE firm BETWEEN 2 AND 3 AND list > '[5]'"))
			}
		}
	}
	e := newEngine(t)
	want := map[string]string{}
	for _, index := range virtualIndexes {
		s := newTenant(t, e, fmt.Sprintf(virtualColumns, "", index)).stream()
		for _, query := range queries {
			got := s.run(query).String()
			if want[query] == "" {
				want[query] = got
			}
			if got != want[query] || !strings.Contains(got, "[6]") {
				t.Errorf("%s: got %s after %s, and %s with no index", query, got, index, want[query])
			}
		}
	}
}

// Past a table's 63rd column, SQLite has another way to find that an index covers a query.
func TestJSONOfAVirtualColumnInAWideTable(t *testing.T) {
	t.Parallel()
	var columns strings.Builder
	for i := range 64 {
		fmt.Fprintf(&columns, "c%d, ", i)
	}
	newTenant(t, newEngine(t), fmt.Sprintf(`CREATE TABLE t(%[1]s n, list AS (json_array(n))); CREATE INDEX i ON t(%[1]s list); INSERT INTO t(c0, n) VALUES (1, 4)`, &columns)).
		stream().want("SELECT json_array(list) FROM t WHERE c0 = 1", "[[4]]")
}
