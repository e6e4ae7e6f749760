package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// busiestHeir places tenants as writers do, and returns the most that one worker is first standby for among those
// of the first zone, in shares of the mean.
func busiestHeir(fleet []Worker) float64 {
	const tenantsEach = 300
	writers, standing, inherited, lost := make([]Writer, len(fleet)), map[string]int{}, map[string]int{}, 0
	for i, w := range fleet {
		writers[i] = Writer{Domain: w.Domain, Want: 2}
		for _, buddy := range Apart(Buddies(w, fleet)...) {
			writers[i].Buddies = append(writers[i].Buddies, Candidate{Worker: buddy})
		}
		lost += count(Zone(w.Domain) == "z0")
	}
	for tenant := range tenantsEach * len(fleet) {
		w := writers[tenant%len(fleet)]
		for i, buddy := range w.Buddies {
			w.Buddies[i].Standing = standing[buddy.Name]
		}
		standbys := w.Standbys(fmt.Sprint(tenant), nil)
		for _, s := range standbys {
			standing[s.Name]++
		}
		inherited[standbys[0].Name] += count(Zone(w.Domain) == "z0")
	}
	return float64(slices.Max(slices.Collect(maps.Values(inherited)))*(len(fleet)-lost)) / float64(lost*tenantsEach)
}

// With so few tenants, chance alone gives some survivor about 1.15 shares, and a smaller zone gets a little more.
func TestAZonesTenantsFallEvenlyOnTheSurvivors(t *testing.T) {
	t.Parallel()
	for _, size := range []int{18, 30, 31, 32} {
		var busiest []float64
		for fleet := range slices.Chunk(inZones(5*33, 3), 33) {
			busiest = append(busiest, busiestHeir(fleet[:size]))
		}
		slices.Sort(busiest)
		t.Logf("in fleets of %d, the busiest survivor inherits so many shares: %.2f", size, busiest)
		if slices.Max(busiest) > 1.4 {
			t.Fail()
		}
	}
}

func buddiesOfAll(fleet []Worker) map[string][]string {
	all := map[string][]string{}
	for _, w := range fleet {
		all[w.Name] = Buddies(w, fleet)
	}
	return all
}

func TestBuddiesInEqualZonesAreMutualAndTheirZonesAlternate(t *testing.T) {
	t.Parallel()
	for size := 12; size <= 60; size += 3 {
		all := buddiesOfAll(inZones(size, 3))
		for name, buddies := range all {
			for i, buddy := range buddies {
				if len(buddies) != MaxBuddies || !slices.Contains(all[buddy], name) || Zone(buddy) == Zone(buddies[(i+1)%MaxBuddies]) {
					t.Fatalf("among %d workers, %s has %v, and %s has %v", size, name, buddies, buddy, all[buddy])
				}
			}
		}
	}
}

// dropped counts the buddies that workers have lost.
func dropped(before, after map[string][]string) (lost int) {
	for name, buddies := range before {
		for _, buddy := range buddies {
			lost += count(!slices.Contains(after[name], buddy))
		}
	}
	return lost
}

func TestOneWorkerChangesFewBuddies(t *testing.T) {
	t.Parallel()
	for _, size := range []int{30, 31, 32, 150} {
		fleet := inZones(size+1, 3)
		grown := buddiesOfAll(fleet)
		lost := dropped(buddiesOfAll(fleet[:size]), grown)
		if t.Logf("a worker that joins %d replaces %d of their %d buddies", size, lost, size*MaxBuddies); lost > 8*MaxBuddies {
			t.Fail()
		}
		for _, away := range []Worker{{Up: false}, {Up: true, Draining: true}} {
			fleet[0].Up, fleet[0].Draining = away.Up, away.Draining
			its := 0
			for _, buddies := range grown {
				its += count(slices.Contains(buddies, fleet[0].Name))
			}
			if lost := dropped(grown, buddiesOfAll(fleet)); lost != its {
				t.Errorf("%+v was the buddy of %d, but %d buddies changed", fleet[0], its, lost)
			}
		}
	}
}

func TestADealIsWholeAndEvenInAnyOrder(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		each, split := rapid.IntRange(1, MaxBuddies).Draw(t, "each"), rapid.IntRange(1, 30).Draw(t, "writers")
		var hands []*hand
		for _, w := range inZones(split+rapid.IntRange(1, 30).Draw(t, "buddies"), 1) {
			hands = append(hands, newHand(w))
		}
		writers, buddies := hands[:split], hands[split:]
		pairs := func() map[pair]bool {
			deal(rapid.Permutation(writers).Draw(t, "order"), rapid.Permutation(buddies).Draw(t, "order"), each)
			all := map[pair]bool{}
			for _, w := range writers {
				for _, b := range w.with {
					all[pair{w, b}] = true
				}
			}
			return all
		}
		all := pairs()
		if len(all) != len(writers)*min(each, len(buddies)) || !maps.Equal(all, pairs()) {
			t.Fatalf("%d pairs are too few, or depend on the order", len(all))
		}
		for _, b := range buddies {
			if len(b.with) > max(each, (len(all)+len(buddies)-1)/len(buddies)) {
				t.Fatalf("a buddy is in %d of %d pairs", len(b.with), len(all))
			}
		}
	})
}
