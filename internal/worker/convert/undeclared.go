package convert

import (
	"context"
	"fmt"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/pages/sqlitefile"
)

// An export and the shell's dump say which migrations they have, and how they compute. This file refuses any other copy, where that matters.

// ErrUnvouchedList is the refusal of [Converter.RefuseList].
var ErrUnvouchedList = api.Errorf(api.Conflict, "the copy has the table %s, but as another program's dump, a replica or a file in WAL mode, it may have more migrations than that lists. "+
	"Add your migrations to this cluster if it lacks them, and name the last that the copy has with --has NAME. "+
	"An export needs no --has, and nor does a dump by this release's `paddock shell`", sqltext.MigrationsTable)

// RefuseList is for a copy that has the list of migrations as its tenant stored it, which may lack what was done by hand.
func (v Converter) RefuseList(ctx context.Context, file *fsutil.TempFile, size int64, how api.Import) (int64, error) {
	if how.Has != "" || how.Branch {
		return size, nil
	}
	return v.editFile(ctx, file, size, how.MaxBytes, func(f *editedFile) error {
		found, err := f.query("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND name = '%s' COLLATE NOCASE", sqltext.MigrationsTable)
		if err != nil || len(found) == 0 {
			return err
		}
		return ErrUnvouchedList
	})
}

// refuseTwoRoundings is for a dump that declares no dialect. It has no values of generated columns, so those must come out alike in any SQLite.
func (u *upload) refuseTwoRoundings() error {
	r, err := u.converter.newRepair(u.ctx, u)
	if err != nil || r.fragile.Habits&sqlitefile.RoundsNearHalves == 0 {
		return err
	}
	newer := r.header.Dialect()
	older := sqlitefile.Dialect{FloatDigits: newer.FloatDigits, Habits: newer.Habits | sqlitefile.RoundsNearHalves}
	var columns [][]any
	err = r.examine(newer, func(c *check) (err error) {
		columns, err = c.query(`SELECT t.name, t.sql, c.cid, c.name FROM main.sqlite_schema t, pragma_table_xinfo(t.name, 'main') c
			WHERE t.type = 'table' AND t.rootpage AND c.hidden`)
		return err
	})
	for _, column := range columns {
		table, position := sqltext.QuoteName(fmt.Sprint(column[0])), column[2].(int64) //nolint:errcheck // a cid is an integer
		sql := fmt.Sprintf("SELECT %s FROM main.%s NOT INDEXED", sqltext.Generators(fmt.Append(nil, column[1]))[int(position)], table)
		var sums [2]rowSum
		for i, d := range []sqlitefile.Dialect{newer, older} {
			// One that fails, as on malformed JSON, has still summed the rows before that.
			if err := r.examine(d, func(c *check) error { return c.scan(sql, &sums[i]) }); err != nil && codeOf(err) != "SQLITE_ERROR" {
				return err
			}
		}
		if sums[0] != sums[1] {
			return api.Errorf(api.BadDatabase, "the generated column %q of the table %s depends on how floats are rounded, and the dump doesn't say how its database did that. "+
				"Import the file itself, or begin the dump with `PRAGMA %s='15 digits, rounds near halves';` for SQLite 3.29 to 3.42, "+
				"with '15 digits' for any other before 3.52, or with '17 digits'. For a tenant, that PRAGMA with no argument tells which", column[3], table, sqltext.DialectPragma)
		}
	}
	return err
}
