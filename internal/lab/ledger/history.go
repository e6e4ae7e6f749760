package ledger

import (
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"
)

const (
	entryBytes    = 180 // of a ledger's file, for an entry with its lines and their index
	documentBytes = 100_000
	// maxHistory keeps large ledgers quick to make. The rest of their size is scanned documents.
	maxHistory = 1_000_000
)

// EntriesIn returns how many past entries a ledger of about size bytes starts with.
func EntriesIn(size int64) int64 { return min(size/entryBytes, maxHistory) &^ 1 }

// History returns SQL that adds an even number of past entries, a minute apart. Each pair of them
// cancels out, so no balance changes.
func History(entries int64) string {
	return fmt.Sprintf(`
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %[1]d)
INSERT INTO entries(ref, posted_at, memo)
SELECT 'history-' || hex(randomblob(12)), unixepoch() - 60 * (%[1]d - i),
	printf('Invoice %%08d, paid by bank transfer %%s EUR', abs(random()) %% 100000000, hex(randomblob(8)))
FROM n WHERE i <= %[1]d;
INSERT INTO lines(entry_id, account_id, amount)
SELECT id, 1 + (age / 2 * 7 + (side > 0) * (1 + age / 2 %% 49)) %% 50, side * (1 - age %% 2 * 2) * (1 + age / 2 * 7919 %% 99999)
FROM (SELECT id, (SELECT max(id) FROM entries) - id AS age FROM entries WHERE id > (SELECT max(id) FROM entries) - %[1]d)
CROSS JOIN (SELECT 1 AS side UNION ALL SELECT -1);
`, entries)
}

// WriteFile makes an SQLite file at path that holds a ledger of about size bytes, and then runs the
// extra SQL on it.
func WriteFile(path string, size int64, extra string) error {
	conn, err := sqlite3.Open(path)
	if err != nil {
		return err
	}
	entries := EntriesIn(size)
	script := "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -64000;" + Schema + History(entries)
	if documents := (size - entries*entryBytes) / documentBytes; documents > 0 {
		script += fmt.Sprintf(`
CREATE TABLE documents(id INTEGER PRIMARY KEY, scan BLOB NOT NULL);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
INSERT INTO documents(scan) SELECT randomblob(%d) FROM n;`, documents, documentBytes)
	}
	return errors.Join(conn.Exec(script+extra), conn.Close())
}
