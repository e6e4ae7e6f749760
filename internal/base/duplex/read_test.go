package duplex

import (
	"net"
	"testing"
	"time"

	"paddock/internal/base/loop"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAnAnswerThatIsOnlyUnreadIsNoSilence(t *testing.T) {
	t.Parallel()
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	socket := must(loop.Adopt(must(net.Dial("tcp", port.Addr().String()))))
	far := must(port.Accept())
	defer far.Close()
	c := New(socket, socket) // which is never started, and so reads nothing
	defer c.Close(net.ErrClosed)

	if c.Silent(0) {
		t.Error("it is silent before it was sent anything")
	}
	c.Send([]byte("?"))
	must(far.Read(make([]byte, 1)))
	if !c.Silent(0) || c.Silent(time.Hour) {
		t.Error("its silence should count from the write")
	}
	must(far.Write([]byte("!")))
	for began := time.Now(); c.Silent(0); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is still silent after it has answered")
		}
	}
}
