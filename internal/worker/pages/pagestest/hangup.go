package pagestest

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"paddock/internal/storage"
)

// A HangUp is a storage whose reads of files can end as those of an HTTP client do whose connection was closed.
type HangUp struct {
	storage.Storage
	On atomic.Bool
}

// ReadFile implements [storage.Storage].
func (s *HangUp) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	if s.On.Load() {
		return fmt.Errorf("get %s: %w", file, io.EOF)
	}
	return s.Storage.ReadFile(ctx, name, file, offset, dst, parts...)
}
