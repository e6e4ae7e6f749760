package protocol

import (
	"slices"
	"testing"

	"paddock/internal/base/lease"
)

func TestASpareIsHurriedOnceAProxyWaitsForIt(t *testing.T) {
	s, writer, first, spare := withSpare(t)
	first.noSync = true
	writer.append("x")
	s.run()
	writer.hurried = nil
	for _, member := range slices.Repeat(writer.tenure.Head().Members[1:], 2) {
		var condition lease.Condition
		writer.tenure.Hold(Recipient{Offer: lease.Offer{Replica: member.Replica, Near: true}}, 1, true, &condition, func(error) {})
		if condition.Stored.TXID != 1 {
			t.Fatalf("the proxy must wait for %+v", condition)
		}
	}
	if !slices.Equal(writer.hurried, []string{spare.name}) {
		t.Errorf("hurried messages went to %v, and the spare is %s", writer.hurried, spare.name)
	}
}
