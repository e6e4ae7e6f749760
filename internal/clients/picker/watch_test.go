package picker

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheFirstAnswerAfterASharedStallAbandonsNobody(t *testing.T) {
	defer func(old time.Time) { epoch = old }(epoch)
	synctest.Test(t, func(t *testing.T) {
		epoch = time.Now()
		p := New([]string{"first", "second"}, nil)
		first, second := p.given[0], p.given[1]
		first.checking.Store(true) // so that neither is dialled
		second.checking.Store(true)
		const stall = 2 * time.Second
		time.Sleep(stall)
		first.Answered()
		if second.silent(stall) {
			t.Error("a worker is left in the instant that another answers")
		}
		time.Sleep(tick)
		if !second.silent(stall + tick) {
			t.Error("a worker that stays silent isn't left")
		}
	})
}
