package e2e

import (
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
)

const (
	entriesMigration = `{"name": "1_entries", "sql": "CREATE TABLE entries(amount)"}`
	centsUpdate      = "UPDATE entries SET amount = amount * 100"
	listedMigrations = "SELECT name FROM libsql_migrations ORDER BY name"
)

// Each copy is imported as a branch, which keeps the list with which it came.
func TestEveryWayOutOfATenantListsTheSameMigrations(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	term, file, copies := s.operator(), filepath.Join(t.TempDir(), "copy"), ""
	listOf := func(way string) string {
		_ = os.Remove(file)
		if strings.HasPrefix(way, "shell") {
			s.must(os.WriteFile(file, []byte(term.Prints("COMMIT", way, ".dump")), 0o600))
		} else {
			term.Prints("", way, file)
		}
		copies += "c"
		term.Prints("", "tenant import --branch "+copies, file)
		return term.Prints("", "shell "+copies, listedMigrations)
	}
	allList := func(want string, ways ...string) {
		t.Helper()
		for _, way := range ways {
			if got := listOf(way); !regexp.MustCompile(want).MatchString(got) {
				t.Errorf("%s lists %q, want %s", way, got, want)
			}
		}
	}
	s.admin("POST /v1/migrations", entriesMigration).is(http.StatusCreated)
	term.Prints("", "tenant create acme")
	term.Prints("", "shell acme", "INSERT INTO entries VALUES (7); INSERT INTO libsql_migrations VALUES ('2_cents', '')")
	allList(`^\(version of 1_entries \w+\)\n1_entries$`, "tenant export acme", "shell acme")
	term.Prints("", "tenant fork acme trial --branch")
	allList(`^\(perhaps more\)\n`, "tenant export trial", "shell trial")

	txid := strings.TrimSpace(term.Prints("", "shell acme", centsUpdate+"; PRAGMA data_version"))
	term.Prints("", "tenant sleep acme")
	allList(`^\(version of 1_entries \w+\)\n1_entries$`, "shell acme@txid-"+txid)
	term.Prints("", "shell acme", "SELECT 1")
	s.admin("POST /v1/migrations", `{"name": "2_cents", "paused": true, "sql": "`+centsUpdate+`"}`).is(http.StatusCreated)
	term.Prints("", "migrate release acme --has 2_cents")
	allList(`^\(perhaps more\)\n\(version of 1_entries \w+\)\n1_entries$`, "tenant export acme@txid-"+txid, "shell acme@txid-"+txid, "tenant export acme --at-txid "+txid)
}

func TestOnlyADumpThatVouchesForItsMigrationsIsTakenAtItsWord(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	term := s.operator()
	s.admin("POST /v1/migrations", entriesMigration).is(http.StatusCreated)
	term.Prints("", "tenant create acme")
	term.Prints("", "shell acme", "INSERT INTO entries VALUES (7)")
	dump := term.Prints("", "shell acme .dump")
	term.With(dump).Prints("", "tenant import vouched -")
	plain := regexp.MustCompile(`PRAGMA paddock_dialect.*\n`).ReplaceAllString(dump, "")
	term.With(plain).Fails("--has NAME", "tenant import plain -")
	term.With(plain).Prints("", "tenant import plain - --has 1_entries")
	s.admin("POST /v1/migrations", `{"name": "2_cents", "sql": "`+centsUpdate+`"}`).is(http.StatusCreated)
	for _, tenant := range []string{"vouched", "plain"} {
		term.Prints("^700\n$", "shell "+tenant, "SELECT amount FROM entries")
	}
}

func TestADumpKeepsItsTenantsRounding(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	term, path := s.operator(), filepath.Join(t.TempDir(), "old.db")
	term.Prints("", "tenant create new")
	term.Prints("", "shell new", "CREATE TABLE invoices(net REAL, vat AS (round(net * 0.19, 2)) STORED)")
	term.Prints("", "shell new", "CREATE TABLE earlier(net, vat AS (round(net * 0.19, 2)) STORED); INSERT INTO earlier VALUES (14.5)")
	term.Prints("", "shell new", "CREATE TABLE typed(a, b TEXT AS (a / 7.0) STORED, c INTEGER AS (a || '') STORED, d REAL AS (a) STORED); INSERT INTO typed VALUES (1), (NULL), ('x')")
	term.Prints("", "tenant export new", path)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	s.must(err)
	defer file.Close()
	for at, field := range map[int64]uint32{48: 0, 96: 3_040_001} { // no mark of a dialect, and the last writer's version
		s.must(binary.Write(io.NewOffsetWriter(file, at), binary.BigEndian, field))
	}
	term.Prints("", "tenant import old", path)
	const amounts, want = "SELECT vat, (1 / 7.0) || '' FROM invoices", `^2\.76\|0\.142857142857143\n$`
	term.Prints(want, "shell old", "INSERT INTO invoices VALUES (14.5); "+amounts)
	term.Fails(`"earlier": loading would change .*"vat" in 1 rows`, "shell old .dump")
	term.Prints("", "shell old", "DROP TABLE earlier; UPDATE typed SET a = a")
	dump := term.Prints("", "shell old .dump")
	term.With("\ufeff"+strings.ReplaceAll(dump, "\n", "\r\n")).Prints("", "tenant import copy -")
	term.Prints(want, "shell copy", amounts)
	term.Prints("", "tenant create empty")
	term.With(dump).Fails("amounts could change", "shell empty")
	term.With(strings.Replace(dump, "15 digits", "16 digits", 1)).Fails("unknown", "tenant import later -")
}
