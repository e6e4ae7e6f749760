package convert

import (
	"context"
	"fmt"
	"io"
	"strings"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/engine/sqlite/core"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/sqlitefile"
)

// Adopt makes a file that another SQLite wrote fit for this one, before [Converter.Check], and returns its new size.
// It refuses one that needs what Paddock lacks, and puts it through a [repair].
func (v Converter) Adopt(ctx context.Context, file *fsutil.TempFile, size int64, how api.Import) (int64, error) {
	u := &upload{v, ctx, file, size}
	err := u.adopt(how)
	return u.size, err
}

// An upload is a file that is being imported, as the [target] of a repair.
type upload struct {
	converter Converter
	ctx       context.Context
	file      *fsutil.TempFile
	size      int64
}

func (u *upload) adopt(how api.Import) error {
	header, err := headerOf(u.file)
	if err != nil {
		return err
	}
	if err := u.edit(func(f *editedFile) error { return f.refuseForeign(how.AllowMissing, core.IsOwnStamp(header.Stamp())) }); err != nil {
		return err
	}
	r, err := u.converter.newRepair(u.ctx, u)
	if err != nil {
		return err
	}
	if err := r.refuseTwoReadings(); err != nil {
		return err
	}
	r.declared = r.declared || !core.IsOwnStamp(header.Stamp()) && !how.FromBackup // or it would have been refused
	if len(r.fragile.Indexes)+len(r.fragile.Searches) == 0 && r.fragile.Habits == 0 && !r.header.Settled() && !r.namesakes {
		return u.settle(r.writers(), r.header.Stamp())
	}
	if len(r.fragile.Indexes) > 0 {
		// A rebuild would hide that a table has lost rows which its index still has, and might spread other damage.
		if err := u.edit(func(f *editedFile) error {
			f.excused = r.expectedFindings()
			return f.verify(quickCheck)
		}); err != nil {
			return err
		}
	}
	if err := r.run(); err != nil || len(r.Dropped) == 0 || how.AllowMissing {
		return err
	}
	return api.Errorf(api.BadDatabase, "the rows don't fit the index %s as Paddock's SQLite computes it, which as a rule means that two "+
		"have the same unique key, or that it needs PRAGMA case_sensitive_like: in a copy of the file, change those rows, drop the index, or write its LIKE as GLOB", strings.Join(r.Dropped, " or "))
}

// refuseTwoReadings refuses an edited export in which some row reads otherwise for its editor than for its tenant. Nothing says who added the column.
func (r *repair) refuseTwoReadings() error {
	if !r.header.HasTwoReadings() {
		return nil
	}
	tenants, editors := r.writers(), r.writers()
	editors.Habits ^= sqlitefile.PrintsDefaults
	for _, column := range r.fragile.Printed {
		var sums [2]rowSum
		for i, d := range []sqlitefile.Dialect{tenants, editors} {
			sql := fmt.Sprintf("SELECT %s FROM main.%s NOT INDEXED", sqltext.QuoteName(column.Name), sqltext.QuoteName(column.Table))
			if err := r.examine(d, func(c *check) error { return c.scan(sql, &sums[i]) }); err != nil {
				return err
			}
		}
		if sums[0] != sums[1] {
			return api.Errorf(api.BadDatabase, "the older rows of the table %s store no value for the column %s, and the SQLite that edited this export "+
				"reads its default otherwise than the tenant did, as with '1.10' and '1.1'. In the file, UPDATE that column in those rows to the value that you mean, "+
				"and import it again", sqltext.QuoteName(column.Table), sqltext.QuoteName(column.Name))
		}
	}
	return nil
}

// expectedFindings returns the starts of those that come of another release, and not of damage.
func (r *repair) expectedFindings() (starts []string) {
	if stamp := r.header.Stamp(); r.writers().FloatDigits == api.ShortFloats && (stamp == core.UnsettledStamp || stamp == core.RepairingStamp) {
		starts = append(starts, "fts5: checksum mismatch")
	}
	for _, index := range r.fragile.Indexes {
		if index.Kind == "table" {
			starts = append(starts, unordered+index.Name)
		}
	}
	return starts
}

func (u *upload) edit(fn func(*editedFile) error) (err error) {
	u.size, err = u.converter.editFile(u.ctx, u.file, u.size, pagefile.MaxSize, fn)
	return err
}

func (u *upload) read(fn func(*io.SectionReader) error) error {
	return fn(io.NewSectionReader(u.file, 0, u.size))
}

func (u *upload) change(fn func(query, func() *sqlite.Conn) error) error {
	return u.edit(func(f *editedFile) error { return fn(f.query, f.Conn) })
}

func (u *upload) settle(d sqlitefile.Dialect, stamp uint32) error {
	header, err := headerOf(u.file)
	if err == nil {
		header.Settle(d, stamp)
		_, err = u.file.WriteAt(header[:], 0)
	}
	return err
}
