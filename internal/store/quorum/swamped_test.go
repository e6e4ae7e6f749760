package quorum_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"paddock/internal/store/quorum"
)

const second = int(time.Second / quorum.TickEvery)

func TestCallsThatStandInAQueueAreNotAllForwardedAgain(t *testing.T) {
	const calls = 100
	g, done := newGroup(), 0
	g.settle(5)
	for i := range calls {
		g.stores[0].Call(quorum.ClaimOf(fmt.Sprint("t", i), 1, 7), func(a quorum.Answer) {
			if a.Result == quorum.OK {
				done++
			}
		})
	}
	for range 3 * second {
		g.stores[0].Tick()
	}
	if sent := len(g.network) / 2; sent > calls+5 {
		t.Errorf("each peer was sent %d forwards", sent)
	}
	g.network = nil // they were lost after all
	if g.settle(second); done != calls {
		t.Errorf("%d calls succeeded", done)
	}
}

func TestAGlanceWaitsWithTheCallsOfAStoreThatIsBehind(t *testing.T) {
	g, glance := newGroup(), quorum.Request{Op: quorum.Glance, Name: "t"}
	g.call(0, quorum.PublishOf("t", head(1, 1)))
	g.call(0, quorum.ClaimOf("other", 1, 7), 1, 2)
	if got := g.call(0, glance, 1, 2); got.Result == quorum.OK {
		t.Error("it invites a claim that it can't finish")
	}
	g.settle(3 * second)
	if got := g.call(0, glance, 1, 2); !got.State.Asleep() {
		t.Errorf("once it has caught up, it says %+v", got)
	}
}

func TestARescanKeepsAThinLinksQueueShortAndUsesAWideOne(t *testing.T) {
	const names = 5000
	for _, c := range []struct{ bytesPerS, seconds int }{{50_000, 30}, {1 << 30, 1}} {
		g, h := newGroup(), head(1, 1)
		g.settle(5)
		h.Manifest = make([]byte, 100)
		for i := range names {
			g.stores[0].Call(quorum.PublishOf(fmt.Sprint("t", i), h), func(quorum.Answer) {})
		}
		g.settle(3*second, 2)
		g.stores[2].Rescan(0)
		room, longest := 0, 0
		for range c.seconds * second {
			queued := 0
			for i := range g.stores {
				g.sync(i)
				g.stores[i].Tick()
			}
			for _, p := range g.network {
				queued += len(p.msg)
			}
			room, longest = min(room+c.bytesPerS/second, queued), max(longest, queued)
			for len(g.network) > 0 && len(g.network[0].msg) <= room {
				p := g.network[0]
				room, g.network = room-len(p.msg), slices.Delete(g.network, 0, 1)
				g.deliver(p)
			}
		}
		if g.stores[2].Scanning(0) || g.tables[2].Get("t999").Head.Lease != 1 || longest > c.bytesPerS*3/2 {
			t.Errorf("%+v: it is still scanning: %v, and %d bytes were queued", c, g.stores[2].Scanning(0), longest)
		}
	}
}

func TestNamesThatStandInAQueueAreAskedForEverLessOften(t *testing.T) {
	const calls = 100
	g, done := newGroup(), 0
	g.settle(5)
	g.start(0, g.tables[0])
	for i := range calls {
		g.stores[0].Call(quorum.ClaimOf(fmt.Sprint("t", i), 1, 7), func(a quorum.Answer) {
			if a.Result == quorum.OK {
				done++
			}
		})
	}
	for range 5 * second {
		g.stores[0].Tick()
	}
	if sent := len(g.network) / 2; sent < calls || sent > 7*calls {
		t.Errorf("each peer was sent %d questions", sent)
	}
	g.network = nil // they were lost after all
	if g.settle(2 * second); done != calls {
		t.Errorf("%d calls succeeded", done)
	}
}
