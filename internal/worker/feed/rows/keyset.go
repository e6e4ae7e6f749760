package rows

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// A keySet stands in for a collation that only SQLite knows. It has the keys of the rows that a diff visits in the new tree.
// Both trees have their common keys in one order, so of two that differ, the old one comes first only if it has gone.
type keySet map[[sha256.Size]byte]struct{}

// keyBytes is about what each key of a set takes.
const keyBytes = 80

// knowsOrder says whether [layout.compareKeys] has all of the key's collations.
func (l *layout) knowsOrder() bool {
	return !slices.ContainsFunc(l.order, func(p keyPart) bool { return !slices.Contains([]string{"binary", "nocase", "rtrim"}, p.collation) })
}

func (l *layout) sumKey(record []any) [sha256.Size]byte {
	var key []byte
	for _, v := range record[:len(l.order)] {
		key = fmt.Appendf(key, "%T %x,", v, v)
	}
	return sha256.Sum256(key)
}

// collectKeys returns nil if the table needs no set.
func (d *Differ) collectKeys(t *Object, meter Meter) (keySet, error) {
	if t.knowsOrder() {
		return nil, nil
	}
	keys := keySet{}
	err := d.is.start(&d.next, t.root, false, d.pageMap.isShared)
	for ; err == nil && d.is.page != 0; err = d.is.advance() {
		var r row
		if err := r.read(&d.is, t.layout, nil); err != nil {
			return nil, err
		}
		if keys[t.sumKey(r.stored)] = struct{}{}; len(keys)%1024 == 0 {
			if err := meter.Keep(d.Bytes() + keyBytes*int64(len(keys))); err != nil {
				return nil, err
			}
		}
	}
	return keys, err
}

// orderRows compares the two rows' keys.
func (d *Differ) orderRows(l *layout) int {
	was, is := d.before.stored, d.after.stored
	switch {
	case d.keys == nil:
		return l.compareKeys(was, is)
	case l.sameKey(d.before.values, d.after.values):
		return 0
	case d.keys.has(l.sumKey(was)):
		return 1
	}
	return -1
}

func (s keySet) has(key [sha256.Size]byte) bool {
	_, found := s[key]
	return found
}
