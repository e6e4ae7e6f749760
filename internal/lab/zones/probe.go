package zones

import (
	"context"
	"fmt"
	"net"
	"time"

	"paddock/internal/base/ctxtime"
)

const probeEvery = 5 * time.Millisecond

// Probe times round trips from zone 0 to zone 1, until ctx ends.
func (p Plan) Probe(ctx context.Context, took func(time.Duration)) error {
	conn, err := net.Dial("tcp", p.Echo)
	if err != nil {
		return fmt.Errorf("probe the zones: %w", err)
	}
	defer conn.Close()
	var ball [1]byte
	for ctxtime.Sleep(ctx, probeEvery) {
		start := time.Now()
		if _, err = conn.Write(ball[:]); err == nil {
			_, err = conn.Read(ball[:])
		}
		if err != nil {
			return fmt.Errorf("probe the zones: %w", err)
		}
		took(time.Since(start))
	}
	return nil
}

func echo(conn net.Conn) {
	var ball [1]byte
	for _, err := conn.Read(ball[:]); err == nil; _, err = conn.Read(ball[:]) {
		_, _ = conn.Write(ball[:]) // the next read fails too
	}
}
