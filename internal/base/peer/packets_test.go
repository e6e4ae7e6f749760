package peer

import (
	"testing"
	"time"

	"paddock/internal/base/level"
	"paddock/internal/base/timing"
)

func TestAHeartbeatSharesOnlyALaneThatFlows(t *testing.T) {
	const now = time.Minute
	for _, c := range []struct {
		echoed time.Duration
		queued int
		shares bool
	}{
		{now - time.Millisecond, 100, true},
		{0, 0, false},
		{now - timing.Heartbeat, 0, false},
		{now - time.Millisecond, maxHeld, false},
	} {
		conn := newConn(&link{t: &Transport{level: level.Own}})
		conn.pings.echoed = c.echoed
		conn.hold(header{}, [][]byte{make([]byte, c.queued)})
		if got := conn.holdBeat([]byte("beat"), now); got != c.shares || conn.due {
			t.Errorf("%+v: it shares: %v, and is written at once: %v", c, got, conn.due)
		}
	}
}

func TestAConnectionChangesOverOnlyOnceAllItsMessagesWereRead(t *testing.T) {
	l := &link{t: &Transport{level: level.Own}}
	own, twin := newConn(l), newConn(l)
	l.current.Store(own)
	own.setTwin(twin)
	send := func() { own.sendMessage(Replication, nil, withCompany) }

	send()
	own.seekTwin(10)
	own.changeOver(9) // an earlier ping's echo
	send()
	own.changeOver(10)
	if l.current.Load() != own {
		t.Fatal("it changed over with a message on its way")
	}
	own.seekTwin(20)
	own.changeOver(20)
	send()
	if l.current.Load() != twin || twin.queued() == 0 {
		t.Error("it still uses its own connection")
	}
}

func TestAConnectionThatIsTakenUpAgainCarriesItsOwnMessages(t *testing.T) {
	l := &link{t: &Transport{level: level.Own}}
	own, twin := newConn(l), newConn(l)
	l.current.Store(own)
	own.setTwin(twin)
	own.sendMessage(Replication, nil, withCompany)
	own.seekTwin(10)
	own.changeOver(10)
	if l.current.Load() != twin {
		t.Fatal("it didn't change over")
	}

	twin.close(errSilent)
	l.current.Store(own) // as after a failed dial
	if before := own.queued(); !own.sendMessage(Replication, nil, withCompany) || own.queued() == before {
		t.Error("the message went to the closed twin")
	}
}

// Changing over to itself would take its own lock twice.
func TestAConnectionThatWasTakenUpBeforeItsAdoptionIsNotItsOwnTwin(t *testing.T) {
	l := &link{t: &Transport{name: "b", level: level.Own}, node: "a", lane: mainLane}
	arrived := newConn(l)
	l.current.Store(arrived) // as after a failed dial
	l.adopt(arrived, false)
	if arrived.twin != nil || l.current.Load() != arrived {
		t.Errorf("it has the twin %p, and the link sends on %p", arrived.twin, l.current.Load())
	}
}
