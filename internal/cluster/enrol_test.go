package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func TestOnlyAnEarlierEnrolmentGivesATermToAWorkerThatCannotWriteItsOwn(t *testing.T) {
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
		if err := r.renewInStorage(); (err == nil) != want || r.node.InTerm() != want || closed(r.Enrolled()) {
			t.Errorf("%s has a term: %v (%v), and is enrolled: %v", name, r.node.InTerm(), err, closed(r.Enrolled()))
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
