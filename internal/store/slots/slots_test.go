package slots

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"
)

func group(i int) []string {
	return []string{fmt.Sprint("a", i), fmt.Sprint("b", i), fmt.Sprint("c", i)}
}

// Stored data is found by these numbers, so they may never change.
func TestHashesAreFixed(t *testing.T) {
	got := []int{Of(".cluster"), Of("acme"), int(jump(0, 10)), int(jump(1, 10)), int(jump(4095, 10))}
	if want := []int{0, 3084, 0, 6, 1}; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestSlotsOnlyMoveForwardAndEndUpEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := First(group(0))
		step := func(next *Map) {
			decoded, err := Decode(next.Encode())
			if err != nil || !reflect.DeepEqual(decoded, next) {
				t.Fatalf("the map changed when encoded: %v", err)
			}
			for slot := range Count {
				if next.Owner[slot] < m.Owner[slot] || next.Next[slot] < m.Next[slot] {
					t.Fatalf("slot %d moved back", slot)
				}
			}
			m = next
		}
		seal := func(to int) {
			for from := range to {
				sealed, err := m.Seal(slices.DeleteFunc(m.Owed(to), func(slot int) bool { return int(m.Owner[slot]) != from }), from, to)
				if err != nil {
					t.Fatal(err)
				}
				step(sealed)
			}
		}
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 2), 1, 6).Draw(t, "actions") {
			switch g := rapid.IntRange(0, len(m.Groups)-1).Draw(t, "group"); action {
			case 0:
				next, _ := m.With(group(len(m.Groups)))
				step(next)
			case 1:
				seal(g)
			default:
				step(m.Open(m.Arriving(g), g))
			}
		}
		for g := range m.Groups {
			seal(g)
			step(m.Open(m.Arriving(g), g))
		}
		for g := range m.Groups {
			if share := float64(len(m.Owned(g))*len(m.Groups)) / Count; share < 0.9 || share > 1.1 {
				t.Fatalf("group %d of %d has %.2f of an even share", g, len(m.Groups), share)
			}
		}
	})
}

// A weighted map stores only its changes, so what they lead to may never differ.
func TestPlansAreFixed(t *testing.T) {
	m, _ := First(group(0)).With(group(1))
	m, _ = m.Weigh(1, 250)
	m, _ = m.With(group(2))
	m, _ = m.Weigh(0, 0)
	m, _ = m.Weigh(1, 30)
	if got := xxhash.Sum64(m.plan.target[:]); got != 0xbc4ea2473682fb9a {
		t.Errorf("the targets have the digest %#x", got)
	}
}

// same is much quicker than [reflect.DeepEqual].
func same(a, b *Map) bool {
	return a.Owner == b.Owner && a.Next == b.Next && a.ownerBy == b.ownerBy && a.nextBy == b.nextBy && a.plan.target == b.plan.target &&
		a.even == b.even && slices.Equal(a.Changes, b.Changes) && reflect.DeepEqual(a.Groups, b.Groups)
}

// finish makes every move that is due, and shows each map.
func finish(t *rapid.T, m *Map, step func(*Map)) *Map {
	for range 2 { // a slot may be sealed for one group, and then be owed to another
		for to := range m.Groups {
			m = sealAll(t, m, to, step)
			m = m.Open(m.Arriving(to), to)
			step(m)
		}
	}
	return m
}

func sealAll(t *rapid.T, m *Map, to int, step func(*Map)) *Map {
	for from := range m.Groups {
		sealed, err := m.Seal(slices.DeleteFunc(m.Owed(to), func(slot int) bool { return int(m.Owner[slot]) != from }), from, to)
		if err != nil {
			t.Fatal(err)
		}
		m = sealed
		step(m)
	}
	return m
}

func TestWeightedMapsStayInOrderAndEndUpInProportion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, _ := First(group(0)).With(group(1))
		history := []*Map{m}
		step := func(next *Map) {
			if last := history[len(history)-1]; next.Owner == last.Owner && next.Next == last.Next && next.plan == last.plan {
				return
			}
			if decoded, err := Decode(next.Encode()); err != nil || !same(decoded, next) {
				t.Fatalf("the map changed when encoded: %v", err)
			}
			for i, earlier := range history {
				if !next.Covers(earlier) || earlier.Covers(next) {
					t.Fatalf("map %d and map %d are out of order", i, len(history))
				}
			}
			history = append(history, next)
		}
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 4), 1, 8).Draw(t, "actions") {
			switch g := rapid.IntRange(0, len(m.Groups)-1).Draw(t, "group"); action {
			case 0:
				m, _ = m.With(group(len(m.Groups)))
			case 1:
				m = sealAll(t, m, g, step)
			case 2:
				m = m.Open(m.Arriving(g), g)
			default:
				if next, err := m.Weigh(g, rapid.SampledFrom([]int{0, 0, 1, 50, 200, MaxWeight}).Draw(t, "weight")); err == nil {
					onlyOneGroupGainsOrLoses(t, m, next, g)
					m = next
				}
			}
			step(m)
		}
		m = finish(t, m, step)
		total := 0
		for g := range m.Groups {
			total += m.Weight(g)
		}
		for g := range m.Groups {
			got, want := len(m.Owned(g)), Count*m.Weight(g)/total
			if !m.AtRest() || m.Owner[0] != 0 || got < want-Count/25 || got > want+Count/25 || m.Vacated(g) != (g > 0 && m.Weight(g) == 0) {
				t.Fatalf("group %d has %d slots, and should have about %d", g, got, want)
			}
			had := where(func(slot int) bool {
				return g == 0 || slices.ContainsFunc(history, func(m *Map) bool { return int(m.plan.target[slot]) == g })
			})
			if ever := m.EverShared(g); !slices.Equal(ever, had) {
				t.Fatalf("group %d has had a share in %d slots, and not in %d", g, len(had), len(ever))
			}
		}
	})
}

func onlyOneGroupGainsOrLoses(t *rapid.T, old, next *Map, g int) {
	moved := where(func(slot int) bool { return old.plan.target[slot] != next.plan.target[slot] })
	if gain := len(next.Share(g)) - len(old.Share(g)); len(moved) != max(gain, -gain) {
		t.Fatalf("%d slots move, so that group %d gains %d", len(moved), g, gain)
	}
}

func TestADrainThatIsCalledOffAtOnceMovesFewSlots(t *testing.T) {
	m := First(group(0))
	for g := 1; g < 5; g++ {
		m, _ = m.With(group(g))
	}
	drained, _ := m.Weigh(2, 0)
	back, _ := drained.Weigh(2, drained.LastWeight(2))
	if moved := where(func(slot int) bool { return m.plan.target[slot] != back.plan.target[slot] }); len(moved) > Count/50 {
		t.Errorf("%d slots move", len(moved))
	}
}

func TestMapsWithDifferentChangesCoverNeitherTheOther(t *testing.T) {
	two, _ := First(group(0)).With(group(1))
	one, _ := two.Weigh(1, 50)
	other, _ := two.Weigh(1, 60)
	other, _ = other.Weigh(1, 50)
	three, _ := two.With(group(2))
	threeLater, _ := one.With(group(2))
	for _, pair := range [][2]*Map{{one, other}, {three, threeLater}} {
		if pair[0].Covers(pair[1]) || pair[1].Covers(pair[0]) {
			t.Errorf("the maps with the changes %v and %v are in order", pair[0].Changes, pair[1].Changes)
		}
	}
}

func TestALateMoverOpensNoLaterMoveOfItsSlot(t *testing.T) {
	m, _ := First(group(0)).With(group(1))
	batch := m.Owed(1)[:1]
	move := func(from, to, weight int) (sealed *Map) {
		next, err := m.Weigh(1, weight)
		if err == nil {
			sealed, err = next.Seal(batch, from, to)
		}
		if err != nil {
			t.Fatal(err)
		}
		m = sealed.Open(batch, to)
		return sealed
	}
	first := move(0, 1, DefaultWeight)
	move(1, 0, 0)
	if again := move(0, 1, MaxWeight); len(again.SealedAs(first, batch)) > 0 || len(again.SealedAs(again, batch)) != 1 {
		t.Error("two moves of a slot to one group pass for the same")
	}
}

func TestBadGroupsAreRefused(t *testing.T) {
	for _, stores := range [][]string{nil, {"x", "y"}, {"x", "x", "y"}, {"x", "y", "a0"}} {
		if _, err := First(group(0)).With(stores); err == nil {
			t.Errorf("%q was taken", stores)
		}
	}
}

func FuzzDecode(f *testing.F) {
	two, _ := First(group(0)).With(group(1))
	f.Add(two.Encode()[:60])
	f.Add(First(group(0)).Encode())
	weighted, _ := two.Weigh(1, 0)
	f.Add(weighted.Encode()[:60])
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := Decode(b); err == nil {
			if again, err := Decode(m.Encode()); err != nil || !reflect.DeepEqual(m, again) {
				t.Fatalf("the map changed when encoded: %v", err)
			}
		}
	})
}
