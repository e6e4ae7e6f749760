package mux

import (
	"net"
	"sync/atomic"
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
		c := NewClient(duplex.New(near, nil), 1, NewVerdictTimer())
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
		c := NewClient(duplex.New(near, nil), 1, NewVerdictTimer())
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

// A caller that took a busy worker for a far one would send a lent transaction past its borrower, or have a writer in its own zone lend.
func TestARoundTripIsNotLengthenedByLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		delay, worker := new(atomic.Int64), duplex.New(far, nil)
		delay.Store(int64(20 * time.Millisecond))
		worker.Start(NewServer(worker, nil, func(_ lease.Condition, verdict func(bool)) {
			time.AfterFunc(time.Duration(delay.Load()), func() { verdict(false) })
		}))
		c := NewClient(duplex.New(near, nil), 1, new(VerdictTimer))
		c.Timed = true
		after := func(d time.Duration) (roundTrip time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); synctest.Wait() {
				roundTrip, _ = c.RoundTrip(time.Now())
				time.Sleep(100 * time.Millisecond)
			}
			return roundTrip
		}
		c.RoundTrip(time.Now())
		synctest.Wait()
		delay.Store(int64(time.Millisecond))
		time.Sleep(time.Second)
		if got, known := c.RoundTrip(time.Now()); got != time.Millisecond || !known {
			t.Errorf("after a stall at the start, the round trip is %v (%v)", got, known)
		}
		synctest.Wait()
		delay.Store(int64(5 * time.Millisecond))
		if got := after(time.Minute); got != time.Millisecond {
			t.Errorf("under load, it is %v", got)
		}
	})
}
