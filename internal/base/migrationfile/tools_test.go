package migrationfile

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

// readTable reads one table as the command does.
func readTable(t *testing.T, table, values string, files []File) Reading {
	conn, err := sqlite3.Open(":memory:")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	name, _, _ := strings.Cut(table, "(")
	if err := conn.Exec("CREATE TABLE " + table + "; INSERT INTO " + name + " VALUES " + values); err != nil {
		t.Fatal(err)
	}
	for _, tool := range Tools {
		if stmt, _, err := conn.Prepare(tool.Rows); err == nil {
			var rows []Row
			for stmt.Step() {
				rows = append(rows, Row{Key: stmt.ColumnText(0), Ended: stmt.ColumnBool(1)})
			}
			if err := stmt.Close(); err != nil {
				t.Fatal(err)
			}
			return tool.Reader(files)(rows)
		}
	}
	t.Fatalf("no tool reads %s", table)
	return Reading{}
}

func TestAToolsTableSuggestsOnlyWhatItPlainlyShows(t *testing.T) {
	const (
		first, second = "INSERT INTO t VALUES (1);\n", "INSERT INTO t VALUES (2);\n"
		goose, dbmate = "goose_db_version(id, version_id, is_applied)", "schema_migrations(version)"
		golang, sqlx  = "schema_migrations(version, dirty)", "_sqlx_migrations(version, description, success)"
		atlas         = "atlas_schema_revisions(version, description, applied, total)"
		prisma        = "_prisma_migrations(migration_name, finished_at, rolled_back_at)"
		flyway        = "flyway_schema_history(installed_rank, version, script, success, type)"
		drizzle       = "__drizzle_migrations(hash)"
		diesel        = "__diesel_schema_migrations(version)"
		flywayFirst   = "(1,'1','V1__a.sql',1,'SQL')"
	)
	hashes := func(texts ...string) string {
		for i, text := range texts {
			texts[i] = fmt.Sprintf("('%x')", sha256.Sum256([]byte(text)))
		}
		return strings.Join(texts, ", ")
	}
	// It suggests a count, or "?" for none. It allows the counts that it doesn't contradict.
	for name, c := range map[string]struct{ files, mark, table, rows, suggests, allows string }{
		"goose":                         {"001_a 002_b", "-- +goose Up\n", goose, "(1,0,1), (2,1,1), (3,2,1), (4,2,0)", "1", "1"},
		"goose, nothing yet":            {"001_a 002_b", "-- +goose Up\n", goose, "(1,0,1)", "0", "0"},
		"goose, from before":            {"005_a 006_b", "-- +goose Up\n", goose, "(1,4,1), (2,5,1)", "?", "1"},
		"goose, a gap":                  {"001_a 002_b", "-- +goose Up\n", goose, "(1,2,1)", "?", "2"},
		"goose, unrelated files":        {"001_a 002_b", "", goose, "(1,1,1), (2,2,1)", "?", "012"},
		"dbmate":                        {"000-a 001.b", "-- migrate:up\n", dbmate, "('000'), ('001')", "2", "2"},
		"dbmate, a lost file":           {"001_a 003_b", "-- migrate:up\n", dbmate, "('001'), ('002')", "?", ""},
		"golang-migrate":                {"1_a.up 2_b.up", "", golang, "(2, 0)", "2", "2"},
		"golang-migrate, dirty":         {"1_a.up 2_b.up", "", golang, "(2, 1)", "?", ""},
		"golang-migrate, too late":      {"3_a.up 2_b.up", "", golang, "(2, 0)", "?", "2"},
		"golang-migrate, renumbered":    {"1_a.up 2_b.up", "", golang, "(20270105, 0)", "?", "2"},
		"sqlx":                          {"1_a_b.up 2_b.up", "", sqlx, "(1, 'a b', 1)", "1", "1"},
		"sqlx, renamed":                 {"1_a_b.up 2_b.up", "", sqlx, "(1, 'a b', 1), (2, 'other', 1)", "?", ""},
		"Atlas":                         {"01_a 02_b", "", atlas, "('01','a',1,1)", "1", "1"},
		"Atlas, in part":                {"01_a 02_b", "", atlas, "('01','a',1,1), ('02','b',1,2)", "?", ""},
		"Atlas, a baseline":             {"20270105_a 20270106_b", "", atlas, "('20270106','b',0,0)", "?", "2"},
		"diesel":                        {"2027-01-05-090000_a 2027-01-06-090000_b", "", diesel, "('20270105090000')", "1", "1"},
		"Prisma":                        {"1_a 2_b", "", prisma, "('1_a',1,NULL), ('2_b',NULL,1)", "1", "1"},
		"Prisma, unfinished":            {"1_a 2_b", "", prisma, "('1_a',1,NULL), ('2_b',NULL,NULL)", "?", ""},
		"Flyway":                        {"V1__a V2__b", "", flyway, flywayFirst + ", (2,NULL,'R__v.sql',1,'SQL')", "1", "1"},
		"Flyway, in subfolders":         {"V1.1__a V1.2__b", "", flyway, `(1,'1.1','v1/1.0/V1.1__a.sql',1,'SQL'), (2,'1.2','1.0\V1.2__b.sql',1,'SQL')`, "2", "2"},
		"Flyway, failed":                {"V1__a V2__b", "", flyway, flywayFirst + ", (2,'2','V2__b.sql',0,'SQL')", "?", ""},
		"Flyway, undone":                {"V1__a V2__b", "", flyway, flywayFirst + ", (2,'2','V2__b.sql',1,'SQL'), (3,'2','U2__b.sql',1,'UNDO_SQL')", "1", "1"},
		"Flyway, a baseline":            {"V1__a V2__b", "", flyway, "(1,'1','<< Flyway Baseline >>',1,'BASELINE')", "?", "012"},
		"sql-migrate":                   {"1_a 2_b", "", "gorp_migrations(id)", "('1_a.sql')", "1", "1"},
		"Drizzle":                       {"0000_a 0001_b", "", drizzle, hashes(first), "1", "1"},
		"Drizzle, a BOM and CRLF":       {"0000_a 0001_b", "", drizzle, hashes("\uFEFF"+first, strings.ReplaceAll(second, "\n", "\r\n")), "2", "2"},
		"Drizzle, edited":               {"0000_a 0001_b", "", drizzle, hashes(first, second+"-- reviewed"), "?", ""},
		"Drizzle, an early file's text": {"0001_a 0002_b", "", drizzle, hashes(second, first), "?", "2"},
		"Drizzle, only a later part of its folder": {"0002_a 0003_b", "", drizzle, hashes(first), "?", "1"},
		"Drizzle, one text twice":                  {"0000_a 0001_b 0002_a", "", drizzle, hashes(first, second), "2", "2"},
	} {
		var files []File
		for i, name := range strings.Fields(c.files) {
			files = append(files, File{Name: name, SQL: c.mark + []string{first, second}[i%2]})
		}
		r := readTable(t, c.table, c.rows, files)
		suggests, allows := fmt.Sprint(r.Count), ""
		if r.Doubt != "" {
			suggests = "?"
		}
		for count := range len(files) + 1 {
			if !r.Contradicts(count) {
				allows += fmt.Sprint(count)
			}
		}
		if suggests != c.suggests || allows != c.allows {
			t.Errorf("%s: it suggests %s and allows %q, want %s and %q: %+v", name, suggests, allows, c.suggests, c.allows, r)
		}
	}
}

func TestOfTwoToolsTablesNeitherHidesTheOthersDoubt(t *testing.T) {
	plain, stray, unfinished := Reading{Count: 2, Begun: 2}, Reading{Doubt: "stray", Strays: 1}, Reading{Doubt: "unfinished", unfinished: true}
	for _, pair := range [][2]Reading{{plain, stray}, {stray, plain}, {plain, unfinished}, {unfinished, plain}, {{Count: 1}, plain}} {
		r := pair[0].Or(pair[1])
		if r.Count != 2 || r.Doubt != pair[0].Doubt+pair[1].Doubt || r.Contradicts(2) != (r.Doubt == "unfinished") {
			t.Errorf("%+v: got %+v", pair, r)
		}
	}
}
