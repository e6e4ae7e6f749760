package peer_test

import (
	"bytes"
	"errors"
	"testing"

	"paddock/internal/base/peer"
)

func TestLargeBodiesArriveOnlyWhileThereIsRoom(t *testing.T) {
	network, a, b := pair(t)
	c := network.Start("c")
	b.Handle(peer.Forward, echo)
	b.LimitArrivals(3 << 20)
	call := func(size int) error {
		body := bytes.Repeat([]byte{byte(size >> 20)}, size)
		reply, err := c.Call(t.Context(), "b", peer.Forward, body)
		if err == nil && !bytes.Equal(reply, body) {
			t.Errorf("%d bytes came back as %d others", size, len(reply))
		}
		return err
	}
	giveUp := a.SendPartOfABody(t, "b", 2<<20)
	eventually(t, "the first body begins to arrive", func() bool { return b.Arriving() > 0 })
	if fits, over := call(1<<20), call(2<<20); fits != nil || !errors.Is(over, peer.ErrNotSent) {
		t.Errorf("beside 2 MiB of 3, a body of 1 got %v, and one of 2 got %v", fits, over)
	}
	giveUp()
	eventually(t, "the first body is dropped", func() bool { return b.Arriving() == 0 })
	if err := call(5 << 20); err != nil {
		t.Errorf("a lone body over the limit got %v", err)
	}
}
