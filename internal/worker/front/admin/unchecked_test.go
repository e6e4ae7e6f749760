package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// afterRestarts returns a healthy survey in which the named workers have restarted on their own directories.
func afterRestarts(workers string) *survey {
	s := withDirectories("")
	for worker := range strings.FieldsSeq(workers) {
		s.loads[worker] = cluster.Load{Directory: firstDirectories[worker], Start: 1000}
	}
	return s
}

func TestWhatWasNotCheckedIsARisk(t *testing.T) {
	failing := storage.Intercept(memory.New(), func(context.Context, storage.Call, func(context.Context) error) error { return errors.New("slow") })
	for says, change := range map[string]func(*survey){
		"didn't finish":       func(s *survey) { s.lose("w0", "w1"); s.findStranded(t.Context(), failing) },
		"couldn't be checked": func(s *survey) { s.unlisted = errors.New("slow") },
		"or catching up: c2.": func(s *survey) {
			s.coordinators, s.view.Members = []string{"c0", "c1", "c2"}, slices.Delete(s.view.Members, 2, 3)
		},
		"each other: w1 and w2.": func(s *survey) { s.loads["w2"] = cluster.Load{Unheard: map[string]bool{"w1": true}} },
	} {
		s := healthy()
		change(s)
		if got := s.judge(); got.Redundant || !strings.Contains(fmt.Sprint(got), says) {
			t.Errorf("got %+v; want a risk with %q", got, says)
		}
	}
}

func TestALeaseThatAPowerCutErasedIsNamedAndReopened(t *testing.T) {
	f := searcher(memory.New())
	f.findLosses(t.Context(), *afterRestarts(""))
	for tenant, first := range map[string]lease.ReplicaID{"erased": 1, "held": 4} {
		members := []lease.Member{{Node: "w2", Replica: first}, {Node: "w0", Replica: first + 1}, {Node: "w1", Replica: first + 2}}
		if err := f.Storage.Publish(t.Context(), tenant, lease.Head{Version: lease.Version{Lease: 1}, Members: members}); err != nil {
			t.Fatal(err)
		}
	}
	var reopened []string
	f.search.ask = func(_ context.Context, _ time.Duration, worker string, q question) (reply, error) {
		for _, tenant := range q.Reopen {
			reopened = append(reopened, tenant+" at "+worker)
		}
		return reply{Missing: map[lease.ReplicaID]bool{2: false, 3: false, 5: false}}, nil
	}
	s := afterRestarts("w0 w1")
	s.lose("w2")
	s.losses = f.findLosses(t.Context(), *s)
	if got := s.judge(); got.Redundant || !strings.Contains(fmt.Sprint(got), "their logs: erased.") || !slices.Equal(reopened, []string{"erased at w0"}) {
		t.Errorf("got %+v, and reopened %q", got, reopened)
	}
}

func TestARollingRestartNeedsNoScan(t *testing.T) {
	var scans int
	f := searcher(storage.Intercept(memory.New(), func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Kind == "list" {
			scans++
		}
		return run(ctx)
	}))
	for _, restarted := range []string{"", "w0", "w0 w1", "w0 w1 w2"} {
		if l := f.findLosses(t.Context(), *afterRestarts(restarted)); l.searching || scans != 1 {
			t.Fatalf("with %q restarted, there were %d scans: %+v", restarted, scans, l)
		}
	}
	unrepaired := afterRestarts("w0 w1 w2 w3")
	unrepaired.loads["w0"] = cluster.Load{Start: 1000, Repairing: 1}
	f.findLosses(t.Context(), *unrepaired)
	unrepaired.loads["w0"] = cluster.Load{Start: 2000}
	if f.findLosses(t.Context(), *unrepaired); scans != 2 {
		t.Error("a second restart before the repair of the first led to no scan")
	}
}

func TestATenantWhoseOtherWorkersWereRemovedIsNamed(t *testing.T) {
	f := searcher(memory.New())
	f.findLosses(t.Context(), *afterRestarts(""))
	head := lease.Head{Version: lease.Version{Lease: 1}, Members: []lease.Member{{Node: "w0"}, {Node: "w1"}}}
	if err := f.Storage.Publish(t.Context(), "acme", head); err != nil {
		t.Fatal(err)
	}
	s := afterRestarts("")
	s.lose("w0", "w1")
	s.record.Removed = []string{"w0"}
	s.view.Members = slices.DeleteFunc(s.view.Members, func(m cluster.Member) bool { return m.Name == "w0" })
	s.findStranded(t.Context(), f.Storage)
	s.losses = f.findLosses(t.Context(), *s)
	if got := s.judge(); got.Redundant || !strings.Contains(fmt.Sprint(got), "acme") {
		t.Error(got)
	}
}
