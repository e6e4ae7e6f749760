package slots

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// DefaultWeight is that of a group until the operator gives it another.
	DefaultWeight = 100
	// MaxWeight is the highest.
	MaxWeight  = 10_000
	maxChanges = 1000
)

// A Change gives one group a weight, and so a share of the slots. A group that is added after any change is one too.
type Change struct {
	Group   int
	Weight  int
	Removed bool
	Losses  uint64 // that a removed group had accepted
}

// A plan is where the slots belong once all moves are done. It follows from the groups and the changes alone.
type plan struct {
	weights  []int
	target   [Count]uint8
	assigned [Count]uint16 // the number of the change that set the target, from 1; or 0
	before   [Count]uint8  // the target until then
}

// jump is a jump consistent hash, so a new group takes an even share from each older one, and nothing else moves.
func jump(slot, groups int) uint8 {
	key, group := uint64(slot), 0
	for next := 0; next < groups; {
		group, key = next, key*2862933555777941757+1
		next = int(uint64(group+1) << 31 / (key>>33 + 1))
	}
	return uint8(group)
}

func evenPlan(groups int) *plan {
	p := &plan{weights: slices.Repeat([]int{DefaultWeight}, groups)}
	for slot := range Count {
		p.target[slot] = jump(slot, groups)
		p.before[slot] = jump(slot, int(p.target[slot]))
	}
	return p
}

// with returns the plan after one more change. Only the group that has changed gains or loses slots.
func (p *plan) with(c Change, number int) *plan {
	next := *p
	if next.weights = slices.Clone(p.weights); c.Group == len(p.weights) {
		next.weights = append(next.weights, 0)
	}
	if next.weights[c.Group] == c.Weight {
		return &next
	}
	next.weights[c.Group] = c.Weight
	gains := next.gains(c.Group)
	move := func(slot, from, to int) {
		next.target[slot], next.assigned[slot], next.before[slot] = uint8(to), uint16(number), uint8(from)
		gains[from], gains[to] = gains[from]+1, gains[to]-1
	}
	// First go the slots that return to where they belonged before, since they may not have left yet. That is likeliest if a change sent them off.
	for _, byChange := range []bool{true, false} {
		for slot := 1; slot < Count; slot++ {
			if from, to := int(p.target[slot]), int(p.before[slot]); (p.assigned[slot] > 0) == byChange && gains[from] < 0 && gains[to] > 0 {
				move(slot, from, to)
			}
		}
	}
	for slot := 1; slot < Count; slot++ {
		if from := int(next.target[slot]); gains[from] < 0 {
			move(slot, from, slices.IndexFunc(gains, func(n int) bool { return n > 0 }))
		}
	}
	return &next
}

// gains returns by how many slots each group is to grow, so that one has the share of its weight. The others stay as even as they can.
func (p *plan) gains(group int) []int {
	has, total := make([]int, len(p.weights)), 0
	for _, g := range p.target[1:] { // slot 0 never moves
		has[g]++
	}
	for _, weight := range p.weights {
		total += weight
	}
	gains, wanted := make([]int, len(has)), ((Count-1)*p.weights[group]+total/2)/total
	fuller := func(a, b int) bool {
		return (2*(has[a]+gains[a])+1)*p.weights[b] > (2*(has[b]+gains[b])+1)*p.weights[a]
	}
	for has[group]+gains[group] != wanted {
		grows, other := has[group]+gains[group] < wanted, -1
		for g := range has {
			switch {
			case g == group || p.weights[g] == 0:
			case grows && has[g]+gains[g] > 0 && (other < 0 || fuller(g, other)), !grows && (other < 0 || fuller(other, g)):
				other = g
			}
		}
		if grows {
			gains[group], gains[other] = gains[group]+1, gains[other]-1
		} else {
			gains[group], gains[other] = gains[group]-1, gains[other]+1
		}
	}
	return gains
}

// EverShared returns the slots that have been in a group's share at any time. Its stores can have got no others.
func (m *Map) EverShared(group int) []int {
	var ever [Count]bool
	note := func(p *plan) {
		for slot, target := range p.target {
			ever[slot] = ever[slot] || int(target) == group
		}
	}
	note(evenPlan(min(group+1, m.even))) // an even map only takes slots from a group after that
	p := evenPlan(m.even)
	for i, c := range m.Changes {
		p = p.with(c, i+1)
		note(p)
	}
	return where(func(slot int) bool { return ever[slot] })
}

// Weighted says whether the map has any change. Until it has, slots move only to newer groups, and every release can read it.
func (m *Map) Weighted() bool { return len(m.Changes) > 0 }

// Weight returns a group's. It is 0 for one that is drained, or is being drained.
func (m *Map) Weight(group int) int { return m.plan.weights[group] }

// LastWeight returns the latest weight of a group that wasn't 0.
func (m *Map) LastWeight(group int) int {
	for _, c := range slices.Backward(m.Changes) {
		if c.Group == group && c.Weight > 0 {
			return c.Weight
		}
	}
	return DefaultWeight
}

// Removal returns the change that has removed a group, if one has. Its number is never used again.
func (m *Map) Removal(group int) (_ Change, removed bool) {
	if i := slices.IndexFunc(m.Changes, func(c Change) bool { return c.Group == group && c.Removed }); i >= 0 {
		return m.Changes[i], true
	}
	return Change{}, false
}

// Removed says whether a group has left the cluster.
func (m *Map) Removed(group int) bool {
	_, removed := m.Removal(group)
	return removed
}

// Vacated says whether a later group has no slot, and is to get none.
func (m *Map) Vacated(group int) bool {
	return group > 0 && m.Weight(group) == 0 && len(where(func(slot int) bool { return slot > 0 && !m.Gone(group, slot) })) == 0
}

// Weigh returns the map in which a group has that weight. The first group keeps slot 0, whatever its weight.
func (m *Map) Weigh(group, weight int) (*Map, error) {
	if !m.Removed(group) && m.Weight(group) == weight {
		return m, nil
	}
	return m.change(Change{Group: group, Weight: weight})
}

// Remove returns the map without a group that is vacated.
func (m *Map) Remove(group int, losses uint64) (*Map, error) {
	switch {
	case m.Removed(group):
		return m, nil
	case group == 0:
		return nil, errors.New("the first group holds the cluster's own records, so it can be drained, but never removed")
	case m.Weight(group) > 0:
		return nil, errors.New("it still takes tenants, so drain it first")
	case !m.Vacated(group):
		return nil, fmt.Errorf("its drain hasn't finished: it still has %d of the %d slots", len(m.Owned(group))+len(m.Arriving(group)), Count)
	}
	return m.change(Change{Group: group, Removed: true, Losses: losses})
}

// change takes one about a group that the map has, or about the next.
func (m *Map) change(c Change) (*Map, error) {
	others := 0
	for g, weight := range m.plan.weights {
		if g != c.Group {
			others += weight
		}
	}
	switch {
	case c.Weight < 0 || c.Weight > MaxWeight || c.Group < 0 || c.Group > len(m.plan.weights):
		return nil, fmt.Errorf("a weight is from 0 to %d", MaxWeight)
	case m.Removed(c.Group):
		return nil, errors.New("that group has been removed")
	case others+c.Weight == 0:
		return nil, errors.New("no other group could take its tenants: add or undrain one first")
	case len(m.Changes) == maxChanges:
		return nil, fmt.Errorf("a cluster's groups of stores can be changed %d times at most", maxChanges)
	}
	next := *m
	next.Changes = append(slices.Clip(m.Changes), c)
	next.plan = m.plan.with(c, len(next.Changes))
	return &next, nil
}
