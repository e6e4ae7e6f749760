package tenant

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/lifecycle"
)

// Embedded replicas rely on what these tests show: see [saver.upload].

func (f *fleet) checkpoints() uint64 {
	return must(pagefile.ParseManifest(f.head("a").Manifest)).Latest.Number
}

func TestWhatATakeoverStoresEarlyIsNoCheckpointOfTheHistory(t *testing.T) {
	f := newFleet(t, 3, Config{ReceiptMemory: receiptPool})
	f.create("a")
	f.storage.down.Store(true)
	f.fillReceipts("a")
	for _, w := range f.workers[1:] {
		w.receipts.Claim("others").Force(receiptPool)
	}
	f.kill(0)
	f.storage.down.Store(false)
	if f.admin("a", call.Sleep, ""); f.checkpoints() > 2 { // one may have come before the sleep's
		t.Errorf("the history has %d checkpoints", f.checkpoints())
	}
}

func TestAnAbandonedSleepLeavesNoCheckpointInTheHistory(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	a := f.workers[0].lookup("a")
	if _, err := a.sleep(t.Context(), lifecycle.IdleSleep); !errors.Is(err, lifecycle.ErrInUse) {
		t.Fatal(err)
	}
	release := f.occupy(lifecycle.Configure)
	before := f.checkpoints()
	f.expect("a", "INSERT INTO t VALUES (1)", "")
	release()
	if must(a.saver.checkpoint(t.Context())); f.checkpoints() != before+1 {
		t.Errorf("the history went from %d checkpoints to %d", before, f.checkpoints())
	}
}

func TestNoCheckpointIsCutWhileAHeadIsOnItsWay(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	a := f.workers[0].lookup("a")
	f.storage.heads.Lock()
	defer f.storage.heads.Unlock()
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	_ = a.tenure.Publish(gone, a.tenure.Head().Content) // which goes on without its caller
	f.storage.beforePut.Store(new(func() { t.Error("a checkpoint was stored") }))
	defer f.storage.beforePut.Store(nil)
	impatient, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := a.saver.checkpoint(impatient); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestNoCheckpointIsCutWhileAHeadThatFailedMayStillWin(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	a := f.workers[0].lookup("a")
	f.storage.losesHeads.Store(true)
	if _, err := a.saver.checkpoint(t.Context()); err == nil {
		t.Fatal("it was published")
	}
	f.storage.beforePut.Store(new(func() {
		if f.checkpoints() == 0 {
			t.Error("a second checkpoint was stored before the first was published")
		}
	}))
	defer f.storage.beforePut.Store(nil)
	f.expect("a", "INSERT INTO t VALUES (1)", "")
	f.storage.losesHeads.Store(false)
	must(a.saver.checkpoint(t.Context()))
}

func TestHistoriesThatExpireTogetherAreTidiedInTurn(t *testing.T) {
	for _, open := range []int{1, 700, 8000} {
		savers, tidied := make([]saver, open), make([]bool, open)
		spread := min(time.Duration(open)*tidySpacing, tidySpread)
		for now := time.Hour; now < time.Hour+spread+time.Second; now += time.Second {
			due := 0
			for i := range savers {
				if !tidied[i] && savers[i].isTidyingDue(now, open) {
					tidied[i], due = true, due+1
				}
			}
			if most := 40 + open/100; due > most {
				t.Errorf("%d of %d tenants were due in one second", due, open)
			}
		}
		if slices.Contains(tidied, false) {
			t.Errorf("some of %d tenants weren't due after %v", open, spread)
		}
	}
}
