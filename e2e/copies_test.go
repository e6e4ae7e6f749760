package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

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

func TestADumpTakesEverySoundGeneratedColumn(t *testing.T) {
	t.Parallel()
	term := startQuerySite(t, devcluster.Config{}).operator()
	dump := "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n"
	var tables []string
	for _, expression := range []string{`a`, `a * 1000003`, `a / 7.0`, `a || ''`, `"A" || "-" || "upper"("it's")`, `json_array(a)`, `t = 'X'`, `n < '9'`, `CAST(a AS BLOB)`, `rid`} {
		table := "t" + strconv.Itoa(len(tables))
		dump += "CREATE TABLE " + table + "(rid INTEGER PRIMARY KEY, a, t TEXT COLLATE NOCASE DEFAULT 'x', n INT DEFAULT 10"
		for i, kind := range []string{"", "TEXT", "REAL", "INTEGER", "NUMERIC", "TEXT COLLATE RTRIM"} {
			dump += fmt.Sprintf(", g%d %s AS (%s) STORED", i, kind, expression)
		}
		dump += ");\nINSERT INTO " + table + "(a) VALUES (9007199254740993), ('9007199254740993'), (1.5), (2.0), (-0.0), (1e300), (' 7 '), ('0x10'), ('x'), (NULL);\n"
		tables = append(tables, table)
	}
	term.With(dump+"COMMIT;\n").Prints("", "tenant import acme -")
	for _, table := range tables {
		term.With(term.Prints("", "shell acme", ".dump "+table)).Prints("", "tenant import copy-"+table+" -")
		query := "SELECT quote(g0), quote(g1), quote(g2), quote(g3), quote(g4), quote(g5) FROM " + table
		if got, want := term.Prints("", "shell copy-"+table, query), term.Prints("", "shell acme", query); got != want {
			t.Errorf("%s has %s, want %s", table, got, want)
		}
	}
}

func TestAnotherProgramsDumpSaysHowItRoundsIfThatChangesAValue(t *testing.T) {
	t.Parallel()
	term := startQuerySite(t, devcluster.Config{}).operator()
	for _, kind := range []string{"stored", "virtual"} {
		dump := "BEGIN;\nCREATE TABLE invoices(net REAL, vat AS (round(net * 0.19, 2)) " + kind + ");\nINSERT INTO invoices VALUES(14.5);\nCOMMIT;\n"
		term.With(strings.Replace(dump, "14.5", "14", 1)).Prints("", "tenant import alike-"+kind+" -")
		term.With(dump).Fails(`"vat".*PRAGMA paddock_dialect`, "tenant import "+kind+" -")
		for vat, dialect := range map[string]string{"276": "15 digits, rounds near halves", "275": "17 digits"} {
			term.With("PRAGMA paddock_dialect='"+dialect+"';\n"+dump).Prints("", "tenant import "+kind+vat+" -")
			term.Prints("^"+vat, "shell "+kind+vat, "SELECT round(vat * 100) FROM invoices")
		}
	}
}

func TestAReplicasFileVouchesForNoMigrationAndKeepsItsDialect(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	term := s.operator()
	s.admin("POST /v1/migrations", entriesMigration).is(http.StatusCreated)
	term.Prints("", "tenant create acme")
	term.Prints("", "tenant fork acme trial --branch")
	term.Prints("", "shell trial", "INSERT INTO entries VALUES (7); "+centsUpdate)
	both := s.replicas(s.url(), s.token("trial", withChanges)).do("open", "sync").read("SELECT amount FROM entries", "700").do("close")
	s.admin("POST /v1/migrations", `{"name": "2_cents", "sql": "`+centsUpdate+`"}`).is(http.StatusCreated)
	for _, replica := range both {
		whole := filepath.Join(t.TempDir(), "copy.db")
		for _, part := range []string{"", "-wal"} { // Turso keeps its own file locked
			if content, err := os.ReadFile(replica.Path + part); err == nil {
				s.must(os.WriteFile(whole+".raw"+part, content, 0o600))
			}
		}
		conn, err := sqlite3.Open(whole + ".raw")
		s.must(err)
		s.must(errors.Join(conn.Exec("VACUUM INTO '"+whole+"'"), conn.Close()))
		content, err := os.ReadFile(whole)
		s.must(err)
		binary.BigEndian.PutUint32(content[96:], 3_040_001) // as if an older SQLite had made the copy
		s.must(os.WriteFile(whole, content, 0o600))
		term.Fails("--has NAME", "tenant import "+replica.Client, whole)
		term.Prints("", "tenant import --has 2_cents "+replica.Client, whole)
		term.Prints(`^700\|0\.14285714285714285\n$`, "shell "+replica.Client, "SELECT amount, (1 / 7.0) || '' FROM entries")
		_ = os.Remove(whole)
		term.Prints("", "tenant export "+replica.Client, whole)
		term.Prints("", "tenant import again-"+replica.Client, whole)
		conn, err = sqlite3.Open(whole)
		s.must(err)
		s.must(errors.Join(conn.Exec("PRAGMA journal_mode = WAL"), conn.Close())) // as an earlier release's replica is, with no mark
		term.Fails("--has NAME", "tenant import earlier", whole)
	}
}
