package receipt

import (
	"bytes"
	"maps"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// origins holds the receipts of made keys, by the Minter that made them. Each origin has a horizon
// of its own, in its own numbers, so a worker whose clock is wrong is neither refused nor gets
// anybody else refused.
type origins struct {
	horizon int64 // the latest stamp of any origin that was forgotten
	byID    map[uint64]*origin
	pinned  []ID // once for each attempt that is under way
	bytes   int  // of all that are held
}

type origin struct {
	floor uint64 // the horizon: keys numbered below it never run
	stamp int64  // the latest of any receipt that it ever had
	held  []heldReceipt
}

type heldReceipt struct {
	seq    uint64
	txid   lease.TXID
	at     date
	packed []byte
}

func (o *origins) find(key Key, wall int64) (Receipt, bool, error) {
	from := o.byID[key.ID.origin()]
	if from != nil {
		o.raise(from, key.Floor)
		for i := range from.held {
			if from.held[i].seq == key.ID.seq() {
				return Receipt{Key: key, packed: from.held[i].packed, TXID: from.held[i].txid}, true, nil
			}
		}
	}
	if key.Stamp <= o.horizon || from != nil && key.ID.seq() < from.floor {
		return Receipt{}, false, &ExpiredError{Clock: max(wall, o.horizon+1)}
	}
	return Receipt{}, false, nil
}

func (o *origins) add(txid lease.TXID, r Receipt, now Time) {
	from := o.get(r.Key.ID.origin())
	o.raise(from, r.Key.Floor)
	from.stamp = max(from.stamp, r.Key.Stamp)
	if seq := r.Key.ID.seq(); seq >= from.floor {
		o.hold(from, heldReceipt{seq, txid, now.date(), bytes.Clone(r.packed)})
	}
}

func (o *origins) get(id uint64) *origin {
	if o.byID[id] == nil {
		if o.byID == nil {
			o.byID = map[uint64]*origin{}
		}
		o.byID[id] = new(origin)
	}
	return o.byID[id]
}

func (h heldReceipt) size() int { return len(h.packed) + entryOverhead }

func (o *origins) hold(from *origin, h heldReceipt) {
	from.held, o.bytes = append(from.held, h), o.bytes+h.size()
}

func (o *origins) raise(from *origin, floor uint64) {
	if floor <= from.floor {
		return
	}
	from.floor = floor
	from.held = slices.DeleteFunc(from.held, func(h heldReceipt) bool {
		if h.seq < floor {
			o.bytes -= h.size()
		}
		return h.seq < floor
	})
}

// prune forgets old receipts, and origins that have long been silent, unless that would refuse a pinned key.
func (o *origins) prune(now Time) {
	for id, from := range o.byID {
		floor := from.floor
		for _, h := range from.held {
			if now.outlived(KeepMade, h.at) {
				floor = max(floor, h.seq+1)
			}
		}
		inUse := false
		for _, pin := range o.pinned {
			if pin.origin() == id && pin.seq() >= from.floor {
				floor, inUse = min(floor, pin.seq()), true
			}
		}
		o.raise(from, floor)
		if !inUse && len(from.held) == 0 && now.Passed-from.stamp > MaxSkew.Milliseconds() {
			o.horizon = max(o.horizon, from.stamp)
			delete(o.byID, id)
		}
	}
}

// append encodes all the horizons, and the receipts up to txid.
func (o *origins) append(b []byte, txid lease.TXID) []byte {
	b = wire.Len(wire.Int(b, o.horizon), len(o.byID))
	for _, id := range slices.Sorted(maps.Keys(o.byID)) {
		from := o.byID[id]
		held := from.held
		for len(held) > 0 && held[len(held)-1].txid > txid {
			held = held[:len(held)-1]
		}
		b = wire.Len(wire.Int(wire.Uint(wire.Fixed(b, id), from.floor), from.stamp), len(held))
		for _, h := range held {
			b = wire.Bytes(appendDate(wire.Uint(wire.Uint(b, h.seq), h.txid), h.at), h.packed)
		}
	}
	return b
}

func (o *origins) read(r *wire.Reader, withTXIDs bool) {
	o.horizon = r.Int()
	for range r.Len() {
		from := o.get(r.Fixed())
		from.floor, from.stamp = r.Uint(), r.Int()
		for range r.Len() {
			h := heldReceipt{seq: r.Uint()}
			if withTXIDs {
				h.txid = lease.TXID(r.Uint())
			}
			h.at, h.packed = readDate(r), bytes.Clone(r.Bytes())
			o.hold(from, h)
		}
	}
}

func appendDate(b []byte, d date) []byte { return wire.Int(wire.Int(b, d.open), d.wall) }
func readDate(r *wire.Reader) date       { return date{r.Int(), r.Int()} }
