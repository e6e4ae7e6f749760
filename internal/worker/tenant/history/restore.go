package history

import (
	"context"

	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/sqlitefile"
)

// Restore commits past's content to w's draft, which must be empty. It writes only the pages that
// differ, which it finds from the two indexes. After an error, the caller discards the draft.
// past must last until the draft is applied.
func Restore(ctx context.Context, w *pages.Writer, past *pages.Snapshot) error {
	present := w.Applied()
	defer present.Release()
	if err := w.Truncate(ctx, min(past.Size(), present.Size())); err != nil {
		return err
	}
	for number := range pagefile.Count(past.Size()) {
		if same, err := past.SamePage(ctx, present, number); err != nil {
			return err
		} else if !same {
			if err := w.Copy(ctx, past, number); err != nil {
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
