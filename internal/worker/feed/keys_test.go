package feed_test

import (
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/rows"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

func TestOnlyTheRowsThatChangedShowUnderEveryCollation(t *testing.T) {
	t.Parallel()
	for _, collation := range []string{"binary", "nocase", "rtrim", "uint", "decimal", "uint DESC"} {
		r := newRig(t, nil)
		r.exec("CREATE TABLE invoices(no TEXT, total, PRIMARY KEY (no COLLATE "+collation+")) WITHOUT ROWID",
			"INSERT INTO invoices SELECT value, 0 FROM generate_series(1, 3000)")
		describer := rows.NewDescriber(r.feeds.Engine)
		for _, step := range [][2]string{
			{"DELETE FROM invoices WHERE no = '9'", "delete[9 0] []; "},
			{"INSERT INTO invoices VALUES ('9', 1)", "insert[] [9 1]; "},
			{"UPDATE invoices SET total = 5 WHERE no = '999'", "update[999 0] [999 5]; "},
		} {
			if got := r.diff(describer, step[0]); got != step[1] {
				t.Errorf("%s: %s gave %.200s", collation, step[0], got)
			}
		}
	}
}

// The mirror fails on an update that changes a key, and on an insert that comes before its key's delete.
func TestARowWhoseKeyChangedIsDeletedAndThenInserted(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"", "WITHOUT ROWID"} {
		columns := "(id COLLATE NOCASE PRIMARY KEY, paid) " + options
		r, m := newRig(t, nil), newMirror(t, api.AfterBirth)
		for _, commit := range [][]string{
			{"CREATE TABLE invoices" + columns, "INSERT INTO invoices SELECT 'No' || value, value % 2 FROM generate_series(1, 400)"},
			{"UPDATE invoices SET id = lower(id) WHERE paid"},
			{"UPDATE invoices SET id = 7 WHERE id = 'no7'"},
			{"UPDATE invoices SET id = 7.0 WHERE id = 7"},
			{"DELETE FROM invoices WHERE id IN ('no1', 'no2')"},
			{"CREATE TABLE rebuilt" + columns, "INSERT INTO rebuilt(id, paid) SELECT id, paid FROM invoices", "DROP TABLE invoices", "ALTER TABLE rebuilt RENAME TO invoices"},
			{"UPDATE invoices SET id = 'spare' WHERE id = 'no400'", "UPDATE invoices SET id = 'No400' WHERE id = 'no3'", "UPDATE invoices SET paid = 2 WHERE id = 'no9'"},
		} {
			r.exec(commit...)
			m.follow(r, must(pagestest.Bytes(t.Context(), r.tenant.DB)))
		}
	}
}

// Release 0.4.0 sends a commit's own time, and clients that resume within a commit go by that.
func TestACommitWhoseEventsTheLastReleaseOrdersOtherwiseHasAnotherTime(t *testing.T) {
	t.Parallel()
	for key, want := range map[string]int64{"INTEGER": 0, "TEXT": 1} {
		r := newRig(t, nil)
		r.exec("CREATE TABLE invoices(id "+key+" PRIMARY KEY)", "INSERT INTO invoices VALUES (1)")
		_, end := r.poll(api.AfterBirth)
		r.exec("DELETE FROM invoices")
		events, _ := r.poll(end.Cursor)
		source := r.tenant.Source()
		must(0, source.Log(source.Last-1, source.Last, func(_ lease.TXID, change []byte) error {
			if got := events[0].Time.UnixMicro() - must(pages.ChangeTime(change)).Earliest; got != want {
				t.Errorf("with a key of %s, the time is off by %d µs", key, got)
			}
			return nil
		}))
	}
}
