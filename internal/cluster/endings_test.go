package cluster

import (
	"slices"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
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

func TestAnIssuerThatIsAddedAgainTakesNoTokenThatWasEnded(t *testing.T) {
	ops, users := api.Issuer{URL: "https://issuer.invalid", Audience: "ops"}, api.Issuer{URL: "https://issuer.invalid", Audience: "users"}
	const removed, now = 5, 9
	ended := token.Ring{}.EndedSince(token.Ring{Issuers: []token.Issuer{{Issuer: ops, ID: 1}}}, 0, removed)
	for name, c := range map[string]struct {
		record     Record
		others     []token.Ending
		ops, users uint64
	}{
		"never removed":          {},
		"in the record":          {Record{Ended: ended}, nil, removed, 0},
		"only nodes know":        {Record{}, ended, removed, 0},
		"removed by 0.6.0":       {Record{Ended: []token.Ending{{Kind: call.IssuedToken, Number: 1}}}, nil, now, now},
		"perhaps forgotten":      {Record{Ended: make([]token.Ending, maxEndingsInRecord)}, nil, now, now},
		"restored from a backup": {Record{Restored: "snapshot"}, nil, now, now},
		"perhaps on an old copy": {Record{Rewound: 1}, nil, now, now},
	} {
		if a, b := c.record.CutoffOf(ops, c.others, now), c.record.CutoffOf(users, c.others, now); a != c.ops || b != c.users {
			t.Errorf("%s: the cutoffs are %d and %d", name, a, b)
		}
	}
}
