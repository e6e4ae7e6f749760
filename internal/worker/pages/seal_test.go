package pages_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

// Wherever Close falls, the writer is told to seal, and gets either the whole change or an error.
func TestADatabaseThatIsClosedSealsNothing(t *testing.T) {
	for _, size := range []int{pageSize, 2 * pages.MaxChange} {
		for _, closedBefore := range []string{"Commit", "Seal"} {
			s := memory.New()
			tenant := pagestest.Open(t, newCache(t, pages.Config{Storage: s}), s, "a")
			must(t, tenant.Write(t.Context(), noise(1, size), 0))
			w := tenant.Writer()
			must(t, w.WriteAt(t.Context(), noise(2, size), 0))
			if closedBefore == "Commit" {
				tenant.Close()
			}
			w.Commit()
			if closedBefore == "Seal" {
				tenant.Close()
			}
			drafted := w.Drafted()
			if change, err := w.Seal(t.Context(), nil); !drafted || !errors.Is(err, pages.ErrClosed) {
				t.Errorf("%d bytes, closed before %s: drafted is %t, and Seal gave %d bytes and %v", size, closedBefore, drafted, len(change), err)
			}
			w.Discard()
		}
	}
}

// The change was whole when it was sealed, so the log keeps it. No reader may take the old pages for the latest.
func TestAChangeThatWasSealedBeforeCloseOutdatesSnapshots(t *testing.T) {
	for _, size := range []int{pageSize, 2 * pages.MaxChange} {
		s := memory.New()
		tenant := pagestest.Open(t, newCache(t, pages.Config{Storage: s}), s, "a")
		w, before := tenant.Writer(), tenant.Snapshot()
		must(t, w.WriteAt(t.Context(), noise(1, size), 0))
		w.Commit()
		_, err := w.Seal(t.Context(), nil)
		must(t, err)
		tenant.Close()
		w.Apply(1)
		if _, err := pagestest.Bytes(t.Context(), tenant.DB); before.Current() || tenant.TXID() != 1 || !errors.Is(err, pages.ErrClosed) {
			t.Errorf("%d bytes: current is %t at txid %d, and a read gave %v", size, before.Current(), tenant.TXID(), err)
		}
	}
}

// Until Seal returns, readers see the old content. So must a fork at any such time.
func TestAChangeIsDatedAfterItsLastWaitForStorage(t *testing.T) {
	for _, size := range []int{pageSize, 2 * pages.MaxChange} { // the first reads the old page, the second uploads
		lastCall := make(chan time.Time, 1000)
		s := storage.Intercept(memory.New(), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			time.Sleep(time.Millisecond)
			lastCall <- time.Now()
			return run(ctx)
		})
		tenant := pagestest.Open(t, newCache(t, pages.Config{Storage: s}), s, "a")
		must(t, tenant.Write(t.Context(), noise(1, 2*pages.MaxChange), 0))
		_, err := tenant.Save(t.Context(), week)
		must(t, err)
		must(t, tenant.Reopen(t.Context(), newCache(t, pages.Config{Storage: s})))
		must(t, tenant.Writer().WriteAt(t.Context(), noise(2, size), 100*pageSize))
		tenant.Writer().Commit()
		for len(lastCall) > 0 {
			<-lastCall
		}
		change, err := tenant.Record(t.Context())
		must(t, err)
		dated, err := pages.ChangeTime(change)
		must(t, err)
		if len(lastCall) == 0 {
			t.Fatalf("a change of %d bytes needed no storage", size)
		}
		if early := (<-lastCall).UnixMicro() - dated.Earliest; early > 0 {
			t.Errorf("a change of %d bytes is dated %d µs before a call that it waited for", size, early)
		}
	}
}

// A record may change no page, and a takeover asks for the time of whichever comes first.
func TestAChangeThatCannotBeReadHasNoTime(t *testing.T) {
	for _, change := range [][]byte{nil, {3}, {200}} {
		if date, err := pages.ChangeTime(change); err == nil {
			t.Errorf("the change %v is dated %v", change, date)
		}
	}
}
