package sim

import (
	"testing"
	"time"

	"paddock/internal/storage"
)

func TestSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{331, 8299, 12287, 15273, 21891, 42724, 44642, 73009} {
		for _, unannounced := range []bool{false, true} {
			if _, err := runBothWays(scenario{unannounced: unannounced}, seed); err != nil {
				t.Errorf("seed %d, unannounced %v: %v", seed, unannounced, err)
			}
		}
	}
}

// Any change of the code gives a seed another run. These are the weather and the faults that three had when they failed, under many timings.
func TestRunsThatOnceFailed(t *testing.T) {
	const ms = time.Millisecond
	for name, s := range map[string]scenario{
		"331, a worker that knows no other lacks storage": {unannounced: true, script: &script{
			weather{
				Workers: 3, Domains: 2, Standbys: 2, Tenants: 4, Clients: 6, StockClients: 1, LogLimit: 8 << 10, CheckpointEvery: 100 * ms, IdleAfter: 5 * time.Second,
				Think: time.Second, Jitter: 20 * ms, Fsync: 30 * ms, Duration: 15 * time.Second, SingleFault: true, Bucket: true,
			},
			func(w *world) { w.after(892*ms, func() { w.cutOffStoresFrom(w.workers[0], 20*time.Second) }) },
		}},
		"8299, two moves refuse each other's claim": {unannounced: true, script: &script{
			weather{
				Workers: 4, Domains: 4, Standbys: 2, Tenants: 2, Clients: 2, StockClients: 1, LogLimit: 64 << 10, CheckpointEvery: 8 * time.Second, IdleAfter: 5 * time.Second,
				Think: 50 * ms, Jitter: 20 * ms, Fsync: 30 * ms, Duration: 15 * time.Second, SingleFault: true, Healthy: true,
			},
			func(w *world) {
				for at := 2280 * ms; at < w.Duration; at += 3 * time.Second {
					w.after(at, func() { w.moveTo(w.workers[0], "t0"); w.moveTo(w.workers[2], "t0") })
					w.after(at+time.Second, func() { w.strayClaim(0) }) // which is what they leave, but seldom
				}
			},
		}},
		"12287, a writer without storage fills its standbys' logs": {script: &script{
			weather{
				Workers: 5, Domains: 5, Standbys: 2, Tenants: 4, Clients: 4, StockClients: 1, LogLimit: 8 << 10, CheckpointEvery: 8 * time.Second, IdleAfter: 5 * time.Second,
				Think: 50 * ms, Duration: 15 * time.Second, SingleFault: true,
			},
			func(w *world) { w.after(746*ms, func() { w.cutOffStoresFrom(w.workers[2], 20*time.Second) }) },
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds / 6 {
				if _, err := s.run(seed, nil); err != nil {
					t.Errorf("timing %d: %v", seed, err)
				}
			}
		})
	}
}

func (w *world) moveTo(k *worker, tenant string) {
	k.run(func() {
		heads{k}.Read(tenant, func(state storage.State, err error) {
			if err == nil {
				k.node.Take(tenant, state.Promised)
			}
		})
	})
}
