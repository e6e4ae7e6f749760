package notices

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

func TestARestartedWorkerTellsEveryConsumerWhoeverAsksFirst(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"an older cursor", "no cursor", "the census"} {
		synctest.Test(t, func(t *testing.T) {
			w, other, c := newWorld(t), &consumer{got: map[string]int{}}, &consumer{got: map[string]int{}}
			if first == "an older cursor" {
				must(w.poll(0, other))
			}
			time.Sleep(time.Second)
			must(w.poll(0, c))
			time.Sleep(time.Second)
			w.restart(1, 0)

			state := State{Name: "acme", ID: lease.NewTenantID(), TXID: 7}
			if first == "the census" {
				w.workers[0].callRoll(t.Context())
				w.workers[1].Ledger.Note(state)
			} else {
				w.workers[1].Survey = func(note func(State)) { note(state) }
				must(w.poll(0, other))
				w.workers[1].Survey = func(func(State)) {}
			}
			if must(w.poll(0, c)) != 1 {
				t.Errorf("after %s has asked, the notices are %v", first, c.got)
			}
		})
	}
}

// create publishes a new tenant through a worker's ledger. after gives that call's result, once storage has the head.
func (w *world) create(after func(watched storage.Storage) error) (watched storage.Storage) {
	watched = w.workers[1].Ledger.Watch(storage.Intercept(w.storage, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if err := run(ctx); err != nil || call.Kind != "publish" {
			return err
		}
		return after(watched)
	}))
	_, _ = storage.Update(w.t.Context(), watched, "acme", func(n lease.Number, _ lease.Head) (lease.Head, error) {
		return lease.Head{Tenant: lease.NewTenantID(), Born: n}, nil
	})
	return watched
}

func TestACreationIsToldOnceThoughItIsReadMeanwhileAndSettledLater(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, c := newWorld(t), &consumer{got: map[string]int{}}
		must(w.poll(0, c))
		watched := w.create(func(s storage.Storage) error {
			_, err := s.Read(t.Context(), "acme")
			return err
		})
		if time.Sleep(time.Second); must(w.poll(0, c)) != 1 {
			t.Error("the creation wasn't told")
		}
		must(storage.SettledHead(t.Context(), watched, "acme"))
		if must(w.poll(0, c)) != 0 {
			t.Error("its settling was told")
		}
	})
}

func TestACreationWhoseOutcomeIsUnknownRousesTheCensus(t *testing.T) {
	t.Parallel()
	for _, outcome := range []error{nil, errFault} {
		w := newWorld(t)
		roll := w.workers[0].callRoll(t.Context())
		w.create(func(storage.Storage) error { return outcome })
		if rests := maps.Equal(roll, w.workers[0].callRoll(t.Context())); rests != (outcome == nil) {
			t.Errorf("after the error %v, the census rests: %v", outcome, rests)
		}
	}
}
