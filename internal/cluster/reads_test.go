package cluster

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// counted returns storage that counts its calls.
func counted(s storage.Storage, calls *atomic.Int64) storage.Storage {
	return storage.Intercept(s, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		calls.Add(1)
		return run(ctx)
	})
}

// unwatched returns a binding that makes no calls of its own.
func unwatched(t *testing.T, name string, s storage.Bindable) *Binding {
	b, err := join(t, name, t.TempDir()).newBinding(s, "", nil)
	must(t, err)
	return b
}

func TestANoteTakesOneCallAndNeverLowersARivals(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	ctx, l := t.Context(), label{Worker: "a"}
	b := unwatched(t, "a", unchecked{counted(founded(t), &calls)})
	first := b.noteLog(ctx, l, lease.Head{}, 10)
	calls.Store(0)
	second, made := b.noteLog(ctx, l, first, 20), calls.Load()
	rival := b.noteLog(ctx, l, lease.Head{}, 40)
	got := []uint64{notedOffset(first), notedOffset(second), notedOffset(rival), notedOffset(b.noteLog(ctx, l, second, 30))}
	stored, err := b.readNote(ctx, l)
	if must(t, err); !slices.Equal(got, []uint64{10, 20, 40, 40}) || stored != 40 || made != 1 {
		t.Errorf("the notes were %v, storage has %d, and the second took %d calls", got, stored, made)
	}
}

func TestARecentRecordCostsNoReadAndIsNeverOlderThanPromised(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	s := memory.New()
	r := &Records{node: join(t, "a", t.TempDir()), storage: counted(s, &calls), turn: make(chan struct{}, 1)}
	r.record.publish(&Record{})
	remove(t, open(t, join(t, "b", t.TempDir()), s), "x")
	for _, age := range []time.Duration{-time.Hour, RecentFor} {
		r.readAt.Store(new(time.Now().Add(-age)))
		record, err := r.Recent(t.Context())
		if must(t, err); (len(record.Removed) > 0) != (age > 0) || (calls.Load() > 0) != (age > 0) {
			t.Errorf("%v after a read, it made %d calls and has %q", age, calls.Load(), record.Removed)
		}
	}
}
