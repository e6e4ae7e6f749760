package pages

import (
	"bufio"
	"context"
	"io"
	"math"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// This file stores the images of tags.

const keepBuffer = 256 << 10

// A File is a database's bytes, which can be read more than once.
type File struct {
	Size int64
	Open func() io.Reader
}

// KeepImage stores a file as an image that is built on the catalog base, and returns the new catalog. It stores only what
// differs, and for a tag with the very same bytes nothing. seen gets all of the file, once. The builder is for the head's tenant.
func (c *Cache) KeepImage(ctx context.Context, name string, head lease.Head, b *pagefile.Builder, base pagefile.Block, on pagefile.Keep, file File, seen io.Writer) (pagefile.Block, error) {
	files, m, err := c.Files(name, head)
	if err != nil {
		return pagefile.Block{}, err
	}
	db, err := c.openFiles(ctx, Source{Name: name, Head: head}, files, m.At(pagefile.Link{Catalog: base}))
	if err != nil {
		return pagefile.Block{}, err
	}
	defer db.Close()
	old := db.Snapshot()
	defer old.Release()
	changed, err := differing(newPageReader(old.Reader(ctx), old.Size()), newPageReader(io.TeeReader(file.Open(), seen), file.Size))
	if err != nil || len(changed) == 0 && file.Size == old.Size() && on == pagefile.OnTag {
		return base, err
	}
	image, err := b.Rewrite(old.base.image, pagefile.Edit{Size: file.Size, Changed: changed, Read: newPageReader(file.Open(), file.Size).read, Patch: true, Keep: on})
	if err != nil {
		return pagefile.Block{}, err
	}
	catalog, _, err := b.Finish(pagefile.Catalog{Image: image})
	return catalog, err
}

// differing compares bytes, since two pages can be made to have the same hash.
func differing(old, next *pageReader) (numbers []uint32, _ error) {
	var was, is page
	for number := range pagefile.Count(next.size) {
		if err := next.read(number, &is); err != nil {
			return nil, err
		}
		existed := number < pagefile.Count(old.size)
		if existed {
			if err := old.read(number, &was); err != nil {
				return nil, err
			}
		}
		if !existed || was != is {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

// A pageReader takes pages from a stream, in ascending order.
type pageReader struct {
	from     *bufio.Reader
	at, size int64
}

func newPageReader(from io.Reader, size int64) *pageReader {
	return &pageReader{from: bufio.NewReaderSize(from, int(min(size, keepBuffer))), size: size}
}

func (r *pageReader) read(number uint32, dst *page) error {
	start := int64(number) * PageSize
	for r.at < start {
		skipped, err := r.from.Discard(int(min(start-r.at, math.MaxInt32)))
		if r.at += int64(skipped); err != nil {
			return err
		}
	}
	length := min(r.size-start, PageSize)
	clear(dst[length:])
	_, err := io.ReadFull(r.from, dst[:length])
	r.at += length
	return err
}

// SetTags puts tags into the next checkpoint's manifest, and all later ones.
func (db *DB) SetTags(ctx context.Context, tags pagefile.Tags) error {
	if err := db.archive.acquire(ctx); err != nil {
		return err
	}
	defer db.archive.release()
	db.archive.manifest.Tags = tags
	return nil
}
