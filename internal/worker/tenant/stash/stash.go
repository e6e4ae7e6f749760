// Package stash holds the indexes of a worker's saved receipts: in memory while their tenant has a share of
// that, and else on the local disk. An index can be made again from storage, so the disk may refuse or lose it.
package stash

import (
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"paddock/internal/base/receipt"
	"paddock/internal/worker/admit"
)

const (
	// freeTable is the size up to which a table counts as part of its open tenant.
	freeTable = 256
	// freeLoan is the size up to which a read counts as part of its request, so that it waits behind no large one.
	freeLoan = 64 << 10
)

// A Stash is shared by a worker's tenants. It is safe for concurrent use.
type Stash struct {
	// Memory has the tables that aren't on the disk.
	Memory *admit.Pool

	dir      string
	loans    *semaphore.Weighted
	lendable int64

	mu   sync.Mutex
	file *file // nil until a table needs one
}

// New returns a stash that keeps so many bytes in memory, and lends as many again. Its file is in dir.
func New(dir string, memory int64) *Stash {
	return &Stash{Memory: admit.NewPool("writer's memory for the index of keys", memory), dir: dir, loans: semaphore.NewWeighted(memory), lendable: memory}
}

// For returns one tenant's way to the stash.
func (s *Stash) For(tenant string) receipt.Keeper { return keeper{s, tenant} }

type keeper struct {
	*Stash
	tenant string
}

func (k keeper) Borrow(ctx context.Context, bytes int) (func(), error) {
	if bytes <= freeLoan {
		return func() {}, nil
	}
	loan := min(int64(bytes), k.lendable)
	return func() { k.loans.Release(loan) }, k.loans.Acquire(ctx, loan)
}

// Keep leaves it to the garbage collector to say when a table is no longer needed, since searches go on with
// tables that a checkpoint has replaced.
func (k keeper) Keep(table []byte) receipt.Kept {
	if len(table) <= freeTable {
		return nil
	}
	if claim := k.Memory.Claim(k.tenant); claim.Share(int64(cap(table))) == nil {
		kept := &inMemory{*bytes.NewReader(table), table}
		runtime.AddCleanup(kept, (*admit.Claim).Release, claim)
		return kept
	}
	f, err := k.soundFile()
	if err != nil {
		return lost{}
	}
	slots, err := f.write(table)
	if err != nil {
		return lost{}
	}
	kept := &onDisk{f, slots}
	runtime.AddCleanup(kept, func(slots []uint32) { go f.free(slots) }, slots) // a cleanup must not wait for a disk
	return kept
}

// soundFile replaces a file that has failed. The tables in that are made again as they are needed.
func (s *Stash) soundFile() (_ *file, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil && s.file.temp.Err() != nil {
		s.file.close()
		s.file = nil
	}
	if s.file == nil {
		s.file, err = createFile(s.dir)
	}
	return s.file, err
}

type inMemory struct {
	bytes.Reader
	table []byte
}

func (m *inMemory) InMemory() []byte { return m.table }

type onDisk struct {
	file  *file
	slots []uint32
}

func (*onDisk) InMemory() []byte { return nil }

func (d *onDisk) ReadAt(p []byte, offset int64) (int, error) {
	defer runtime.KeepAlive(d) // or its slots could pass to another table
	if offset+int64(len(p)) > int64(len(d.slots))*slotSize {
		return 0, io.ErrUnexpectedEOF
	}
	if err := d.file.read(d.slots, p, offset); err != nil {
		return 0, err
	}
	return len(p), nil
}

// lost stands for a table that there was no room for.
type lost struct{}

var errLost = errors.New("neither memory nor the disk had room for the table")

func (lost) InMemory() []byte                  { return nil }
func (lost) ReadAt([]byte, int64) (int, error) { return 0, errLost }
