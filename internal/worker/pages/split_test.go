package pages_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"paddock/internal/base/lease"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/ledger"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

// A twin is one database in Paddock and in plain SQLite, which take the same SQL.
type twin struct {
	*books
	plain *sqlite3.Conn
}

func openTwin(t *testing.T, pragmas string, ballastMB int, schema string) twin {
	path := filepath.Join(t.TempDir(), "twin.db")
	plain, err := sqlite3.Open(path)
	must(t, err)
	t.Cleanup(func() { plain.Close() })
	must(t, plain.Exec(fmt.Sprintf("%s; PRAGMA synchronous = OFF; CREATE TABLE ballast AS SELECT zeroblob(%d << 20); %s", pragmas, ballastMB, schema)))
	tenant, _ := open(t, pages.Config{MemoryBytes: 128 << 20, DiskBytes: 1 << 30})
	return twin{openBooks(t, tenant, path, ledger.Payments{}), plain}
}

func (w twin) run(script string) {
	must(w.t, w.plain.Exec(script))
	_, err := w.sql.Update(w.t.Context(), func(s *engine.Script) error { return s.Exec(script) }, func(*pages.Writer) (lease.TXID, error) {
		_, err := w.Record(w.t.Context())
		return w.TXID(), err
	})
	must(w.t, err)
}

// exported opens Paddock's file in plain SQLite.
func (w twin) exported() *sqlite3.Conn {
	data, err := pagestest.Bytes(w.t.Context(), w.DB)
	must(w.t, err)
	path := filepath.Join(w.t.TempDir(), "exported.db")
	must(w.t, os.WriteFile(path, data, 0o600))
	conn, err := sqlite3.Open(path)
	must(w.t, err)
	w.t.Cleanup(func() { conn.Close() })
	return conn
}

func ask(t testing.TB, conn *sqlite3.Conn, query string) *sqlite3.Stmt {
	s, _, err := conn.Prepare(query)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	s.Step()
	must(t, s.Err())
	return s
}

func randomHex(rng *rand.Rand, bytes int) string {
	b := make([]byte, bytes)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return hex.EncodeToString(b)
}

func insertion(rows int, values func() string) string {
	all := make([]string, rows)
	for i := range all {
		all[i] = "(" + values() + ")"
	}
	return "INSERT OR REPLACE INTO t VALUES " + strings.Join(all, ",") + ";"
}

func TestLeavesThatAreSplitAloneLeaveAValidFileWithTheSameRows(t *testing.T) {
	devtest.Long(t)
	for seed, pragmas := range []string{"PRAGMA page_size = 4096", "PRAGMA page_size = 512", "PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL", "PRAGMA page_size = 65536"} {
		t.Run(pragmas, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(uint64(seed), 0))
			w := openTwin(t, pragmas, 33, "CREATE TABLE t(a PRIMARY KEY, b, c) WITHOUT ROWID; CREATE UNIQUE INDEX by_b ON t(b DESC); CREATE INDEX by_c ON t(c, a)")
			row := func() string { // a few are too long for a leaf
				return fmt.Sprintf("'%s', x'%s', %d", randomHex(rng, 4+rng.IntN(20)), randomHex(rng, 2+rng.IntN(30)+rng.IntN(50)/49*rng.IntN(3000)), rng.Int64()>>rng.IntN(64))
			}
			for range 40 {
				w.run(fmt.Sprintf("BEGIN; %s SAVEPOINT s; %s ROLLBACK TO s; DELETE FROM t WHERE a LIKE '%s%%'; UPDATE t SET c = c / 3 WHERE a LIKE '%s%%'; COMMIT",
					insertion(500, row), insertion(100, row), randomHex(rng, 1)[:2-rng.IntN(8)/7], randomHex(rng, 1)))
			}
			ours := w.exported()
			if got := ask(t, ours, "PRAGMA integrity_check").ColumnText(0); got != "ok" {
				t.Fatal(got)
			}
			for _, order := range []string{"a", "b DESC", "c, a"} {
				query := "SELECT group_concat(a || hex(b) || c) FROM (SELECT * FROM t ORDER BY " + order + ")"
				if got, want := ask(t, ours, query).ColumnText(0), ask(t, w.plain, query).ColumnText(0); got != want || got == "" {
					t.Errorf("the rows differ by %s", order)
				}
			}
			const used = "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count"
			if ask(t, ours, used).ColumnInt(0) == ask(t, w.plain, used).ColumnInt(0) {
				t.Error("no leaf was split alone")
			}
		})
	}
}

func TestOnlyALargeDatabasesIndexesOnRandomKeysTakeMoreRoom(t *testing.T) {
	devtest.Long(t)
	var rng *rand.Rand
	var serial int
	random := func() string { return "'" + randomHex(rng, 16) + "'" }
	for name, c := range map[string]struct {
		ballastMB   int
		key         func() string
		least, most float64 // its pages, as a share of plain SQLite's
	}{
		"random keys":              {33, random, 1.1, 1.5},
		"a small database":         {1, random, 1, 1},
		"the lines of 20 accounts": {33, func() string { return fmt.Sprint(1000 + rng.IntN(20)) }, 1, 1},
		"three series of numbers":  {33, func() string { serial++; return fmt.Sprintf("'%c-2027-%08d'", 'A'+rng.IntN(3), serial) }, 1, 1.01},
		"rising keys":              {33, func() string { serial++; return fmt.Sprintf("'%08x-%s'", serial+rng.IntN(5), randomHex(rng, 12)) }, 1, 1.01},
	} {
		rng, serial = rand.New(rand.NewPCG(1, 0)), 0
		w := openTwin(t, "PRAGMA page_size = 4096", c.ballastMB, "CREATE TABLE t(a, n, PRIMARY KEY (a, n)) WITHOUT ROWID")
		before := ask(t, w.plain, "PRAGMA page_count")
		empty := before.ColumnInt(0)
		must(t, before.Reset())
		for range 30 {
			w.run(insertion(1000, func() string { serial++; return fmt.Sprintf("%s, %d", c.key(), serial) }))
		}
		ours, theirs := ask(t, w.exported(), "PRAGMA page_count").ColumnInt(0)-empty, ask(t, w.plain, "PRAGMA page_count").ColumnInt(0)-empty
		if share := float64(ours) / float64(theirs); share < c.least || share > c.most {
			t.Errorf("%s: %d pages, where SQLite takes %d", name, ours, theirs)
		}
	}
}
