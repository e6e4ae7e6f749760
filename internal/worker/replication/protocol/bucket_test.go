package protocol

import (
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/timing"
)

func TestAReplicaWithNoClaimAccusesStorageOnlyOfWhatItCannotHaveCopied(t *testing.T) {
	defer func(own *level.Tracker) { level.Own = own }(level.Own)
	level.Own = level.NewTracker(level.Range{Oldest: level.Fourth, Newest: level.Fourth})
	n := &Node{cfg: Config{Reopens: true}}
	held := &tenant{replicas: []*replica{{lease: 3, base: lease.Pos{TXID: 5}, records: make([]record, 2)}}}
	head := func(number lease.Number, txid lease.TXID, members int) lease.Head {
		return lease.Head{Version: lease.Version{Lease: number}, Content: lease.Content{TXID: txid}, Members: make([]lease.Member, members)}
	}
	for name, c := range map[string]struct {
		head      lease.Head
		forgotten bool
	}{
		"the lease before is still open":        {head(2, 5, 3), false},
		"it has gone cold with those records":   {head(2, 7, 0), false},
		"it is cold, and lacks one of them":     {head(2, 6, 0), true},
		"storage lacks even the lease before":   {head(1, 5, 3), true},
		"the replica's own lease has gone cold": {head(3, 6, 0), false},
	} {
		if got := n.known(held).forgottenBy(c.head.Lease, c.head); got != c.forgotten {
			t.Errorf("%s: forgotten is %v", name, got)
		}
	}
}

func TestOnABucketTheSecondStandbyLeavesTheRateToTheFirst(t *testing.T) {
	for _, c := range []struct {
		bucket    bool
		failovers int
		want      time.Duration
	}{{false, 9, timing.SecondTurn}, {true, 0, timing.SecondTurn}, {true, 9, timing.OutsiderTurn}} {
		n := &Node{cfg: Config{Reopens: c.bucket}}
		if n.schedule.counts[failover] = c.failovers; n.secondTurn() != c.want {
			t.Errorf("%+v: it waits %v", c, n.secondTurn())
		}
	}
}
