package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"paddock/internal/base/level"
	"paddock/internal/base/peer"
	"paddock/internal/storage/memory"
)

func joinAt(name, dir string, oldest, newest level.Level, seeds ...*Node) (*Node, error) {
	c := config(name, dir)
	c.Level, c.Seeds = level.NewTracker(level.Range{Oldest: oldest, Newest: newest}), map[string]string{}
	for _, seed := range seeds {
		c.Seeds[seed.config.Name] = seed.peers.Addr()
	}
	return Join(c)
}

func TestTheLevelOvertakesNoMessageAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	b, err := joinAt("b", dir, 1, 2)
	must(t, err)
	a, err := joinAt("a", t.TempDir(), 1, 2, b)
	must(t, err)
	defer a.Close()
	b.peers.Handle(peer.Forward, func(r *peer.Request) error { return r.Reply([]byte{byte(b.Level().Known())}) })
	for l := level.First; l <= 2; l++ { // the first comes in the greeting, and the second on an open connection
		a.Level().Learn(level.Stamp{Level: l, Release: "7.7"})
		if got, err := a.peers.Call(t.Context(), "b", peer.Forward); err != nil || got[0] != byte(l) {
			t.Fatalf("a call of level %d was handled at level %v (%v)", l, got, err)
		}
	}
	must(t, b.Close())
	for want, at := range map[string]level.Level{"too old: it runs at level 1, and the cluster is at level 2. Run release 7.7": 1, "too new": 3} {
		_, err := joinAt("b", dir, at, at)
		says(t, err, want)
	}
	b, err = joinAt("b", dir, 2, 3)
	must(t, err)
	must(t, b.Close())
}

// It was rolled back just after it had said that it could run at the next level.
func TestANodeThatMissedTheRiseEndsWhenItHearsOfIt(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"peer", "record"} {
		s, exits := memory.New(), make(chan int, 100)
		old, err := joinAt("old", t.TempDir(), 1, 1)
		must(t, err)
		defer old.Close()
		old.exit = func(code int) { exits <- code }
		next, err := joinAt("next", t.TempDir(), 1, 2, old)
		must(t, err)
		defer next.Close()
		must(t, next.meet("old"))
		raised := level.Stamp{Level: 2, Release: "7.7"}
		if source == "peer" {
			next.Level().Learn(raised)
			_ = next.meet("old") // it would have ended
		} else {
			elsewhere, err := joinAt("elsewhere", t.TempDir(), 1, 2)
			must(t, err)
			defer elsewhere.Close()
			_, err = open(t, elsewhere, s).Update(t.Context(), func(r *Record) error { r.Level = raised; return nil })
			must(t, err)
			open(t, old, s)
		}
		select {
		case <-exits:
		case <-time.After(time.Minute):
			t.Errorf("it went on, although a %s told it", source)
		}
	}
}

func TestANewClusterStartsAtTheNewestLevel(t *testing.T) {
	t.Parallel()
	s := memory.New()
	must(t, Found(t.Context(), s))
	n := join(t, "w", t.TempDir())
	if got := open(t, n, s).Current().Portable().Level; got != level.Own.Newest.Stamp() || n.Level().Known() != got.Level {
		t.Errorf("a backup would have %+v, and the node knows level %d", got, n.Level().Known())
	}
}

func TestARecordKeepsTheFieldsOfALaterRelease(t *testing.T) {
	t.Parallel()
	var later Record
	must(t, json.Unmarshal([]byte(`{"version":1,"draining":["w0"],"feeds":{"id":18446744073709551615}}`), &later))
	s := memory.New()
	r := open(t, join(t, "w", t.TempDir()), s)
	_, err := r.Update(t.Context(), func(r *Record) error { *r = later; return nil })
	must(t, err)
	changed, err := r.Update(t.Context(), func(r *Record) error { r.Draining = nil; return nil })
	must(t, err)
	if got, _ := json.Marshal(changed); string(got) != `{"feeds":{"id":18446744073709551615},"version":2}` {
		t.Errorf("got %s", got)
	}
}

func TestALevelThatCouldNotBeSavedIsSavedOnceTheDiskWorks(t *testing.T) {
	t.Parallel()
	n, err := joinAt("a", t.TempDir(), 1, 2)
	must(t, err)
	defer n.Close()
	file := n.cache("level")
	must(t, os.MkdirAll(filepath.Join(file.Path, "in the way"), 0o700))
	n.Level().Learn(level.Stamp{Level: 2, Release: "7.7"})
	must(t, os.RemoveAll(file.Path))
	var saved savedLevel
	for deadline := time.Now().Add(30 * time.Second); file.Read(&saved) != nil || saved.Level != 2; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the directory has %+v, so the earlier release would start on it", saved)
		}
	}
}

func TestARecordFromBeforeAnUpgradeGetsTheNodesLevel(t *testing.T) {
	t.Parallel()
	s, n := memory.New(), join(t, "a", t.TempDir())
	r := open(t, n, s)
	_, err := r.Update(t.Context(), func(r *Record) error { r.Level = level.Fourth.Stamp(); return nil })
	must(t, err)
	n.Level().Learn(level.Fifth.Stamp())
	for start := time.Now(); r.Current().Level != level.Fifth.Stamp(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatalf("the record has %v", r.Current().Level)
		}
	}
}
