package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"paddock/internal/base/lease"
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

func TestAFormerDirectoryIsOustedThoughItsReplacementHasNotEnrolled(t *testing.T) {
	t.Parallel()
	s := memory.New()
	former, staying := join(t, "a", t.TempDir()), join(t, "b", t.TempDir())
	<-open(t, former, s).Enrolled()
	r := open(t, staying, s)
	<-r.Enrolled()
	must(t, r.Oust(t.Context(), map[string]lease.DirectoryID{"a": former.Directory() + 1, "b": staying.Directory()}))
	for n, want := range map[*Node]bool{former: true, staying: false} {
		state, err := s.Read(t.Context(), enrolmentName(n.config.Name))
		must(t, err)
		e, err := readEnrolment(state.Head)
		if ends := e.replaces(lease.Number(n.enrolledAt.Load()), n.config.site()); err != nil || ends != want {
			t.Errorf("%s ends: %v, by %+v (%v)", n.config.Name, ends, e, err)
		}
	}
}

func TestAWorkerThatIsOustedWhollyEnds(t *testing.T) {
	s, ended := founded(t), make(chan int, 16)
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
