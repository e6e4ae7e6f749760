package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/base/clusterid"
	"paddock/internal/storage/storagetest"
)

// withView returns a directory that has only a cached view.
func withView(t *testing.T, saved ...savedMember) string {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "cluster"), 0o700))
	must(t, os.WriteFile(filepath.Join(dir, "cluster", "view"), encode(saved), 0o600))
	return dir
}

func TestACachedViewIsUsedOnlyInItsOwnCluster(t *testing.T) {
	other := Member{Name: "other", Role: Worker}
	for name, c := range map[string]struct {
		saved savedMember
		used  bool
	}{
		"its own":          {savedMember{Member: other, Cluster: storagetest.Cluster}, true},
		"another's":        {savedMember{Member: other, Cluster: clusterid.Draw()}, false},
		"its own of 0.3.0": {savedMember{Member: other, Storage: 0x1234}, true},
		"another of 0.3.0": {savedMember{Member: other, Storage: 7}, false},
		"one of 0.1":       {savedMember{Member: other}, true},
	} {
		if _, used := join(t, "a", withView(t, c.saved)).View().Member("other"); used != c.used {
			t.Errorf("%s: used is %v", name, used)
		}
	}
}

func TestADirectoryTellsItsCluster(t *testing.T) {
	secret, worker := config("", "").Secret, Member{Role: Worker, Edition: 1}
	bound, logged, viewed := t.TempDir(), t.TempDir(), t.TempDir()
	must(t, reach(t, bound, founded(t), ""))
	_, err := visit(t, "a", logged)
	must(t, err)
	join(t, "a", viewed).saveView()
	for name, c := range map[string]struct {
		dir  string
		want clusterid.ID
	}{
		"a label":                 {bound, storagetest.Cluster},
		"a view":                  {viewed, storagetest.Cluster},
		"a view of 0.3.0":         {withView(t, savedMember{Member: worker}, savedMember{Member: worker, Storage: 7}), clusterid.ID{Number: 7, Adopted: true}},
		"a log of 0.1":            {logged, clusterid.OfFirstRelease(secret)},
		"a view of 0.1":           {withView(t, savedMember{Member: Member{Role: Worker}}), clusterid.OfFirstRelease(secret)},
		"workers that disagree":   {dir: withView(t, savedMember{Member: worker, Storage: 7}, savedMember{Member: worker, Storage: 8})},
		"workers with no storage": {dir: withView(t, savedMember{Member: worker})},
		"no workers":              {dir: withView(t, savedMember{Member: Member{Role: Store}})},
		"nothing":                 {dir: t.TempDir()},
	} {
		if got, err := IDInDir(c.dir, secret); got != c.want || errors.Is(err, ErrNoCluster) != (c.want.Number == 0) {
			t.Errorf("%s gave %v, %v", name, got, err)
		}
	}
}

func TestANodeWithNoIDTakesItsDirectorysOnlyAmongTheSameCoordinators(t *testing.T) {
	const flagged, moved, foreign, second = "flagged:1", "moved:1", "foreign:1", "second:1" // nothing is dialled
	with := func(a, b string) Config {
		return Config{Coordinators: []string{"c", "d"}, Seeds: map[string]string{"c": a, "d": b}}
	}
	for name, c := range map[string]struct {
		before, now Config
		taken       bool
	}{
		"the same flags, though one has moved":  {with(flagged, second), with(flagged, second), true},
		"one address is changed":                {with(flagged, second), with(foreign, second), true},
		"the flags have caught up with a move":  {with(flagged, second), with(moved, foreign), true},
		"a cache that names no site, as of 0.2": {Config{}, with(foreign, foreign), true},
		"other coordinators":                    {with(flagged, second), with(foreign, foreign), false},
		"the same etcd":                         {Config{Etcd: []string{flagged}}, Config{Etcd: []string{flagged}}, true},
		"another etcd":                          {Config{Etcd: []string{flagged}}, Config{Etcd: []string{foreign}}, false},
	} {
		c.now.Dir = withView(t, savedMember{Member: Member{Role: Coordinator, Addr: moved}}, savedMember{Site: c.before.site(), Storage: 7})
		if _, err := c.now.OwnCluster(); (err == nil) != c.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}
