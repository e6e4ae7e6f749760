package stash

import (
	"slices"
	"sync"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/room"
)

// slotSize is the unit in which a temporary file checks what it reads.
const slotSize = 4 << 10

// A file holds tables, each in any of its slots.
type file struct {
	temp *fsutil.TempFile

	mu     sync.RWMutex
	slots  uint32
	unused []uint32
}

func createFile(dir string) (*file, error) {
	temp, err := fsutil.CreateTemp(dir, "keys-")
	if err != nil {
		return nil, err
	}
	return &file{temp: temp}, nil
}

func (f *file) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.temp.Close() // it has no name, so nothing is lost
}

// write returns the table's slots. It asks for room first, since a refusal in the midst would fail the whole file.
func (f *file) write(table []byte) ([]uint32, error) {
	if err := room.Local().Fits(int64(len(table)) + room.Step); err != nil {
		return nil, err
	}
	slots, whole := make([]uint32, 0, len(table)/slotSize+1), make([]byte, slotSize)
	for part := range slices.Chunk(table, slotSize) {
		copy(whole, part)
		slot, err := f.put(whole)
		if err != nil {
			return nil, err
		}
		slots = append(slots, slot)
	}
	return slots, nil
}

func (f *file) put(whole []byte) (slot uint32, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := len(f.unused) - 1; last >= 0 {
		slot, f.unused = f.unused[last], f.unused[:last]
	} else {
		slot = f.slots
		f.slots++
	}
	_, err = f.temp.WriteAt(whole, int64(slot)*slotSize)
	return slot, err
}

func (f *file) read(slots []uint32, p []byte, offset int64) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for len(p) > 0 {
		within := offset % slotSize
		n, err := f.temp.ReadAt(p[:min(int64(len(p)), slotSize-within)], int64(slots[offset/slotSize])*slotSize+within)
		if err != nil {
			return err
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// free gives the disk back once no table is left.
func (f *file) free(slots []uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unused = append(f.unused, slots...)
	if len(f.unused) == int(f.slots) && f.temp.Err() == nil && f.temp.Truncate(0) == nil {
		f.slots, f.unused = 0, nil
	}
}
