package feed_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/history"
)

var seeds = flag.Int("seeds", 12, "how many random histories to apply")

const schema = `
CREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT, n INTEGER CHECK (n < 900), r REAL, note TEXT, at DEFAULT CURRENT_DATE);
CREATE INDEX a_note ON a(note);
CREATE TABLE kid(id INTEGER PRIMARY KEY, parent REFERENCES a ON DELETE CASCADE, twice AS (parent * 2), generated AS (parent + 1) STORED, big BLOB);
CREATE TABLE w(v TEXT, gone AS (1), k TEXT COLLATE NOCASE, j INTEGER, PRIMARY KEY (k DESC, j)) WITHOUT ROWID;
CREATE TABLE "mixed ""keys'"(k COLLATE RTRIM PRIMARY KEY, "é""" FLOAT) WITHOUT ROWID;
CREATE TABLE odd(id INTEGER PRIMARY KEY DESC, v ANY) STRICT;
CREATE TABLE bare(x, y); CREATE TABLE u(id INTEGER PRIMARY KEY, code UNIQUE, pad);
CREATE TRIGGER trail AFTER UPDATE ON a BEGIN INSERT INTO bare(x, y) VALUES (old.n, new.n); END;`

const series = `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < #) `

// In these, # is a number up to 100, @ one up to 3, and text(n) that many bytes. Any of them may fail.
var (
	common = []string{
		series + `INSERT INTO a(n, r, note) SELECT i, i / 2.0, text(i) FROM s`,
		`UPDATE a SET n = n + 1, note = text(#) WHERE id % 100 = #`,
		`DELETE FROM a WHERE id % 13 = @ OR id BETWEEN #0 AND #0 + 150`,
		`UPDATE u SET id = -id - 1000 WHERE id = #`,
		`INSERT OR REPLACE INTO u(id, code, pad) VALUES (#, #, CAST(text(#0) AS BLOB))`,
		`DELETE FROM bare WHERE rowid % 3 = @ OR y = 'huge'`,
		`INSERT INTO kid(parent, big) SELECT max(id), text(#00 * @) FROM a`,
		`UPDATE kid SET big = substr(big, 1, length(big) - 4) || text(4) WHERE id % 3 = @ - 1`,
		`UPDATE kid SET big = substr(big, 1, length(big) - 4) || text(4) WHERE id = (SELECT max(id) FROM kid)`,
		`REPLACE INTO kid(id, parent, big) SELECT id, parent, substr(big, 1, length(big) - 4) || text(4) FROM kid LIMIT @`,
		`INSERT INTO a(n, note) VALUES (1, text(#0 * 8))`,
		series + `INSERT OR REPLACE INTO w(v, k, j) SELECT text(iif(i % 17, 60, 3000)), 'k' || (i * # % 300), i % 2 FROM s`,
		`UPDATE w SET v = substr(v, 1, length(v) - 2) || text(2) WHERE k LIKE 'k@%' AND length(v) > #`,
		`UPDATE w SET k = upper(k) WHERE k LIKE 'k#%'`, `DELETE FROM w WHERE k > 'k#' AND j = 1`,
		`REPLACE INTO "mixed ""keys'" VALUES (#, 1), (#.0, 1e999), (#.5, 3), ('@ ', 4), ('@', 5), (x'0@', x''), (9007199254740992.0, #), (900719925474099@, #)`,
		`DELETE FROM "mixed ""keys'" WHERE k % 3 = @`, `REPLACE INTO odd(id, v) VALUES (#, '#'), (#, NULL)`,
		`BEGIN; INSERT INTO bare(x) VALUES (#); SAVEPOINT p; DELETE FROM w; ROLLBACK TO p; UPDATE a SET n = n + 850; COMMIT`,
		`BEGIN; INSERT OR FAIL INTO a(n) VALUES (1), (2), (999); COMMIT`,
	}
	rare = []string{
		`DELETE FROM bare`, `DELETE FROM w`, `DELETE FROM kid`, `VACUUM`, `PRAGMA incremental_vacuum`, `ANALYZE`, `PRAGMA user_version = #`,
		`ALTER TABLE u ADD c@ TEXT DEFAULT #`, `ALTER TABLE bare ADD c@ DEFAULT word#`, `ALTER TABLE bare ADD c@ REAL DEFAULT (-#)`, `ALTER TABLE bare DROP c@`,
		`ALTER TABLE w ADD c@ DEFAULT x'0@'`, `ALTER TABLE odd ADD c@ ANY DEFAULT '#'`, `ALTER TABLE a RENAME at TO day`,
		`CREATE TABLE t@ AS SELECT n, note FROM a LIMIT #0`, `DROP TABLE t@`, `ALTER TABLE t@ RENAME TO t@`,
		`CREATE INDEX i@ ON kid(big)`, `DROP INDEX i@`, `DROP VIEW v; CREATE VIEW v AS SELECT #`,
		`BEGIN; CREATE TABLE nu(id INTEGER PRIMARY KEY, code UNIQUE, pad); INSERT INTO nu SELECT id, code, pad FROM u; DROP TABLE u; ALTER TABLE nu RENAME TO u; COMMIT`,
		`INSERT INTO bare(x, y) VALUES (randomblob(1100000), 'huge')`, // which is uploaded
		`CREATE VIRTUAL TABLE f USING fts5(body); INSERT INTO f SELECT note FROM a LIMIT #`, `DROP TABLE f`,
	}
	blanks = regexp.MustCompile(`#|@|text\(`)
)

func draw(random *rand.Rand, from []string) string {
	return blanks.ReplaceAllStringFunc(from[random.IntN(len(from))], func(blank string) string {
		switch blank {
		case "#":
			return strconv.Itoa(1 + random.IntN(100))
		case "@":
			return strconv.Itoa(1 + random.IntN(3))
		}
		return fmt.Sprintf("substr(replace(hex(zeroblob(4000)), '00', '%08x'), 1, ", random.Uint32())
	})
}

func newFile(t testing.TB, script string) []byte {
	path := filepath.Join(t.TempDir(), "new.db")
	conn := must(sqlite3.Open("file:" + path + "?_pragma=synchronous(off)"))
	must(0, conn.Exec(script))
	must(0, conn.Close())
	return must(os.ReadFile(path))
}

func (r *rig) restore(txid lease.TXID) {
	r.checkpoint(time.Hour)
	ctx := r.t.Context()
	past := must(history.At(ctx, r.feeds.History.Pages, "acme", r.head(), history.Point{TXID: &txid}, replay.Forever))
	defer past.Close()
	must(0, r.sql.Exclusive(ctx, func(w *pages.Writer) error {
		must(0, history.Restore(ctx, w, past.Snapshot()))
		_, err := r.tenant.Record(ctx)
		return err
	}))
}

func TestAFeedAppliedToPlainSQLiteGivesTheTenant(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			r := newRig(t, newFile(t, fmt.Sprintf("PRAGMA page_size = %d; PRAGMA auto_vacuum = %d;", []int{4096, 512, 1024, 65536}[seed%4], seed%3)+schema))
			r.resultBytes = 100 << 10
			check := func(m *mirror) { m.follow(r, must(pagestest.Bytes(t.Context(), r.tenant.DB))) }
			live := newMirror(t, api.AfterBirth)
			for range 120 {
				switch n := random.IntN(100); {
				case n < 60:
					_ = r.try(strings.Split(draw(random, common), ";")...)
				case n < 80:
					_ = r.try(strings.Split(draw(random, rare), ";")...)
				case n < 82:
					must(r.tenant.Record(t.Context())) // which changes no page
				case n < 86:
					r.checkpoint(time.Hour)
				case n < 87:
					r.restore(lease.TXID(1 + random.Uint64N(uint64(r.tenant.TXID()))))
				case n < 88:
					live = newMirror(t, api.AfterSnapshot)
				case n < 93:
					r.poll(live.cursor) // takes the parked follower, so that the next starts anew
				default:
					check(live)
				}
			}
			check(live)
			check(newMirror(t, api.AfterBirth))
		})
	}
}
