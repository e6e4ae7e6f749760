package disk

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/wire"
)

// The log of changes names each head and file that the store has taken, in order, so that a peer can ask for only what it has
// missed. An entry is written in one batch with its change (K1). It holds no data: whoever reads it takes what the key has now.

// A Position is an entry of one store's log. It names the start that wrote the entry, since a copy of the directory uses the
// numbers again. Two logs that share a position share all that led to it (K2). The zero value is none.
type Position struct {
	Start  uint64 `json:"start"`
	Number uint64 `json:"number"`
}

// Key encodes the position.
func (p Position) Key() string { return string(wire.Fixed(numberKey(p.Number), p.Start)) }

// ParsePosition is the reverse of [Position.Key]. What it can't read is no position.
func ParsePosition(key string) Position {
	if len(key) != 16 {
		return Position{}
	}
	return Position{wire.NewReader([]byte(key[8:])).Fixed(), binary.BigEndian.Uint64([]byte(key))}
}

func numberKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func logKey(number uint64) []byte { return Log.key(string(numberKey(number))) }

type changeLog struct {
	mu    sync.Mutex // held through each write that it logs, so that those are in the order of their numbers
	start uint64
	first uint64
	last  Position // zero while the directory has no log
}

// An Entry says which key of Heads or Files has changed. The first of a log is about none.
type Entry struct {
	Position
	Table Table
	Key   string
}

func (d *Disk) openLog() {
	c := &d.changeLog
	c.start = rand.Uint64() | 1
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: Log.key(""), UpperBound: (Log + 1).key("")})
	if !d.check(err) {
		return
	}
	if it.First() {
		c.first = d.decodeEntry(it.Key()[1:], it.Value()).Number
	}
	if it.Last() {
		c.last = d.decodeEntry(it.Key()[1:], it.Value()).Position
	}
	d.check(it.Close())
}

func (d *Disk) decodeEntry(key, value []byte) (e Entry) {
	r := wire.NewReader(value)
	e.Start, e.Table, e.Key = r.Fixed(), Table(r.Byte()), string(r.Rest())
	if len(key) != 8 {
		r.Fail(wire.ErrMalformed)
	}
	if d.check(r.Close()) {
		e.Number = binary.BigEndian.Uint64(key)
	}
	return e
}

func (c *changeLog) add(b *pebble.Batch, t Table, key string) {
	c.last = Position{c.start, c.last.Number + 1}
	_ = b.Set(logKey(c.last.Number), append(append(wire.Fixed(nil, c.start), byte(t)), key...), nil)
}

// writeLogged is write for a change to one key that peers must learn of.
func (d *Disk) writeLogged(t Table, key string, fill func(*pebble.Batch)) {
	c := &d.changeLog
	c.mu.Lock()
	defer c.mu.Unlock()
	d.write(func(b *pebble.Batch) {
		if fill(b); c.last.Start != 0 {
			c.add(b, t, key)
		}
	})
}

// Relog names a key in the log again, for peers that may have forgotten it since.
func (d *Disk) Relog(t Table, key string) { d.writeLogged(t, key, func(*pebble.Batch) {}) }

// BeginLog starts a log that has no earlier position. From then on, no release that keeps none opens the directory.
func (d *Disk) BeginLog() {
	c := &d.changeLog
	c.mu.Lock()
	defer c.mu.Unlock()
	d.write(func(b *pebble.Batch) {
		d.setFormat(b, directoryFormat)
		_ = b.DeleteRange(Log.key(""), (Log + 1).key(""), nil)
		_ = b.Delete(identity.key(string(bySlotNote)), nil) // a disk with no proof may lack any of its writes
		c.add(b, 0, "")
		c.first = c.last.Number
	})
}

// LogEnd returns the latest position, which may not be on disk yet, and how many entries lead up to it.
func (d *Disk) LogEnd() (last Position, entries uint64) {
	c := &d.changeLog
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last, c.last.Number - c.first
}

// Entries yields the log from a position on, that one included. It yields nothing if the log lacks the position.
func (d *Disk) Entries(from Position) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		found := false
		for key, value := range d.Scan(Log, string(numberKey(from.Number))) {
			e := d.decodeEntry([]byte(key), value)
			if found = found || e.Position == from; !found || !yield(e) {
				return
			}
		}
	}
}

// HasPosition says whether the log has that entry.
func (d *Disk) HasPosition(p Position) bool {
	value, ok := d.get(Log, string(numberKey(p.Number)))
	return ok && bytes.HasPrefix(value, wire.Fixed(nil, p.Start))
}

// Value returns what the key of an entry has now.
func (d *Disk) Value(e Entry) (value []byte, ok bool) { return d.get(e.Table, e.Key) }

// TrimLog drops the entries before a number, but never the last.
func (d *Disk) TrimLog(before uint64) {
	c := &d.changeLog
	c.mu.Lock()
	defer c.mu.Unlock()
	if before = min(before, c.last.Number); before > c.first {
		d.write(func(b *pebble.Batch) { _ = b.DeleteRange(logKey(c.first), logKey(before), nil) })
		c.first = before
	}
}
