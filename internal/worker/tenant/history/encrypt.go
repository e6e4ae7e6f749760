package history

import (
	"context"
	"io"
	"time"

	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/tags"
)

// encryptPlain stores again the tags that an encrypted tenant has from before its key. Each keeps its bytes, and so its proof.
// Each is built on the one before, so they go on sharing their pages.
func (w *sealing) encryptPlain(ctx context.Context) error {
	if !w.Manifest.Encrypted() {
		return nil
	}
	began, base := time.Now(), pagefile.Block{}
	for i := 0; i < len(w.sealed) && time.Since(began) < sealFor; i++ {
		if w.sealed[i].Catalog.Plain() {
			catalog, err := w.storeAgain(ctx, w.sealed[i], base)
			if err != nil {
				return err
			}
			w.sealed[i].Catalog = catalog
		}
		base = w.sealed[i].Catalog
	}
	return nil
}

func (w *sealing) storeAgain(ctx context.Context, tag tags.Tag, base pagefile.Block) (catalog pagefile.Block, _ error) {
	place, err := w.source.LocateTag(ctx, tag)
	if err != nil {
		return catalog, err
	}
	db, err := w.source.Open(ctx, place)
	if err != nil {
		return catalog, err
	}
	defer db.Close()
	content := db.Snapshot()
	defer content.Release()
	file := pages.File{Size: content.Size(), Open: func() io.Reader { return content.Reader(ctx) }}
	err = w.build(ctx, func(b *pagefile.Builder) (err error) {
		catalog, err = w.Cache.KeepImage(ctx, w.Name, w.Head, b, base, pagefile.OnTag, file, io.Discard)
		return err
	})
	return catalog, err
}
