package admin

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

func enrolledWith(d directories) func(context.Context) (directories, error) {
	return func(context.Context) (directories, error) { return d, nil }
}

func searcher(s storage.Storage) *Fleet {
	holdsAll := func(context.Context, time.Duration, string, question) (reply, error) { return reply{}, nil }
	return &Fleet{FleetConfig: FleetConfig{Storage: s}, search: lossSearch{enrolled: enrolledWith(firstDirectories), ask: holdsAll}}
}

func TestEveryWayToLoseAMemberCounts(t *testing.T) {
	head := lease.Head{Members: []lease.Member{{Node: "w0", Directory: 10, Replica: 1}, {Node: "w1", Directory: 11, Replica: 2}, {Node: "w2", Directory: 12, Replica: 3}}}
	for what, c := range map[string]struct {
		change  func(*memberFacts)
		fate    fate // of w1, while w0 is down
		waits   bool
		awaited string
	}{
		"nothing":             {func(*memberFacts) {}, kept, false, ""},
		"down":                {func(r *memberFacts) { r.lose("w1") }, absent, false, "w0 w1"},
		"removed":             {func(r *memberFacts) { r.lose("w1"); r.record.Removed = []string{"w1"} }, lost, false, "w0"},
		"emptied":             {func(r *memberFacts) { r.directories["w1"] = 99 }, lost, true, "w0"},
		"emptied, and down":   {func(r *memberFacts) { r.lose("w1"); r.directories["w1"] = 99 }, lost, true, "w0 w1"},
		"an old copy":         {func(r *memberFacts) { r.missing[2] = true }, lost, true, "w0"},
		"of an older release": {func(r *memberFacts) { r.directories["w1"] = 0 }, kept, false, ""},
	} {
		s := withDirectories("")
		s.lose("w0")
		r, _ := s.findMembers(t.Context(), enrolledWith(firstDirectories))
		c.change(&r)
		fate, waits, awaited := r.fate(head.Members[1]), r.hasLostTwo(head), strings.Join(nodesOf(r.awaited(head)), " ")
		if fate != c.fate || waits != c.waits || awaited != c.awaited {
			t.Errorf("%s: got %v, %v and %q", what, fate, waits, awaited)
		}
	}
}

func TestASearchThatFailedIsARisk(t *testing.T) {
	f := searcher(storage.Intercept(memory.New(), func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Kind == "list" {
			return errors.New("refused")
		}
		return run(ctx)
	}))
	s := withDirectories("w0 w1")
	if s.losses = f.findLosses(t.Context(), *s); s.judge().Redundant {
		t.Error(s.judge())
	}
}
