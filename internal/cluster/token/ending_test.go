package token

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clusterid"
)

func TestEndingsLeaveAnEarlierRingOnlyWhatIsStillInForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ring Ring
		var endings []Ending
		var earlier []Ring
		for step := 1; step <= 20; step++ {
			before, name := ring, rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				ring.Admin = step
			case 1:
				ring.Rotate(step)
			case 2:
				_ = ring.Retire(rapid.SampledFrom(ring.List().Keys).Draw(t, "key").ID)
			case 3:
				_ = ring.Add(Named{NamedToken: api.NamedToken{Name: name, Scopes: api.Scopes()}, ID: step})
			case 4:
				ring.Revoke(name)
			}
			earlier, endings = append(earlier, before), append(endings, ring.EndedSince(before, 0, 0)...)
		}
		if same := ring; same.End(endings) {
			t.Fatalf("the latest ring became %+v", same)
		}
		for _, copied := range earlier {
			mended := copied
			mended.End(rapid.Permutation(endings).Draw(t, "order"))
			for i := range 3 * 21 {
				s := call.Source{Kind: call.SourceKind(1 + i%3), Number: i / 3}
				if works, worked, should := mended.Check(s) == nil, copied.Check(s) == nil, ring.Check(s) == nil; works && !should || worked && should && !works {
					t.Fatalf("%+v in %+v, where the latest is %+v", s, mended, ring)
				}
			}
			if mended.Admin != ring.Admin {
				t.Fatalf("the admin token is %d, not %d", mended.Admin, ring.Admin)
			}
		}
	})
}

func TestAnEndingStopsWorkUnderWayThoughTheRecordIsTheSame(t *testing.T) {
	a, ring := New(nil, nil), Ring{Version: 5}
	ctx, cancel := a.While(t.Context(), call.Source{Kind: call.AdminToken, Checked: 5})
	defer cancel()
	ring.End([]Ending{{Kind: call.AdminToken, Next: 1}})
	if a.SetRing(ring); ctx.Err() == nil {
		t.Error("it goes on")
	}
}

func TestRetiringANewClustersKeySparesABackupsOfThatNumber(t *testing.T) {
	own := Ring{Signing: 1, Older: []int{0}}
	before := own
	if err := own.Retire(fmt.Sprint(0)); err != nil {
		t.Fatal(err)
	}
	if restored := (Ring{}).Restored(clusterid.Draw(), true); restored.End(own.EndedSince(before, 0, 0)) || !slices.Contains(restored.Older, 0) {
		t.Errorf("the ring is %+v", restored)
	}
}

func TestATenantsEndingCoversEarlierNamesakesAndNoLaterOne(t *testing.T) {
	e := Ending{ID: "b", Born: 5, Epoch: 10}
	for stored, want := range map[Ending]bool{
		{ID: "b", Born: 5}: true, {ID: "a", Born: 1}: true,
		e: false, {ID: "a", Born: 1, Epoch: 11}: false, {ID: "c", Born: 9}: false, {ID: "c", Born: 5}: false,
	} {
		if e.Follows(stored) != want {
			t.Errorf("%+v", stored)
		}
	}
}

func TestAnOldRecordRevivesNoIssuer(t *testing.T) {
	var before Ring
	for id := 1; id <= 2; id++ {
		if err := before.AddIssuer(Issuer{ID: id, Issuer: api.Issuer{Audience: strconv.Itoa(id)}}); err != nil {
			t.Fatal(err)
		}
	}
	after, old := before, before
	after.RemoveIssuers(func(i Issuer) bool { return i.ID == 1 })
	old.End(after.EndedSince(before, 1, 0))
	if old.Check(call.Source{Kind: call.IssuedToken, Number: 1}) == nil || old.Check(call.Source{Kind: call.IssuedToken, Number: 2}) != nil {
		t.Errorf("the old ring has %+v", old.Issuers)
	}
}

func TestEndingsGiveAnIssuerTheCutoffThatItLacks(t *testing.T) {
	tenants, operators := api.Issuer{Audience: "a", TenantClaim: "org"}, api.Issuer{Audience: "b"}
	removed := Ring{}.EndedSince(Ring{Issuers: []Issuer{{Issuer: tenants, ID: 9}}}, 1, 70)
	added := Ring{Issuers: []Issuer{{Issuer: tenants, ID: 1, Cutoff: 70}}}.EndedSince(Ring{}, 1, 0)
	for name, endings := range map[string][]Ending{"removed": removed, "added": added, "lost": {{Kind: call.IssuedToken, Epoch: 70}}} {
		ring := Ring{Issuers: []Issuer{{Issuer: tenants, ID: 1}, {Issuer: operators, ID: 2}}} // as release 0.6.0 leaves it
		if !ring.End(endings) || ring.End(endings) || ring.Issuers[0].Cutoff != 70 || ring.Issuers[1].Cutoff != 0 {
			t.Errorf("%s: %+v", name, ring.Issuers)
		}
		if mended := (Ring{Issuers: []Issuer{{Issuer: tenants, ID: 1, Cutoff: 60}}}); mended.End(endings) {
			t.Errorf("%s: a cutoff was replaced", name)
		}
	}
}
