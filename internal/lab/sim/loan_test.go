package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// borrowersFail hits the borrower of each caller's transaction in turn, at whatever step that is.
func borrowersFail(f borrowerFault, stragglers float64, fullHeads bool) scenario {
	weather := steady
	weather.Workers, weather.Domains, weather.Tenants, weather.Duration = 5, 5, 2, 8*time.Second
	weather.Loans, weather.LateReplies, weather.FullHeads, weather.Stragglers, weather.Repeats = true, true, fullHeads, stragglers, stragglers
	return scenario{script: &script{weather, func(w *world) {
		for i := range 6 {
			w.after(time.Duration(i+1)*1200*time.Millisecond+w.upTo(100*time.Millisecond), func() { w.failBorrower(w.borrowing[i%4], f) })
		}
	}}}
}

func TestALentTransactionIsRightWhateverBecomesOfItsBorrower(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]borrowerFault{
		"well": {}, "cut off": {cut: true}, "killed": {killed: true}, "overtaken": {takeover: true}, "frozen": {cut: true, borrowerFrozen: true},
		"caller frozen": {cut: true, callerFrozen: true}, "both frozen": {cut: true, borrowerFrozen: true, callerFrozen: true},
	} {
		var all Result
		for seed := range *seeds / 30 {
			r, err := borrowersFail(f, float64(seed%2)/100, seed%4 == 3).run(seed, nil)
			if all.Borrowed, all.LentCommits, all.Excused = all.Borrowed+r.Borrowed, all.LentCommits+r.LentCommits, all.Excused+r.Excused; err != nil {
				t.Errorf("%s, timing %d: %v", name, seed, err)
			}
		}
		if all.Borrowed == 0 || all.LentCommits == 0 || all.Excused > 0 && (!f.borrowerFrozen || !f.callerFrozen) {
			t.Errorf("%s: borrowers gave %d answers, of which %d were late, and %d transactions committed", name, all.Borrowed, all.Excused, all.LentCommits)
		}
	}
}

func TestPromisesHoldWithLoansAmongTheOtherFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 6 {
		weather := drawWeather(rand.New(rand.NewPCG(seed, 12)))
		weather.Loans, weather.LateReplies, weather.Orderly = true, seed%2 == 0, seed%4 == 1
		weather.FullHeads, weather.Fickle, weather.Lapses = seed%3 == 0, seed%6 == 0, seed%5 == 0 && !weather.SingleFault
		if _, err := (scenario{script: &script{weather, (*world).scheduleFaults}}).run(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
