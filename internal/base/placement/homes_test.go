package placement

import (
	"fmt"
	"slices"
	"testing"
)

func TestHomesAreEvenAndStable(t *testing.T) {
	var names []string
	for i := range 100 {
		names = append(names, fmt.Sprint("worker-", i))
	}
	all, fewer := NewHomes(Apart(names...)), NewHomes(Apart(names[1:]...))
	counts := map[string]int{}
	for i := range 100_000 {
		tenant := fmt.Sprint("tenant-", i)
		before := all.Of(tenant)
		counts[before[0]]++
		left := slices.DeleteFunc(before, func(name string) bool { return name == names[0] })
		if after := fewer.Of(tenant); !slices.Equal(after[:len(left)], left) {
			t.Fatalf("losing %s moved %s from %v to %v", names[0], tenant, left, after)
		}
	}
	for _, name := range names {
		if counts[name] < 850 || counts[name] > 1150 {
			t.Errorf("%s is home to %d tenants, where 1000 is even", name, counts[name])
		}
	}
}

func TestHomesAreInDifferentZones(t *testing.T) {
	t.Parallel()
	for zones := 1; zones <= 4; zones++ {
		homes := NewHomes(inZones(24, zones))
		for i := range 1000 {
			of := homes.Of(fmt.Sprint("tenant-", i))
			if distinct(of, Zone) != min(zones, homeCount) || distinct(of, func(name string) string { return name }) != homeCount {
				t.Fatalf("with %d zones, the homes are %v", zones, of)
			}
		}
	}
}

func TestHeirsAreTheStandbysAndThenTheOthers(t *testing.T) {
	t.Parallel()
	fleet, firsts := Apart("w", "s1", "s2", "other", "down", "draining"), map[string]int{}
	fleet[4].Up, fleet[5].Draining = false, true
	for i := range 1000 {
		heirs := Heirs(fmt.Sprint("tenant-", i), "w", []string{"s1", "s2"}, fleet)
		if firsts[heirs[0]]++; len(heirs) != 3 || heirs[2] != "other" {
			t.Fatalf("the heirs are %v", heirs)
		}
	}
	if min(firsts["s1"], firsts["s2"]) < 450 {
		t.Errorf("the first heirs are %v", firsts)
	}
}
