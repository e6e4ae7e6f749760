package disk

import (
	"bytes"
	"encoding/binary"
	"iter"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// State returns a name's state, which is zero if the name is unknown.
func (d *Disk) State(name string) storage.State {
	if value, ok := d.get(Heads, name); ok {
		return d.decodeState(value)
	}
	return storage.State{}
}

// States yields the names after the given one, in order.
func (d *Disk) States(after string) iter.Seq2[string, storage.State] {
	return func(yield func(string, storage.State) bool) {
		for name, value := range d.Scan(Heads, After(after)) {
			if !yield(name, d.decodeState(value)) {
				return
			}
		}
	}
}

// PutState replaces a name's state. The caller runs one change of a name at a time.
func (d *Disk) PutState(name string, old, next storage.State) {
	d.writeLogged(Heads, name, func(b *pebble.Batch) {
		_ = b.Set(Heads.key(name), next.Append(nil), nil)
		if old.Promised == 0 && d.changeLog.last.Start != 0 {
			_ = b.Set(slotKey(name), nil, nil)
		}
		moveDue(b, name, old.Head.SweepAt, next.Head.SweepAt)
		if next.Head.Version != old.Head.Version {
			indexHead(b, name, next.Head)
		}
		if losesSettings(old.Head, next.Head) {
			orderShredding(b, name, old.Head.Version, name)
		}
	})
}

// ForgetState removes a name whose state is old.
func (d *Disk) ForgetState(name string, old storage.State) {
	d.write(func(b *pebble.Batch) {
		_ = b.Delete(Heads.key(name), nil)
		_ = b.Delete(Leases.key(name), nil)
		_ = b.Delete(slotKey(name), nil)
		moveDue(b, name, old.Head.SweepAt, 0)
		if losesSettings(old.Head, lease.Head{}) { // its purge will reach only the group that has it now
			orderShredding(b, name, old.Head.Version, allHeads)
		}
	})
}

func indexHead(b *pebble.Batch, name string, head lease.Head) {
	if head.Lease != 0 && !strings.HasPrefix(name, ".") {
		_ = b.Set(Leases.key(name), LeaseValue(head), nil)
	}
}

// LeaseValue returns what Leases has for a head.
func LeaseValue(head lease.Head) []byte { return storage.State{Head: head.Brief()}.Append(nil) }

// Unindex takes a name out of Leases, if it still has that value. It counts as a change of the name for [Disk.PutState].
func (d *Disk) Unindex(name string, value []byte) {
	if now, ok := d.get(Leases, name); ok && bytes.Equal(now, value) {
		d.write(func(b *pebble.Batch) { _ = b.Delete(Leases.key(name), nil) })
	}
}

func moveDue(b *pebble.Batch, name string, from, to int64) {
	if from != to && from > 0 {
		_ = b.Delete(Due.key(DueKey(from, name)), nil)
	}
	if from != to && to > 0 {
		_ = b.Set(Due.key(DueKey(to, name)), nil, nil)
	}
}

func (d *Disk) decodeState(value []byte) storage.State {
	state, err := DecodeState(value)
	d.check(err)
	return state
}

// DecodeState decodes a value of Heads or Leases.
func DecodeState(value []byte) (storage.State, error) {
	r := wire.NewReader(value)
	state := storage.ReadState(r)
	return state, r.Close()
}

// After returns the first key that follows key.
func After(key string) string { return key + "\x00" }

// DueKey returns a key of the table Due.
func DueKey(at int64, name string) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(at))) + name
}

// Name returns the name that one of the table's keys is about.
func (t Table) Name(key string) string {
	switch t {
	case Due:
		return key[min(8, len(key)):]
	case Files:
		name, _ := SplitFileKey(key)
		return name
	default:
		return key
	}
}
