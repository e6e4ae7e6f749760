package mux

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/lease"
)

func TestOneVerdictTellsAWorkersDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 5 * time.Millisecond
		near, far := net.Pipe()
		defer near.Close()
		worker := duplex.New(far, nil)
		worker.Start(NewServer(worker, nil, func(_ lease.Condition, verdict func(bool)) { time.AfterFunc(roundTrip, func() { verdict(false) }) }))
		c := NewClient(duplex.New(near, nil), 1, new(VerdictTimer))
		time.Sleep(2 * resurveyAfter)
		c.Distance(time.Now())
		time.Sleep(2 * roundTrip)
		if got, worth := c.Distance(time.Now()); got != roundTrip || !worth {
			t.Errorf("the distance is %v, and worth a question: %v", got, worth)
		}
	})
}

func TestTheDistanceIsFollowedAmongQuestionsAboutTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		roundTrip, worker := 5*time.Millisecond, duplex.New(far, nil)
		worker.Start(NewServer(worker, nil, func(_ lease.Condition, verdict func(bool)) { time.AfterFunc(roundTrip, func() { verdict(true) }) }))
		c := NewClient(duplex.New(near, nil), 1, new(VerdictTimer))
		for _, roundTrip = range []time.Duration{5 * time.Millisecond, time.Millisecond} {
			for range resurveyEvery {
				c.Ask(lease.Condition{Stored: lease.Pos{TXID: 1}}, time.Now())
				time.Sleep(2 * roundTrip)
			}
			synctest.Wait()
			if got, _ := c.Distance(time.Now()); got != roundTrip {
				t.Errorf("the distance is %v, want %v", got, roundTrip)
			}
		}
	})
}
