package zones

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
)

func TestZonesReachEachOtherOnlyThroughTheDelay(t *testing.T) {
	t.Parallel()
	created, release, err := Create()
	devtest.Need(t, "root", err)
	defer release()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// The machine's own namespace stays out of it, so these ports are free.
	const server, roundTrip = "127.0.0.1:7001", 100 * time.Millisecond
	must(serve(t.Context(), created[2], server, func(conn net.Conn) { _, _ = io.Copy(conn, conn) }))
	if _, err := created[1].Dial(t.Context(), "tcp", server); err == nil {
		t.Fatal("another zone reached the server without the relay")
	}
	r := &relay{}
	r.delay.Store(int64(roundTrip / 2))
	must(r.route(t.Context(), created[1:], server, 1, &r.carried))

	conn, err := created[1].Dial(t.Context(), "tcp", server)
	must(err)
	defer conn.Close()
	sent := make([]byte, 20<<20) // more than the relay holds
	rand.Read(sent)
	back, start := make([]byte, len(sent)), time.Now()
	go func() { _, _ = conn.Write(sent) }()
	_, err = io.ReadFull(conn, back[:1])
	must(err)
	if took := time.Since(start); took < roundTrip {
		t.Errorf("the first byte was back after %v", took)
	}
	if _, err = io.ReadFull(conn, back[1:]); err != nil || !bytes.Equal(sent, back) {
		t.Errorf("other bytes came back (%v)", err)
	}
	if got := r.carried.Load(); got != int64(2*len(sent)) {
		t.Errorf("it counted %d bytes, for %d each way", got, len(sent))
	}
}
