// Package quorumtest gives a quorum.Store a disk that tests can crash, empty and roll back.
package quorumtest

import (
	"iter"
	"maps"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A Table is a quorum.Table in memory that serves every name.
type Table struct {
	DiskFull     bool
	FullFor      int    // so many calls of Full find it full, whatever DiskFull says
	Stays        uint16 // of every name
	live, synced map[string]storage.State
}

// NewTable returns an empty disk.
func NewTable() *Table {
	return &Table{live: map[string]storage.State{}, synced: map[string]storage.State{}}
}

// Sync makes every Put so far durable.
func (t *Table) Sync() { maps.Copy(t.synced, t.live) }

// Durable returns what a power cut now would leave.
func (t *Table) Durable() *Table {
	return &Table{live: maps.Clone(t.synced), synced: maps.Clone(t.synced)}
}

// Get implements quorum.Table.
func (t *Table) Get(name string) storage.State { return t.live[name] }

// Put implements quorum.Table.
func (t *Table) Put(name string, _, next storage.State) { t.live[name] = next }

// Serves implements quorum.Table.
func (*Table) Serves(string) bool { return true }

// Stay implements quorum.Table.
func (t *Table) Stay(string) uint16 { return t.Stays }

// MapLease implements quorum.Table.
func (t *Table) MapLease() lease.Number { return t.live[storage.SlotMapName].Head.Lease }

// Full implements quorum.Table.
func (t *Table) Full() bool {
	if t.FullFor > 0 {
		t.FullFor--
		return true
	}
	return t.DiskFull
}

// Scan implements quorum.Table.
func (t *Table) Scan(after string) iter.Seq2[string, storage.State] {
	return func(yield func(string, storage.State) bool) {
		for _, name := range slices.Sorted(maps.Keys(t.live)) {
			if name > after && !yield(name, t.live[name]) {
				return
			}
		}
	}
}
