package cluster

import (
	"slices"
	"testing"
)

func TestAFailureDomainHasOneVoteOnTheTime(t *testing.T) {
	view := &View{Members: []Member{
		{Name: "a1", Domain: "a"}, {Name: "a2", Domain: "a"}, {Name: "b1", Domain: "b"},
		{Name: "b2", Domain: "b", State: Down}, {Name: "c1", Domain: "c"}, {Name: "c2", Domain: "c"},
	}}
	if got := voters(view, "a1"); len(got) != 2 || !slices.Contains(got, "b1") || slices.Contains(got, "a2") {
		t.Errorf("a1 asks %v", got)
	}
	if got := voters(&View{Members: view.Members[:2]}, "a1"); !slices.Equal(got, []string{"a2"}) {
		t.Errorf("with one domain, a1 asks %v", got)
	}
}
