package convert

import (
	"context"
	"fmt"

	"paddock/internal/base/fsutil"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages/pagefile"
)

// Forget removes from a file, which [Converter.Check] has passed, what SQLite's own tables still hold of
// deleted rows. It returns the file's new size. After an error the file is of no use.
func (v Converter) Forget(ctx context.Context, file *fsutil.TempFile, size int64) (int64, error) {
	return v.editFile(ctx, file, size, pagefile.MaxSize, func(f *editedFile) error { return forget(f.query) })
}

type query func(format string, args ...any) (sqlite.Table, error)

// forget has the indexes forget the words of deleted rows, and ANALYZE its samples of keys.
func forget(run query) error {
	tables, err := run(`SELECT format('"%%w"', name), sql, name = 'sqlite_stat4' FROM sqlite_schema AS t WHERE name = 'sqlite_stat4' OR type = 'table' AND rootpage = 0
		AND EXISTS (SELECT 1 FROM sqlite_schema AS shadow WHERE shadow.type = 'table' AND substr(shadow.name, 1, length(t.name) + 1) = t.name || '_')`)
	for i := 0; err == nil && i < len(tables); i++ {
		if name := fmt.Sprint(tables[i][0]); tables[i][2] == int64(1) {
			_, err = run("DELETE FROM %s", name)
		} else if err = forgetIn(run, name, fmt.Sprint(tables[i][1])); err != nil {
			err = fmt.Errorf("the virtual table %s may hold rows that were deleted, and can't be cleaned; drop or rebuild it first: %w", name, err)
		}
	}
	return err
}

// forgetIn cleans a virtual table, and changes the result of no search.
func forgetIn(run query, name, create string) error {
	module, content, hasContent := alter.VirtualTableOf(create)
	switch {
	case module == "rtree", module == "rtree_i32", module == "geopoly":
		return refill(run, name, create)
	case module != "fts5":
		return runAll(run, "SELECT 1 FROM %s LIMIT 0", name) // it fails for a module that Paddock lacks
	case !hasContent:
		return runAll(run, "INSERT INTO main.%s(%[1]s) VALUES ('rebuild')", name)
	case content != "":
		if err := checkWords(run, name); err != nil {
			return err
		}
	}
	return merge(run, name)
}
