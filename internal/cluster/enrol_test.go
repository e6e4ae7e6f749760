package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func TestOnlyAnEarlierEnrolmentInformsAWorkerThatCannotWriteItsOwn(t *testing.T) {
	s := memory.New()
	first := open(t, join(t, "old", t.TempDir()), s)
	<-first.Enrolled()
	remove(t, first, "gone")
	for name, want := range map[string]bool{"old": true, "new": false} {
		refused := make(chan struct{})
		r := open(t, join(t, name, t.TempDir()), storage.Intercept(s, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
			if call.Name != enrolmentName(name) || call.Kind == "read" {
				return run(ctx)
			}
			select {
			case refused <- struct{}{}:
			case <-ctx.Done():
			}
			return errors.New("the stores are full")
		}))
		for range 2 { // by the second try, all that follows the first has happened
			select {
			case <-refused:
			case <-time.After(time.Minute):
				t.Fatalf("%s gave up enrolling", name)
			}
		}
		if closed(r.Informed()) != want || closed(r.Enrolled()) {
			t.Errorf("%s is informed: %v, and enrolled: %v", name, closed(r.Informed()), closed(r.Enrolled()))
		}
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestAWorkerThatIsOustedWhollyEnds(t *testing.T) {
	s, ended := memory.New(), make(chan int, 16)
	n := join(t, "a", t.TempDir())
	n.exit = func(code int) { ended <- code }
	b, err := n.UseStorage(unchecked{s}, "")
	must(t, err)
	<-open(t, n, b.Storage()).Enrolled()
	must(t, open(t, join(t, "b", t.TempDir()), s).OustWholly(t.Context(), "a"))
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("it still runs")
	}
}
