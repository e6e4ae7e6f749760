package history

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/sqlitefile"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
	"paddock/internal/worker/tenant/tags"
)

// Export returns content as the file to give a user. That lists the migrations which it has, whatever the tenant's SQL
// did to that list, and has no remains of deleted rows. A sealed tag is such a file already, and is given byte for byte.
// A pending one is given as it will be sealed.
func (s Source) Export(ctx context.Context, v convert.Converter, content *pages.Snapshot, place Place, plan *migrate.Plan, at migrate.Progress) (pages.File, error) {
	if place.Tag.Group {
		plan, at = s.listOfTag(plan, place, place.Tag)
	}
	return export(ctx, v, content, place, plan, at)
}

// listOfTag returns what the export of a tag goes by. A group's may be sealed long after it was made, and in more than one copy of the tenant.
func (s Source) listOfTag(plan *migrate.Plan, place Place, tag tags.Tag) (*migrate.Plan, migrate.Progress) {
	made := slices.MaxFunc([]time.Time{tag.Created, tag.Time}, time.Time.Compare)
	if !tag.Group { // it is being made
		made = made.Add(cluster.Forever)
	}
	plan = plan.ForTag(made)
	return plan, s.Progress(plan, place, api.HeldFork)
}

func export(ctx context.Context, v convert.Converter, content *pages.Snapshot, place Place, plan *migrate.Plan, at migrate.Progress) (pages.File, error) {
	if place.Tag.Sealed() {
		return pages.File{Size: content.Size(), Open: func() io.Reader { return content.Reader(ctx) }}, nil
	}
	file, err := Listed(ctx, ctx, v.Engine, content, plan, at)
	if err != nil {
		return pages.File{}, err
	}
	file = v.Declared(ctx, file)
	return pages.File{
		Size: cmp.Or(file.Size(), int64(len(sqlitefile.Empty()))),
		Open: func() io.Reader { return sqlitefile.Export(file, file.Size()) },
	}, ctx.Err()
}

// Listed returns content as a file that lists the migrations that it has. The file can be read until reading ends.
func Listed(ctx, reading context.Context, e *engine.Engine, content *pages.Snapshot, plan *migrate.Plan, at migrate.Progress) (*io.SectionReader, error) {
	if !plan.Concerns(at) {
		return content.Reader(reading), nil
	}
	edits, err := e.Edit(ctx, content.Reader(ctx), func(query func(string) ([][]any, error)) error { return plan.RepairList(query, at) })
	return edits.Over(content.Reader(reading)), err
}

// Progress returns the migrations that the content at a place has. Every copy that leaves a tenant goes by it.
// The settings must be the latest, since an operator's word casts doubt on all that came before it.
func (s Source) Progress(plan *migrate.Plan, place Place, why api.Hold) migrate.Progress {
	at, txid := s.Settings.Migration, place.TXID
	if s.Settings.Branch {
		return migrate.OfBranch
	}
	if place.Tag.Time.IsZero() && at.Describes(txid) {
		return plan.ForCopy(at, s.Head)
	}
	if sealed, err := settings.Read(place.Tag.Settings); place.Tag.Sealed() && err == nil && !at.Remembers(txid) {
		at, txid = sealed.Migration, lease.TXID(0)
	}
	return plan.ForCopy(plan.Rewound(at, txid, why), s.Head)
}
