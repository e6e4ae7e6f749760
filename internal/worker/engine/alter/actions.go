package alter

import (
	"slices"

	"paddock/internal/base/sqltext"
)

// Actions says where the ON DELETE and ON UPDATE of foreign keys must not run in a migration. Many tools run their files
// with foreign keys off, and some with them on. A file for the first kind may replace a parent, or delete it and leave its
// children to be mended, even by a file that isn't written yet. So an action runs only where the file has asked for that.
type Actions struct {
	asked bool // the file's last word is PRAGMA foreign_keys=ON. An OFF counts even in a transaction, where it does nothing
}

// Barred is called before each statement, and says whether that must fail if a key's action would change a row.
func (a *Actions) Barred(stmt []byte) bool {
	if pragma, sets := sqltext.PragmaOf(stmt); sets && pragma == "foreign_keys" {
		a.asked = !slices.ContainsFunc(words(stmt), func(t token) bool { return slices.Contains(off, sqltext.Fold(t.name())) })
	}
	kind := sqltext.Classify(stmt)
	return !a.asked && (kind == sqltext.Insert || kind == sqltext.Modify)
}

var off = []string{"0", "off", "no", "false"}
