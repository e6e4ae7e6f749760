package quorum_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/voting"
	"paddock/internal/storage"
	"paddock/internal/store/quorum"
	"paddock/internal/store/quorum/quorumtest"
)

var storeNames = []string{"a", "b", "c", "d", "e", "f"}

type packet struct {
	from, to int
	msg      []byte
}

// A group is some stores on a network that the test drives.
type group struct {
	stores  []*quorum.Store
	tables  []*quorumtest.Table
	network []packet
	starts  uint64
	lost    []byte // a message that settle never delivers
}

func newGroup() *group { return newGroupOf(voting.Holding) }

func newGroupOf(size int) *group {
	g := &group{stores: make([]*quorum.Store, size), tables: make([]*quorumtest.Table, size)}
	for i := range g.stores {
		g.start(i, quorumtest.NewTable())
	}
	return g
}

func (g *group) start(i int, table *quorumtest.Table) {
	g.starts++
	g.tables[i] = table
	g.stores[i] = quorum.New(quorum.Config{
		Peers: voting.Peers(storeNames[:len(g.stores)], storeNames[i]), Start: g.starts, Table: table,
		Send: func(to string, msg []byte) {
			g.network = append(g.network, packet{i, slices.Index(storeNames, to), msg})
		},
	})
}

func (g *group) deliver(p packet) {
	if err := g.stores[p.to].Receive(storeNames[p.from], p.msg); err != nil {
		panic(err)
	}
}

func (g *group) sync(i int) {
	mark, _ := g.stores[i].Unsynced()
	g.tables[i].Sync()
	g.stores[i].Synced(mark)
}

// settle runs the group for some ticks, losing all that goes to or from the stores that are cut off.
func (g *group) settle(ticks int, cutOff ...int) {
	for range ticks {
		for i := range g.stores {
			g.sync(i)
			g.stores[i].Tick()
		}
		for len(g.network) > 0 {
			p := g.network[0]
			g.network = g.network[1:]
			if !slices.Contains(cutOff, p.to) && !slices.Contains(cutOff, p.from) && !slices.Equal(p.msg, g.lost) {
				g.deliver(p)
			}
		}
	}
}

func (g *group) call(i int, req quorum.Request, cutOff ...int) quorum.Answer {
	answer := quorum.Answer{Result: quorum.Unavailable}
	g.stores[i].Call(req, func(a quorum.Answer) { answer = a })
	g.settle(20, cutOff...)
	return answer
}

func head(n lease.Number, seq uint64) lease.Head {
	return lease.Head{Version: lease.Version{Lease: n, Seq: seq}}
}

func TestTheSameClaimWinsAtEveryStoreAndARivalAtNone(t *testing.T) {
	g := newGroup()
	for i := range g.stores {
		if got := g.call(i, quorum.ClaimOf("t", 1, 7)).Result; got != quorum.OK {
			t.Errorf("the claim at store %d: result %d", i, got)
		}
		if got := g.call(i, quorum.ClaimOf("t", 1, 8)).Result; got != quorum.Stale {
			t.Errorf("the rival at store %d: result %d", i, got)
		}
	}
}

func TestABoundPublishNeedsItsClaimOrItsVeryHead(t *testing.T) {
	g := newGroup()
	want := func(what string, settings string, claimant uint64, result quorum.Result) {
		t.Helper()
		q := quorum.PublishOf("t", head(1, 1))
		q.State.Head.Settings, q.Claimant = []byte(settings), claimant
		if got := g.call(0, q).Result; got != result {
			t.Errorf("%s: result %d, want %d", what, got, result)
		}
	}
	want("with no claim", "a", 7, quorum.Stale)
	g.call(0, quorum.ClaimOf("t", 1, 7))
	want("under a rival's claim", "a", 8, quorum.Stale)
	want("under its own", "a", 7, quorum.OK)
	g.start(0, g.tables[0])
	want("again, after a restart", "a", 7, quorum.OK)
	want("another head of that version", "b", 7, quorum.Stale)
}

func TestAFullStoreLeavesABoundPublishToThoseThatGrantedItsClaim(t *testing.T) {
	g := newGroup()
	g.settle(5)
	g.tables[0].DiskFull = true
	publish := quorum.PublishOf("t", head(1, 1))
	publish.Claimant = 7
	for _, q := range []quorum.Request{quorum.ClaimOf("t", 1, 7), publish} {
		if full, sound := g.call(0, q).Result, g.call(1, q).Result; full != quorum.Unavailable || sound != quorum.OK {
			t.Errorf("call %d: result %d at the full store, and %d at its peer", q.Op, full, sound)
		}
	}
}

func TestAStoreThatGetsRoomDuringAPublishTakesNoneWithoutItsClaim(t *testing.T) {
	for looks := range 4 {
		g := newGroup()
		g.settle(5)
		g.tables[0].FullFor = looks
		publish := quorum.PublishOf("t", head(1, 1))
		publish.Claimant = 7
		if got := g.call(0, publish).Result; got == quorum.OK || g.tables[0].Get("t").Head.Lease != 0 {
			t.Errorf("full for %d looks: result %d, and the store has %+v", looks, got, g.tables[0].Get("t").Head.Version)
		}
	}
}

func TestAnEmptiedStoreWaitsForBothPeers(t *testing.T) {
	g := newGroup()
	g.settle(5)
	g.call(0, quorum.PublishOf("t", head(3, 1)), 2)
	g.start(0, quorumtest.NewTable())
	if got := g.call(0, quorum.Request{Name: "t"}, 1); got.Result != quorum.Unavailable {
		t.Fatalf("it answered %+v without the only peer that has the head", got)
	}
	if got := g.call(0, quorum.Request{Name: "t"}); got.State.Head.Version != head(3, 1).Version {
		t.Fatalf("it answered %+v", got)
	}
}

func TestARescanBringsMissedWrites(t *testing.T) {
	g := newGroup()
	g.settle(5)
	const names = 2500 // several pages
	for i := range names {
		g.stores[0].Call(quorum.PublishOf(fmt.Sprint("t", i), head(1, 0)), func(quorum.Answer) {})
	}
	g.settle(120, 2)
	if got := [2]uint64{g.stores[0].Missed(0), g.stores[0].Missed(1)}; got != [2]uint64{0, names} {
		t.Fatalf("missed writes by peer: %v", got)
	}
	g.stores[2].Rescan(0)
	g.settle(2)
	for i := range names {
		if !g.tables[2].Get(fmt.Sprint("t", i)).Head.Exists() {
			t.Fatalf("t%d is still missing", i)
		}
	}
}

func TestTwoStoresConfirmNothingAcrossASlotsAbsence(t *testing.T) {
	g := newGroup()
	g.settle(5)
	g.tables[1].Stays, g.tables[2].Stays = 2, 2
	for _, c := range []struct {
		leader, cutOff int
		want           quorum.Result
	}{{0, 2, quorum.Elsewhere}, {1, 2, quorum.Elsewhere}, {1, 0, quorum.OK}} {
		if got := g.call(c.leader, quorum.PublishOf("t", head(1, 1)), c.cutOff).Result; got != c.want {
			t.Errorf("%+v: result %d", c, got)
		}
	}
}

func TestAStoreAdoptsNothingUnderAMapThatItLacks(t *testing.T) {
	g := newGroup()
	g.settle(5)
	g.call(0, quorum.PublishOf(storage.SlotMapName, head(7, 0)), 2)
	adopt := quorum.Request{Op: quorum.Adopt, Name: "t", State: storage.State{Promised: 1, Head: head(1, 1)}, Under: 7}
	if without, with := g.call(0, adopt, 1).Result, g.call(0, adopt, 2).Result; without == quorum.OK || with != quorum.OK {
		t.Errorf("result %d with the store that lacks the map, and %d with the other", without, with)
	}
}

func TestAFullDiskIsOutvoted(t *testing.T) {
	g := newGroup()
	g.settle(5)
	g.tables[1].DiskFull = true
	for i, want := range []quorum.Result{quorum.OK, quorum.Unavailable, quorum.OK} {
		if got := g.call(i, quorum.PublishOf("t", head(1, uint64(i)))).Result; got != want {
			t.Errorf("store %d: result %d, want %d", i, got, want)
		}
	}
}

// A contract checks the answers about one name against what storage.Storage promises.
type contract struct {
	t       *testing.T
	winners map[lease.Number]uint64
	claimed map[lease.Number]lease.Version // the lowest head that each won claim returned
	settled []lease.Version
	known   storage.State // every success so far
}

func (c *contract) check(req quorum.Request, before storage.State, a quorum.Answer) {
	if a.Result != quorum.OK {
		return
	}
	switch n := req.State.Promised; req.Op {
	case quorum.Read:
		if a.State.Promised < before.Promised || a.State.Head.Compare(before.Head.Version) < 0 {
			c.t.Fatalf("read %+v after %+v", a.State, before)
		}
	case quorum.Claim:
		if w, won := c.winners[n]; won && w != req.Claimant {
			c.t.Fatalf("lease %d was won twice", n)
		}
		if v, won := c.claimed[n]; !won || a.State.Head.Compare(v) < 0 {
			c.winners[n], c.claimed[n] = req.Claimant, a.State.Head.Version
		}
	default:
		c.settled = append(c.settled, req.State.Head.Version)
	}
	c.known = c.known.Merge(req.State)
	for n, got := range c.claimed {
		if slices.ContainsFunc(c.settled, func(v lease.Version) bool { return v.Lease < n && v.Compare(got) > 0 }) {
			c.t.Fatalf("claim %d returned %v, and missed one of the settled heads %v", n, got, c.settled)
		}
	}
}

func (c *contract) request(rng *rand.Rand) quorum.Request {
	n := c.known.Promised
	switch rng.IntN(3) {
	case 0:
		return quorum.ClaimOf("t", n+lease.Number(rng.IntN(3)), 1+rng.Uint64N(2))
	case 1:
		n -= lease.Number(rng.IntN(2))
		if c.winners[n] != 0 {
			return quorum.PublishOf("t", head(n, rng.Uint64N(50)))
		}
	}
	return quorum.Request{Name: "t"}
}

func TestTheContractHoldsUnderRandomFaults(t *testing.T) {
	settled := 0
	for seed := range uint64(1500) {
		c := &contract{t: t, winners: map[lease.Number]uint64{}, claimed: map[lease.Number]lease.Version{}}
		runFaults(rand.New(rand.NewPCG(seed, 0)), c)
		settled += len(c.settled)
	}
	if settled < 1500 {
		t.Fatalf("only %d heads settled, so the faults leave too little to check", settled)
	}
}

func runFaults(rng *rand.Rand, c *contract) {
	g := newGroup()
	old := []*quorumtest.Table{quorumtest.NewTable(), quorumtest.NewTable(), quorumtest.NewTable()}
	bad := 0 // the store that last came back with an old disk
	for range 1500 {
		switch i, dice := rng.IntN(3), rng.IntN(200); {
		case dice < 14:
			req, before := c.request(rng), c.known
			g.stores[i].Call(req, func(a quorum.Answer) { c.check(req, before, a) })
		case dice < 35:
			g.sync(i)
		case dice < 55:
			g.stores[i].Tick()
		case dice < 56:
			g.start(i, g.tables[i].Durable())
		case dice < 57:
			old[i] = g.tables[i].Durable()
		case dice < 59 && (i == bad || g.stores[bad].Merged()):
			bad = i
			g.start(i, old[i].Durable())
		case len(g.network) > 0:
			k := rng.IntN(len(g.network))
			p := g.network[k]
			if dice%10 != 0 { // otherwise it will come again
				g.network = slices.Delete(g.network, k, k+1)
			}
			if dice%5 != 1 {
				g.deliver(p)
			}
		}
	}
}

func FuzzReceive(f *testing.F) {
	g := newGroup()
	g.stores[0].Call(quorum.PublishOf("t", head(1, 1)), func(quorum.Answer) {})
	for len(g.network) > 0 {
		p := g.network[0]
		g.network = g.network[1:]
		f.Add(p.msg)
		g.deliver(p)
		g.sync(p.to)
	}
	f.Fuzz(func(_ *testing.T, msg []byte) {
		g := newGroup()
		_ = g.stores[0].Receive("b", msg)
		g.settle(2)
	})
}

func TestALatePageIsAskedForEverMoreSeldom(t *testing.T) {
	g := newGroup()
	g.network = nil
	for range 20 * time.Second / quorum.TickEvery {
		g.stores[0].Tick()
	}
	if asked := len(g.network) / 2; asked == 0 || asked > 10 {
		t.Errorf("each peer was asked %d times in 20 s", asked)
	}
}

func TestACallThatARestartedPeerHasMissedDoesNotWaitForItsTimeout(t *testing.T) {
	g := newGroup()
	g.settle(5)
	var answers []quorum.Result
	g.stores[0].Call(quorum.PublishOf("t", head(1, 1)), func(a quorum.Answer) { answers = append(answers, a.Result) })
	g.settle(2, 1, 2)
	g.start(1, g.tables[1])
	g.stores[1].Trust()
	if g.settle(1, 2); !slices.Equal(answers, []quorum.Result{quorum.Unavailable}) {
		t.Errorf("the call got %v", answers)
	}
	if got := g.call(0, quorum.PublishOf("t", head(1, 1)), 2).Result; got != quorum.OK {
		t.Errorf("sent again, it got %d", got)
	}
}

// ask makes a call, and delivers all that follows from it, but syncs no disk.
func (g *group) ask(i int, req quorum.Request) *quorum.Answer {
	answer := &quorum.Answer{Result: quorum.Unavailable}
	g.stores[i].Call(req, func(a quorum.Answer) { *answer = a })
	for ; len(g.network) > 0; g.network = g.network[1:] {
		g.deliver(g.network[0])
	}
	return answer
}

func TestACallWaitsOnlyForItsOwnNamesFsync(t *testing.T) {
	g := newGroup()
	g.call(0, quorum.PublishOf("old", head(1, 1)))
	for i := range g.stores {
		if got := g.ask(i, quorum.PublishOf("new", head(1, 1))); got.Result == quorum.OK {
			t.Errorf("store %d settled a head that is on no disk", i)
		}
		if got := g.ask(i, quorum.PublishOf("old", head(1, 1))); got.Result != quorum.OK {
			t.Errorf("store %d hasn't settled a head that is on all disks", i)
		}
	}
}

func TestAnFsyncCoversNoHeadThatCameWhileItRan(t *testing.T) {
	g := newGroup()
	g.settle(5)
	g.ask(0, quorum.PublishOf("t", head(1, 1)))
	marks := make([]uint64, len(g.stores))
	for i, s := range g.stores {
		marks[i], _ = s.Unsynced()
	}
	publish := quorum.PublishOf("t", head(1, 2))
	first := g.ask(0, publish)
	for i, s := range g.stores {
		s.Synced(marks[i])
	}
	repeated := g.ask(1, publish)
	if first.Result == quorum.OK || repeated.Result == quorum.OK {
		t.Errorf("a head that is on no disk got %+v, and then %+v", first, repeated)
	}
	if g.settle(1); first.Result != quorum.OK || repeated.Result != quorum.OK {
		t.Errorf("after the next fsync, it got %+v and %+v", first, repeated)
	}
}

func TestEveryPublishWaitsForTheMapsFsync(t *testing.T) {
	g, publish := newGroup(), quorum.PublishOf("t", head(1, 1))
	g.call(0, publish)
	g.ask(0, quorum.ClaimOf(storage.SlotMapName, 1, 7))
	repeated := g.ask(0, publish)
	if repeated.Result == quorum.OK {
		t.Error("a head was settled under a map that is on no disk")
	}
	if g.settle(1); repeated.Result != quorum.OK {
		t.Errorf("after the fsync, it got %+v", repeated)
	}
}

func TestARivalsTurnBeginsOnlyOnceItsClaimIsOnDisk(t *testing.T) {
	g := newGroup()
	g.call(0, quorum.PublishOf("t", head(1, 1)))
	g.ask(0, quorum.ClaimOf("t", 2, 7))
	read := g.ask(1, quorum.Request{Name: "t"})
	if read.Result == quorum.OK {
		t.Error("a read has shown a claim whose claimant still waits")
	}
	if g.settle(1); read.State.Promised != 2 {
		t.Errorf("after the fsync, the read has %+v", read)
	}
	g.ask(0, quorum.PublishOf("t", head(2, 1)))
	if got := g.ask(1, quorum.Request{Name: "t"}); got.State.Head.Lease != 2 {
		t.Errorf("a read during a publish has %+v", got)
	}
}

func TestOnlyUnhurriedCallsLetAnFsyncWait(t *testing.T) {
	g := newGroup()
	g.settle(5)
	for _, unhurried := range []bool{true, false} {
		claim := quorum.ClaimOf(fmt.Sprint(unhurried), 1, 7)
		claim.Unhurried = unhurried
		if g.ask(0, claim).Result == quorum.OK {
			t.Error("a claim has won with no fsync")
		}
		for i, s := range g.stores {
			if _, needed := s.Unsynced(); !needed || s.Hurried() == unhurried {
				t.Errorf("unhurried %v: store %d needs an fsync: %v, and at once: %v", unhurried, i, needed, s.Hurried())
			}
		}
	}
}

func TestAGlanceNeedsAPeerUnlessTheTenantIsAsleep(t *testing.T) {
	g, glance := newGroup(), quorum.Request{Op: quorum.Glance, Name: "t"}
	g.settle(5)
	g.call(0, quorum.PublishOf("t", head(1, 1)), 2)
	if got := g.call(2, glance); !got.State.Asleep() {
		t.Errorf("a store that has missed the tenant's creation says %+v", got)
	}
	if got := g.call(0, glance, 1, 2); !got.State.Asleep() {
		t.Errorf("a store by itself says %+v", got)
	}
	g.call(0, quorum.ClaimOf("t", 2, 7))
	if got := g.call(0, glance, 1, 2); got.Result == quorum.OK {
		t.Errorf("after a claim, a store by itself says %+v", got)
	}
}

func TestACallWhoseForwardWasLostIsForwardedAgain(t *testing.T) {
	bound := quorum.PublishOf("t", head(1, 1))
	bound.Claimant = 7
	for name, c := range map[string]struct {
		req  quorum.Request
		want []quorum.Result
	}{
		"a read":               {quorum.Request{Op: quorum.Read, Name: "t"}, []quorum.Result{quorum.OK}},
		"a claim":              {quorum.ClaimOf("t", 2, 8), []quorum.Result{quorum.OK}},
		"a publish":            {quorum.PublishOf("t", head(1, 1)), []quorum.Result{quorum.OK}},
		"a bound publish (M4)": {bound, nil},
	} {
		g := newGroup()
		g.call(0, quorum.ClaimOf("t", 1, 7))
		var answers []quorum.Result
		g.stores[0].Call(c.req, func(a quorum.Answer) { answers = append(answers, a.Result) })
		g.settle(10, 1, 2)
		if g.settle(int(time.Second/quorum.TickEvery), 2); !slices.Equal(answers, c.want) {
			t.Errorf("%s got %v within a second of a quorum, want %v", name, answers, c.want)
		}
	}
}
