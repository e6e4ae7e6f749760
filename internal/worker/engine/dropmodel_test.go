package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/worker/engine/enginetest"
)

// A keyedSchema is a few tables with random keys to one another and to themselves, with triggers, rows and no orphan.
type keyedSchema struct {
	sql     string
	tables  []string
	cascade map[string][]string // for each table, a query for each other table's key to it that has an action, which gives rows if that is used
}

// ownRestrict is how a table's ON DELETE RESTRICT to itself is spelt.
const ownRestrict = "restrict"

func drawKeyedSchema(t *rapid.T) keyedSchema {
	pick := func(from ...string) string { return rapid.SampledFrom(from).Draw(t, "part") }
	action := func() string { return pick("CASCADE", "NO ACTION", "SET NULL", "NO ACTION", "SET DEFAULT", "RESTRICT") }
	k := keyedSchema{sql: keysOff, tables: []string{"a", "b", "c"}, cascade: map[string][]string{}}
	const values = "(1, 1, %s, %s), (2, 2, %s, %s), (3, 3, %s, %s)"
	for _, table := range k.tables {
		var keys []any
		for _, column := range []string{"x", "y"} {
			parent, onDelete := pick(table, "a", "b", "c"), action()
			keys = append(keys, fmt.Sprintf("REFERENCES %s(%s) ON DELETE %s ON UPDATE %s %s", parent, pick("id", "twin"), onDelete, action(), pick("", "DEFERRABLE INITIALLY DEFERRED")))
			if key := keys[len(keys)-1].(string); parent == table && onDelete == "RESTRICT" {
				keys[len(keys)-1] = strings.Replace(key, "DELETE RESTRICT", "DELETE "+ownRestrict, 1)
			}
			if parent != table && onDelete != "NO ACTION" && onDelete != "RESTRICT" {
				k.cascade[parent] = append(k.cascade[parent], "SELECT 1 FROM "+table+" WHERE "+column+" NOT NULL")
			}
		}
		twin := pick("", "REFERENCES "+table+" ON DELETE SET NULL") // an action on a column that others refer to
		k.sql += fmt.Sprintf("CREATE TABLE "+table+"(id INTEGER PRIMARY KEY, twin INTEGER UNIQUE "+twin+", x INTEGER %s, y INTEGER %s)", keys...) + pick(";", " WITHOUT ROWID;")
		var cells []any
		for range 6 {
			cells = append(cells, pick("NULL", "NULL", "1", "2", "3"))
		}
		k.sql += fmt.Sprintf("INSERT INTO "+table+" VALUES "+values+";", cells...)
		if twin != "" {
			k.sql += "UPDATE " + table + " SET twin = -twin; UPDATE " + table + " SET twin = -twin % 3 + 1;"
		}
	}
	k.sql += "CREATE TABLE log(n); INSERT INTO log VALUES (0);"
	for i := range rapid.IntRange(0, 3).Draw(t, "triggers") {
		k.sql += fmt.Sprintf("CREATE TRIGGER t%d %s %s ON %s BEGIN UPDATE log SET n = n + 1; END;", i, pick("AFTER", "BEFORE"), pick("DELETE", "UPDATE", "INSERT"), pick(k.tables...))
	}
	k.sql += keysOn
	return k
}

// A drop is refused if other tables' rows would follow it. Otherwise it, and its COMMIT, do what plain SQLite's would if
// no key had an action that changes rows, and no table restricted itself.
func TestRandomDropsChangeNoOtherTableAndLeaveNoOrphan(t *testing.T) {
	e := newEngine(t)
	inert := strings.NewReplacer("CASCADE", "NO ACTION", "SET NULL", "NO ACTION", "SET DEFAULT", "NO ACTION", ownRestrict, "NO ACTION")
	rapid.Check(t, func(rt *rapid.T) {
		k := drawKeyedSchema(rt)
		tw := &twin{tenant: newTenant(t, e, k.sql), plain: enginetest.NewPlain(t)}
		defer tw.Close()
		tw.t, tw.client = rt, tw.stream()
		tw.plain.Exec(inert.Replace(k.sql))
		begin := rapid.SampledFrom([][]string{{"BEGIN", "PRAGMA defer_foreign_keys=ON"}, {"BEGIN"}, {"SELECT 1"}}).Draw(rt, "begin")
		tw.request(begin)
		for _, table := range rapid.Permutation(k.tables).Draw(rt, "order")[:rapid.IntRange(1, 3).Draw(rt, "drops")] {
			if slices.ContainsFunc(k.cascade[table], func(used string) bool { rows, _ := tw.plain.Run(used); return rows != "" }) {
				tw.client.want("DROP TABLE "+table, "SQLITE_CONSTRAINT")
			} else {
				tw.request([]string{"DROP TABLE " + table})
			}
			tw.request([]string{"SELECT * FROM a", "SELECT * FROM b", "SELECT * FROM c"})
			tw.client.want("SELECT n FROM log", "0")
		}
		if !tw.plain.InTransaction() {
			tw.client.want("PRAGMA foreign_key_check", "")
			return
		}
		orphans := tw.client.run("PRAGMA foreign_key_check").String()
		if failure := tw.client.run("COMMIT").Error; (failure != nil) != (orphans != "") {
			rt.Fatalf("with the orphans %q, COMMIT gave %+v", orphans, failure)
		}
	})
}
