package cluster

import (
	"testing"

	"paddock/internal/base/health"
)

func TestACachedViewIsUsedOnlyWithTheCoordinatorsThatItCameFrom(t *testing.T) {
	// Nothing is dialled: the nodes are closed before they are given these addresses.
	const flagged, moved, foreign, second = "flagged:1", "moved:1", "foreign:1", "second:1"
	with := func(a, b string) func(*Config) {
		return func(c *Config) { c.Coordinators, c.Seeds = []string{"c", "d"}, map[string]string{"c": a, "d": b} }
	}
	etcd := func(url string) func(*Config) { return func(c *Config) { c.Etcd = []string{url} } }
	for name, c := range map[string]struct {
		before, now func(*Config)
		used        bool
	}{
		"the same flags, though one has moved":  {with(flagged, second), with(flagged, second), true},
		"one address is changed":                {with(flagged, second), with(foreign, second), true},
		"the flags have caught up with a move":  {with(flagged, second), with(moved, foreign), true},
		"a cache that names no site, as of 0.2": {func(*Config) {}, with(foreign, foreign), true},
		"other coordinators":                    {with(flagged, second), with(foreign, foreign), false},
		"the same etcd":                         {etcd(flagged), etcd(flagged), true},
		"another etcd":                          {etcd(flagged), etcd(foreign), false},
	} {
		n, err := Join(config("a", t.TempDir()))
		must(t, err)
		must(t, n.Close())
		n.roster.announced(Member{Name: "c", Role: Coordinator, Addr: moved})
		before, now := &Node{config: n.config, self: n.self, roster: n.roster}, &Node{config: n.config}
		c.before(&before.config)
		c.now(&now.config)
		before.saveView()
		if members, used := now.loadView(); used != c.used || len(members) != 2 {
			t.Errorf("%s: used is %v, with %+v", name, used, members)
		}
	}
}

func TestANodeOnAnotherClustersDirectoryDialsOnlyItsOwnCoordinators(t *testing.T) {
	dir := t.TempDir()
	theirs, ours := join(t, "c", t.TempDir()), join(t, "c", t.TempDir())
	start := func(coordinator *Node) *Node {
		c := config("a", dir)
		c.Coordinators, c.Seeds = []string{"c"}, map[string]string{"c": coordinator.Peers().Addr()}
		n, err := Join(c)
		must(t, err)
		return n
	}
	namesake := start(theirs)
	must(t, namesake.Close())
	namesake.roster.announced(Member{Name: "c", Role: Coordinator, Addr: theirs.Peers().Addr(), State: Up})
	namesake.saveView()

	n := start(ours)
	defer n.Close()
	n.change(func() {
		if len(n.roster.aside) != 2 {
			t.Errorf("it set aside %+v", n.roster.aside)
		}
	})
	for range 64 { // with two addresses, it draws one
		if addr, _ := n.resolve("c"); addr != ours.Peers().Addr() {
			t.Fatalf("it dials %s, and knows %+v", addr, n.View().Members)
		}
	}
}

func TestWorkersThatWereSetAsideReturnOnlyAmongTheirOwn(t *testing.T) {
	r := newRoster(nil, health.New("self", nil))
	r.aside = []Member{{Name: "c", Role: Coordinator}, {Name: "down", Storage: 1, State: Up, Addr: "old"}, {Name: "stranger", Storage: 3}, {Name: "other", Storage: 1, Addr: "old"}, {Name: "self", Storage: 1}}
	r.announced(Member{Name: "self", Storage: 1})
	r.announced(Member{Name: "foreign", Storage: 2})
	if r.recall("self") || len(r.members) != 2 {
		t.Fatalf("among strangers: %+v", r.members)
	}
	r.announced(Member{Name: "other", Storage: 1, Addr: "new"})
	if !r.recall("self") || len(r.members) != 4 || r.members["down"] != (Member{Name: "down", Storage: 1, State: Down}) || r.members["other"].Addr != "new" {
		t.Fatalf("among its own: %+v", r.members)
	}
}
