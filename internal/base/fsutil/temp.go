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

	"paddock/internal/base/crypt"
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

// A TempFile gives back what was written to it, or [ErrTempFile]. It has no name, so it ends with its descriptor. It is
// encrypted after [crypt.EncryptScratch]. What it takes to read it stays in memory: three thousandths of its size.
// Reads may run side by side, but not beside a change. No call waits for a worker's disk once that is found to hang.
type TempFile struct {
	file   *os.File
	claim  room.Claim
	size   int64
	sums   []uint32        // of each block. The last covers only the bytes before size
	keys   []crypt.Scratch // likewise. The last has encrypted nothing beyond size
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
	defer f.recycle(buffer)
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

func (f *TempFile) recycle(buffer *[tempRead]byte) {
	if f.Err() == nil { // or a call that hangs may yet use it
		tempBuffers.Put(buffer)
	}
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
	for rest, at := blocks, at; len(rest) > 0; {
		key, n := f.keys[at/tempBlock], tempBlock
		for n < len(rest) && f.keys[(at+int64(n))/tempBlock] == key {
			n += tempBlock
		}
		n = min(n, len(rest))
		key.Apply(rest[:n], at)
		rest, at = rest[n:], at+int64(n)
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
		n := f.writeSome(rest[:min(len(rest), tempRead)], at)
		rest, at = rest[n:], at+int64(n)
	}
	if err := f.Err(); err != nil {
		return 0, err
	}
	return len(p), nil
}

// writeSome writes the start of p, and returns the length of that. A block in which any byte changes gets a new key.
func (f *TempFile) writeSome(p []byte, at int64) int {
	i, within, toEnd := at/tempBlock, at%tempBlock, at+int64(len(p)) >= f.size
	fresh := crypt.NewScratch()
	switch {
	case within == 0 && toEnd:
		f.store(p, at, fresh)
	case within == 0 && len(p) >= tempBlock:
		p = p[:len(p)-len(p)%tempBlock]
		f.store(p, at, fresh)
	case at == f.size && (f.keys[i] != 0 || fresh == 0):
		f.store(p, at, f.keys[i])
	default: // what stays of the block is checked first, or the new checksum would vouch for damage
		p = p[:min(int64(len(p)), tempBlock-within)]
		block := make([]byte, min(max(f.size, at+int64(len(p)))-i*tempBlock, tempBlock))
		_, _ = f.ReadAt(block, i*tempBlock) // its failure stays
		copy(block[within:], p)
		f.store(block, i*tempBlock, fresh)
	}
	return len(p)
}

// store writes up to tempRead bytes, which replace whole blocks or follow the file's end.
func (f *TempFile) store(p []byte, at int64, key crypt.Scratch) {
	if f.Err() != nil {
		return
	}
	f.note(p, at, key)
	if key != 0 {
		buffer := tempBuffers.Get().(*[tempRead]byte)
		defer f.recycle(buffer)
		p = buffer[:copy(buffer[:], p)]
		key.Apply(p, at)
	}
	_ = f.fail(room.Local().Await(callOf(f.file.WriteAt, p, at))) // it stays
}

// note is the part of store that is in memory.
func (f *TempFile) note(p []byte, at int64, key crypt.Scratch) {
	for len(p) > 0 {
		i, part := at/tempBlock, p[:min(int64(len(p)), tempBlock-at%tempBlock)]
		if i == int64(len(f.sums)) {
			f.sums, f.keys = append(f.sums, 0), append(f.keys, 0)
		} else if at%tempBlock == 0 {
			f.sums[i] = 0
		}
		f.sums[i], f.keys[i] = crc32.Update(f.sums[i], castagnoli, part), key
		p, at = p[len(part):], at+int64(len(part))
	}
	f.size = max(f.size, at)
}

// Truncate cuts the file, or adds zeros.
func (f *TempFile) Truncate(size int64) error {
	if err := f.claim.Resize(size); err != nil {
		return f.fail(err)
	}
	if size < f.size {
		last := make([]byte, size%tempBlock)
		_, _ = f.ReadAt(last, size-size%tempBlock) // its failure stays
		f.size, f.sums, f.keys = size-size%tempBlock, f.sums[:size/tempBlock], f.keys[:size/tempBlock]
		if len(last) > 0 {
			f.store(last, f.size, crypt.NewScratch())
		}
	}
	for f.size < size && f.Err() == nil {
		if zeros := zeroBlock[:min(size-f.size, tempBlock-f.size%tempBlock)]; f.size%tempBlock == 0 {
			f.note(zeros, f.size, 0) // a hole
		} else {
			f.writeSome(zeros, f.size)
		}
	}
	return f.fail(room.Local().Await(func() error { return f.file.Truncate(size) }))
}
