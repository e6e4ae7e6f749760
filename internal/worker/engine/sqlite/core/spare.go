package core

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Each change of a schema takes a new connection, as every tenant does that wakes a migration behind. To map its memory, fault it
// in and unmap it costs more than the change, and interrupts the process's other threads. So a few small memories are wiped and kept.

const maxSpareBytes = heapAt + 8*wasmPage

// spares are all zeros. The length of each is how much of it is accessible.
var spares = make(chan []byte, 8)

func reserve() ([]byte, error) {
	select {
	case spare := <-spares:
		return spare, nil
	default:
	}
	reserved, err := unix.Mmap(-1, 0, reach, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving memory for SQLite: %w", err)
	}
	return reserved[:0], nil
}

// spare says whether it has kept the memory, of which nothing beyond the length may be accessible.
func spare(memory []byte) bool {
	const usedStack = heapAt - wasmPage // the rest is rarely touched, and clearing would touch it
	if len(memory) < heapAt || len(memory) > maxSpareBytes || len(spares) == cap(spares) || unix.Madvise(memory[stackAt:usedStack], unix.MADV_DONTNEED) != nil {
		return false
	}
	clear(memory[:stackAt])
	clear(memory[usedStack:])
	select {
	case spares <- memory:
		return true
	default:
		return false
	}
}
