package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// lateReplies has enough workers that a tenant may wake with none of its former members.
func lateReplies(bucket bool, change lateChange) scenario {
	weather := steady
	weather.Workers, weather.Domains, weather.Tenants, weather.Duration, weather.Bucket = 7, 7, 3, 5*time.Second, bucket
	weather.LateReplies = true
	return scenario{script: &script{weather, func(w *world) {
		for i, h := range w.tenants {
			w.after(time.Duration(i+1)*time.Second, func() { w.changeLate(h, change) })
		}
	}}}
}

func TestNoReadIsStaleWhileAReplyFromStorageIsLate(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]lateChange{
		"sleep": (*world).sleepLate, "deletion": (*world).deleteLate, "move": (*world).moveLate, "regrouping": (*world).regroupLate,
	} {
		var late, delegated int
		for seed := range *seeds / 20 {
			r, err := lateReplies(seed%2 == 0, change).run(seed, nil)
			if late, delegated = late+r.LateReplies, delegated+r.Delegations; err != nil {
				t.Errorf("%s, timing %d: %v", name, seed, err)
			}
		}
		if late == 0 || delegated == 0 {
			t.Errorf("%s: %d replies were late, and %d answers were delegated", name, late, delegated)
		}
	}
}

func TestPromisesHoldWithLateRepliesAmongTheOtherFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		weather := drawWeather(rand.New(rand.NewPCG(seed, 9)))
		weather.LateReplies = true
		if _, err := (scenario{script: &script{weather, (*world).scheduleFaults}}).run(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
