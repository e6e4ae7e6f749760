package fsutil

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"paddock/internal/base/room"
)

const (
	tempBlock = 4 << 10   // bytes under one checksum
	tempRead  = 256 << 10 // bytes that are read and checked at a time
)

// ErrTempFile means that a temporary file couldn't be written, or didn't give back what was written.
var ErrTempFile = errors.New("a temporary file on this node's disk has failed")

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	zeroBlock   [tempBlock]byte
	tempBuffers = sync.Pool{New: func() any { return new([tempRead]byte) }}
)

// A TempFile gives back what was written to it, or [ErrTempFile]. Its size and a checksum for each block stay in
// memory, which takes a thousandth of that size. It has no name, so it ends with its descriptor.
// Reads may run side by side, but not beside a change. No call waits for a worker's disk once that is found to hang.
type TempFile struct {
	file   *os.File
	claim  room.Claim
	size   int64
	sums   []uint32 // the last covers only the bytes before size
	failed atomic.Pointer[error]
}

// CreateTemp returns an empty file on the disk of dir, which it creates if need be.
func CreateTemp(dir, prefix string) (*TempFile, error) {
	if err := room.Local().Fits(0); err != nil {
		return nil, err
	}
	f := new(TempFile)
	if err := room.Local().Await(func() error { return f.create(dir, prefix) }); err != nil {
		return nil, err // a file that comes too late is closed by the collector
	}
	return f, nil
}

func (f *TempFile) create(dir, prefix string) (err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if f.file, err = os.CreateTemp(dir, prefix); err != nil {
		return err
	}
	if err := os.Remove(f.file.Name()); err != nil {
		return errors.Join(err, f.file.Close())
	}
	return nil
}

// Close frees the file's room.
func (f *TempFile) Close() error {
	defer f.claim.Release()
	return room.Local().Await(f.file.Close)
}

// Err returns the file's first failure. Every call after that fails too.
func (f *TempFile) Err() error {
	if err := f.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// fail hides the cause's identity, so that a file that was cut short doesn't pass for one at its end.
// It leaves out the path, since tenants see the error.
func (f *TempFile) fail(cause error) error {
	if onPath, is := errors.AsType[*os.PathError](cause); is {
		cause = fmt.Errorf("%s: %w", onPath.Op, onPath.Err)
	}
	if cause != nil {
		f.failed.CompareAndSwap(nil, new(fmt.Errorf("%w: %s", ErrTempFile, cause.Error())))
	}
	return f.Err()
}

// ReadAt implements [io.ReaderAt].
func (f *TempFile) ReadAt(p []byte, off int64) (n int, _ error) {
	buffer := tempBuffers.Get().(*[tempRead]byte)
	defer func() {
		if f.Err() == nil { // or a read that hangs may yet fill it
			tempBuffers.Put(buffer)
		}
	}()
	for end := min(off+int64(len(p)), f.size); off < end && f.Err() == nil; {
		first := off - off%tempBlock
		blocks := buffer[:min(end+tempBlock-1-(end-1)%tempBlock, f.size, first+tempRead)-first]
		if f.fail(f.readBlocks(blocks, first)) == nil {
			step := copy(p[n:], blocks[off-first:])
			n, off = n+step, off+int64(step)
		}
	}
	if err := f.Err(); err != nil || n == len(p) {
		return n, err
	}
	return n, io.EOF
}

func callOf(transfer func([]byte, int64) (int, error), p []byte, at int64) func() error {
	return func() error {
		_, err := transfer(p, at)
		return err
	}
}

// readCached fills p, if the kernel can without the disk. That spares a page the hand-over to another
// goroutine, which takes many times as long from one that is tied to its thread.
func (f *TempFile) readCached(p []byte, at int64) (filled bool) {
	WhileOpen(f.file, func(fd uintptr) {
		n, _ := unix.Preadv2(int(fd), [][]byte{p}, at, unix.RWF_NOWAIT) // no raw call, since noting the time may wait
		filled = n == len(p)
	})
	return filled
}

func (f *TempFile) readBlocks(blocks []byte, at int64) error {
	if !f.readCached(blocks, at) {
		if err := room.Local().AwaitRead(callOf(f.file.ReadAt, blocks, at)); err != nil {
			return fmt.Errorf("read at offset %d: %w", at, err)
		}
	}
	for block := range slices.Chunk(blocks, tempBlock) {
		if crc32.Checksum(block, castagnoli) != f.sums[at/tempBlock] {
			return fmt.Errorf("it fails its checksum at offset %d", at)
		}
		at += tempBlock
	}
	return nil
}

// Write adds to the file's end.
func (f *TempFile) Write(p []byte) (int, error) { return f.WriteAt(p, f.size) }

// WriteAt implements [io.WriterAt].
func (f *TempFile) WriteAt(p []byte, off int64) (int, error) {
	if off > f.size {
		_ = f.Truncate(off) // its failure stays
	}
	_ = f.fail(f.claim.Resize(max(f.size, off+int64(len(p))))) // and so does this one
	for rest, at := p, off; len(rest) > 0 && f.Err() == nil; {
		part := rest[:min(int64(len(rest)), tempBlock-at%tempBlock)]
		f.sum(part, at)
		rest, at = rest[len(part):], at+int64(len(part))
	}
	if err := f.Err(); err != nil {
		return 0, err
	}
	if err := f.fail(room.Local().Await(callOf(f.file.WriteAt, p, off))); err != nil {
		return 0, err
	}
	return len(p), nil
}

// sum notes a write within one block, before it is made. What it leaves of the block is checked first,
// or the new checksum would vouch for damage.
func (f *TempFile) sum(part []byte, at int64) {
	i, within, end := at/tempBlock, at%tempBlock, at+int64(len(part))
	if i == int64(len(f.sums)) {
		f.sums = append(f.sums, 0)
	}
	switch {
	case at == f.size:
		f.sums[i] = crc32.Update(f.sums[i], castagnoli, part)
	case within == 0 && (len(part) == tempBlock || end >= f.size):
		f.sums[i] = crc32.Checksum(part, castagnoli)
	default:
		block := make([]byte, min(max(f.size, end)-i*tempBlock, tempBlock))
		_, _ = f.ReadAt(block, i*tempBlock) // its failure stays
		copy(block[within:], part)
		f.sums[i] = crc32.Checksum(block, castagnoli)
	}
	f.size = max(f.size, end)
}

// Truncate cuts the file, or adds zeros.
func (f *TempFile) Truncate(size int64) error {
	if err := f.claim.Resize(size); err != nil {
		return f.fail(err)
	}
	if size < f.size {
		last := make([]byte, size%tempBlock)
		_, _ = f.ReadAt(last, size-size%tempBlock) // its failure stays
		f.size, f.sums = size-size%tempBlock, f.sums[:size/tempBlock]
		if len(last) > 0 {
			f.sum(last, f.size)
		}
	}
	for f.size < size {
		f.sum(zeroBlock[:min(size-f.size, tempBlock-f.size%tempBlock)], f.size)
	}
	return f.fail(room.Local().Await(func() error { return f.file.Truncate(size) }))
}
