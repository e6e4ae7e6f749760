package cluster

import (
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/peer"
)

func dial(t *testing.T, name string, role Role, to *Node) *Node {
	t.Helper()
	c := config(name, t.TempDir())
	c.Role, c.Domain, c.Seeds = role, "far", map[string]string{to.config.Name: to.Peers().Addr()}
	n, err := Join(c)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err = n.Peers().Call(t.Context(), to.config.Name, peer.Time); err == nil {
			return n
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func learnsOf(t *testing.T, n, other *Node) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if m, _ := n.View().Member(other.config.Name); m.equal(other.member()) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s knows %+v", n.config.Name, n.View().Members)
		}
	}
}

func TestAWorkerWithNoCoordinatorLearnsOfThoseThatConnect(t *testing.T) {
	t.Parallel()
	lone := join(t, "lone", t.TempDir())
	later := dial(t, "later", Worker, lone)
	learnsOf(t, lone, later)
	later.SetState(Draining)
	learnsOf(t, lone, later)
}

func TestWorkersWithNoCoordinatorLearnOfEachOtherThroughAThirdNode(t *testing.T) {
	t.Parallel()
	for _, role := range []Role{Worker, Store} {
		a := join(t, "a", t.TempDir())
		b := dial(t, "b", Worker, dial(t, "third", role, a))
		learnsOf(t, a, b)
		learnsOf(t, b, a)
	}
}

func TestANodeWithNoCoordinatorTellsThoseThatItAsksOfItself(t *testing.T) {
	a := join(t, "a", t.TempDir())
	b := dial(t, "b", Worker, a)
	b.SetState(Draining)
	must(t, b.meet("a"))
	if !slices.ContainsFunc(a.announcements(), b.member().equal) {
		t.Errorf("a knows %+v", a.announcements())
	}
}

func TestACacheDoesNotKeepAStoppedWorkerDrained(t *testing.T) {
	dir := t.TempDir()
	n, err := Join(config("a", dir))
	must(t, errors.Join(err, n.Close()))
	n.cache("view").Save([]Member{{Name: "b", Role: Worker, State: Drained}, {Name: "c", Role: Worker, State: Draining}})
	if view := join(t, "a", dir).View(); len(view.Members) != 3 || slices.ContainsFunc(view.Members, Member.Draining) {
		t.Errorf("it knows %+v", view.Members)
	}
}
