package sqlitefile_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"paddock/internal/worker/pages/sqlitefile"
)

// query runs a script on a database, and returns the query's values and the database afterwards.
func query(t testing.TB, file []byte, script, query string) (values string, after []byte) {
	path := filepath.Join(t.TempDir(), "db")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.WriteFile(path, file, 0o600))
	db, err := sqlite3.Open(path)
	check(err)
	check(db.Exec("PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF;" + script))
	rows, _, err := db.Prepare(query)
	check(err)
	var all strings.Builder
	for rows.Step() {
		all.WriteString(rows.ColumnText(0) + "\n")
	}
	check(rows.Close())
	check(db.Close())
	after, err = os.ReadFile(path)
	check(err)
	return all.String(), after
}

// churned returns a database in which rows of every size came and went. Those that went said "gone".
func churned(t testing.TB, seed uint64, steps int) []byte {
	r := rand.New(rand.NewPCG(seed, 0))
	pageSize := 512 << []int{0, 1, 3, 7}[seed%4]
	script := fmt.Sprintf(`PRAGMA page_size = %d; PRAGMA auto_vacuum = %d; BEGIN;
		CREATE TABLE t(id INTEGER PRIMARY KEY, v); CREATE INDEX by_v ON t(v); CREATE TABLE w(v PRIMARY KEY) WITHOUT ROWID;
		CREATE TABLE gone(gone); DROP TABLE gone;`, pageSize, seed%3)
	for i := range steps {
		value := fmt.Sprintf("replace(hex(zeroblob(%d)), '00', '%s') || %d", 1+r.IntN(1+pageSize>>r.IntN(10)), []string{"gone", "kept"}[r.IntN(2)], i)
		script += fmt.Sprintf("REPLACE INTO t VALUES (%d, %s); INSERT INTO w VALUES (%[2]s);", r.Int64N(300)<<(r.IntN(3)*27), value)
		if r.IntN(40) == 0 || i == steps-1 {
			script += "DELETE FROM t WHERE substr(v, 1, 1) = 'g'; DELETE FROM w WHERE substr(v, 1, 1) = 'g';"
		}
	}
	_, file := query(t, nil, script+"COMMIT", "SELECT 1")
	return file
}

func scrub(t testing.TB, file []byte) []byte {
	clean, err := io.ReadAll(sqlitefile.Scrubbed(bytes.NewReader(file), int64(len(file))))
	if err != nil || len(clean) != len(file) {
		t.Fatalf("%d bytes became %d: %v", len(file), len(clean), err)
	}
	return clean
}

func TestScrubbingLeavesEveryRowAndNothingElse(t *testing.T) {
	const all = "SELECT * FROM pragma_integrity_check UNION ALL SELECT id || v FROM t UNION ALL SELECT v FROM w"
	for seed := range uint64(12) {
		file := churned(t, seed, 200)
		clean := scrub(t, file)
		if !bytes.Contains(file, []byte("gone")) || bytes.Contains(clean, []byte("gone")) {
			t.Errorf("seed %d: deleted text is at %d before, and at %d after", seed, bytes.Index(file, []byte("gone")), bytes.Index(clean, []byte("gone")))
		}
		want, _ := query(t, file, "", all)
		if got, _ := query(t, clean, "", all); got != want || !strings.HasPrefix(got, "ok\n") {
			t.Errorf("seed %d: the content has changed: %.200s", seed, got)
		}
	}
}

func FuzzScrubbingOnlyEverWritesZeros(f *testing.F) {
	f.Add(churned(f, 4, 12))
	f.Add(churned(f, 0, 12))
	f.Add([]byte("no database"))
	f.Fuzz(func(t *testing.T, file []byte) {
		for i, b := range scrub(t, file) {
			if b != 0 && b != file[i] {
				t.Fatalf("byte %d has changed", i)
			}
		}
	})
}
