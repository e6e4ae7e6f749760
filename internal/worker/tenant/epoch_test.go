package tenant

import (
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
)

func TestATenantThatHasGoneBackPassesTheEpochsOfRapidRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lost, copied Settings
		for range 100 {
			endTokens(&lost, "")
			time.Sleep(time.Millisecond)
		}
		if endTokens(&copied, ""); copied.Epoch <= lost.Epoch {
			t.Errorf("%d follows %d", copied.Epoch, lost.Epoch)
		}
	})
}

func TestANewEpochIsAboveAllEarlierOnes(t *testing.T) {
	for _, s := range []Settings{{}, {Epoch: call.UnorderedEpochs}, {Epoch: 1 << 60}} {
		for range 100 {
			before := s.Epoch
			if endTokens(&s, ""); s.Epoch <= max(before, call.UnorderedEpochs) {
				t.Fatalf("%d follows %d", s.Epoch, before)
			}
		}
	}
}
