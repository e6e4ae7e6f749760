package backup

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"paddock/internal/worker/pages/pagefile"
)

// A file of up to smallFile is fetched whole, since a checkpoint's catalog, log and pages mostly share one.
const smallFile, smallFilesBytes = 1 << 20, 4 << 20

// smallFiles keeps those of one tenant that were last copied or read, by name.
type smallFiles struct {
	mu   sync.Mutex
	data *simplelru.LRU[string, []byte]
	room int
}

func newSmallFiles() *smallFiles {
	s := &smallFiles{room: smallFilesBytes}
	s.data, _ = simplelru.NewLRU(math.MaxInt, func(_ string, data []byte) { s.room += len(data) }) // only a size of 0 fails
	return s
}

func (s *smallFiles) offer(name string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.data.Remove(name); len(data) > smallFile {
		return
	}
	for s.room -= len(data); s.room < 0; {
		s.data.RemoveOldest()
	}
	s.data.Add(name, data)
}

func (s *smallFiles) get(name string) ([]byte, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.data.Get(name)
}

// A fileError says which of an entry's files couldn't be read from the place.
type fileError struct {
	error
	file string
}

func (e fileError) Unwrap() error { return e.error }

// reader reads the entry's files from the place, unless they are at hand.
func (e entry) reader(place Place, atHand *smallFiles) pagefile.ReadFunc {
	files := make(map[string]file, len(e.Files))
	for _, f := range e.Files {
		files[f.Name] = f
	}
	return func(ctx context.Context, id pagefile.FileID, offset int64, dst []byte) (err error) {
		name := id.String()
		f := files[name]
		if offset+int64(len(dst)) > f.Size {
			return e.lacks(name)
		}
		if f.Size > smallFile {
			if err := place.ReadAt(ctx, e.fileKey(f), offset, dst); err != nil {
				return fileError{fmt.Errorf("file %s of %s: %w", name, e.Name, err), name}
			}
			return nil
		}
		data, ok := atHand.get(name)
		if !ok {
			if data, err = e.readFile(ctx, place, f); err != nil {
				return fileError{err, name}
			}
			atHand.offer(name, data)
		}
		copy(dst, data[offset:])
		return nil
	}
}
