package tenant

import "testing"

func TestANewEpochIsAboveAllEarlierOnes(t *testing.T) {
	for _, s := range []Settings{{}, {Epoch: UnorderedEpochs}, {Epoch: 1 << 60}} {
		for range 100 {
			before := s.Epoch
			if newEpoch(&s); s.Epoch <= max(before, UnorderedEpochs) {
				t.Fatalf("%d follows %d", s.Epoch, before)
			}
		}
	}
}
