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
		c := NewClient(duplex.New(near, nil), 1, new(Vigil))
		time.Sleep(2 * resurveyAfter)
		c.Distance(time.Now())
		time.Sleep(2 * roundTrip)
		if got, worth := c.Distance(time.Now()); got != roundTrip || !worth {
			t.Errorf("the distance is %v, and worth a question: %v", got, worth)
		}
	})
}
