package engine

import (
	"context"
	"fmt"
	"strings"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/pages/pagefile"
)

// Forget removes from a file, which [Engine.Check] has passed, what SQLite's own tables still hold of
// deleted rows. It returns the file's new size. After an error the file is of no use.
func (e *Engine) Forget(ctx context.Context, file *fsutil.TempFile, size int64) (int64, error) {
	return e.editFile(ctx, file, size, pagefile.MaxSize, func(f *editedFile) error { return forget(f.query) })
}

type query func(format string, args ...any) (table, error)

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
	module, content, hasContent := virtualTableOf(create)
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

// virtualTableOf reads a CREATE VIRTUAL TABLE: its module, and FTS5's option content, which may be abbreviated.
func virtualTableOf(create string) (module, content string, hasContent bool) {
	var words []string
	for rest := []byte(strings.ToLower(create)); len(rest) > 0; {
		n, blank := sqltext.Piece(rest)
		if !blank {
			words = append(words, string(rest[:n]))
		}
		rest = rest[n:]
	}
	option := "content"
	const quotes = "\"'`[]"
	for i := 1; i < len(words); i++ {
		switch before := words[i-1]; {
		case before == "using" && module == "":
			module = strings.Trim(words[i], quotes)
		case before == "=" && i > 2 && (words[i-3] == "(" || words[i-3] == ",") && strings.HasPrefix(option, words[i-2]):
			content, hasContent = strings.Trim(words[i], quotes+",)"), true
		}
	}
	return module, content, hasContent
}
