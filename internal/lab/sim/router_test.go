package sim

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/search"
)

func TestPromisesHoldThroughRelays(t *testing.T) {
	s := scenario{relays: true}
	_, failures := s.search(*seeds/6, 10, func(err error) bool { return err != nil })
	for _, err := range failures {
		t.Error(err)
	}
}

// Two of a tenant's three members stand still, so nobody can take it over, and its requests keep coming.
func TestRetriesStayWithinTheirBudgetAndLoadReturnsToNormal(t *testing.T) {
	t.Parallel()
	const rate, from, until = 200, 2 * time.Second, 8 * time.Second
	weather := steady
	weather.Workers, weather.Domains, weather.Tenants, weather.Clients, weather.StockClients, weather.Duration = 6, 6, 12, 0, 0, 13*time.Second
	for seed := range *seeds / 100 {
		_, err := scenario{script: &script{weather, func(w *world) {
			entrances := w.workers[2:]
			for at := time.Duration(0); at < w.Duration; at += time.Second / rate {
				w.after(at, func() {
					w.sendOnce(oneOf(w.rand, entrances...), w.newOperation(100, oneOf(w.rand, w.tenants...), false, func() {}))
				})
			}
			for _, k := range w.workers[:2] {
				w.after(from, k.pause)
				w.after(until, k.resume)
			}
			most := func(from, until time.Duration, perSecond int) {
				w.after(from, func() {
					before := w.result.Attempts
					w.after(until-from, func() {
						if got := (w.result.Attempts - before) / int((until-from)/time.Second); got > perSecond {
							w.fail("%d requests a second took %d attempts, want at most %d", rate, got, perSecond)
						}
					})
				})
			}
			most(from+2*time.Second, until, rate+3*search.Budget)
			most(until+2*time.Second, w.Duration-time.Second, rate*11/10)
			w.after(until+2*time.Second, func() {
				if w.clients > rate/10 || slices.ContainsFunc(entrances, func(k *worker) bool { return k.router.table.Searches.Parked() > 0 }) {
					w.fail("%d requests still wait", w.clients)
				}
			})
		}}}.run(seed, nil)
		if err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}
