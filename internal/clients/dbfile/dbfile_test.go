package dbfile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
)

const transfer = "UPDATE account SET cents = cents + iif(id = 1, -1, 1) WHERE id IN (1, 2000);"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T, path, sql string) *sqlite3.Conn {
	db, err := sqlite3.Open(path)
	must(t, err)
	must(t, db.Exec(sql))
	return db
}

// books returns a database that nobody has open.
func books(t *testing.T, mode string) *os.File {
	path := filepath.Join(t.TempDir(), "books.db")
	must(t, connect(t, path, "PRAGMA journal_mode = "+mode+`; CREATE TABLE account(id INTEGER PRIMARY KEY, cents, notes);
		INSERT INTO account SELECT value, 100, zeroblob(500) FROM generate_series(1, 2000)`).Close())
	file, err := os.Open(path)
	must(t, err)
	t.Cleanup(func() { must(t, file.Close()) })
	return file
}

func TestACommitDuringTheReadingFailsItBeforeItsEnd(t *testing.T) {
	for _, mode := range []string{"DELETE", "TRUNCATE", "MEMORY", "OFF", "WAL"} {
		file := books(t, mode)
		err := Send(file, func(content io.Reader) error {
			_, err := io.CopyN(io.Discard, content, 100_000)
			must(t, err)
			must(t, connect(t, file.Name(), "PRAGMA journal_mode = "+mode+";"+transfer).Close())
			if n, _ := io.Copy(io.Discard, content); n > 0 {
				t.Errorf("%s: %d bytes of the later commit were passed on", mode, n)
			}
			return errors.New("the upload broke off")
		})
		if !errors.Is(err, ErrInUse) {
			t.Errorf("%s: got %v", mode, err)
		}
	}
}

func TestAFileThatIsNotWholeByItselfIsNeverSent(t *testing.T) {
	const spilled = "PRAGMA cache_size = 2; BEGIN; UPDATE account SET cents = 0"
	for _, sql := range []string{"PRAGMA journal_mode = WAL;" + transfer, spilled, "PRAGMA journal_mode = MEMORY;" + spilled} {
		file := books(t, "DELETE")
		db := connect(t, file.Name(), sql)
		if err := Send(file, func(io.Reader) error { return nil }); !errors.Is(err, ErrInUse) {
			t.Errorf("%s: got %v", sql, err)
		}
		must(t, db.Close())
	}
}

func TestAFileThatIsOnlyBeingReadIsSentWhole(t *testing.T) {
	for _, mode := range []string{"DELETE", "WAL"} {
		file := books(t, mode)
		want, err := os.ReadFile(file.Name())
		must(t, err)
		db := connect(t, file.Name(), "BEGIN; SELECT count(*) FROM account")
		var got bytes.Buffer
		must(t, Send(file, func(content io.Reader) error {
			_, err := got.ReadFrom(content)
			return err
		}))
		if must(t, db.Close()); !bytes.Equal(got.Bytes(), want) {
			t.Errorf("%s: got %d bytes, want the file's %d", mode, got.Len(), len(want))
		}
	}
}

func TestAReadingBeginsOnlyOnceAWriteWouldShowInTheFilesTime(t *testing.T) {
	second := time.Unix(1_800_000_000, 0)
	for _, c := range []struct{ modified, now, want time.Duration }{
		{1, 1, 20 * time.Millisecond},
		{0, time.Second, 1020 * time.Millisecond},
		{1, time.Hour, 0},
		{time.Hour + 1, 0, 20 * time.Millisecond},
	} {
		if got := max(0, untilNextTick(second.Add(c.modified), second.Add(c.now))); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
