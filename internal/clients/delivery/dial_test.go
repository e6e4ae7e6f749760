package delivery

import (
	"io"
	"net"
	"testing"
	"time"
)

// A worker that doesn't read stands for one that is cut off: either way, bytes wait in the client's kernel.
func TestAClosedConnectionDeliversNothingMore(t *testing.T) {
	t.Parallel()
	worker, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer worker.Close()
	conn, err := dialSocket(t.Context(), worker.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	written := 0
	for n := 1; n > 0 || written == 0; written += n {
		_ = conn.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		n, _ = conn.Write(make([]byte, 1<<20))
	}
	conn.Close()

	accepted, err := worker.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if read, _ := io.Copy(io.Discard, accepted); read == int64(written) {
		t.Errorf("all %d bytes arrived after the client had given up", read)
	}
}
