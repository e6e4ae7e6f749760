// Package slots says which group of stores keeps which names. Names hash to fixed slots. Each move
// of a slot has a number, and those only rise, so any two maps of one history can be put in order.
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
	// The second format is for a map that is weighted.
	evenFormat, weightedFormat = 1, 2
)

// Pinned says whether a name is one of Paddock's own that share slot 0, which never leaves the first group.
func Pinned(name string) bool {
	return strings.HasPrefix(name, ".") && !strings.HasPrefix(name, storage.AuditPrefix) && !storage.IsKey(name)
}

// Of returns a name's slot.
func Of(name string) int {
	if Pinned(name) {
		return 0
	}
	if rest, isKey := strings.CutPrefix(name, storage.KeyPrefix); isKey { // so a tenant needs only one group, and is lost only with that
		name, _, _ = strings.Cut(rest, ".")
	}
	return int(xxhash.Sum64String(name) % Count)
}

// A Map is a value: its methods that change something return a copy.
type Map struct {
	Groups  [][]string // the holders of each, oldest first
	Changes []Change   // in order. They are only ever added to
	// Owner is the group that has a slot's data. Next is the same, unless the slot is sealed: then it
	// is the group that the slot is moving to, and nobody serves it.
	Owner, Next [Count]uint8
	// The numbers of the changes that sent a slot to those two, or 0 if the group took it by being added to an even map.
	ownerBy, nextBy [Count]uint16

	even int // how many groups there were before any change
	plan *plan
}

// First returns the map of a cluster that has never had another group.
func First(stores []string) *Map { return &Map{Groups: [][]string{stores}, even: 1, plan: evenPlan(1)} }

// moveNumber orders the moves of one slot: first to each newer group of an even map, and then by each change.
func moveNumber(group uint8, change uint16) int {
	if change == 0 {
		return int(group)
	}
	return maxGroups + int(change)
}

// Arrival returns the number of the move that brought a slot to its owner.
func (m *Map) Arrival(slot int) int { return moveNumber(m.Owner[slot], m.ownerBy[slot]) }

// departure is the same for the move that the slot is sealed for, if it is.
func (m *Map) departure(slot int) int { return moveNumber(m.Next[slot], m.nextBy[slot]) }

// Stay tells apart the spells that a slot spends with one group (M10). It is 0 until a change has moved the slot.
func (m *Map) Stay(slot int) uint16 { return m.ownerBy[slot] }

// NextStay returns what that will be once a sealed slot is open.
func (m *Map) NextStay(slot int) uint16 { return m.nextBy[slot] }

// Group returns the group that a store is in, or -1.
func (m *Map) Group(store string) int {
	return slices.IndexFunc(m.Groups, func(g []string) bool { return slices.Contains(g, store) })
}

// Serves says whether the group takes calls about the slot.
func (m *Map) Serves(group, slot int) bool {
	return int(m.Owner[slot]) == group && int(m.Next[slot]) == group
}

// Gone says whether the group has no use for what it may hold of the slot (M9). In an even map it would never need that again.
func (m *Map) Gone(group, slot int) bool {
	if group < 0 || slot == 0 { // every group keeps its copy of the map there
		return false
	}
	if !m.Weighted() {
		return int(m.Owner[slot]) > group
	}
	return int(m.Owner[slot]) != group && int(m.Next[slot]) != group && int(m.plan.target[slot]) != group
}

// Share returns the slots that belong with the group once all moves are done.
func (m *Map) Share(group int) []int {
	return where(func(slot int) bool { return int(m.plan.target[slot]) == group })
}

// AtRest says whether every slot is where it belongs.
func (m *Map) AtRest() bool { return m.Owner == m.plan.target && m.Next == m.plan.target }

// Owned returns the slots whose data the group has, sealed or not.
func (m *Map) Owned(group int) []int {
	return where(func(slot int) bool { return int(m.Owner[slot]) == group })
}

// Arriving returns the slots that are sealed on their way to the group.
func (m *Map) Arriving(group int) []int {
	return where(func(slot int) bool { return int(m.Next[slot]) == group && int(m.Owner[slot]) != group })
}

// Owed returns the slots that belong with the group, and that another group still serves.
func (m *Map) Owed(group int) []int {
	return slices.DeleteFunc(m.Share(group), func(slot int) bool { return int(m.Owner[slot]) == group || m.Owner[slot] != m.Next[slot] })
}

// Upstream returns the slots that another group has, that may yet come to this one, and that aren't sealed on their way to it.
func (m *Map) Upstream(group int) []int {
	return where(func(slot int) bool {
		return slot > 0 && int(m.Owner[slot]) != group && int(m.Next[slot]) != group && !m.Gone(group, slot)
	})
}

// Between returns the other groups that may have been given a slot which is now to move between two, by a map that has since been lost.
func (m *Map) Between(from, to int) (groups []int) {
	for g := 1; g < len(m.Groups); g++ {
		if from < g && g < to || m.Weighted() && g != from && g != to && !m.Removed(g) {
			groups = append(groups, g)
		}
	}
	return groups
}

// Covers says whether the map has come at least as far as another. Every map covers those before it,
// whatever their versions: groups and changes are only added, and slots only move on.
func (m *Map) Covers(other *Map) bool {
	behind := func(slot int) bool {
		return m.Arrival(slot) < other.Arrival(slot) || m.departure(slot) < other.departure(slot)
	}
	return m.shares(other, moveNumber(uint8(other.even-1), uint16(len(other.Changes)))) && len(where(behind)) == 0
}

// TradedWithFirst says whether the map has moved some slot out of the first group, or into it, further than that group's own map has.
// The two groups then have different histories of the slot, and no repeated change reconciles those.
func (m *Map) TradedWithFirst(first *Map) bool {
	return len(where(func(slot int) bool {
		further := m.Arrival(slot) > first.Arrival(slot) || m.departure(slot) > first.departure(slot)
		return further && (first.Next[slot] == 0 || m.Next[slot] == 0)
	})) > 0
}

// shares says whether two maps have the same groups and changes, up to and including the one that caused the moves with that number.
func (m *Map) shares(other *Map, move int) bool {
	groups, changes := move+1, max(move-maxGroups, 0)
	if changes > 0 {
		if groups = m.even; m.even != other.even || changes > min(len(m.Changes), len(other.Changes)) || !slices.Equal(m.Changes[:changes], other.Changes[:changes]) {
			return false
		}
		for _, c := range m.Changes[:changes] {
			groups = max(groups, c.Group+1)
		}
	} else if groups > min(m.even, other.even) {
		return false
	}
	return slices.EqualFunc(m.Groups[:groups], other.Groups[:groups], slices.Equal)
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
	switch {
	case g >= 0 && m.Removed(g):
		return nil, errors.New("that group has been removed, so start its stores under new names")
	case g >= 0:
		return m, nil
	case len(m.Groups) == maxGroups:
		return nil, errors.New("a cluster can have 255 store groups at most, those that were removed included")
	}
	next := *m
	next.Groups = append(slices.Clip(m.Groups), voting.Holders(stores))
	if m.Weighted() {
		return next.change(Change{Group: len(m.Groups), Weight: DefaultWeight})
	}
	next.even, next.plan = len(next.Groups), evenPlan(len(next.Groups))
	return &next, nil
}

// Seal stops one group from serving the slots, so that they can move to another. They may be
// sealed for that move already, but none may have gone further, or another way.
func (m *Map) Seal(slots []int, from, to int) (*Map, error) {
	next := *m
	for _, slot := range slots {
		switch {
		case int(m.Owner[slot]) == from && int(m.Next[slot]) == to:
		case !m.Serves(from, slot) || m.Gone(to, slot):
			return nil, fmt.Errorf("another store has moved slot %d", slot)
		default:
			next.Next[slot], next.nextBy[slot] = uint8(to), m.plan.assigned[slot]
		}
	}
	return &next, nil
}

// Open gives a group those of the slots that were sealed for it.
func (m *Map) Open(slots []int, to int) *Map {
	next := *m
	for _, slot := range slots {
		if int(m.Next[slot]) == to {
			next.Owner[slot], next.ownerBy[slot] = uint8(to), m.nextBy[slot]
		}
	}
	return &next
}

// SealedAs returns those of the slots that both maps have sealed, for the very same move.
func (m *Map) SealedAs(other *Map, slots []int) []int {
	return slices.DeleteFunc(slices.Clone(slots), func(slot int) bool {
		return m.Owner[slot] == m.Next[slot] || m.Arrival(slot) != other.Arrival(slot) || m.departure(slot) != other.departure(slot) || !m.shares(other, m.departure(slot))
	})
}

// Reopen gives a group the slots that it has got by its own copy of the map, and that their former group no longer serves by its copy.
func (m *Map) Reopen(own, former *Map, from, to int) *Map {
	next := *m
	for _, slot := range m.Owned(from) {
		if former.departure(slot) <= m.Arrival(slot) || former.Serves(from, slot) {
			continue
		}
		switch {
		case int(m.Next[slot]) == to && own.Arrival(slot) >= m.departure(slot) && m.shares(own, m.departure(slot)):
			next.Owner[slot], next.ownerBy[slot] = uint8(to), m.nextBy[slot]
		case int(m.Next[slot]) == from && int(own.Owner[slot]) == to && own.Arrival(slot) > m.Arrival(slot) && m.shares(own, own.Arrival(slot)):
			next.Owner[slot], next.ownerBy[slot] = uint8(to), own.ownerBy[slot]
			next.Next[slot], next.nextBy[slot] = uint8(to), own.ownerBy[slot]
		}
	}
	return &next
}

// All returns every slot, in order.
func All() []int { return where(func(int) bool { return true }) }

func where(match func(slot int) bool) (slots []int) {
	for slot := range Count {
		if match(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Encode lists the groups, the changes, and only the slots that are not yet where they belong.
func (m *Map) Encode() []byte {
	b := wire.Len([]byte{evenFormat}, len(m.Groups))
	for _, store := range slices.Concat(m.Groups...) {
		b = wire.Bytes(b, store)
	}
	if m.Weighted() {
		b[0] = weightedFormat
		b = wire.Len(append(b, byte(m.even)), len(m.Changes))
	}
	for _, c := range m.Changes {
		b = wire.Uint(wire.Bool(wire.Uint(append(b, byte(c.Group)), uint16(c.Weight)), c.Removed), c.Losses)
	}
	for _, slot := range where(func(slot int) bool {
		return !m.Serves(int(m.plan.target[slot]), slot) || m.ownerBy[slot] != m.plan.assigned[slot]
	}) {
		if b = append(wire.Uint(b, uint16(slot)), m.Owner[slot], m.Next[slot]); m.Weighted() {
			b = wire.Uint(wire.Uint(b, m.ownerBy[slot]), m.nextBy[slot])
		}
	}
	return b
}

// Decode reads what [Map.Encode] wrote.
func Decode(b []byte) (*Map, error) {
	r, m := wire.NewReader(b), new(Map)
	format := r.VersionUpTo("the store map", weightedFormat)
	for range r.Len() {
		m.Groups = append(m.Groups, []string{r.Text(), r.Text(), r.Text()})
	}
	if m.even = len(m.Groups); format == weightedFormat {
		m.even = int(r.Byte())
	}
	if m.even == 0 || m.even > len(m.Groups) || len(m.Groups) > maxGroups {
		r.Fail(wire.ErrMalformed)
		return nil, r.Close()
	}
	if m.plan = evenPlan(m.even); format == weightedFormat {
		m = m.readChanges(r)
	}
	m.Owner, m.Next, m.ownerBy, m.nextBy = m.plan.target, m.plan.target, m.plan.assigned, m.plan.assigned
	for r.More() {
		m.readSlot(r)
	}
	return m, r.Close()
}

func (m *Map) readChanges(r *wire.Reader) *Map {
	for range r.Len() {
		next, err := m.change(Change{Group: int(r.Byte()), Weight: int(min(r.Uint(), MaxWeight+1)), Removed: r.Bool(), Losses: r.Uint()})
		if err != nil {
			r.Fail(wire.ErrMalformed)
			break
		}
		m = next
	}
	if !m.Weighted() || len(m.plan.weights) != len(m.Groups) {
		r.Fail(wire.ErrMalformed)
	}
	return m
}

func (m *Map) readSlot(r *wire.Reader) {
	slot, owner, next := r.Uint(), r.Byte(), r.Byte()
	var ownerBy, nextBy uint64
	if m.Weighted() {
		ownerBy, nextBy = r.Uint(), r.Uint()
	}
	if slot >= Count || int(max(owner, next)) >= len(m.Groups) || max(ownerBy, nextBy) > uint64(len(m.Changes)) ||
		moveNumber(owner, uint16(ownerBy)) > moveNumber(next, uint16(nextBy)) || (owner == next) && ownerBy != nextBy {
		r.Fail(wire.ErrMalformed)
		return
	}
	m.Owner[slot], m.Next[slot], m.ownerBy[slot], m.nextBy[slot] = owner, next, uint16(ownerBy), uint16(nextBy)
}
