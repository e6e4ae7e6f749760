package migrationfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const journal = `meta/_journal.json={"entries":[{"tag":"0001_b"},{"tag":"0000_a"}]}`

// lay writes files, given as PATH or PATH=TEXT, and makes their folder the current one.
func lay(t *testing.T, files string) {
	t.Chdir(t.TempDir())
	for file := range strings.FieldsSeq(files) {
		path, text, _ := strings.Cut(file, "=")
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// read returns the names in their order, or the error.
func read(paths ...string) string {
	files, _, err := Read(paths...)
	if err != nil {
		return "error: " + err.Error()
	}
	var names []string
	for _, f := range files {
		names = append(names, f.Name)
	}
	return strings.Join(names, " ")
}

func TestAFolderAndItsGlobGiveWhatTheToolWouldRun(t *testing.T) {
	for tool, c := range map[string]struct{ files, glob, want string }{
		"golang-migrate":                {"10_c.up.sql 10_c.down.sql 2_b.up.sql 2_b.down.sql 1_a.up.sql", "*.sql", "1_a.up 2_b.up 10_c.up"},
		"goose, Atlas":                  {"20270102030405_b.sql 20270101000000_a.sql atlas.sum embed.go .#1_lock.sql", "2*.sql", "20270101000000_a 20270102030405_b"},
		"Prisma":                        {"20270102_b/migration.sql 20270102_b/down.sql 0_init/migration.sql migration_lock.toml", "*/*.sql", "0_init 20270102_b"},
		"diesel":                        {"2027-01-05-090000_b/up.sql 2027-01-05-090000_b/down.sql 2026-12-31-235959_a/up.sql .keep", "2*", "2026-12-31-235959_a 2027-01-05-090000_b"},
		"diesel's counters":             {"2027-01-03-090000_d/up.sql 2027-01-02-090000-0001_c/up.sql 2027-01-02-090000-0000_b/up.sql 20270101090000_a/up.sql", "2*", "20270101090000_a 2027-01-02-090000-0000_b 2027-01-02-090000-0001_c 2027-01-03-090000_d"},
		"Prisma, a bare date":           {"20270102_b/migration.sql 20270101000001_a/migration.sql", "*/*.sql", "20270101000001_a 20270102_b"},
		"times with dashes":             {"2027-01-01-11-30_c.sql 2027-01-01-10-00-00_b.sql 2027-01-01-093000_a.sql", "*.sql", "2027-01-01-093000_a 2027-01-01-10-00-00_b 2027-01-01-11-30_c"},
		"Flyway, no descriptions":       {"V1_10.sql V1_2.sql U1_2.sql", "*.sql", "V1_2 V1_10"},
		"an hour without its zero":      {"2027-01-01-10-15-00_b.sql 2027-01-01-9-30-00_a.sql", "*.sql", "2027-01-01-9-30-00_a 2027-01-01-10-15-00_b"},
		"a day's files":                 {"2027-01-02_d.sql 2027-01-01-10_c.sql 2027-01-01-2_b.sql 2027-01-01_a.sql", "*.sql", "2027-01-01_a 2027-01-01-2_b 2027-01-01-10_c 2027-01-02_d"},
		"Flyway":                        {"V10__d.sql V2__c.sql V1_10__b.sql V1.2__a.sql U2__c.sql", "*.sql", "V1.2__a V1_10__b V2__c V10__d"},
		"Drizzle":                       {"0000_a.sql 0001_b.sql meta/0000_snapshot.json schema.ts " + journal, "*.sql", "0001_b 0000_a"},
		"db-migrate":                    {"1-a-up.sql 1-a-down.sql 2_b.sql 2_b_rollback.sql", "*.sql", "1-a-up 2_b"},
		"Postgrator":                    {"001.do.a.sql 001.undo.a.sql", "*.sql", "001.do.a"},
		"Atlas, a short stamp":          {"20270103000000_c.sql 202701021530_b.sql 20270101000000_a.sql atlas.sum", "*.sql", "20270101000000_a 202701021530_b 20270103000000_c"},
		"dbmate, a short stamp":         {"202701021530_b.sql=--migrate:up 20270101000000_a.sql=--migrate:up", "*.sql", "20270101000000_a 202701021530_b"},
		"golang-migrate, a short stamp": {"202701021530_b.up.sql 20270101000000_a.up.sql", "*.sql", "202701021530_b.up 20270101000000_a.up"},
		"folders of other things":       {"1_a.sql docs/2027/notes.txt old/.git/x.sql old/down/1_a.sql", "*.sql", "1_a"},
		"kept apart":                    {"1_a.sql down/1_a.sql", "*.sql", "1_a"},
	} {
		t.Run(tool, func(t *testing.T) {
			lay(t, c.files)
			paths, _ := filepath.Glob(c.glob)
			if folder, glob := read("."), read(paths...); folder != c.want || glob != c.want {
				t.Errorf("the folder gave %q, and its glob %q", folder, glob)
			}
		})
	}
}

func TestFilesWithoutNumbersKeepTheOrderGiven(t *testing.T) {
	lay(t, "schema.sql cents.sql")
	if got := read("schema.sql", "cents.sql"); got != "schema cents" {
		t.Error(got)
	}
}

func TestNumberedFilesAreSortedBesideOthers(t *testing.T) {
	for given, want := range map[string]string{
		"V10__c.sql V1__a.sql V2__b.sql views.sql":            "V1__a V2__b V10__c views",
		"schema.sql 10_c.sql 2_b.sql z.sql 20_e.sql 11_d.sql": "schema 2_b 10_c z 11_d 20_e",
		"1_1_a.sql 1_2_b.sql 1_10_c.sql":                      "1_1_a 1_2_b 1_10_c",
		"1_10_c.sql 1_1_a.sql 1_2_b.sql":                      "error: 1_10_c.sql and 1_1_a.sql have the same number, and seem to be in a shell's order; name the files in their order, or if that is it, add them one at a time",
		"1_b.sql fix.sql 1_a.sql":                             "1_b fix 1_a",
		"10_c.sql 1_a.sql fix.sql views.sql 20_d.sql 2_b.sql": "error: 10_c.sql comes after 2_b.sql by its number, so the place of views.sql between them is unclear; name the files in their order, or if that is it, add them one at a time",
	} {
		lay(t, given)
		if got := read(strings.Fields(given)...); got != want {
			t.Errorf("%s gave %q", given, got)
		}
	}
}

func TestReadRefusesWhatIsUnclear(t *testing.T) {
	for files, want := range map[string]string{
		"1_a.down.sql":                          "undoes a migration",
		"1_a.sql 2_scale_down.sql":              "--name 2_scale_down",
		"1_a.sql 01_b.sql":                      "the same number",
		"1_a.sql schema.sql":                    "starts with no number",
		"1_a.sql 2_b.go":                        "a migration in code",
		"V1__a.sql R__views.sql":                "Flyway's repeatable",
		"V1__a.sql B5__all.sql":                 "Flyway's repeatable",
		"V1__a.sql afterMigrate.sql":            "Flyway's repeatable",
		"V1__a.sql=${owner}":                    "placeholder",
		"1_a/migration.sql 2_b/notes.txt":       "neither migration.sql nor up.sql",
		"1_a.sql more/2_b.sql":                  "neither migration.sql nor up.sql",
		"V1__a.sql releases/2027/V2__b.sql":     "releases has neither",
		"1_a.sql [more]/2_b.SQL":                "[more] has neither",
		"1_a.sql 1_a/up.sql":                    "both be named",
		"0000_a.sql " + journal:                 "0001_b, which has no file",
		"0000_a.sql 0001_c.sql " + journal:      "Drizzle wouldn't run it",
		"0000_a.sql meta/_journal.json=<<<<<<<": "_journal.json: invalid",
		"README.md":                             "no .sql files",
		"1_a.sql 2_b.sql=/*SELECT":              "2_b.sql: line 1",
	} {
		t.Run(want, func(t *testing.T) {
			lay(t, files)
			if got := read("."); !strings.HasPrefix(got, "error: ") || !strings.Contains(got, want) {
				t.Errorf("%s gave %q", files, got)
			}
		})
	}
}

func TestBareWordsMarkNoHalfInAToolsFile(t *testing.T) {
	const votes = "--up\rA;\r--down\rB;"
	for _, path := range []string{"1_a.up.sql", "1_a/migration.sql", "V1__a.sql", "0000_a.sql"} {
		lay(t, journal)
		if path != "0000_a.sql" {
			lay(t, "")
		}
		if err := errors.Join(os.MkdirAll("1_a", 0o700), os.WriteFile(path, []byte(votes), 0o600)); err != nil {
			t.Fatal(err)
		}
		if got := read(path); !strings.Contains(got, "may be there to undo") {
			t.Errorf("%s gave %q", path, got)
		}
	}
}
