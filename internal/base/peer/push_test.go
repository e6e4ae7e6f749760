package peer_test

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"

	"paddock/internal/base/peer"
)

// The receiver stands still until everything is pushed, so the socket fills in the middle of a frame.
func TestPushesNeverWaitForAFullSocketAndKeepTheirOrder(t *testing.T) {
	const count = 1000
	_, a, b := pair(t)
	var got atomic.Uint32
	var standstill sync.Mutex
	b.OnMessages(peer.Replication, func(_ string, batch [][]byte) {
		standstill.Lock()
		defer standstill.Unlock()
		for _, m := range batch {
			if n, want := binary.LittleEndian.Uint32(m), got.Add(1)-1; n != want {
				t.Errorf("got message %d, want %d", n, want)
			}
		}
	})
	padding := make([]byte, 15_000)
	push := func(n uint32) {
		if !a.Send("b", peer.Replication, binary.LittleEndian.AppendUint32(nil, n), padding[n:]) {
			t.Errorf("message %d was dropped", n)
		}
	}
	push(0)
	eventually(t, "the connection is open", func() bool { return got.Load() == 1 })
	standstill.Lock()
	for n := uint32(1); n < count; n++ {
		push(n)
	}
	standstill.Unlock()
	eventually(t, "all messages arrived", func() bool { return got.Load() == count })
}
