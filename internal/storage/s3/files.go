package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/aws/aws-sdk-go-v2/aws"

	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

func filesFolder(name string) string { return "files/" + name + "/" }

// admit is the fence for files. A writer that is superseded just after it may still add a file,
// which no head will name, or delete one that no later head can name (F4).
func (s *Storage) admit(ctx context.Context, name string, n lease.Number) error {
	state, err := s.Read(ctx, name)
	if err == nil && !state.Admits(n) {
		return storage.ErrStale
	}
	return err
}

// PutFile implements [storage.Storage].
func (s *Storage) PutFile(ctx context.Context, name string, n lease.Number, file string, data []byte) error {
	if err := storage.CheckFile(file, len(data)); err != nil {
		return err
	}
	if err := s.admit(ctx, name, n); err != nil {
		return err
	}
	_, err := s.put(ctx, filesFolder(name)+file, data, condition{})
	return err
}

// ReadFile implements [storage.Storage].
func (s *Storage) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, _ ...storage.Part) error {
	err := s.getRange(ctx, filesFolder(name)+file, offset, dst)
	if missing(err) {
		err = cmp.Or(s.confirm(ctx), storage.ErrNoFile)
	}
	if err != nil {
		return fmt.Errorf("reading file %s of %s: %w", file, name, err)
	}
	return nil
}

// ErrShort means that an object ends before the bytes that were asked for.
var ErrShort = errors.New("it ends too soon")

// getRange fills dst from an object.
func (s *Storage) getRange(ctx context.Context, key string, offset int64, dst []byte) error {
	if offset < 0 {
		return fmt.Errorf("it has nothing at offset %d", offset)
	}
	if len(dst) == 0 {
		return nil // HTTP has no empty range
	}
	read := func(ctx context.Context, into []byte) ([]byte, error) {
		data, _, err := s.get(ctx, key, aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(into))-1)), into)
		return data, err
	}
	var data []byte
	var err error
	if size := len(dst); size <= largestHedged {
		data, err = hedged(ctx, &s.reads, func(ctx context.Context) ([]byte, error) { return read(ctx, make([]byte, size)) })
	} else {
		data, err = read(ctx, dst)
	}
	if code(err) == "InvalidRange" {
		return fmt.Errorf("%w: it has nothing at offset %d", ErrShort, offset)
	} else if err != nil {
		return err
	}
	if len(data) != len(dst) {
		return fmt.Errorf("%w: it has %d bytes at offset %d, not %d", ErrShort, len(data), offset, len(dst))
	}
	copy(dst, data)
	return nil
}

// DeleteFiles implements [storage.Storage].
func (s *Storage) DeleteFiles(ctx context.Context, name string, n lease.Number, files []string) error {
	if err := s.admit(ctx, name, n); err != nil {
		return err
	}
	err := parallel.Times(ctx, readsAtOnce, len(files), func(ctx context.Context, i int) error {
		if err := storage.CheckFile(files[i], 0); err != nil {
			return err
		}
		return s.unlink(ctx, filesFolder(name)+files[i])
	})
	if err != nil {
		return err
	}
	return s.eraseDeleted(ctx, filesFolder(name)) // with any that an earlier call left
}

// ListFiles implements [storage.Storage].
func (s *Storage) ListFiles(ctx context.Context, name string, _ ...storage.FilesOption) (files []storage.File, _ error) {
	for page, err := range s.objects(ctx, filesFolder(name), "", 1000) {
		if err != nil {
			return nil, err
		}
		for _, o := range page {
			files = append(files, storage.File{Name: path.Base(aws.ToString(o.Key)), Size: aws.ToInt64(o.Size)})
		}
	}
	return files, nil
}
