package zones

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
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
	for ctxtime.Sleep(ctx, probeEvery) {
		start := time.Now()
		if _, err := ask(conn); err != nil {
			return fmt.Errorf("probe the zones: %w", err)
		}
		took(time.Since(start))
	}
	return nil
}

// Carried returns how many bytes have crossed between zones, without the probes' own or any packet's headers.
func (p Plan) Carried() (int64, error) {
	conn, err := net.Dial("tcp", p.Echo)
	if err != nil {
		return 0, fmt.Errorf("ask the relay: %w", err)
	}
	defer conn.Close()
	return ask(conn)
}

func ask(conn net.Conn) (carried int64, err error) {
	var ball [8]byte
	if _, err = conn.Write(ball[:1]); err == nil {
		_, err = io.ReadFull(conn, ball[:])
	}
	return int64(binary.BigEndian.Uint64(ball[:])), err
}

// answer gives the count of bytes carried, for each byte that it gets.
func (r *relay) answer(conn net.Conn) {
	var ball [8]byte
	for _, err := conn.Read(ball[:1]); err == nil; _, err = conn.Read(ball[:1]) {
		binary.BigEndian.PutUint64(ball[:], uint64(r.carried.Load()))
		_, _ = conn.Write(ball[:]) // the next read fails too
	}
}
