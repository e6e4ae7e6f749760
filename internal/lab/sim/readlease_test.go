package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// overtaken does that to each tenant in turn, several times.
func overtaken(o overtaking, fullHeads bool) scenario {
	weather := steady
	weather.Workers, weather.Domains, weather.Tenants, weather.Duration = 7, 7, 2, 8*time.Second
	weather.ReadLeases, weather.LateReplies, weather.FullHeads = true, true, fullHeads
	return scenario{script: &script{weather, func(w *world) {
		for i := range 4 {
			w.after(time.Duration(i)*2*time.Second+time.Second, func() { w.overtake(w.callers[i%2], o, 0) })
		}
	}}}
}

func TestNoStatementIsAnsweredAfterALaterCommit(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]overtaking{
		"cut off": {}, "holder frozen": {holderFrozen: true}, "caller frozen": {callerFrozen: true}, "both frozen": {holderFrozen: true, callerFrozen: true},
		"sleep": {change: (*world).sleepLate}, "deletion": {change: (*world).deleteLate}, "move": {change: (*world).moveLate}, "regrouping": {change: (*world).regroupLate},
	} {
		var leased, excused int
		for seed := range *seeds / 30 {
			r, err := overtaken(o, seed%4 == 3).run(seed, nil)
			if leased, excused = leased+r.Leased, excused+r.Excused; err != nil {
				t.Errorf("%s, timing %d: %v", name, seed, err)
			}
		}
		if leased == 0 || (excused > 0) != (o.holderFrozen && o.callerFrozen) {
			t.Errorf("%s: %d statements needed no confirmation, and %d late ones were excused", name, leased, excused)
		}
	}
}

func TestPromisesHoldWithReadLeasesAmongTheOtherFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 6 {
		weather := drawWeather(rand.New(rand.NewPCG(seed, 11)))
		weather.ReadLeases, weather.LateReplies = true, seed%2 == 0
		weather.FullHeads, weather.Fickle, weather.Lapses = seed%3 == 0, seed%6 == 0, seed%5 == 0 && !weather.SingleFault
		if _, err := (scenario{script: &script{weather, (*world).scheduleFaults}}).run(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
