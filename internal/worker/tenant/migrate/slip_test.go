package migrate

import (
	"strings"
	"testing"
)

func TestOnlyALikelySlipKeepsAGroupFromBeingMade(t *testing.T) {
	t.Parallel()
	for pair, want := range map[string]bool{
		"ledger ledgers": true, "default dfeault": true, "directory directry": true, "directory direktory": true, "ledger edger": true,
		"ledger ledger": false, "shard1 shard2": false, "shard1 shard10": false, "tier-a tier-b": false, "groupa groupb": false,
		"eu-ledger us-ledger": false, "tier-a-eu tier-b-eu": false, "g ga": false, "ledger directory": false, "ledger ledger-eu": false,
	} {
		if a, b, _ := strings.Cut(pair, " "); isSlip(a, b) != want || isSlip(b, a) != want {
			t.Errorf("%s: want %t", pair, want)
		}
	}
}
