package cluster

import (
	"strconv"
	"testing"
)

func TestAnEraEndsWithItsTenantsLossAndNeverReturns(t *testing.T) {
	var r Record
	other := r.Era("other")
	if other != "/0/0" {
		t.Fatalf("the first era is %q, which replicas haven't stored", other)
	}
	seen := map[string]bool{other: true}
	for i := range 2 * maxLosses {
		if r.NoteLoss("acme", strconv.Itoa(i)); seen[r.Era("acme")] || len(r.Losses) > maxLosses {
			t.Fatalf("after loss %d the era is %q, and the record names %d tenants", i, r.Era("acme"), len(r.Losses))
		}
		if seen[r.Era("acme")] = true; i == 0 && r.Era("other") != other {
			t.Error("another tenant's era has ended")
		}
	}
}

func TestEachLossOfStoresEndsOneEra(t *testing.T) {
	var r Record
	for i, c := range []struct {
		now  StoreLosses
		ends bool
	}{
		{StoreLosses{0, map[int]uint64{0: 0}}, false},
		{StoreLosses{0, map[int]uint64{0: 7}}, true},
		{StoreLosses{5, map[int]uint64{0: 7, 1: 0}}, false},
		{StoreLosses{4, map[int]uint64{1: 9}}, true},
		{StoreLosses{5, map[int]uint64{0: 7}}, false},
	} {
		before := r.Era("acme")
		if r.NoteStoreLosses(c.now); (r.Era("acme") != before) != c.ends || !r.StoreLosses.Covers(c.now) {
			t.Errorf("step %d went from era %q to %q, and noted %v", i, before, r.Era("acme"), r.StoreLosses)
		}
	}
}
