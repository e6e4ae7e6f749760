package stash

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
)

var now = receipt.Time{Wall: 1_800_000_000_000, Passed: 1_800_000_000_000}

func nth(n int) receipt.Key { return receipt.ClientKey(receipt.Plain, fmt.Sprint(n), now.Wall) }

// saved is the sections of a book with so many keys.
type saved struct {
	sections map[string][]byte
	keys     int
}

func (s *saved) read(_ context.Context, name string) ([]byte, error) {
	return append([]byte(nil), s.sections[name]...), nil
}

func save(t *testing.T, checkpoints, each int, keeper receipt.Keeper) (*saved, *receipt.Book) {
	s := &saved{sections: map[string][]byte{}}
	book := receipt.NewBook(s.read)
	book.KeepWith(keeper)
	for range checkpoints {
		for range each {
			book.Add(lease.TXID(s.keys+1), receipt.New(nth(s.keys), receipt.Print{}, fmt.Append(nil, s.keys), nil), now)
			s.keys++
		}
		saving, err := book.Save(t.Context(), lease.TXID(s.keys), now)
		if err != nil {
			t.Fatal(err)
		}
		maps.Copy(s.sections, saving.Sections)
		saving.Done()
	}
	return s, book
}

func (s *saved) open(t *testing.T, keeper receipt.Keeper) *receipt.Book {
	book, err := receipt.OpenBook(t.Context(), s.read)
	if err != nil {
		t.Fatal(err)
	}
	book.KeepWith(keeper)
	return book
}

// check looks for some of the keys that were saved, and for as many that weren't.
func (s *saved) check(t *testing.T, book *receipt.Book, some int) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, uint64(some)))
	for range 2 * some {
		n := random.IntN(2 * s.keys)
		r, found, err := book.Find(t.Context(), nth(n), now)
		if answer, _ := r.Answer(receipt.Print{}); err != nil || found != (n < s.keys) || found && string(answer) != fmt.Sprint(n) {
			t.Fatalf("key %d of %d: found is %v, with %q and %v", n, s.keys, found, answer, err)
		}
	}
}

func heap() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools of buffers
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestTheIndexesOfManyTenantsStayWithinTheirMemory(t *testing.T) {
	const memory, tenants = 4 << 20, 50
	stash := New(t.TempDir(), memory)
	s, _ := save(t, 10, 20_000, stash.For("first"))
	before := heap()
	var books []*receipt.Book
	for i := range tenants {
		books = append(books, s.open(t, stash.For(fmt.Sprint(i))))
		s.check(t, books[i], 3)
	}
	if grown := heap() - before; grown > 2*memory {
		t.Errorf("%d tenants of %d keys take %d bytes, where %d were allowed", tenants, s.keys, grown, memory)
	}
	runtime.KeepAlive(books)
	runtime.KeepAlive(s)

	for deadline := time.Now().Add(time.Minute); stash.Memory.Used() > 0 || stash.file.size() > 0; time.Sleep(10 * time.Millisecond) {
		if runtime.GC(); time.Now().After(deadline) {
			t.Fatalf("with no book left, %d bytes of memory and %d slots are in use", stash.Memory.Used(), stash.file.size())
		}
	}
}

func (f *file) size() uint32 {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.slots
}

func TestEveryKeyIsFoundWhateverTheDiskDoes(t *testing.T) {
	for name, harm := range map[string]func(*Stash){
		"nothing": func(*Stash) {},
		"it loses the file": func(s *Stash) {
			_ = s.file.temp.Close()
		},
		"it takes no new one either": func(s *Stash) {
			_ = s.file.temp.Close()
			s.dir = filepath.Join(os.DevNull, "dir")
		},
	} {
		t.Run(name, func(t *testing.T) {
			stash := New(t.TempDir(), 1)
			s, book := save(t, 40, 1500, stash.For("a"))
			runtime.GC() // the slots of merged tables go to new ones
			other := s.open(t, stash.For("b"))
			s.check(t, other, 20)
			harm(stash)
			s.check(t, book, 100)
			s.check(t, other, 100)
		})
	}
}
