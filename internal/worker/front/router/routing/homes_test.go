package routing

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
	all, fewer := newHomes(names), newHomes(names[1:])
	counts := map[string]int{}
	for i := range 100_000 {
		tenant := fmt.Sprint("tenant-", i)
		before := all.of(tenant)
		counts[before[0]]++
		left := slices.DeleteFunc(before, func(name string) bool { return name == names[0] })
		if after := fewer.of(tenant); !slices.Equal(after[:len(left)], left) {
			t.Fatalf("losing %s moved %s from %v to %v", names[0], tenant, left, after)
		}
	}
	for _, name := range names {
		if counts[name] < 850 || counts[name] > 1150 {
			t.Errorf("%s is home to %d tenants, where 1000 is even", name, counts[name])
		}
	}
}
