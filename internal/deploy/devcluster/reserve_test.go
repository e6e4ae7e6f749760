package devcluster

import (
	"net/netip"
	"testing"
)

func TestReservedPortsGoToNobodyElse(t *testing.T) {
	t.Parallel()
	taken := map[string]bool{}
	for range 2 {
		addrs, release := Reserve(portBlock + 1)
		t.Cleanup(release)
		for _, addr := range addrs {
			if ephemeral := int(netip.MustParseAddrPort(addr).Port()) >= highestPort()+portBlock; ephemeral || taken[addr] {
				t.Errorf("%s: the kernel may give it out: %t; reserved twice: %t", addr, ephemeral, taken[addr])
			}
			taken[addr] = true
		}
	}
}
