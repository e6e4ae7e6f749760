package sqlitefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
)

// A Checker has SQLite check the integrity of a file.
type Checker func(ctx context.Context, file io.ReaderAt, size int64) error

// A File is a database that was received. It lies in an unnamed temporary file.
type File struct {
	*fsutil.TempFile
	Size int64
	// MayBeReplica is [Header.MayBeReplica] of the file as it came.
	MayBeReplica bool
}

// Receive copies a database from body into dir, in bounded memory, and checks that it is whole. A bad
// header is refused before the rest is read. The caller closes the file.
// It is marked with floatDigits, or if that is 0, with the dialect that its header tells.
func Receive(body io.Reader, maxBytes int64, floatDigits int, dir string) (*File, error) {
	header, err := readHeader(body, maxBytes)
	if err != nil {
		return nil, err
	}
	f := &File{MayBeReplica: header.MayBeReplica()}
	header.leaveWAL()
	header.mark(header.arriving(floatDigits))
	if err = fault.Disk(fault.Write); err == nil {
		f.TempFile, err = fsutil.CreateTemp(dir, "upload-")
	}
	if err != nil {
		return nil, fmt.Errorf("make room for the upload: %w", err)
	}
	if err := f.fill(header, body, maxBytes); err != nil {
		_ = f.Close() // nothing in it matters
		return nil, err
	}
	return f, nil
}

// Check says whether the file's content is sound.
func (f *File) Check(ctx context.Context, check Checker) error {
	if err := check(ctx, f, f.Size); err != nil && ctx.Err() == nil {
		return f.Blame(err)
	}
	return cmp.Or(f.Err(), ctx.Err())
}

// Blame takes an error that came of using the file for a fault in its content, unless this worker's disk has failed,
// or the worker has refused the work.
func (f *File) Blame(err error) error {
	if api.CodeOf(err) == "" {
		err = fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return cmp.Or(f.Err(), err)
}

func readHeader(body io.Reader, maxBytes int64) (*Header, error) {
	var h Header
	n, err := io.ReadFull(body, h[:])
	if err == io.EOF {
		return nil, invalid("the file is empty")
	}
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("receive the file: %w", err)
	}
	if err := h.check(n); err != nil {
		return nil, err
	}
	if h.size() > maxBytes {
		return nil, tooLarge(maxBytes)
	}
	return &h, nil
}

func tooLarge(maxBytes int64) error {
	return fmt.Errorf("%w: the limit on a database's size is %d bytes", ErrTooLarge, maxBytes)
}

func (f *File) fill(h *Header, body io.Reader, maxBytes int64) error {
	if _, err := f.Write(h[:]); err != nil {
		return fmt.Errorf("receive the file: %w", err)
	}
	n, err := io.CopyBuffer(f, io.LimitReader(body, maxBytes), make([]byte, 256<<10))
	f.Size = n + int64(len(h))
	switch {
	case err != nil:
		return brokenUpload(err, f.Size)
	case f.Size > maxBytes:
		return tooLarge(maxBytes)
	case f.Size < h.size():
		return invalid("it has %d bytes, but its header says %d; copy it again, with sqlite3's .backup if it is in use", f.Size, h.size())
	case h.size() > 0:
		f.Size = h.size() // SQLite ignores what follows, such as room that it had reserved
	case f.Size%h.pageSize() != 0:
		return invalid("its %d bytes are not a whole number of %d-byte pages; copy it again", f.Size, h.pageSize())
	}
	return nil
}
