package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// inZones runs a script on nine workers in three zones, under many timings. If timed, no request may wait over 10 s.
func inZones(t *testing.T, length time.Duration, timed bool, faults func(*world)) {
	t.Parallel()
	weather := steady
	weather.Workers, weather.Domains, weather.Zones, weather.Tenants, weather.StockClients = 9, 9, 3, 4, 0
	weather.Duration, weather.SingleFault, weather.Think = length, timed, 100*time.Millisecond
	for seed := range *seeds / 30 {
		if _, err := (scenario{script: &script{weather, faults}}).run(seed, nil); err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}

func TestStandbysThatCannotReachEachOtherFailOverThroughAThirdWorker(t *testing.T) {
	t.Parallel()
	weather := steady
	weather.Workers, weather.Domains, weather.Zones, weather.StockClients = 6, 6, 3, 0
	// The only client keeps to the standbys' zones, so no other worker has a reason to take over.
	weather.Clients = 0
	for seed := range *seeds / 10 {
		_, err := scenario{script: &script{weather, func(w *world) {
			h, last := w.tenants[0], w.now
			var post func()
			post = func() {
				if last = w.now; !w.calm {
					w.startOperation(1, h, true, func() { w.after(w.upTo(w.Think), post) })
				}
			}
			post()
			w.withMembers(func(members []*worker) {
				w.entrances = members
				w.partThenKill(members)
			})
			for at := time.Second; at < w.Duration; at += time.Second {
				w.after(at, func() {
					if w.now-last > 4*time.Second {
						w.fail("no commit since %v", last)
					}
				})
			}
		}}}.run(seed, nil)
		if err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}

func TestTenantsRegainAThirdCopyWhileAZoneIsLongAway(t *testing.T) {
	inZones(t, 45*time.Second, true, func(w *world) {
		w.after(2*time.Second, func() { w.silence(0, time.Minute) })
		w.expectZones(2, "z0")
	})
}

func TestTenantsSpreadAgainWhenAZoneReturns(t *testing.T) {
	inZones(t, 50*time.Second, true, func(w *world) {
		w.after(2*time.Second, func() { w.silence(0, 40*time.Second) })
		w.expectZones(3, "")
	})
}

func TestAFlappingZoneLosesNothingBesideAnOldDisk(t *testing.T) {
	inZones(t, 20*time.Second, false, func(w *world) {
		w.flap(0)
		w.after(w.upTo(15*time.Second), func() { w.loseDiskOf(oneOf(w.rand, w.zone(1)...), time.Second) })
	})
}

func TestASilentZoneLosesNothingBesideAnOldDisk(t *testing.T) {
	inZones(t, 45*time.Second, false, func(w *world) {
		w.after(2*time.Second, func() { w.silence(0, time.Minute) })
		w.after(2*time.Second+w.upTo(oneOf(w.rand, time.Second, 40*time.Second)), func() { w.loseDiskOf(oneOf(w.rand, w.zone(1)...), time.Second) })
	})
}

func TestPromisesHoldInZonesWhoseLinksFail(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 10 {
		r := rand.New(rand.NewPCG(seed, 2))
		weather := drawWeather(r)
		weather.Workers, weather.Domains, weather.Zones = 6, 6, oneOf(r, 2, 3, 3)
		if _, err := (scenario{script: &script{weather, func(w *world) {
			w.scheduleFaults()
			if !w.SingleFault && w.Zones == 3 {
				w.after(w.upTo(5*time.Second), func() { w.part(0, 1, 1+w.rand.IntN(3), w.upTo(15*time.Second)) })
			}
		}}}).run(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
