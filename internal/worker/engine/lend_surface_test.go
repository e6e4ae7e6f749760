package engine_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// functionClasses says what each function depends on that SQLite doesn't itself call deterministic.
// Both runs of a transaction have each of these in common, and nothing else.
var functionClasses = map[string]string{
	"pure": `any_value avg count cume_dist dense_rank first_value group_concat lag last_value lead max min nth_value ntile
		percent_rank rank row_number stddev_pop stddev_samp string_agg sum total var_pop var_samp
		ieee754 ieee754_exponent ieee754_from_blob ieee754_from_int ieee754_inc ieee754_mantissa ieee754_to_blob ieee754_to_int
		bm25 fts5 fts5_get_locale fts5_insttoken fts5_locale highlight match snippet geopoly_debug rtreecheck rtreedepth rtreenode
		sqlite_compileoption_get sqlite_compileoption_used sqlite_log sqlite_source_id sqlite_version`,
	"seeded":              `gen_random_uuid rand random randomblob uuid4 uuid7`,
	"stamped":             `current_date current_time current_timestamp`,
	"part of the session": `changes last_insert_rowid total_changes`,
}

func TestEveryFunctionHasAClass(t *testing.T) {
	const deterministic = 0x800
	s := newTenant(t, newEngine(t), virtualTables).stream()
	listed := strings.Split(s.run(`SELECT DISTINCT name FROM pragma_function_list WHERE flags & ? = 0`, deterministic).String(), ";")
	classed := strings.Fields(strings.Join(slices.Collect(maps.Values(functionClasses)), " "))
	for _, name := range listed {
		if !slices.Contains(classed, name) {
			t.Errorf("%s has no class: find out what its result depends on", name)
		}
	}
	equal(t, len(classed), len(listed))
}

// This puts the classes to the test, and SQLite's own claims too. Every PRAGMA is refused by the borrower, and left to the writer.
func TestNoFunctionOrPragmaLosesALentTransaction(t *testing.T) {
	lending(t, notesSchema+`; `+virtualTables, func(t *testing.T, tn *tenant, b *borrower) {
		list := func(sql string) []string { return strings.Split(tn.stream().run(sql).String(), ";") }
		commits := func(sql string) (borrowed bool) {
			s := tn.stream().script(`BEGIN IMMEDIATE`)
			before := b.count()
			s.run(sql)
			time.Sleep(10 * time.Millisecond)
			if r := s.run(`COMMIT`); r.Error != nil {
				t.Fatalf("after %s the COMMIT got %s", sql, r.Error.Message)
			}
			s.send(closeStream)
			return b.count() > before
		}
		borrowed := 0
		for _, function := range list(`SELECT DISTINCT name, narg, type = 'w' FROM pragma_function_list`) {
			parts := strings.Split(function, ",")
			count, _ := strconv.Atoi(parts[1])
			counts := []int{count}
			if count < 0 {
				counts = []int{0, 2}
			}
			for _, count := range counts {
				for _, arg := range []string{`8`, `'subsec'`} {
					call := fmt.Sprintf(`"%s"(%s)`, parts[0], strings.Join(slices.Repeat([]string{arg}, count), ", "))
					if parts[2] == "1" {
						call += " OVER ()"
					}
					if commits(`SELECT quote(` + call + `)`) {
						borrowed++
					}
				}
			}
		}
		equal(t, borrowed > 200, true)
		for _, name := range list(`SELECT name FROM pragma_pragma_list`) {
			for _, sql := range []string{`PRAGMA ` + name, `SELECT * FROM pragma_` + name} {
				if commits(sql) {
					t.Errorf("the borrower answered %s", sql)
				}
			}
		}
	})
}
