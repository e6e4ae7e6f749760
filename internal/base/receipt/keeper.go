package receipt

import (
	"context"
	"io"
)

// A Keeper bounds the memory that any number of books take for their saved receipts.
type Keeper interface {
	// Borrow waits until so many bytes may be read into memory for a moment.
	Borrow(ctx context.Context, bytes int) (giveBack func(), _ error)
	// Keep takes over a table, for as long as the result is referred to.
	Keep(table []byte) Kept
}

// Kept is where a table is. If a read fails, the table is made again from its book's source.
type Kept interface {
	io.ReaderAt
	// InMemory returns all of it, or nil if it has to be read.
	InMemory() []byte
}

// unbounded keeps every table in memory.
type unbounded struct{}

func (unbounded) Borrow(context.Context, int) (func(), error) { return func() {}, nil }
func (unbounded) Keep([]byte) Kept                            { return nil }

// KeepWith must come before the book's first use. Without it, the book's memory is bounded only by its quota.
func (b *Book) KeepWith(k Keeper) { b.keeper = k }
