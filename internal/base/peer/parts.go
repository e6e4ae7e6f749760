package peer

import (
	"context"
	"encoding/binary"
	"slices"

	"paddock/internal/base/buffer"
)

// A call's large body travels in parts, one such body at a time on each connection. So the sender never
// holds a second copy, and other frames pass between the parts.

// partSize fits the reader's buffer.
const partSize = 32 << 10

// sendBody sends all of a large call but its last frame, which the caller must queue before it calls done.
func (c *conn) sendBody(ctx context.Context, parts [][]byte) (done func(), _ error) {
	select {
	case c.sendingBody <- struct{}{}:
	case <-c.closed:
		return nil, c.err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	done = func() {
		c.announceBody(0) // in case the call itself wasn't sent
		<-c.sendingBody
	}
	c.announceBody(totalSize(parts))
	for _, part := range parts {
		for piece := range slices.Chunk(part, partSize) {
			if err := c.sendPart(ctx, piece); err != nil {
				done()
				return nil, err
			}
		}
	}
	return done, nil
}

func (c *conn) announceBody(size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enqueue(header{typ: frameBody}, binary.LittleEndian.AppendUint32(nil, uint32(size)))
}

func (c *conn) sendPart(ctx context.Context, part []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.awaitQueueOf(ctx, bulkBody/2, true); err != nil {
		return err
	}
	c.enqueue(header{typ: framePart}, part)
	return nil
}

// LimitArrivals bounds the bytes of the large bodies that are on their way in at once, from all peers together.
// One of any size may always come. A call beyond that fails with [ErrNotSent].
func (t *Transport) LimitArrivals(bytes int64) { t.maxArriving.Store(bytes) }

// An arrival is the large body that a connection is receiving.
type arrival struct {
	size int64
	body []byte // nil if there is no room for it
}

// expect drops any earlier body, and makes room for the next.
func (in *inbox) expect(size int64) {
	t := in.link.t
	others := t.arriving.Add(size-in.arrival.size) - size
	limit := t.maxArriving.Load()
	in.arrival = arrival{}
	if size == 0 || size > MaxBody || limit > 0 && others > 0 && others+size > limit {
		t.arriving.Add(-size)
		return
	}
	in.arrival = arrival{size, buffer.Take(int(size))}
}

func (in *inbox) receiveBody(h header, bytes []byte) {
	switch a := &in.arrival; {
	case h.typ == frameBody:
		in.expect(int64(binary.LittleEndian.Uint32(bytes)))
	case h.typ == framePart:
		a.body = append(a.body, bytes[:min(len(bytes), int(a.size)-len(a.body))]...)
	case a.body == nil || int64(len(a.body)) != a.size:
		in.mu.Lock()
		defer in.mu.Unlock()
		in.enqueue(header{typ: frameReject, call: h.call}, []byte("it has no room for another large call just now"))
	default:
		body := a.body
		in.expect(0)
		in.serve(h, payload{body, true})
	}
}
