package tags

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
)

type owned struct {
	owner Tenant
	tag   Tag
}

func resolve(all []owned, name string) (owned, error) {
	return Resolve(all, "acme", name, func(o owned) (Tenant, Tag) { return o.owner, o.tag })
}

func TestANameMeansOneTagOrIsRefusedAndEachTagHasANameOfItsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var all []owned
		byLife := map[Life][]owned{}
		for i := range random.IntN(5) {
			o := owned{Tenant{Name: "acme"}, Tag{ID: cluster.TagID(i + 1), Name: []string{"a", "b"}[random.IntN(2)], Life: Life(random.IntN(3))}}
			o.owner.Head.Tenant[0] = byte(random.IntN(2))
			if all = append(all, o); o.tag.Name == "a" {
				byLife[o.tag.Life] = append(byLife[o.tag.Life], o)
			}
		}
		meant := byLife[InForce]
		if len(meant) == 0 {
			meant = byLife[Held]
		}
		got, err := resolve(all, "a")
		if want := []api.Code{api.OutOfRange, "", api.Conflict}[min(len(meant), 2)]; api.CodeOf(err) != want || err == nil && got.tag.ID != meant[0].tag.ID {
			t.Fatalf("among %+v, the name means %+v (%v)", all, got.tag, err)
		}
		for _, o := range all {
			unique := o.owner.UniqueName(o.tag)
			if err != nil && o.tag.Name == "a" && !strings.Contains(err.Error(), "acme@"+unique) {
				t.Fatalf("%q doesn't offer %s", err, unique)
			}
			_, at, unread := api.ParseName("acme@" + unique)
			if got, err := resolve(all, at.AtTag); unread != nil || err != nil || got.tag.ID != o.tag.ID {
				t.Fatalf("%s means %+v (%v, %v)", unique, got.tag, unread, err)
			}
		}
	}
}

func TestAGroupsTagThatTwoTenantsSeemToHaveMeansTheLatest(t *testing.T) {
	latest := owned{Tenant{Name: "acme"}, Tag{ID: 1, Name: "a", Group: true}}
	earlier := latest
	earlier.owner.Head.Tenant[0], earlier.owner.Deleted = 1, true
	for name, deleted := range map[string]bool{"a": false, earlier.owner.UniqueName(earlier.tag): true} {
		if got, err := resolve([]owned{latest, earlier}, name); err != nil || got.owner.Deleted != deleted {
			t.Errorf("%s means a tag of %+v (%v)", name, got.owner, err)
		}
	}
}

func TestAHoldKeepsAnEndedTagButNotItsName(t *testing.T) {
	now := time.Now()
	for why, old := range map[string]Tag{"deleted": {ID: 1, Group: true}, "expired": {ID: 3, Until: now.Add(-time.Second)}} {
		old.Name, old.Proof = "a", &api.TagProof{}
		held := Tenant{Name: "acme", Keeping: cluster.Keeping{Hold: &api.LegalHold{}, Ended: []cluster.TagID{1}}}
		for _, want := range []cluster.TagID{old.ID, 2} {
			all := held.Tags(Table{Tags: []Tag{old}}, now)
			if got, err := held.Named(all, "a"); err != nil || got.ID != want || all[0].ID != old.ID {
				t.Errorf("beside a tag that has %s, the name means %+v among %+v (%v)", why, got, all, err)
			}
			held.Keeping.Tags = []cluster.GroupTag{{ID: 2, Name: "a", Time: now, Created: now}}
		}
	}
}
