package placement

import (
	"fmt"
	"math/rand/v2"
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
		heirs := Heirs(fmt.Sprint("tenant-", i), "w", []string{"s1", "s2"}, fleet, nil)
		if firsts[heirs[0]]++; len(heirs) != 3 || heirs[2] != "other" {
			t.Fatalf("the heirs are %v", heirs)
		}
	}
	if min(firsts["s1"], firsts["s2"]) < 450 {
		t.Errorf("the first heirs are %v", firsts)
	}
}

func TestTheStandbyThatClearlyHasMoreRoomInherits(t *testing.T) {
	t.Parallel()
	usual := Load{OpenTenants: 5000, CommitsPerS: 750, CPU: 4, Cores: 8}
	empty, full := Load{Cores: 8}, Load{OpenTenants: 500, CPU: 4, Cores: 8, Queue: fullQueue}
	for name, c := range map[string]struct {
		loads map[string]Load
		heir  string // or else each has half
	}{
		"just restarted":    {map[string]Load{"s1": empty, "s2": usual}, "s1"},
		"a little emptier":  {map[string]Load{"s1": {OpenTenants: 4500, CommitsPerS: 600, Cores: 8}, "s2": usual}, ""},
		"a hot tenant":      {map[string]Load{"s1": {OpenTenants: 100, CommitsPerS: 1500, Cores: 8}, "s2": usual}, ""},
		"a smaller machine": {map[string]Load{"s1": {OpenTenants: 2500, CommitsPerS: 375, Cores: 4}, "s2": usual}, ""},
		"few tenants":       {map[string]Load{"s1": empty, "s2": {OpenTenants: 10, Cores: 8}}, ""},
		"full":              {map[string]Load{"s1": full, "s2": usual}, "s2"},
		"both full":         {map[string]Load{"s1": full, "s2": full}, ""},
		"silent":            {map[string]Load{"s2": usual}, "s2"},
		"room elsewhere":    {map[string]Load{"s1": usual, "s2": usual, "other": empty}, ""},
	} {
		firsts := map[string]int{}
		for i := range 1000 {
			heirs := Heirs(fmt.Sprint("tenant-", i), "w", []string{"s1", "s2"}, Apart("w", "s1", "s2", "other"), c.loads)
			if firsts[heirs[0]]++; len(heirs) != 3 || heirs[0] == heirs[1] || heirs[2] != "other" {
				t.Fatalf("%s: the heirs are %v", name, heirs)
			}
		}
		if c.heir != "" && firsts[c.heir] != 1000 || c.heir == "" && min(firsts["s1"], firsts["s2"]) < 450 {
			t.Errorf("%s: the first heirs are %v", name, firsts)
		}
	}
	if heirs := Heirs("t", "w", []string{"s1"}, Apart("w", "s1", "other"), map[string]Load{"s1": usual, "other": empty}); heirs[0] != "s1" {
		t.Errorf("the only standby was passed over: %v", heirs)
	}
}

// The zones stop in turn, before the balancer has moved anything back. Their workers see loads that are 300 moves old each.
func TestARollByZonesPilesTenantsOnNoWorker(t *testing.T) {
	t.Parallel()
	const zones, perZone, share = 3, 4, 3333
	peak := func(asks bool) (most int) {
		var names []string
		writes := map[string][]string{}
		for i := range zones * perZone {
			names = append(names, fmt.Sprint("w", i))
			for k := range share {
				writes[names[i]] = append(writes[names[i]], fmt.Sprint("t", i, "-", k))
			}
		}
		dice := rand.New(rand.NewPCG(1, 1))
		in := func(zone int) string { return names[zone%zones+zones*dice.IntN(perZone)] }
		for zone := range zones {
			loads := map[string]Load{}
			for step, moved := 0, true; moved; step++ {
				for _, name := range names {
					if asks && step%300 == 0 {
						loads[name] = Load{OpenTenants: len(writes[name]), CommitsPerS: 0.15 * float64(len(writes[name])), Cores: 8}
					}
				}
				moved = false
				for i := zone; i < len(names); i += zones {
					if left := writes[names[i]]; len(left) > 0 {
						standbys := []string{in(zone + 1), in(zone + 2)}
						heir := Heirs(left[0], names[i], standbys, Apart(standbys...), loads)[0]
						writes[names[i]], writes[heir], moved = left[1:], append(writes[heir], left[0]), true
						most = max(most, len(writes[heir]))
					}
				}
			}
		}
		return most
	}
	// Two zones can't do with less than 1.5 shares a worker.
	if blind, seeing := peak(false), peak(true); blind < share*22/10 || seeing > share*17/10 {
		t.Errorf("the busiest worker had %d tenants, and %d without the loads", seeing, blind)
	} else {
		t.Log(blind, seeing)
	}
}
