package pages

import (
	"context"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// maxFolded bounds the checkpoints that a sweep reads through. A busy tenant has tens of thousands.
const maxFolded = 64

// SweepCold is [pagefile.Files.SweepCold].
func SweepCold(ctx context.Context, files *pagefile.Files, n lease.Number, m pagefile.Manifest) error {
	return files.SweepCold(ctx, n, m, func() (pagefile.Needs, bool, error) { return foldedNeeds(ctx, files, m) })
}

// foldedNeeds returns the files of the history that follows the oldest checkpoint, as far as that one's lease wrote it.
// A restore by 0.4.0 could store, under its own lease, a checkpoint before a change that an earlier lease had uploaded.
func foldedNeeds(ctx context.Context, files *pagefile.Files, m pagefile.Manifest) (_ pagefile.Needs, all bool, _ error) {
	last, next, err := files.Search(ctx, m, func(l pagefile.Link) bool {
		return l.Catalog.WrittenBy() > m.Oldest.Catalog.WrittenBy() || l.Number > m.Oldest.Number+maxFolded
	})
	if err != nil {
		return nil, false, err
	}
	needs := pagefile.Needs{}
	_, err = addCheckpoints(ctx, needs, files.Blocks, last, func(l pagefile.Link) bool { return l.Number > m.Oldest.Number })
	return needs, last == m.Latest || next.Catalog.WrittenBy() > m.Oldest.Catalog.WrittenBy(), err
}
