package migrate

import (
	"slices"
	"strings"
	"testing"

	"paddock/api"
)

const first, second = "INSERT INTO t VALUES (1);\n", "INSERT INTO t VALUES (2);\n"

// withTable returns a database with the table t, and a tool's.
func withTable(t *testing.T, table, rows string) *database {
	name, _, _ := strings.Cut(table, "(")
	return newDatabase(t, "CREATE TABLE t(n); CREATE TABLE "+table+"; INSERT INTO "+name+" VALUES "+rows)
}

func hashes(texts ...string) string { return hashesOf("NULL", texts...) }

// hashesOf returns Drizzle's rows for files that it made at a time.
func hashesOf(time string, texts ...string) string {
	var rows []string
	for _, text := range texts {
		rows = append(rows, "('"+digest(text)+"', unixepoch("+time+") * 1000 + 5)")
	}
	return strings.Join(rows, ", ")
}

// outcome returns the steps that have run, and then "held" if the tenant is held with a reason.
func (db *database) outcome() string {
	ran := db.value("SELECT group_concat(n, '') FROM t")
	if db.at.Held() == api.HeldUnclear && db.at.doubt != "" {
		return ran + "held"
	}
	return ran
}

func TestWhatAnotherToolAppliedCountsAsTaken(t *testing.T) {
	const (
		goose, dbmate = "goose_db_version(id, version_id, is_applied)", "schema_migrations(version)"
		golang, sqlx  = "schema_migrations(version, dirty)", "_sqlx_migrations(version, description, success)"
		atlas         = "atlas_schema_revisions(version, description, applied, total)"
		prisma        = "_prisma_migrations(migration_name, finished_at, rolled_back_at)"
		flyway        = "flyway_schema_history(installed_rank, version, script, success, type)"
		drizzle       = "__drizzle_migrations(hash, created_at)"
		diesel        = "__diesel_schema_migrations(version)"
		flywayFirst   = "(1,'1','V1__a.sql',1,'SQL')"
	)
	for tool, c := range map[string]struct{ names, mark, table, rows, ran string }{
		"goose":                          {"001_a 002_b", "-- +goose Up\n", goose, "(1,0,1), (2,1,1), (3,2,1), (4,2,0)", "2"},
		"goose, from before":             {"005_a 006_b", "-- +goose Up\n", goose, "(1,4,1), (2,5,1)", "2"},
		"goose, a gap":                   {"001_a 002_b", "-- +goose Up\n", goose, "(1,2,1)", "held"},
		"dbmate":                         {"001_a 002_b", "-- migrate:up\n", dbmate, "('001')", "2"},
		"dbmate, other separators":       {"001-a 002.b", "-- migrate:up\n", dbmate, "('001'), ('002')", ""},
		"dbmate, a lost file":            {"001_a 003_b", "-- migrate:up\n", dbmate, "('001'), ('002')", "held"},
		"golang-migrate":                 {"1_a.up 2_b.up", "", golang, "(1, 0)", "2"},
		"its last only":                  {"1_a.up 2_b.up", "", golang, "(2, 0)", ""},
		"golang-migrate, dirty":          {"1_a.up 2_b.up", "", golang, "(2, 1)", "held"},
		"golang-migrate, too late":       {"3_a.up 2_b.up", "", golang, "(3, 0)", "held"},
		"golang-migrate, renumbered":     {"1_a.up 2_b.up", "", golang, "(20270105, 0)", "held"},
		"sqlx":                           {"1_a_b.up 2_b.up", "", sqlx, "(1, 'a b', 1)", "2"},
		"sqlx, renamed":                  {"1_a_b.up 2_b.up", "", sqlx, "(1, 'a b', 1), (2, 'other', 1)", "held"},
		"Atlas":                          {"01_a 02_b", "", atlas, "('01','a',1,1)", "2"},
		"Atlas, in part":                 {"01_a 02_b", "", atlas, "('01','a',1,1), ('02','b',1,2)", "held"},
		"Atlas, a baseline":              {"20270105_a 20270106_b", "", atlas, "('20270106','b',0,0)", "held"},
		"diesel":                         {"2027-01-05-090000_a 2027-01-06-090000_b", "", diesel, "('20270105090000')", "2"},
		"diesel, short versions":         {"0001_a 0002_b", "", diesel, "('0001')", "held"},
		"diesel, earlier short versions": {"0003_a 0004_b", "", diesel, "('0001'), ('0002')", "12"},
		"Flyway, in subfolders":          {"V1.1__a V1.2__b", "", flyway, `(1,'1.1','v1/1.0/V1.1__a.sql',1,'SQL'), (2,'1.2','1.0\V1.2__b.sql',1,'SQL')`, ""},
		"Drizzle, a new file with an early one's text": {"0001_a 0002_b", "", drizzle, hashes(second, first), "held"},
		"Prisma":                                     {"1_a 2_b", "", prisma, "('1_a',1,NULL), ('2_b',NULL,1)", "2"},
		"Prisma, unfinished":                         {"1_a 2_b", "", prisma, "('1_a',1,NULL), ('2_b',NULL,NULL)", "held"},
		"Flyway":                                     {"V1__a V2__b", "", flyway, flywayFirst + ", (2,NULL,'R__v.sql',1,'SQL')", "2"},
		"Flyway, failed":                             {"V1__a V2__b", "", flyway, flywayFirst + ", (2,'2','V2__b.sql',0,'SQL')", "held"},
		"Flyway, undone":                             {"V1__a V2__b", "", flyway, flywayFirst + ", (2,'2','V2__b.sql',1,'SQL'), (3,'2','U2__b.sql',1,'UNDO_SQL')", "2"},
		"Flyway, a baseline":                         {"V1__a V2__b", "", flyway, "(1,'1','<< Flyway Baseline >>',1,'BASELINE')", "held"},
		"Flyway, a baseline without zeros":           {"V1.0.0__a V2__b", "", flyway, "(1,'1','<< Flyway Baseline >>',1,'BASELINE')", "held"},
		"Flyway, a baseline and no descriptions":     {"V1 V2", "", flyway, "(1,'2','<< Flyway Baseline >>',1,'BASELINE')", "held"},
		"Flyway, from 0":                             {"V0__a V1__b", "", flyway, "(1,'0','<< Flyway Schema Creation >>',1,'SCHEMA'), (2,'0','V0__a.sql',1,'SQL')", "2"},
		"Flyway, a baseline of 0":                    {"V1__a V2__b", "", flyway, "(1,'0','<< Flyway Baseline >>',1,'BASELINE')", "12"},
		"Drizzle's timestamps":                       {"20270105_a 20270106_b", "", drizzle, hashes(first), "2"},
		"Drizzle's timestamps, from the middle":      {"20270105_a 20270106_b", "", drizzle, hashes("SELECT 1", first, second), ""},
		"Drizzle's timestamps, an early text":        {"20270105_a 20270106_b", "", drizzle, hashes(second, first), "held"},
		"Drizzle's timestamps, early texts":          {"20270105_a 20270106_b", "", drizzle, hashes("SELECT 1", first, second, "SELECT 2"), "held"},
		"Drizzle's numbers, too low":                 {"0001_a 0002_b", "", drizzle, hashes("SELECT 1", second, first), "held"},
		"sql-migrate":                                {"1_a 2_b", "", "gorp_migrations(id)", "('1_a.sql')", "2"},
		"Drizzle":                                    {"0000_a 0001_b", "", drizzle, hashes(first), "2"},
		"Drizzle, a BOM and CRLF":                    {"0000_a 0001_b", "", drizzle, hashes("\uFEFF"+first, strings.ReplaceAll(second, "\n", "\r\n")), ""},
		"Drizzle, edited":                            {"0000_a 0001_b", "", drizzle, hashes(first, second+"-- reviewed"), "held"},
		"Drizzle, its first edited":                  {"0000_a 0001_b", "", drizzle, hashes(first+"-- reviewed", second), "held"},
		"Drizzle, only new files":                    {"0002_a 0003_b", "", drizzle, hashes("SELECT 1", "DELETE FROM t"), "12"},
		"Drizzle, a new file with an old one's text": {"0002_a 0003_b", "", drizzle, hashes(first, "DELETE FROM t"), "held"},
		"Drizzle, a later file edited":               {"0001_a 0002_b", "", drizzle, hashes("SELECT 1", first+"-- reviewed"), "held"},
		"Drizzle's timestamps, all edited":           {"20270105120000_a 20270106120000_b", "", drizzle, hashesOf("'2027-01-05 12:00'", first+"\n"), "held"},
		"Drizzle's seconds, all edited":              {"1799150400_a 1799150500_b", "", drizzle, hashesOf("'2027-01-05 12:00'", first+"\n"), "held"},
		"Drizzle's mark, all edited":                 {"a b", "--> statement-breakpoint\n", drizzle, hashes(first), "held"},
		"Drizzle's timestamps, only new files":       {"20270105120000_a 20270106120000_b", "", drizzle, hashesOf("'2027-01-05 11:59'", "SELECT 1"), "12"},
		"Drizzle's seconds, only new files":          {"1799150400_a 1799150500_b", "", drizzle, hashesOf("'2027-01-05 11:59'", "SELECT 1"), "12"},
		"Drizzle's timestamps, old and new":          {"20270105_a 20270106_b", "", drizzle, hashes("SELECT 1", first), "2"},
		"diesel, an earlier counter":                 {"2027-01-05-090000_a 2027-01-06-090000_b", "", diesel, "('202701040900000000'), ('20270105090000')", "2"},
		"diesel, a lost file after a counter":        {"2027-01-05-090000-0000_a 2027-01-07-090000_b", "", diesel, "('202701050900000000'), ('20270106090000')", "held"},
		"unrelated files":                            {"001_a 002_b", "", goose, "(1,1,1), (2,2,1)", "12"},
		"another's table":                            {"1_a.up 2_b.up", "", dbmate, "('20270105090000')", "12"},
	} {
		names := strings.Fields(c.names)
		p := planOf(names[0], c.mark+first, names[1], c.mark+second)
		for _, oneByOne := range []bool{false, true} { // as an open tenant sees a folder being added
			db := withTable(t, c.table, c.rows)
			if oneByOne {
				db.catchUp(&Plan{Steps: p.Steps[:1]})
			}
			db.catchUp(p)
			if got := db.outcome(); got != c.ran || db.at.Held() == "" && db.value("SELECT count(*) FROM libsql_migrations") != "2" {
				t.Errorf("%s, one by one %v: got %q, want %q, at %+v", tool, oneByOne, got, c.ran, db.at)
			}
		}
	}
}

func TestARowOfAToolStandsForOneStep(t *testing.T) {
	db := withTable(t, "__drizzle_migrations(hash, created_at)", hashes(first, second))
	db.catchUp(planOf("0000_a", first, "0001_b", second, "0002_a_again", first))
	if got := db.outcome(); got != "1" {
		t.Errorf("got %q", got)
	}
}

func TestAToolsVersionOfAnAmendedStepCounts(t *testing.T) {
	for table, rows := range map[string]string{
		"__drizzle_migrations(hash, created_at)":       hashes("-- +goose Up\n" + first),
		"goose_db_version(id, version_id, is_applied)": "(1,1,1)",
	} {
		db, p := withTable(t, table, rows), planOf("001_a", "-- +goose Up\n"+first)
		p.amend(0, second, 0)
		p.amend(0, second+second, 0)
		db.catchUp(p)
		if got := db.outcome(); got != "" || db.at.Level != 1 {
			t.Errorf("%s: got %q, at %+v", table, got, db.at)
		}
	}
}

func TestAfterItsFirstStepAToolsRowOnlyHoldsATenant(t *testing.T) {
	p := planOf("own", first, "1_b", second)
	for has, want := range map[string]string{"1_b": "1", "own": "12"} {
		db := withTable(t, "gorp_migrations(id)", "('1_b.sql')")
		db.catchUp(&Plan{Steps: p.Steps[:1]})
		db.catchUp(p)
		if _, err := p.Release(db.at, ""); db.outcome() != "1held" || api.CodeOf(err) != api.Conflict {
			t.Fatalf("got %q, and its release %v", db.outcome(), err)
		}
		db.note(p.Release(db.at, has))
		db.catchUp(p)
		if got := db.outcome(); got != want {
			t.Errorf("after --has %s: got %q, want %q", has, got, want)
		}
	}
}

func TestAReleaseThatIsRunAgainDoesNotSpeakForALaterStep(t *testing.T) {
	p := planOf("own", first, "1_b", second)
	db := withTable(t, "gorp_migrations(id)", "('1_b.sql')")
	db.note(p.Release(db.at, api.HasNone))
	db.catchUp(&Plan{Steps: p.Steps[:1]})
	db.note(p.Release(db.at, api.HasNone)) // while it isn't held
	db.catchUp(p)
	if _, err := p.Release(db.at, api.HasNone); db.outcome() != "1held" || api.CodeOf(err) != api.Conflict {
		t.Fatalf("got %q, and its release %v", db.outcome(), err)
	}
}

func TestADoubtOutlastsTheTableThatCausedIt(t *testing.T) {
	db, p := withTable(t, "schema_migrations(version, dirty)", "(1, 1)"), planOf("1_a.up", first)
	db.catchUp(p)
	db.must(db.Exec("DROP TABLE schema_migrations"))
	db.catchUp(p)
	if got := db.outcome(); got != "held" {
		t.Errorf("got %q", got)
	}
}

func TestOnlySoMuchOfAListIsRead(t *testing.T) {
	db := newDatabase(t, listing("a", strings.Repeat("x", 100_000))+
		"WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 60000) INSERT INTO libsql_migrations SELECT 'z' || i, 0 FROM n")
	_, err := abc.Locate(func(sql string) ([][]any, error) {
		rows, err := db.Query(sql)
		if len(rows) > maxRows || slices.ContainsFunc(rows, func(row []any) bool { return len(row[0].(string)) > maxKey }) {
			t.Errorf("%s gave too much", sql)
		}
		return rows, err
	}, Progress{})
	db.must(err)
}

func TestAnExportIsHeldByTheRowsThatWouldHoldItsTenant(t *testing.T) {
	const third = "INSERT INTO t VALUES (3)"
	for name, c := range map[string]struct {
		table, rows string
		plan        *Plan
	}{
		"a row for its next step":   {"gorp_migrations(id)", "('1_b.sql')", planOf("own", first, "1_b", second, "2_c", third)},
		"numbers that start afresh": {"schema_migrations(version, dirty)", "(2, 0)", planOf("1_a.up", first, "2_b.up", second, "3_c.up", third)},
	} {
		for added := 1; added <= 2; added++ { // by the time of the export
			db, then := withTable(t, c.table, c.rows), &Plan{Steps: c.plan.Steps[:1]}
			db.catchUp(then)
			db.note(then.Release(db.at, api.HasNone))
			db.catchUp(then)
			then.Steps = c.plan.Steps[:added]
			db.catchUp(then)
			db.must(then.Mend(db.Query, db.at))
			db.at = Progress{}
			db.catchUp(c.plan)
			if got := db.outcome(); got != "1held" {
				t.Errorf("%s, exported after %d: got %q, at %+v", name, added, got, db.at)
			}
		}
	}
}
