// Package slots says which group of stores keeps which names. Names hash to fixed slots, and a
// slot only ever moves from a group to a newer one.
package slots

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"paddock/internal/base/voting"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

const (
	// Count is the number of slots. It never changes.
	Count     = 4096
	maxGroups = 255
	mapFormat = 1
)

// Pinned says whether a name is one of Paddock's own that share slot 0, which never leaves the first group.
func Pinned(name string) bool {
	return strings.HasPrefix(name, ".") && !strings.HasPrefix(name, storage.AuditPrefix)
}

// Of returns a name's slot.
func Of(name string) int {
	if Pinned(name) {
		return 0
	}
	return int(xxhash.Sum64String(name) % Count)
}

// A Map is a value: its methods that change something return a copy.
type Map struct {
	Groups [][]string // the holders of each, oldest first
	// Owner is the group that has a slot's data. Next is the same, unless the slot is sealed: then it
	// is the group that the slot is moving to, and nobody serves it.
	Owner, Next [Count]uint8
}

// First returns the map of a cluster that has never had another group.
func First(stores []string) *Map { return &Map{Groups: [][]string{stores}} }

// Group returns the group that a store is in, or -1.
func (m *Map) Group(store string) int {
	return slices.IndexFunc(m.Groups, func(g []string) bool { return slices.Contains(g, store) })
}

// Serves says whether the group takes calls about the slot.
func (m *Map) Serves(group, slot int) bool {
	return int(m.Owner[slot]) == group && int(m.Next[slot]) == group
}

// Gone says whether the slot is with a newer group, so that this one will never need it.
func (m *Map) Gone(group, slot int) bool { return group >= 0 && int(m.Owner[slot]) > group }

// Owned returns the slots whose data the group has, sealed or not.
func (m *Map) Owned(group int) []int {
	return where(func(slot int) bool { return int(m.Owner[slot]) == group })
}

// Arriving returns the slots that are sealed on their way to the group.
func (m *Map) Arriving(group int) []int {
	return where(func(slot int) bool { return int(m.Next[slot]) == group && int(m.Owner[slot]) != group })
}

// Owed returns the slots that belong with the group, and that an older group still serves.
func (m *Map) Owed(group int) []int {
	return where(func(slot int) bool {
		return m.target(slot) == group && int(m.Owner[slot]) < group && m.Owner[slot] == m.Next[slot]
	})
}

// Upstream returns the slots that an older group has, and that aren't sealed on their way to this one.
func (m *Map) Upstream(group int) []int {
	return where(func(slot int) bool { return int(m.Owner[slot]) < group && int(m.Next[slot]) != group })
}

// Covers says whether the map has come at least as far as another. Every map covers those before it,
// whatever their versions: groups are only added, and slots only move on.
func (m *Map) Covers(other *Map) bool {
	behind := func(slot int) bool { return m.Owner[slot] < other.Owner[slot] || m.Next[slot] < other.Next[slot] }
	return len(m.Groups) >= len(other.Groups) && len(where(behind)) == 0 &&
		slices.EqualFunc(m.Groups[:len(other.Groups)], other.Groups, slices.Equal)
}

// With returns the map with one more group, which owns nothing yet. A group that is there stays.
func (m *Map) With(stores []string) (*Map, error) {
	if err := voting.Check(stores); err != nil {
		return nil, err
	}
	g := m.Group(stores[0])
	for i, store := range stores {
		if in := m.Group(store); i < voting.Holding && in != g || i >= voting.Holding && in >= 0 {
			return nil, fmt.Errorf("some of %q are in a group already, and a store is in one group for good", stores)
		}
	}
	next := *m
	if g < 0 {
		next.Groups = append(slices.Clone(m.Groups), voting.Holders(stores))
	}
	if len(next.Groups) > maxGroups {
		return nil, errors.New("a cluster has at most 255 store groups")
	}
	return &next, nil
}

// Seal stops one group from serving the slots, so that they can move to a newer one. They may be
// sealed for that move already, but none may have gone further, or another way.
func (m *Map) Seal(slots []int, from, to int) (*Map, error) {
	next := *m
	for _, slot := range slots {
		if int(m.Owner[slot]) != from || int(m.Next[slot]) != from && int(m.Next[slot]) != to {
			return nil, fmt.Errorf("another store has moved slot %d", slot)
		}
		next.Next[slot] = uint8(to)
	}
	return &next, nil
}

// Open gives a group those of the slots that were sealed for it.
func (m *Map) Open(slots []int, to int) *Map {
	next := *m
	for _, slot := range slots {
		if int(m.Next[slot]) == to {
			next.Owner[slot] = uint8(to)
		}
	}
	return &next
}

// SharesGroups says whether two maps have the same groups, up to and including one.
func (m *Map) SharesGroups(other *Map, last int) bool {
	return last < min(len(m.Groups), len(other.Groups)) && slices.EqualFunc(m.Groups[:last+1], other.Groups[:last+1], slices.Equal)
}

// Reopen gives a group the slots that it has got by its own copy of the map, and that an older group no longer serves by its copy.
func (m *Map) Reopen(own, older *Map, from, to int) *Map {
	if !m.SharesGroups(own, to) {
		return m
	}
	next := *m
	for _, slot := range m.Owned(from) {
		has := int(own.Owner[slot]) == to && int(m.Next[slot]) == from || int(own.Owner[slot]) >= to && int(m.Next[slot]) == to
		if has && int(older.Next[slot]) > from {
			next.Owner[slot], next.Next[slot] = uint8(to), uint8(to)
		}
	}
	return &next
}

// target is where a slot belongs once all moves are done. It is a jump consistent hash, so a new
// group takes an even share from each older one, and nothing else moves.
func (m *Map) target(slot int) int {
	key, group := uint64(slot), 0
	for jump := 0; jump < len(m.Groups); {
		group, key = jump, key*2862933555777941757+1
		jump = int(uint64(group+1) << 31 / (key>>33 + 1))
	}
	return group
}

func where(match func(slot int) bool) (slots []int) {
	for slot := range Count {
		if match(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Encode lists the groups, and only the slots that are not yet where they belong.
func (m *Map) Encode() []byte {
	b := wire.Len([]byte{mapFormat}, len(m.Groups))
	for _, store := range slices.Concat(m.Groups...) {
		b = wire.Bytes(b, store)
	}
	for _, slot := range where(func(slot int) bool { return !m.Serves(m.target(slot), slot) }) {
		b = append(wire.Uint(b, uint16(slot)), m.Owner[slot], m.Next[slot])
	}
	return b
}

// Decode reads what [Map.Encode] wrote.
func Decode(b []byte) (*Map, error) {
	r, m := wire.NewReader(b), new(Map)
	r.Version("the store map", mapFormat)
	for range r.Len() {
		m.Groups = append(m.Groups, []string{r.Text(), r.Text(), r.Text()})
	}
	if len(m.Groups) == 0 || len(m.Groups) > maxGroups {
		r.Fail(wire.ErrMalformed)
	}
	for slot := range Count {
		m.Owner[slot] = uint8(m.target(slot))
	}
	m.Next = m.Owner
	for r.More() {
		if slot, owner, next := r.Uint(), r.Byte(), r.Byte(); slot < Count && owner <= next && int(next) < len(m.Groups) {
			m.Owner[slot], m.Next[slot] = owner, next
		} else {
			r.Fail(wire.ErrMalformed)
		}
	}
	return m, r.Close()
}
