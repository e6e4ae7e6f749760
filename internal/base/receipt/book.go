package receipt

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// How long receipts are kept at least. A made key's goes sooner if its origin is done with it.
const (
	KeepMade    = time.Minute
	KeepStamped = 10 * time.Minute
	KeepPlain   = 24 * time.Hour
)

// MaxSkew is how wrong the agreed time may be before a receipt can go early.
// Even then no request applies twice, unless it has a plain key or a new stamp.
const MaxSkew = 3 * time.Hour

// One tenant's quota. Past it, new keys of the class that is over are refused.
const (
	MaxPlainKeys  = 50_000_000 // a day of 500 a second, and some slack; each takes 4.25 bytes of index
	MaxClassBytes = 8 << 30
)

// ErrQuota means that the tenant has as many receipts as it may have.
var ErrQuota = fmt.Errorf("the tenant is at its limit of %d unstamped idempotency keys in %v, or of %d bytes of stored answers",
	MaxPlainKeys, KeepPlain, MaxClassBytes)

// An ExpiredError means that the key's receipt, if it ever had one, may have been forgotten (E5).
type ExpiredError struct {
	Clock int64 // a stamp that a new key could have now
}

func (*ExpiredError) Error() string {
	return "this key's stamp is outside the time for which the tenant remembers keys, so an earlier send may have been applied"
}

// A Time is a reading of a tenant's clocks, in milliseconds.
type Time struct {
	// Open is monotonic, and counts from when the Book was opened. A Book adds the counts of its
	// predecessors, so it knows for how long it has surely held a receipt.
	Open int64
	// Wall is Unix time, as well as it is known. It alone sees the time that a tenant was cold.
	Wall int64
	// Passed is a Unix time that has come by more than one machine's clock. Nothing is forgotten on
	// Wall's word alone. Passed is 0 while no other machine vouches for Wall.
	Passed int64
}

// A date is when a receipt was taken in. Its wall is 0 if only one clock could have told.
type date struct{ open, wall int64 }

func (t Time) date() date {
	if t.Passed == 0 {
		return date{open: t.Open}
	}
	return date{t.Open, t.Wall}
}

// later returns a date that is outlived only when both are.
func (d date) later(other date) date {
	if d.wall == 0 || other.wall == 0 {
		return date{open: max(d.open, other.open)}
	}
	return date{max(d.open, other.open), max(d.wall, other.wall)}
}

// end returns the Unix time by which keep has surely gone by since the date, or 0 if only the time spent open can tell.
func (d date) end(keep time.Duration) int64 {
	if d.wall == 0 {
		return 0
	}
	return d.wall + (keep + MaxSkew).Milliseconds()
}

// outlived says whether, at t, keep has surely gone by since then.
func (t Time) outlived(keep time.Duration, then date) bool {
	return t.Open-then.open >= keep.Milliseconds() || then.wall != 0 && t.Passed >= then.end(keep)
}

// A Source reads a section that an earlier [Book.Save] returned.
type Source func(ctx context.Context, section string) ([]byte, error)

// A Book holds one tenant's receipts: those since the last checkpoint in memory, and older ones in
// sections of the checkpoints, read when needed. It does no I/O but through its Source and its Keeper, and reads
// no clock. It is safe for concurrent use.
type Book struct {
	source Source
	keeper Keeper
	before int64 // Time.Open of the predecessors

	mu             sync.Mutex
	made           origins
	stamped, plain partition
	sections       uint64 // how many segments and tables were ever named
}

// NewBook returns an empty book.
func NewBook(source Source) *Book {
	return &Book{source: source, keeper: unbounded{}, stamped: partition{class: Stamped}, plain: partition{class: Plain}}
}

func (b *Book) partition(c Class) *partition {
	if c == Plain {
		return &b.plain
	}
	return &b.stamped
}

func (b *Book) lifetime(now Time) Time {
	now.Open += b.before
	return now
}

// Add copies in the receipt of the log record txid. Calls come in the order of the log.
func (b *Book) Add(txid lease.TXID, r Receipt, now Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch r.Key.Class {
	case Made:
		b.made.add(txid, r, b.lifetime(now))
	case Stamped, Plain:
		b.partition(r.Key.Class).recent.add(txid, r)
	}
}

// Memory returns the bytes of the receipts that a Save would free, and of those of made keys.
func (b *Book) Memory() (unsaved, made int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stamped.recent.memory() + b.plain.recent.memory(), b.made.bytes
}

// Prune forgets the receipts of made keys that are old enough, as Save does too.
func (b *Book) Prune(now Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.made.prune(b.lifetime(now))
}

// Expiry returns the Unix millisecond from which a Save forgets all the receipts that can expire while the tenant is cold, or 0 if
// there are none. It goes by those that are saved.
func (b *Book) Expiry() (last int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, from := range b.made.byID {
		for _, h := range from.held {
			last = max(last, h.at.end(KeepMade))
		}
	}
	for _, s := range b.partitions() {
		for _, v := range s.volumes {
			if end := v.at.end(s.keep()); end != 0 {
				last = max(last, end, v.stamp+s.keep().Milliseconds())
			}
		}
	}
	return last
}

// Pin keeps a made key from expiring until Unpin, however long its attempt waits or runs.
func (b *Book) Pin(key Key) {
	if key.Class == Made {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.made.pinned = append(b.made.pinned, key.ID)
	}
}

// Unpin undoes one Pin.
func (b *Book) Unpin(key Key) {
	if key.Class == Made {
		b.mu.Lock()
		defer b.mu.Unlock()
		i := slices.Index(b.made.pinned, key.ID)
		b.made.pinned = slices.Delete(b.made.pinned, i, i+1)
	}
}

// Find returns the key's receipt. Only if there is neither a receipt nor an error may the request
// run. The caller sees to it that no attempt with the same key runs between Find and Add.
func (b *Book) Find(ctx context.Context, key Key, now Time) (r Receipt, found bool, err error) {
	if key.Class == None || fault.Off(fault.Receipts) {
		return Receipt{}, false, nil
	}
	if key.Class == Made {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.made.find(key, now.Wall)
	}

	// A client's key is one key, whatever stamp each send has or lacks, so both partitions may hold it.
	// The volumes and the verdict must be of one moment, or a receipt could expire between them.
	volumes := make([]*volume, 0, usualVolumes)
	b.mu.Lock()
	for _, s := range b.partitions() {
		r, found = s.recent.find(key.ID)
		if found {
			b.mu.Unlock()
			return r, true, nil
		}
		volumes = s.appendCandidates(volumes, key, b.lifetime(now))
	}
	verdict := b.admit(key, now.Wall)
	b.mu.Unlock()

	r, found, err = b.search(ctx, volumes, key.ID)
	if !found {
		return r, false, cmp.Or(err, verdict)
	}
	return r, true, nil
}
