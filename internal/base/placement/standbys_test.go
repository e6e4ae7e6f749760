package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// inZones returns workers that are named after their domains.
func inZones(workers, zones int) []Worker {
	var names []string
	for i := range workers {
		names = append(names, fmt.Sprintf("z%d/h%d", i%zones, i))
	}
	return Apart(names...)
}

func distinct(names []string, by func(string) string) int {
	seen := map[string]bool{}
	for _, name := range names {
		seen[by(name)] = true
	}
	return len(seen)
}

// candidates reads domains, each perhaps followed by ~ if it flaps, or by ! if it is slow.
func candidates(list string) (all []Candidate) {
	for word := range strings.FieldsSeq(list) {
		name := strings.TrimRight(word, "~!")
		all = append(all, Candidate{Worker: Worker{Name: name, Domain: name, Slow: strings.Contains(word, "!")}, Flapping: strings.Contains(word, "~")})
	}
	return all
}

func namesOf(all []Candidate) (names []string) {
	for _, c := range all {
		names = append(names, c.Name)
	}
	return names
}

func TestStandbys(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		buddies, holders string
		pairs            bool
		want             string
	}{
		{"a/2 b/1 c/1", "a/2", true, "b/1 c/1"},
		{"b/1 b/2 c/1 c/2", "b/2 c/3", true, "b/2 c/3"},
		{"c/1", "b/1 b/2", true, "b/1 c/1"},
		{"a/2 b/1 b/2", "b/1", true, "b/1 b/2"},
		{"a/2 b/1 b/2", "b/1", false, "b/1"},
		{"", "b/1 b/2", false, "b/1 b/2"},
		{"a/2 b/1", "", true, "b/1"},
		{"a/1 a a/2 a/3", "", false, "a/2 a/3"},
		{"b/r1/1 b/r1/2 b/r2/1", "b/r1/1", true, "b/r1/1 b/r2/1"},
		{"b/1 b/2 c/1!", "b/1", true, "b/1 c/1"},
		{"b/1 c/1! c/2", "c/1!", true, "b/1 c/2"},
		{"b/1 c/1~", "c/1~", true, "b/1"},
		{"c/1~", "", true, "c/1"},
	} {
		w := Writer{Domain: "a/1", Want: 2, Buddies: candidates(c.buddies), Pairs: c.pairs}
		got := namesOf(w.Standbys("acme", candidates(c.holders)))
		if slices.Sort(got); strings.Join(got, " ") != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// A takeover needs the writer, or else every standby.
func TestRegroupingEndsWithStandbysThatSurviveAnyZone(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		domain := rapid.StringMatching(`[abc](/[12]){0,2}`)
		var all []Candidate
		w := Writer{Domain: domain.Draw(t, "writer"), Want: rapid.IntRange(1, 2).Draw(t, "want"), Pairs: rapid.Bool().Draw(t, "pairs")}
		for i, d := range rapid.SliceOfN(domain, 0, 10).Draw(t, "domains") {
			traits := rapid.IntRange(0, 63).Draw(t, "traits")
			c := Candidate{Worker{Name: fmt.Sprint(i), Domain: d, Slow: traits&1 != 0}, traits&2 != 0, traits&4 != 0, 100 * (traits >> 3)}
			if all = append(all, c); !c.Outsider {
				w.Buddies = append(w.Buddies, c)
			}
		}
		standbys := Writer{Domain: w.Domain, Want: w.Want}.Standbys("", all[:min(len(all), 2)])
		for swaps := 0; ; swaps++ {
			keep, gain := w.Regroup(standbys)
			if gain == NoGain {
				break
			}
			if swaps > 8 || len(keep) < len(standbys)-1 {
				t.Fatalf("swap %d keeps %v of %v", swaps, keep, standbys)
			}
			standbys = w.Standbys("acme", keep)
		}
		outside := func(c Candidate) bool { return Zone(c.Domain) != Zone(w.Domain) }
		domains := []string{w.Domain}
		for _, s := range standbys {
			if slices.ContainsFunc(domains, func(d string) bool { return Together(d, s.Domain) }) {
				t.Fatalf("%v share a domain", standbys)
			}
			domains = append(domains, s.Domain)
		}
		if slices.ContainsFunc(w.Buddies, outside) && (len(standbys) == 0 || len(slices.DeleteFunc(standbys, outside)) > 0) {
			t.Fatalf("the loss of the writer's zone would strand %v", domains)
		}
	})
}

// The three old workers stand by for everything, as they do just after their tenants have moved.
func TestStandbysEvenOutAfterAFleetHasGrown(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{24, 3}, {24, 24}, {60, 2}, {150, 3}} {
		fleet := inZones(size[0], size[1])
		standing, buddies := map[string]int{}, map[string][]string{}
		describe := func(writer string, names []string) (all []Candidate) {
			for _, name := range names {
				all = append(all, Candidate{Worker: Worker{Name: name, Domain: name}, Outsider: !slices.Contains(buddies[writer], name), Standing: standing[name]})
			}
			return all
		}
		const each = 100
		standbys := make([][]string, each*len(fleet))
		set := func(tenant int, names []string) {
			for i, name := range names {
				if standing[name]++; standbys[tenant] != nil {
					standing[standbys[tenant][i]]--
				}
			}
			standbys[tenant] = names
		}
		for i, w := range fleet {
			buddies[w.Name] = Buddies(w, fleet)
			for tenant := i; tenant < len(standbys); tenant += len(fleet) {
				set(tenant, namesOf(Writer{w.Domain, 2, describe(w.Name, Buddies(w, fleet[:4])), 0, true}.Standbys("", nil)))
			}
		}
		swaps := 0
		for before := -1; swaps > before && swaps < 3*len(standbys); {
			before = swaps
			for tenant := range standbys {
				name := fleet[tenant%len(fleet)].Name
				w := Writer{name, 2, describe(name, buddies[name]), 0, true}
				if keep, gain := w.Regroup(describe(name, standbys[tenant])); gain != NoGain {
					set(tenant, namesOf(w.Standbys(fmt.Sprint(tenant), keep)))
					swaps++
				}
			}
		}
		most := slices.Max(slices.Collect(maps.Values(standing)))
		t.Logf("%d workers in %d zones: %.2f swaps a tenant, and the busiest has %.2f shares", size[0], size[1], float64(swaps)/float64(len(standbys)), float64(most)/2/each)
		if most > 3*each || swaps >= 3*len(standbys) {
			t.Fail()
		}
	}
}

func TestAWriterGivesUpAStandbyThatIsTooNearEvenForNone(t *testing.T) {
	t.Parallel()
	w := Writer{Domain: "a/1", Want: 2, TooNear: TooNear(Worker{Name: "a/1", Domain: "a/1"}, Apart("a/2", "b/1", "c/1"))}
	keep, gain := w.Regroup(candidates("a/2"))
	if next := w.Standbys("acme", keep); gain != Pressing || len(next) > 0 {
		t.Errorf("a swap would gain %v, and give it %v", gain, next)
	}
}

func TestDrainingWorkersOfTheWritersZoneDoNotLiftItsBound(t *testing.T) {
	t.Parallel()
	fleet := append(Apart("a/2", "a/3"), Worker{Name: "b/1", Domain: "b/1"}, Worker{Name: "c/1", Domain: "c/1"})
	for _, w := range Apart("a/4", "a/5", "a/6", "a/7", "a/8", "a/9") {
		w.Draining = true
		fleet = append(fleet, w)
	}
	if got := Buddies(Worker{Name: "a/1", Domain: "a/1"}, fleet); slices.Contains(got, "a/2") {
		t.Errorf("while the other two zones are down, the buddies are %v", got)
	}
}

// The standby has too many beside all who could take its place, but not beside those of its own zone.
func TestASwapDoesNotChooseTheStandbyThatItRelieves(t *testing.T) {
	t.Parallel()
	buddies := candidates("a/1 a/2 a/3 c/1 d/1")
	buddies[0].Standing, buddies[2].Standing = 400, 700
	for _, standbys := range [][]Candidate{{buddies[0]}, {buddies[4], buddies[0]}} {
		w := Writer{Domain: "b/1", Want: len(standbys), Buddies: buddies}
		keep, gain := w.Regroup(standbys)
		if gain == NoGain || has(keep, buddies[0]) {
			t.Fatalf("a swap keeps %v of %v", namesOf(keep), namesOf(standbys))
		}
		for tenant := range 100 {
			next := w.Standbys(fmt.Sprint(tenant), keep)
			if _, gain := w.Regroup(next); gain != NoGain {
				t.Fatalf("tenant %d goes from %v to %v, and swaps again", tenant, namesOf(standbys), namesOf(next))
			}
		}
	}
}
