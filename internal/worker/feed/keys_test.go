package feed_test

import (
	"testing"

	"paddock/internal/worker/feed/rows"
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
