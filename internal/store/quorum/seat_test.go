package quorum_test

import (
	"slices"
	"testing"

	"paddock/internal/base/voting"
	"paddock/internal/store/quorum"
	"paddock/internal/store/quorum/quorumtest"
)

// sixWithAHead has it on the last four only.
func sixWithAHead(t *testing.T) *group {
	g := newGroupOf(voting.Wide)
	g.settle(5)
	if got := g.call(5, quorum.PublishOf("t", head(1, 1)), 0, 1).Result; got != quorum.OK {
		t.Fatalf("a publish on four of six: result %d", got)
	}
	return g
}

func (g *group) forget(i int) {
	g.start(i, quorumtest.NewTable())
	g.stores[i].Trust()
}

func TestFourOfSixOutvoteAnOldDiskAndThreeDecideNothing(t *testing.T) {
	g, read := sixWithAHead(t), quorum.Request{Op: quorum.Read, Name: "t"}
	g.forget(2)
	if got := g.call(0, read, 3, 4, 5); got.Result == quorum.OK {
		t.Errorf("three stores answered a read with %+v", got.State)
	}
	if got := g.call(0, read, 4, 5); got.Result != quorum.OK || got.State.Head.Lease != 1 {
		t.Errorf("four stores answered a read with %+v", got)
	}
	if g.stores[2].CaughtUp() {
		t.Error("a store has caught up without two of its peers")
	}
	if g.settle(200); !g.stores[2].CaughtUp() {
		t.Error("a store hasn't caught up with all its peers")
	}
}

// slowReadMissesTheHead has one store answer a read from an old disk, and catch up. Then another answers it from an old disk.
func slowReadMissesTheHead(t *testing.T) bool {
	g := sixWithAHead(t)
	g.forget(2)
	pass := func(from, to int) {
		for _, p := range slices.Clone(g.network) {
			if p.from == from && p.to == to {
				g.deliver(p)
			}
		}
	}
	pass(2, 0)
	answer := quorum.Answer{Result: quorum.Unavailable}
	g.stores[0].Call(quorum.Request{Op: quorum.Read, Name: "t"}, func(a quorum.Answer) { answer = a })
	late := g.network[slices.IndexFunc(g.network, func(p packet) bool { return p.from == 0 && p.to == 3 })]
	for _, i := range []int{1, 2} {
		pass(0, i)
		pass(i, 0)
	}
	g.network, g.lost = nil, late.msg // so the read stays slow, though it is forwarded again
	if g.settle(30); !g.stores[2].CaughtUp() {
		t.Fatal("the first store hasn't caught up")
	}
	g.forget(3)
	g.network = nil
	g.deliver(late)
	pass(3, 0)
	return answer.Result == quorum.OK && answer.State.Head.Lease == 0
}

func TestNoCallCountsTwoOldDisksThatCameInTurn(t *testing.T) {
	if slowReadMissesTheHead(t) {
		t.Error("a read missed a head that was settled")
	}
}
