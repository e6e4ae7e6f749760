package engine

import (
	"context"
	"strings"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/worker/pages/pagefile"
)

// Adopt makes a file that another SQLite wrote fit for this one, before [Engine.Check], and returns its new size.
// It refuses one that needs what Paddock lacks, and rebuilds the indexes whose keys the other may have computed otherwise.
func (e *Engine) Adopt(ctx context.Context, file *fsutil.TempFile, size int64, allowMissing bool) (int64, error) {
	return e.editFile(ctx, file, size, pagefile.MaxSize, func(f *editedFile) error {
		if err := f.refuseMissing(allowMissing); err != nil {
			return err
		}
		indexes, err := fragileIndexes(f.query)
		if err != nil || len(indexes) == 0 {
			return err
		}
		// A rebuild would hide that a table has lost rows which its index still has, and might spread other damage.
		if err := f.verify(quickCheck); err != nil {
			return err
		}
		unfit, err := rebuildIndexes(f.query)
		if err == nil && len(unfit) > 0 && !allowMissing {
			return api.Errorf(api.BadDatabase, "the rows don't fit the index %s as Paddock's SQLite computes it, which as a rule means that two "+
				"have the same unique key: in a copy of the file, change those rows, or drop the index", strings.Join(unfit, " or "))
		}
		return err
	})
}
