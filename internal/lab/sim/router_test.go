package sim

import "testing"

func TestPromisesHoldThroughGoBetweens(t *testing.T) {
	s := scenario{goBetweens: true}
	_, failures := s.search(*seeds/6, 10, func(err error) bool { return err != nil })
	for _, err := range failures {
		t.Error(err)
	}
}
