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
