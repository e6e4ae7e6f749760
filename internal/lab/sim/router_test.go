package sim

import (
	"slices"
	"testing"
	"time"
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
	const rate, from, until = 200, time.Second, 7 * time.Second
	weather := steady
	weather.Workers, weather.Domains, weather.Tenants, weather.Clients, weather.StockClients, weather.Duration = 6, 6, 2, 1, 0, 14*time.Second
	for seed := range *seeds / 100 {
		_, err := scenario{script: &script{weather, func(w *world) {
			w.withMembers(func(members []*worker) {
				entrances := slices.DeleteFunc(slices.Clone(w.workers), func(k *worker) bool { return slices.Contains(members[:2], k) })
				for at := time.Duration(0); at < until+4*time.Second; at += time.Second / rate {
					w.after(at, func() {
						w.sendOnce(oneOf(w.rand, entrances...), w.newOperation(100, oneOf(w.rand, w.tenants...), false, func() {}))
					})
				}
				for _, k := range members[:2] {
					w.after(from, k.pause)
					w.after(until, k.resume)
				}
				w.expectAttempts(from+2*time.Second, until, rate*2)
				w.expectAttempts(until+2*time.Second, until+4*time.Second, rate*11/10)
				w.after(until-time.Millisecond, func() {
					if w.clients < rate {
						w.fail("only %d requests are stuck", w.clients)
					}
				})
				w.after(until+2*time.Second, func() {
					if w.clients > rate/10 {
						w.fail("%d requests still wait", w.clients)
					}
				})
			})
		}}}.run(seed, nil)
		if err != nil {
			t.Errorf("timing %d: %v", seed, err)
		}
	}
}

func (w *world) expectAttempts(from, until time.Duration, perSecond int) {
	w.after(from, func() {
		before := w.result.Attempts
		w.after(until-from, func() {
			if got := (w.result.Attempts - before) / int((until-from)/time.Second); got > perSecond {
				w.fail("routers made %d attempts a second, want at most %d", got, perSecond)
			}
		})
	})
}
