package alter

import (
	"fmt"
	"hash/maphash"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// A tally stands for what a rebuild must leave as it is. It is a sum of hashes, so the order of rows doesn't
// matter. Each statement draws a secret seed, so nobody can choose values whose tallies agree.
type tally uint64

// hash returns the tally of one row.
func (j *job) hash(row []sqlcall.Value) (sum tally) {
	type hashed struct {
		before  tally
		typ     uint8
		integer int64
		float   float64
		bytes   uint64
	}
	for _, v := range row {
		sum = tally(maphash.Comparable(j.seed, hashed{sum, uint8(v.Type), v.Int, v.Float, maphash.Bytes(j.seed, v.Bytes)}))
	}
	return sum
}

// A content has a tally for each of some columns of the table.
type content struct {
	columns []string // quoted
	tallies []tally
}

func (j *job) contentOf(columns []string) content {
	c := content{columns, make([]tally, len(columns))}
	j.scan(func(row []sqlcall.Value) {
		for i := range row {
			c.tallies[i] += j.hash(row[i : i+1])
		}
	}, "SELECT %s FROM main.%s NOT INDEXED", strings.Join(columns, ", "), name(j.table))
	return c
}

// noteColumns returns the content of the columns that are stored, but for those that the new definition is meant to generate again.
func (j *job) noteColumns(create string) content {
	var generated []Definition
	for _, column := range columnsIn(create) {
		if before, _ := upTo(column, "as"); len(before)+2 < len(column) {
			if expression, _ := item(column[len(before)+2:]); len(expression) > 0 {
				generated = append(generated, Definition{"column", column[0].name(), span(create, expression)})
			}
		}
	}
	derived := map[string]bool{sqltext.Fold(j.name): true}
	for _, d := range users(generated, []string{sqltext.Fold(j.name)}) {
		derived[sqltext.Fold(d.Name)] = true
	}
	const ordinary, generatedAndStored = "0", "3"
	var columns []string
	for _, c := range j.run("SELECT name, hidden FROM pragma_table_xinfo(%s, 'main')", text(j.table)) {
		if c[1] == ordinary || c[1] == generatedAndStored && !derived[sqltext.Fold(c[0])] {
			columns = append(columns, name(c[0]))
		}
	}
	return j.contentOf(columns)
}

// checkColumns says whether the altered column's values were converted, and fails if another's were. That happens to
// rows that contradict their table's definition, as libSQL's ALTER COLUMN leaves them.
func (j *job) checkColumns(before content) (converted bool) {
	for i, now := range j.contentOf(before.columns).tallies {
		switch column := before.columns[i]; {
		case now == before.tallies[i]:
		case sameName(column, name(j.name)):
			converted = true
		default:
			j.violate("DATATYPE", "rebuilding %s would change values of another column, %s, since they don't fit its definition. "+
				"To keep them, first give that column a definition that fits, such as one with no type. To convert them, first UPDATE every row", j.table, column)
		}
	}
	return converted
}

// links have, for each foreign key, a tally of which row refers to which.
type links map[string]tally

func (j *job) noteLinks(keys []key) links {
	all := links{}
	for _, k := range keys {
		if to := j.parentColumns(k); to != nil {
			var sum tally
			j.scan(func(row []sqlcall.Value) { sum += j.hash(row) }, "SELECT 1%s%s FROM main.%s AS c CROSS JOIN main.%s AS p ON %s",
				j.identify("c", k.child), j.identify("p", k.parent), name(k.child), name(k.parent), k.join(to))
			all[k.id()+sqltext.Fold(strings.Join(to, ""))] = sum
		}
	}
	return all
}

// identify returns expressions that tell a table's rows apart, each behind a comma. They leave out the altered
// column's value where that may be converted.
func (j *job) identify(alias, table string) string {
	var list strings.Builder
	for _, column := range j.shape(table).identity {
		value := alias + "." + column
		if sameName(table, j.table) && sameName(column, name(j.name)) {
			value = fmt.Sprintf("iif(+%s = CAST(%[1]s AS NUMERIC), NULL, %[1]s)", value)
		}
		list.WriteString(", " + value)
	}
	return list.String()
}

// checkLinks fails if a key that the table had before now joins other rows, as when '007' has become 7.
func (j *job) checkLinks(before links, keys []key) {
	for _, k := range keys {
		for id, now := range j.noteLinks([]key{k}) {
			if was, had := before[id]; had && was != now {
				j.violate("FOREIGNKEY", "FOREIGN KEY constraint failed: rows of %s would refer to other rows of %s than they do now; "+
					"UPDATE them first, or rebuild the table", k.child, k.parent)
			}
		}
	}
}
