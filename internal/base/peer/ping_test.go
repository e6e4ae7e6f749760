package peer_test

import (
	"testing"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/peer"
)

func TestTrafficCarriesRoundTripsAndVitals(t *testing.T) {
	network, a, b := pair(t)
	c := network.Start("c")
	b.Handle(peer.Forward, echo)
	c.Handle(peer.Forward, echo)
	b.Health().EndWindow(health.Vitals{Cores: 0.5}, health.Window)
	eventually(t, "a has measured its links, and has b's vitals", func() bool {
		for range 20 {
			for _, to := range []string{"b", "c"} {
				_, _ = a.Call(t.Context(), to, peer.Forward)
			}
			time.Sleep(10 * time.Millisecond)
		}
		a.Health().EndWindow(health.Vitals{}, health.Window)
		b.Health().EndWindow(health.Vitals{Cores: 0.5}, health.Window)
		told := a.Health().VitalsOf([]string{"b"}, a.Now())
		return a.Health().Vitals().Wait[health.Links] > 0 && len(told) == 1 && told[0].Cores == 0.5
	})
	if traffic := a.Traffic(); traffic.Packets < 40 || traffic.Bytes < 400 {
		t.Errorf("the traffic is %+v", traffic)
	}
}

func TestANodeIsLateWhileItIsUnableOrGone(t *testing.T) {
	network, a, b := pair(t)
	b.Health().SetTrouble(health.StalledLog, true)
	eventually(t, "b is late while it is unable", func() bool { return a.Late("b") && len(a.Health().VitalsOf([]string{"b"}, a.Now())) == 1 })
	b.Health().SetTrouble(health.StalledLog, false)
	eventually(t, "b is prompt again", func() bool { return !a.Late("b") })
	b.Close()
	eventually(t, "b is late once it has gone", func() bool { return a.Late("b") })
	network.Start("b")
	eventually(t, "its successor is prompt", func() bool { return !a.Late("b") })
}
