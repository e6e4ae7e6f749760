package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/storage"
)

func TestAWorkerWithoutStorageHearsFromAnotherThatItIsOusted(t *testing.T) {
	s, ended := founded(t), make(chan int, 16)
	var cut atomic.Bool
	link := storage.Intercept(s, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		if cut.Load() {
			return errors.New("no route to storage")
		}
		return run(ctx)
	})
	old, other := join(t, "old", t.TempDir()), join(t, "other", t.TempDir())
	old.exit = func(code int) { ended <- code }
	enrol := func(n *Node, s storage.Storage) *Records {
		b, err := n.UseStorage(unchecked{s}, "")
		must(t, err)
		r := open(t, n, b.Storage())
		<-r.Enrolled()
		return r
	}
	enrol(old, link)
	records := enrol(other, s)
	old.change(func() { old.roster.announced(other.member()) })
	old.rebuild()

	cut.Store(true)
	select {
	case <-ended:
		t.Fatal("it ended for the lack of storage alone")
	case <-time.After(2 * lookEvery):
	}
	must(t, records.OustWholly(t.Context(), "old"))
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("it still runs")
	}
}
