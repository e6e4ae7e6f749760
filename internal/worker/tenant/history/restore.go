package history

import (
	"context"
	"io"

	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/sqlitefile"
)

// Restore commits past's content to w's draft, which must be empty. It writes only the pages that
// differ, which it finds from the two indexes. After an error, the caller discards the draft.
func Restore(ctx context.Context, w *pages.Writer, past *pages.Snapshot) error {
	present := w.Applied()
	defer present.Release()
	if err := w.Truncate(ctx, min(past.Size(), present.Size())); err != nil {
		return err
	}
	for number := range pagefile.Count(past.Size()) {
		if same, err := samePage(ctx, past, present, number); err != nil {
			return err
		} else if !same {
			if err := copyPage(ctx, w, past, number); err != nil {
				return err
			}
		}
	}
	if err := w.Truncate(ctx, past.Size()); err != nil {
		return err
	}
	if err := supersede(ctx, w, present); err != nil {
		return err
	}
	w.Commit()
	return nil
}

func samePage(ctx context.Context, past, present *pages.Snapshot, number uint32) (bool, error) {
	if number >= pagefile.Count(present.Size()) {
		return false, nil
	}
	was, err := past.PageHash(ctx, number)
	if err != nil {
		return false, err
	}
	is, err := present.PageHash(ctx, number)
	return was == is, err
}

func copyPage(ctx context.Context, w *pages.Writer, past *pages.Snapshot, number uint32) error {
	var page pagefile.Page
	offset := int64(number) * pages.PageSize
	n, err := past.ReadAt(ctx, page[:], offset)
	if err != nil && err != io.EOF {
		return err
	}
	return w.WriteAt(ctx, page[:n], offset)
}

// supersede makes the restored file look to SQLite like the next version of the present one.
func supersede(ctx context.Context, w *pages.Writer, present *pages.Snapshot) error {
	var restored, replaced sqlitefile.Header
	if header := int64(len(replaced)); present.Size() < header || 0 < w.Size() && w.Size() < header {
		return nil
	}
	if w.Size() == 0 { // with no header, the counters would start again
		if err := w.WriteAt(ctx, sqlitefile.Empty(), 0); err != nil {
			return err
		}
	}
	if _, err := w.ReadAt(ctx, restored[:], 0); err != nil {
		return err
	}
	if _, err := present.ReadAt(ctx, replaced[:], 0); err != nil {
		return err
	}
	restored.Supersede(&replaced)
	return w.WriteAt(ctx, restored[:], 0)
}
