package cluster

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/level"
	"paddock/internal/cluster/token"
)

func TestNodesTradeEndingsBeforeTheUpgradeIsFinished(t *testing.T) {
	b, err := joinAt("b", t.TempDir(), level.Fourth, level.Fifth)
	must(t, err)
	defer b.Close()
	a, err := joinAt("a", t.TempDir(), level.Fourth, level.Fifth, b)
	must(t, err)
	defer a.Close()
	want := []token.Ending{{Tenant: "acme", Epoch: 7}}
	b.SpreadEndings(t.Context(), want...)
	a.tradeEndings(t.Context(), time.Minute, []string{"b"}, endingsNote{WantsTenants: true})
	if got := a.GatherEndings(t.Context()); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
