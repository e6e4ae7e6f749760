package olddisk

import (
	"errors"
	"testing"
)

// oneSlot is sealed if next isn't its owner.
type oneSlot struct{ owner, next, arrival int }

func (s oneSlot) Owned(group int) []int    { return map[int][]int{s.owner: {0}}[group] }
func (s oneSlot) Serves(group, _ int) bool { return s.owner == group && s.next == group }
func (s oneSlot) Arrival(int) int          { return s.arrival }

func TestAGroupIsHeldToTheFirstGroupsMap(t *testing.T) {
	t.Parallel()
	arriving, here, leaving, gone := oneSlot{0, 1, 0}, oneSlot{1, 1, 1}, oneSlot{1, 2, 1}, oneSlot{2, 2, 2}
	back := oneSlot{1, 1, 3}
	for name, c := range map[string]struct {
		own, first oneSlot
		noted      bool
		doubt      error
	}{
		"in step":                    {here, here, false, nil},
		"missed the end of a move":   {arriving, here, true, nil},
		"lacks the slot's data":      {arriving, here, false, ErrOldCopy},
		"lacks the seal":             {here, leaving, true, errUnjudged},
		"has the seal":               {leaving, gone, true, nil},
		"missed a slot's absence":    {here, back, true, ErrOldCopy},
		"lacks the data of a return": {gone, back, false, ErrOldCopy},
		"serves a slot that left":    {here, gone, true, ErrOldCopy},
	} {
		var age Age
		err := age.Judge(c.own, c.first, 1, c.noted || len(Arrived(c.own, c.first, 1)) == 0)
		if !errors.Is(age.Doubt(), c.doubt) {
			t.Errorf("%s: the doubt is %v", name, age.Doubt())
		}
		if age.Believe(); !errors.Is(age.Doubt(), err) {
			t.Errorf("%s: a peer's word has turned %v into %v", name, err, age.Doubt())
		}
	}
}
