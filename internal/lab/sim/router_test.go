package sim

import "testing"

func TestPromisesHoldThroughRelays(t *testing.T) {
	s := scenario{relays: true}
	_, failures := s.search(*seeds/6, 10, func(err error) bool { return err != nil })
	for _, err := range failures {
		t.Error(err)
	}
}
