package engine

import (
	"context"
	"errors"
	"io"
	"maps"

	"paddock/internal/worker/engine/sqlite"
)

// An overlay takes the writes of a concurrent transaction, above its snapshot. Nobody else ever sees
// them. Most stay empty, since SQLite writes only what outgrows its own cache.
type overlay struct {
	base     sqlite.Pages
	pages    map[int64][]byte // by offset; SQLite writes whole pages
	pageSize int64
	size     int64
}

// over empties the overlay, and puts it above base.
func (o *overlay) over(base sqlite.Pages) { *o = overlay{base: base, size: base.Size()} }

func (o *overlay) Size() int64 { return o.size }

func (o *overlay) PendingBytes() int64 { return int64(len(o.pages)) * o.pageSize }

// ReadAt reads within one page, as SQLite does.
func (o *overlay) ReadAt(ctx context.Context, p []byte, off int64) (int, error) {
	if off >= o.size {
		return 0, io.EOF
	}
	if len(o.pages) > 0 {
		within := off % o.pageSize
		if page := o.pages[off-within]; page != nil {
			return copy(p, page[within:]), nil
		}
	}
	return o.base.ReadAt(ctx, p, off)
}

var errPartialPage = errors.New("SQLite wrote a part of a page")

func (o *overlay) WriteAt(_ context.Context, p []byte, off int64) error {
	if o.pages == nil {
		o.pages, o.pageSize = map[int64][]byte{}, int64(len(p))
	}
	if int64(len(p)) != o.pageSize || off%o.pageSize != 0 {
		return errPartialPage
	}
	o.pages[off], o.size = append(o.pages[off][:0], p...), max(o.size, off+o.pageSize)
	return nil
}

func (o *overlay) Truncate(_ context.Context, size int64) error {
	maps.DeleteFunc(o.pages, func(off int64, _ []byte) bool { return off >= size })
	o.size = size
	return nil
}

func (o *overlay) Rollback() { o.over(o.base) }

// Commit must never be reached: the client would be told of a commit that nobody else can see.
func (*overlay) Commit() { panic("a concurrent transaction committed without the write turn") }
