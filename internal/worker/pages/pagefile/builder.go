package pagefile

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"paddock/internal/base/buffer"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/admit"
)

const (
	fileFormat = 2
	// fileTarget is the size at which a file is closed and the next begins.
	fileTarget = 16 << 20
	// BlockSize is how many bytes [Builder.Add] puts in one block.
	BlockSize = 1 << 20
	// sharedLog is the largest span that shares a file with pages. A file stays for as long as any
	// page in it is live, and would keep a longer span far beyond the retention.
	sharedLog = 256 << 10
	// uploads is how many files of one builder travel at once.
	uploads = 3
	// A builder's buffers need a claim on memory beyond freeBuffers, and go without if none comes within bufferPatience.
	freeBuffers    = 2 << 20
	bufferPatience = time.Minute
)

var fileBuffers bufferPool

// A Builder writes one catalog and all that is new in it: usually one file, holding the log, the
// sections, the pages and the catalog, in that order. If it fails or is abandoned, nothing names
// its files, and a sweep removes them.
type Builder struct {
	// Cache says whether what is written goes into the disk cache too.
	Cache bool
	// Tight spends several times the CPU on pages and the log, for about a third fewer bytes.
	Tight bool
	// Renew, if set, hears of a lease number that storage has refused, and says whether there is now a later one to write under.
	Renew func(context.Context, lease.Number) bool
	// NamedAfter, if set, is the lease in its files' names. A deleted tenant's files are told from a namesake's by that.
	NamedAfter lease.Number

	files   *Files
	key     *crypt.Key
	lease   func() lease.Number
	ctx     context.Context
	uploads *errgroup.Group
	stream  stream

	buffered atomic.Int64 // in large buffers, being written or on their way
	memory   *admit.Claim
}

// A stream is a run of files, of which one at a time is being written.
type stream struct {
	builder *Builder
	file    FileID
	buf     *[]byte // nil between files
	logEnd  uint32  // in this file
	counted int     // of buf, in the builder's buffered
	packed  []byte  // what is about to be encrypted
}

// NewBuilder starts a catalog. current returns the lease number, which may rise meanwhile. The caller closes it.
func (f *Files) NewBuilder(ctx context.Context, current func() lease.Number) *Builder {
	b := &Builder{files: f, key: f.Key(), lease: current}
	b.stream.builder = b
	b.uploads, b.ctx = errgroup.WithContext(ctx)
	b.uploads.SetLimit(uploads)
	return b
}

// reserve waits until the builder may have so many more bytes of buffers.
func (b *Builder) reserve(more int) {
	bytes := b.buffered.Add(int64(more))
	if bytes <= freeBuffers {
		return
	}
	if b.memory == nil {
		b.memory = b.files.store.building.Claim(b.files.own.Name)
	}
	_ = b.memory.Await(bytes, bufferPatience, b.ctx.Err) // if its context has ended, it soon stops
}

// Close gives up the builder's claim on memory, whether it has finished or not.
func (b *Builder) Close() { b.memory.Release() }

func (s *stream) full() bool { return s.buf != nil && len(*s.buf) >= fileTarget }

// write adds what encode makes of data to the current file, however full that is, or to a new one if there is none.
// That takes at most the given room.
func (s *stream) write(data []byte, encode codec, most int) extent {
	if s.buf == nil {
		s.file = FileID{Lease: cmp.Or(s.builder.NamedAfter, s.builder.lease()), Seq: s.builder.files.store.nextSeq()}
		if s.builder.key != nil {
			s.file.Seq += encryptedSeq
		}
		s.buf, s.logEnd = fileBuffers.get(0), 0
		*s.buf = append(*s.buf, fileFormat)
	}
	start := len(*s.buf)
	if cap(*s.buf)-start < most {
		size := 2 * start
		if size > fileTarget/4 { // it will most likely fill up
			size = max(start, fileTarget)
		}
		old := *s.buf
		s.builder.reserve(size + most - s.counted)
		s.counted = size + most
		*s.buf = buffer.Append(buffer.Take(size+most), old)
		buffer.Release(old)
	}
	*s.buf = encode(*s.buf, data)
	if len(*s.buf)/buffer.Piece != start/buffer.Piece {
		runtime.Gosched() // a large file takes tens of milliseconds
	}
	return extent{uint32(start), uint32(len(*s.buf))}
}

// piece writes part of a page or of a node.
func (s *stream) piece(data []byte, compress codec) extent {
	key := s.builder.key
	if key == nil {
		return s.write(data, compress, maxEncoded(len(data)))
	}
	s.packed = compress(slices.Grow(s.packed[:0], maxEncoded(len(data))), data)
	return s.write(s.packed, func(dst, packed []byte) []byte { return key.Encrypt(dst, packed, nil) }, len(s.packed)+crypt.Overhead)
}

// envelope writes an encrypted block.
func (s *stream) envelope(data, outline []byte, compress codec) extent {
	s.packed = slices.Grow(s.packed[:0], maxEncoded(len(outline))+maxEncoded(len(data)))
	if len(outline) > 0 {
		s.packed = compress(s.packed, outline)
	}
	n := len(s.packed)
	s.packed = compress(s.packed, data)
	enclose := func(dst, packed []byte) []byte { return s.builder.key.Enclose(dst, packed[:n], packed[n:]) }
	return s.write(s.packed, enclose, len(s.packed)+binary.MaxVarintLen32+crypt.Overhead)
}

// block leaves the outline out unless the tenant is encrypted. Then it is all that stays in the clear.
func (s *stream) block(data, outline []byte, compress codec) Block {
	var at extent
	if s.builder.key == nil {
		at = s.write(data, compress, maxEncoded(len(data)))
	} else {
		at = s.envelope(data, outline, compress)
	}
	return Block{s.file, at, xxh3.Hash((*s.buf)[at.start:at.end])}
}

// flush starts to upload the current file, if there is one.
func (s *stream) flush() {
	if s.buf == nil {
		return
	}
	b, f, id, buf, logEnd, counted := s.builder, s.builder.files, s.file, s.buf, s.logEnd, s.counted
	s.buf, s.counted = nil, 0
	defer Waiting(b.ctx)()
	b.uploads.Go(func() error {
		defer b.buffered.Add(-int64(counted))
		if err := b.put(id, *buf); err != nil {
			return fmt.Errorf("%w: write file %s of %s: %w", ErrUnavailable, id, f.own.Name, err)
		}
		f.store.storedBytes.Add(float64(len(*buf)))
		if b.Cache && int(logEnd) < len(*buf) {
			f.store.disk.write(f.key(id), chunkStart(logEnd), (*buf)[chunkStart(logEnd):])
		}
		if cap(*buf) > buffer.Piece {
			buffer.Release(*buf)
		} else {
			fileBuffers.put(buf)
		}
		return nil
	})
}

func (b *Builder) put(id FileID, content []byte) error {
	if b.files.own.Encrypted && b.key == nil {
		return crypt.ErrNoKey
	}
	for {
		n := b.lease()
		err := b.files.store.storage.PutFile(b.ctx, b.files.own.Name, n, id.String(), content)
		if !errors.Is(err, storage.ErrStale) || b.Renew == nil || !b.Renew(b.ctx, n) {
			return err
		}
	}
}

func (b *Builder) codec() codec {
	if b.Tight {
		return tight
	}
	return quick
}

// Encrypts says whether the builder has a key, and so needs outlines.
func (b *Builder) Encrypts() bool { return b.key != nil }

func (b *Builder) block(data, outline []byte, compress codec) Block {
	if b.stream.full() {
		b.stream.flush()
	}
	return b.stream.block(data, outline, compress)
}

// AddLog stores one piece of a span. All pieces come first, and then [Builder.EndLog].
func (b *Builder) AddLog(piece, outline []byte) Block {
	k := b.block(piece, outline, b.codec())
	b.stream.logEnd = k.at.end
	return k
}

// EndLog ends the span.
func (b *Builder) EndLog() {
	if b.stream.logEnd > sharedLog {
		b.stream.flush()
	}
}

// Add stores data of any length.
func (b *Builder) Add(data []byte) []Block {
	var blocks []Block
	for piece := range slices.Chunk(data, BlockSize) {
		blocks = append(blocks, b.block(piece, nil, quick))
	}
	return blocks
}

// Finish stores the catalog and waits until every file is durable. preload is for the [Manifest].
func (b *Builder) Finish(c Catalog) (catalog Block, preload uint32, err error) {
	var outline []byte
	if b.Encrypts() {
		outline = c.outline().bytes()
	}
	catalog, err = b.finish(c.bytes(), outline, quick)
	return catalog, b.stream.logEnd, err
}

func (b *Builder) finish(data, outline []byte, compress codec) (Block, error) {
	last := b.block(data, outline, compress)
	b.stream.flush()
	defer Waiting(b.ctx)()
	defer b.Close()
	return last, b.uploads.Wait()
}
