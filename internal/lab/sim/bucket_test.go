package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

func onBucket(faults func(*world)) scenario {
	weather := steady
	weather.Workers, weather.Domains, weather.Duration, weather.Bucket, weather.StorageDelay = 4, 4, 6*time.Second, true, 100*time.Millisecond
	return scenario{script: &script{weather, faults}}
}

// The writer may be alive, and the heir or its standby may restart meanwhile.
func TestAFailoverOnABucketLosesNothingWhoeverInterruptsIt(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 2 {
		r, err := onBucket(func(w *world) {
			w.withMembers(func(members []*worker) {
				if writer := &members[0].process; w.chance(0.3) {
					w.restartAfter(writer, w.upTo(3*time.Second))
				} else {
					for _, standby := range members[1:] {
						w.block(writer, &standby.process, 3*time.Second)
					}
				}
				if other := oneOf(w.rand, w.workers...); w.chance(0.7) {
					w.after(w.upTo(1500*time.Millisecond), func() { w.restartAfter(&other.process, w.upTo(time.Second)) })
				}
			})
		}).run(seed, nil)
		if err != nil || r.Losses > 0 {
			t.Errorf("timing %d: %d losses, %v", seed, r.Losses, err)
		}
	}
}

func TestPromisesHoldOnABucket(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		weather := drawWeather(rand.New(rand.NewPCG(seed, 11)))
		weather.Bucket, weather.FullHeads, weather.ReadLeases, weather.Loans = true, seed%4 == 0, seed%4 == 1, seed%4 == 2
		if _, err := (scenario{script: &script{weather, (*world).scheduleFaults}}).run(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
