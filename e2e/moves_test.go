package e2e

import (
	"context"
	"io"
	"log"
	"net/http"
	"sync"
	"testing"
	"time"

	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/bench"
)

// Storage is slowed, and the moves start one after another, so one fault finds each at another step.
func TestAFaultDuringMovesLosesAndStrandsNothing(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const source, target, tenants, stagger = "worker-0", "worker-1", 16, 12 * time.Millisecond
	s := startSite(t, devcluster.Config{Workers: 4, Coordinators: 1, WorkerArgs: []string{"--storage-delay", "20ms"}})
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	books, err := bench.Join(client.Config{URLs: s.URLs()[2:], Token: s.AdminToken}, log.New(io.Discard, "", 0))
	check(err)
	ledgers, err := books.Ledgers(t.Context(), "moved", tenants, bench.SmallLedger)
	check(err)
	stock, err := books.Driver(bench.ViaAny)
	check(err)

	for _, fault := range []struct {
		victim string
		kill   bool
	}{{source, true}, {target, true}, {source, false}, {target, false}} {
		s.awaitStatus(true, "")
		check(books.Place(t.Context(), ledgers, source))
		posting, stop := context.WithCancel(t.Context())
		var clients, moves sync.WaitGroup
		for _, ledger := range ledgers {
			clients.Go(func() {
				for ; posting.Err() == nil; time.Sleep(5 * time.Millisecond) {
					if outcome := stock.Post(t.Context(), ledger); outcome.Err != nil {
						t.Errorf("%+v: a posting to %s: %v", fault, ledger.Name, outcome.Err)
					}
				}
			})
		}
		for _, ledger := range ledgers {
			moves.Go(func() { _, _ = books.Admin.MoveTenant(posting, ledger.Name, target) })
			time.Sleep(stagger)
		}
		victim := s.Node(fault.victim)
		if fault.kill {
			victim.Kill()
		} else {
			victim.Pause()
		}
		check(books.Wake(t.Context(), ledgers)) // every tenant is served without the victim
		if fault.kill {
			check(victim.Start())
		} else {
			victim.Resume()
		}
		check(s.WaitReady(t.Context()))
		stop()
		clients.Wait()
		moves.Wait()
		check(books.Audit(t.Context(), ledgers))
	}
	check(books.Place(t.Context(), ledgers, target))
	for _, ledger := range ledgers {
		s.admin("POST /v1/tenants/"+ledger.Name+"/sleep", "").is(http.StatusOK)
	}
	check(books.Audit(t.Context(), ledgers))
}
