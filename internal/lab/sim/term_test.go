package sim

import "testing"

var abandoned = scenario{script: &script{steady, func(w *world) { w.withMembers(w.abandonPair) }}}

func TestAPairThatWasGivenUpAnswersNothingThoughOneClockStandsStill(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		if _, err := abandoned.run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}
