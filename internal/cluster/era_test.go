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
