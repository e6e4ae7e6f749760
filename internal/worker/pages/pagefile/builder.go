package pagefile

import (
	"context"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"paddock/internal/base/lease"
)

const (
	fileFormat = 1
	// fileTarget is the size at which a file is closed and the next begins.
	fileTarget = 16 << 20
	// BlockSize is how many bytes [Builder.Add] puts in one block.
	BlockSize = 1 << 20
	// sharedLog is the largest span that shares a file with pages. A file stays for as long as any
	// page in it is live, and would keep a longer span far beyond the retention.
	sharedLog = 256 << 10
	// uploads is how many files of one builder travel at once.
	uploads = 3
)

var fileBuffers bufferPool

// A Builder writes one catalog and all that is new in it: usually one file, holding the log, the
// sections, the pages and the catalog, in that order. If it fails or is abandoned, nothing names
// its files, and a sweep removes them.
type Builder struct {
	// Cache says whether what is written goes into the disk cache too.
	Cache bool

	files   *Files
	lease   func() lease.Number
	ctx     context.Context
	uploads *errgroup.Group

	file   FileID
	buf    *[]byte // nil between files
	logEnd uint32  // in this file
}

// NewBuilder starts a catalog. current returns the lease number, which may rise meanwhile.
func (f *Files) NewBuilder(ctx context.Context, current func() lease.Number) *Builder {
	b := &Builder{files: f, lease: current}
	b.uploads, b.ctx = errgroup.WithContext(ctx)
	b.uploads.SetLimit(uploads)
	return b
}

// reserve returns room for n more bytes at the end of the current file, or of a new one.
func (b *Builder) reserve(n int) []byte {
	if b.buf != nil && len(*b.buf) >= fileTarget {
		b.flush()
	}
	if b.buf == nil {
		b.file = FileID{Lease: b.lease(), Seq: b.files.store.lastSeq.Add(1)}
		b.buf, b.logEnd = fileBuffers.get(0), 0
		*b.buf = append(*b.buf, fileFormat)
	}
	if used := len(*b.buf); cap(*b.buf)-used < n {
		// Not append, which clears the new room in one go: a collection that begins meanwhile keeps
		// every other goroutine stopped until that ends.
		grown := make([]byte, used, min(2*used, fileTarget)+n)
		copy(grown, *b.buf)
		*b.buf = grown
	}
	return (*b.buf)[len(*b.buf):][:n]
}

// commit keeps the first n bytes of what reserve returned.
func (b *Builder) commit(n int) extent {
	start := len(*b.buf)
	*b.buf = (*b.buf)[:start+n]
	return extent{uint32(start), uint32(start + n)}
}

func (b *Builder) compress(data []byte) extent {
	return b.commit(len(s2.Encode(b.reserve(s2.MaxEncodedLen(len(data))), data)))
}

func (b *Builder) block(data []byte) Block {
	at := b.compress(data)
	return Block{b.file, at, xxh3.Hash((*b.buf)[at.start:at.end])}
}

// AddLog stores one piece of a span. All pieces come first, and then [Builder.EndLog].
func (b *Builder) AddLog(piece []byte) Block {
	k := b.block(piece)
	b.logEnd = k.at.end
	return k
}

// EndLog ends the span.
func (b *Builder) EndLog() {
	if b.logEnd > sharedLog {
		b.flush()
	}
}

// Add stores data of any length.
func (b *Builder) Add(data []byte) []Block {
	var blocks []Block
	for piece := range slices.Chunk(data, BlockSize) {
		blocks = append(blocks, b.block(piece))
	}
	return blocks
}

func (b *Builder) flush() {
	f, id, buf, logEnd := b.files, b.file, b.buf, b.logEnd
	b.buf = nil
	defer Waiting(b.ctx)()
	b.uploads.Go(func() error {
		if err := f.store.storage.PutFile(b.ctx, f.own.Name, b.lease(), id.String(), *buf); err != nil {
			return fmt.Errorf("%w: write file %s of %s: %w", ErrUnavailable, id, f.own.Name, err)
		}
		f.store.storedBytes.Add(float64(len(*buf)))
		if b.Cache && int(logEnd) < len(*buf) {
			f.store.disk.write(f.key(id), chunkStart(logEnd), (*buf)[chunkStart(logEnd):])
		}
		fileBuffers.put(buf)
		return nil
	})
}

// Finish stores the catalog and waits until every file is durable. preload is for the [Manifest].
func (b *Builder) Finish(c Catalog) (catalog Block, preload uint32, err error) {
	catalog = b.block(c.bytes())
	b.flush()
	defer Waiting(b.ctx)()
	return catalog, b.logEnd, b.uploads.Wait()
}
