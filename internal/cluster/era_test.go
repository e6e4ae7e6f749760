package cluster

import (
	"strconv"
	"testing"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/level"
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

func TestADoubtThatMayBeFromBeforeTheUpgradeHaltsNoWrite(t *testing.T) {
	r := &Record{Rewound: 1} // as release 0.6.0 left it
	expect := func(when string, halted bool) {
		t.Helper()
		if r.Halted() != halted || !r.Unconfirmed() {
			t.Errorf("%s, halted is %v and unconfirmed is %v", when, r.Halted(), r.Unconfirmed())
		}
	}
	r.Level.Level = level.Fourth
	r.NoteStoreLosses(StoreLosses{ByGroup: map[int]uint64{0: 7}})
	expect("with a loss found during the roll", false)
	r.AcceptLoss()
	expect("on the operator's word", true)
	r.findRewound()
	expect("with a further doubt", true)
	r.Confirmed, r.Rewound, r.Level.Level = r.Rewound, r.Rewound+2, level.Fifth
	expect("once release 0.6.0 has confirmed that, and doubted again", false)
	r.findRewound()
	expect("with a doubt at level 5", true)
}

func TestOnlyALossThatMayReachTheRecordNeedsAConfirmation(t *testing.T) {
	lossOf := func(group int) StoreLosses { return StoreLosses{ByGroup: map[int]uint64{group: 7}} }
	for name, c := range map[string]struct {
		event func(*Record)
		needs bool
	}{
		"all tenants":    {func(r *Record) { r.AcceptLoss() }, true},
		"a restore":      {func(r *Record) { r.Inherit(r.Portable(), clusterid.ID{}) }, true},
		"first stores":   {func(r *Record) { r.NoteStoreLosses(lossOf(0)) }, true},
		"later stores":   {func(r *Record) { r.NoteStoreLosses(lossOf(1)) }, false},
		"many tenants":   {func(r *Record) { r.AcceptLoss(make([]string, 2*maxLosses)...) }, false},
		"removed worker": {func(r *Record) { r.NoteLoss() }, false},
	} {
		r := new(Record)
		if c.event(r); r.Unconfirmed() != c.needs {
			t.Errorf("%s: unconfirmed is %v", name, r.Unconfirmed())
		}
		if r.Confirm(); r.Unconfirmed() {
			t.Errorf("%s: it can't be confirmed", name)
		}
	}
}

func TestUndoneShredsOutlastOneConfirmation(t *testing.T) {
	r := &Record{Undone: []TenantOrder{{Kind: SetKey, Tenant: "keyed"}, {Kind: Shred, Tenant: "shredded"}}}
	r.noteRewound()
	if r.Confirm(); len(r.Undone) != 1 || r.Undone[0].Kind != Shred {
		t.Errorf("the first confirmation left %v", r.Undone)
	}
	if r.Confirm(); len(r.Undone) != 0 {
		t.Errorf("the second left %v", r.Undone)
	}
}
