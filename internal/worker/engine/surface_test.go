package engine_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/enginetest"
)

// These tests try every PRAGMA, function and virtual table that SQLite lists. Each must answer as in
// plain SQLite, unless docs/reference/sql.md says otherwise, and must leave nothing for a neighbour to see.

// survey asks all that a connection can tell about itself.
const survey = `SELECT changes(), total_changes(), last_insert_rowid(), 'a' LIKE 'A',
	(SELECT group_concat(name) FROM pragma_collation_list), (SELECT group_concat(name) FROM pragma_database_list),
	(SELECT group_concat(name ORDER BY name) FROM pragma_module_list), (SELECT count(*) || sum(flags) FROM pragma_function_list),
	(SELECT group_concat(name) FROM pragma_table_list)`

// A neighbourhood is two tenants of one schema, and a plain database like the first.
type neighbourhood struct {
	t         *testing.T
	first     *tenant
	neighbour *tenant
	plain     *enginetest.Plain
	questions []object
	answers   string // that the neighbour got before the first did anything
}

func newNeighbourhood(t *testing.T, more ...string) *neighbourhood {
	e := newEngine(t)
	n := &neighbourhood{t: t, plain: enginetest.NewPlain(t)}
	n.first, n.neighbour = newTenant(t, e, enginetest.Schema), newTenant(t, e, enginetest.Schema)
	for _, sql := range append(more, `INSERT INTO parents(id) VALUES (1), (2)`, `INSERT INTO children(parent) VALUES (1)`) {
		n.first.stream().script(sql)
		n.neighbour.stream().script(sql)
		must(t, n.plain.Agrees(sql, ""))
	}
	for _, name := range n.list(`SELECT name FROM pragma_pragma_list`) {
		if slices.Contains(unlikePlain, name) || slices.Contains(perStream, name) {
			n.questions = append(n.questions, execute("PRAGMA "+name))
		}
	}
	n.questions = append(n.questions, execute(survey), execute(`PRAGMA optimize(3)`), closeStream)
	n.answers = n.ask()
	return n
}

func (n *neighbourhood) list(sql string) []string {
	rows, err := n.plain.Run(sql)
	must(n.t, err)
	return strings.Split(rows, ";")
}

// ask returns what the neighbour sees. Its txid is left out, as asking raises it.
func (n *neighbourhood) ask() string {
	var answers []string
	for i, r := range n.neighbour.stream().send(n.questions...) {
		if question := fmt.Sprint(n.questions[i]); !strings.Contains(question, "data_version") {
			answers = append(answers, question+" "+r.String())
		}
	}
	return strings.Join(answers, "\n")
}

// run sends each statement in a request of its own on one stream, and returns how the answers differ
// from plain SQLite's. The neighbour is then the next to get a connection.
func (n *neighbourhood) run(statements ...string) (differences []error) {
	n.t.Helper()
	n.plain.Reconnect()
	s := n.first.stream()
	for _, sql := range statements {
		r := s.run(sql)
		got := r.String()
		if r.Error != nil {
			got += ": " + r.Error.Message
		}
		if err := n.plain.Agrees(sql, got); err != nil {
			differences = append(differences, err)
		}
	}
	s.send(closeStream)
	got, want := strings.Split(n.ask(), "\n"), strings.Split(n.answers, "\n")
	for i := range want {
		if got[i] != want[i] {
			n.t.Fatalf("after %.200q the neighbour sees\n%s\nand not\n%s", statements, got[i], want[i])
		}
	}
	return differences
}

func (n *neighbourhood) same(statements ...string) {
	n.t.Helper()
	for _, err := range n.run(statements...) {
		n.t.Error(err)
	}
}

var (
	perStream = strings.Fields(`automatic_index case_sensitive_like foreign_keys ignore_check_constraints legacy_alter_table
		query_only recursive_triggers reverse_unordered_selects`)
	// unlikePlain are tuning, which does nothing here, and the other differences that docs/reference/sql.md lists.
	unlikePlain = strings.Fields(`analysis_limit auto_vacuum busy_timeout cache_size cache_spill cell_size_check
		checkpoint_fullfsync count_changes data_version defer_foreign_keys empty_result_callbacks encoding full_column_names
		fullfsync hard_heap_limit journal_mode journal_size_limit locking_mode max_page_count mmap_size page_size
		read_uncommitted schema_version secure_delete short_column_names soft_heap_limit synchronous temp_store
		temp_store_directory threads trusted_schema wal_autocheckpoint wal_checkpoint writable_schema`)
	// aboutTheProgram name its file, or the modules and functions that it has registered so far.
	aboutTheProgram = strings.Fields(`database_list function_list module_list`)
)

func TestEveryPragma(t *testing.T) {
	t.Parallel()
	n := newNeighbourhood(t, `ANALYZE`)
	for _, name := range n.list(`SELECT name FROM pragma_pragma_list`) {
		for _, form := range []string{
			`PRAGMA %s`, `PRAGMA main.%s = 1`, `PRAGMA %s('children')`, `SELECT * FROM pragma_%s`, `PRAGMA temp.%s`, `EXPLAIN PRAGMA %s = 0`,
		} {
			sql := fmt.Sprintf(form, name)
			if slices.Contains(unlikePlain, name) {
				n.first.stream().send(execute(sql), closeStream) // it might harm the plain database
				n.run()
				continue
			}
			differences := n.run(sql, "PRAGMA "+name)
			exempt := slices.Contains(aboutTheProgram, name) || strings.Contains(sql, "temp.") || strings.HasPrefix(sql, "EXPLAIN") ||
				sql == `SELECT * FROM pragma_optimize`
			if len(differences) > 0 && !exempt {
				t.Error(differences)
			}
		}
	}
}

func TestSwitchesReadTheirArgumentAsSQLiteDoes(t *testing.T) {
	t.Parallel()
	n := newNeighbourhood(t)
	for _, name := range perStream {
		var statements []string
		for arg := range strings.FieldsSeq(`1.0 0x1 0x100 256 257 -1 +1 01 1e5 0.9 '1x' '' 99999999999 ON Yes tRue full extra off "no" x`) {
			for _, before := range []string{"0", "1"} {
				statements = append(statements, "PRAGMA "+name+" = "+before, "PRAGMA "+name+" = "+arg, "PRAGMA "+name, `SELECT 'a' LIKE 'A'`)
			}
		}
		n.same(statements...)
	}
}

const virtualTables = `CREATE VIRTUAL TABLE search USING fts5(body)`

func TestEveryFunction(t *testing.T) {
	t.Parallel()
	changing := strings.Fields(`random randomblob current_date current_time current_timestamp fts5_locale`)
	changing = append(changing, "tan") // the plain library has the last bit of tan(1) wrong
	for _, n := range []*neighbourhood{newNeighbourhood(t), newNeighbourhood(t, virtualTables)} {
		var statements []string
		for function := range strings.SplitSeq(n.first.stream().run(`SELECT DISTINCT name, narg, type = 'w' FROM pragma_function_list WHERE name NOT LIKE '%uuid%'`).String(), ";") {
			parts := strings.Split(function, ",")
			if isDjangos(parts[0]) { // which plain SQLite lacks
				continue
			}
			count, _ := strconv.Atoi(parts[1])
			if count < 0 {
				count = 2
			}
			text := `'[1, "a"]'`
			if strings.HasPrefix(parts[0], "decimal") { // plain SQLite would take that for 1
				text = `' -1.50e1'`
			}
			for _, arg := range []string{`1`, text, `NULL`} {
				call := fmt.Sprintf(`"%s"(%s)`, parts[0], strings.Join(slices.Repeat([]string{arg}, count), ", "))
				if parts[2] == "1" {
					call += " OVER ()"
				}
				shown := "quote"
				if slices.Contains(changing, parts[0]) {
					shown = "typeof"
				}
				statements = append(statements, fmt.Sprintf(`SELECT %s(%s) FROM parents`, shown, call))
			}
		}
		n.same(statements...)
	}
}

func TestEveryVirtualTable(t *testing.T) {
	t.Parallel()
	uses := map[string][]string{
		"generate_series": {`SELECT * FROM generate_series(1, 3)`},
		"fts5": {
			virtualTables, `BEGIN`, `INSERT INTO search VALUES ('a b'), ('b c'), ('c')`, `SELECT changes(), total_changes()`, `COMMIT`,
			`SELECT changes(), total_changes(), last_insert_rowid()`, `INSERT INTO search(search, rank) VALUES ('rank', 'bm25(2)')`,
			`SELECT highlight(search, 0, '[', ']'), quote(rank) FROM search('b') ORDER BY rank`, `SAVEPOINT a`, `DELETE FROM search`,
			`INSERT INTO trail DEFAULT VALUES`, `RELEASE a`, `SELECT changes(), * FROM trail`,
		},
		"fts5vocab": {
			`CREATE VIRTUAL TABLE text USING fts5(a)`, `INSERT INTO text VALUES ('a b a')`,
			`CREATE VIRTUAL TABLE words USING fts5vocab(text, row)`, `SELECT * FROM words`,
		},
		"rtree":     {`CREATE VIRTUAL TABLE boxes USING rtree(id, a, b)`, `INSERT INTO boxes VALUES (1, 2, 3)`, `SELECT id, changes() FROM boxes WHERE a < 3`},
		"rtree_i32": {`CREATE VIRTUAL TABLE cells USING rtree_i32(id, a, b)`, `INSERT INTO cells VALUES (1, 2, 3)`, `SELECT *, changes() FROM cells`},
		"geopoly": {
			`CREATE VIRTUAL TABLE shapes USING geopoly`, `INSERT INTO shapes(_shape) VALUES (geopoly_regular(0, 0, 1, 4))`,
			`SELECT geopoly_json(_shape), changes() FROM shapes`,
		},
	}
	n := newNeighbourhood(t)
	for _, name := range []string{"json_each", "json_tree", "jsonb_each", "jsonb_tree"} {
		n.same(`SELECT key, atom, fullkey FROM ` + name + `('{"a": [1, 2]}')`)
	}
	n.same(`SELECT 1 FROM (SELECT (SELECT 1 FROM pragma_table_list))`)
	n.same(`SELECT nothing_of_the_kind FROM pragma_index_list`)
	n.same(`SELECT count(*) FROM sqlite_temp_schema`)
	for _, name := range n.list(`SELECT name FROM pragma_module_list WHERE name NOT LIKE 'pragma%' AND name NOT LIKE 'json%'`) {
		if uses[name] == nil {
			t.Errorf("no test uses %s", name)
		}
		n.same(uses[name]...)
	}
}

func TestOptimizeDoesNotTellWhatANeighbourQueried(t *testing.T) {
	n := newNeighbourhood(t, `INSERT INTO parents(id) VALUES (9)`, `INSERT INTO children(parent) VALUES (9)`, `ANALYZE`,
		`INSERT INTO children(parent) SELECT NULL FROM generate_series(1, 500)`)
	n.same(`SELECT id FROM children WHERE parent = 9`)
	n.first.stream().want(`CREATE TABLE told AS SELECT * FROM pragma_optimize(3)`, "SQLITE_AUTH")
	n.first.stream().script(`PRAGMA optimize`).want(`SELECT stat > '500' FROM sqlite_stat1 WHERE idx = 'by_parent'`, "1")
}

func TestCaseSensitiveLikeDoesNotDamageANeighbour(t *testing.T) {
	e := newEngine(t)
	first, second := newTenant(t, e, notes), newTenant(t, e, `CREATE TABLE accounts(code, revenue AS (code LIKE '4%'))`)
	first.stream().script(`PRAGMA case_sensitive_like = ON; CREATE TABLE more(a)`)
	second.stream().want(`INSERT INTO accounts VALUES ('40') RETURNING revenue`, "1")
}

func TestLimitsDoNotShowToANeighbour(t *testing.T) {
	n := newNeighbourhood(t)
	n.first.SetLimits(engine.Limits{MemoryBytes: 9 << 20})
	n.same(`SELECT 1`)
}

func TestChangesInATriggerAreTheTriggersOwn(t *testing.T) {
	tn := newTenant(t, newEngine(t), `CREATE TABLE changes(k); CREATE TABLE totals(k, n);
		CREATE TRIGGER counted AFTER INSERT ON changes BEGIN
			UPDATE totals SET n = n + 1 WHERE k = new.k;
			INSERT INTO totals SELECT new.k, 1 WHERE changes() = 0;
		END`)
	for range 3 {
		tn.stream().script(`INSERT INTO changes VALUES ('a')`)
	}
	tn.stream().want(`SELECT * FROM totals`, "a,3")
}
