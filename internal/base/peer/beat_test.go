package peer_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/peer"
	"paddock/internal/base/pulse"
)

// narrowLink relays connections to target. While it is narrow, each stalls for good at its first large write.
func narrowLink(t *testing.T, target string) (addr string, narrow *atomic.Bool) {
	narrow = new(atomic.Bool)
	return relayTo(t, target, func(to, from net.Conn, _ bool) {
		defer to.Close()
		for b, stalled := make([]byte, 64<<10), false; ; {
			n, err := from.Read(b)
			if err != nil {
				return
			}
			if stalled = stalled || narrow.Load() && n > 4096; !stalled {
				_, _ = to.Write(b[:n])
			}
		}
	}), narrow
}

func TestHeartbeatsStopOnALinkThatDropsLargePackets(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	addr, narrow := narrowLink(t, b.Addr())
	network.Route("b", addr)
	var sent, heard atomic.Int64
	b.OnMessages(peer.Heartbeat, func(string, [][]byte) { heard.Store(sent.Load()) })
	b.Handle(peer.Forward, echo)
	go func() {
		for range pulse.Every(t.Context(), 50*time.Millisecond) {
			sent.Add(1)
			a.Beat("b", []byte("alive"))
			a.FlushBeats()
		}
	}()
	eventually(t, "a heartbeat arrives", func() bool { return heard.Load() > 0 })
	narrow.Store(true)
	go func() {
		for range pulse.Every(t.Context(), 200*time.Millisecond) {
			_, _ = a.Call(t.Context(), "b", peer.Forward, make([]byte, 8000))
		}
	}()
	eventually(t, "the heartbeats stop", func() bool { return sent.Load()-heard.Load() > 30 })
}
