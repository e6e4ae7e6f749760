package peer

import (
	"encoding/binary"
	"io"
	"sync"
)

// A connection's read buffer starts small, and grows only if its traffic fills it.
const (
	minReadBuffer = 2 << 10
	maxReadBuffer = 64 << 10
)

// A frameReader cuts a stream into frames.
type frameReader struct {
	from io.Reader
	// frame gets each frame. Unless owned, the payload is valid only until the next call of flush.
	frame func(h header, payload []byte, owned bool)
	flush func()
}

func (r frameReader) run() error {
	buf := make([]byte, 0, minReadBuffer)
	for {
		n, err := r.from.Read(buf[len(buf):cap(buf)])
		if err != nil {
			return err
		}
		buf = buf[:len(buf)+n]
		rest, err := r.cut(buf)
		r.flush()
		if err != nil {
			return err
		}
		if len(buf) == cap(buf) && cap(buf) < maxReadBuffer {
			buf = make([]byte, 0, 2*cap(buf))
		}
		buf = append(buf[:0], rest...)
	}
}

// cut passes on the whole frames in b, and returns what is left. It reads the end of a frame that no
// buffer could hold straight into a slice of its own.
func (r frameReader) cut(b []byte) (rest []byte, err error) {
	for len(b) >= headerSize {
		h, err := parseHeader(b)
		if err != nil {
			return nil, err
		}
		end := headerSize + h.size
		if end > maxReadBuffer {
			r.flush()
			payload := newPayload(h)
			if _, err := io.ReadFull(r.from, payload[copy(payload, b[headerSize:]):]); err != nil {
				return nil, err
			}
			r.frame(h, payload, true)
			return nil, nil
		}
		if end > len(b) {
			break
		}
		r.frame(h, b[headerSize:end:end], false)
		b = b[end:]
	}
	return b, nil
}

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

func newPayload(h header) []byte {
	if h.typ == frameChunk && h.size == chunkSize {
		return chunkPool.Get().(*[chunkSize]byte)[:]
	}
	return make([]byte, h.size)
}

// An inbox takes one connection's frames to their receivers, handlers and callers.
type inbox struct {
	*conn
	messages [kindCount][][]byte
	arrival  arrival
}

func (c *conn) readLoop() error {
	in := &inbox{conn: c}
	defer in.expect(0)
	return frameReader{in, in.frame, in.deliver}.run()
}

func (in *inbox) Read(b []byte) (int, error) {
	n, err := in.tls.Read(b)
	in.activity.read(n)
	return n, err
}

// A payload is a frame's bytes. Unless it is owned, the read buffer holds them.
type payload struct {
	bytes []byte
	owned bool
}

// keep returns bytes that last, in room's memory if they must be copied and that is large enough.
func (p payload) keep(room []byte) []byte {
	if p.owned {
		return p.bytes
	}
	return append(room[:0], p.bytes...)
}

func (in *inbox) frame(h header, bytes []byte, owned bool) {
	switch h.typ {
	case frameAlive:
		in.activity.transferring.Store(true)
		return
	case frameLevel:
		in.hearLevel(bytes)
		return
	case frameProbe:
		in.deliver() // its echo says that all before it has been read
		fallthrough
	case framePing, frameEcho, frameVitals:
		in.hearHealth(h.typ, bytes)
		return
	}
	in.activity.use()
	if h.typ == frameMessage {
		if h.kind < kindCount {
			in.messages[h.kind] = append(in.messages[h.kind], bytes)
		}
		return
	}
	switch h.typ {
	case frameCall:
		in.serve(h, payload{bytes, owned})
	case frameBody, framePart, frameLargeCall:
		in.receiveBody(h, bytes)
	case frameCancel:
		in.cancelRequest(h.call)
	case frameCredit:
		in.creditRequest(h.call, int(binary.LittleEndian.Uint32(bytes)))
	case frameRetire:
		in.retire()
	case frameSuperseded:
		in.link.t.superseded()
	default:
		in.answer(h, payload{bytes, owned})
	}
}

func (in *inbox) deliver() {
	for k, batch := range &in.messages {
		if len(batch) == 0 {
			continue
		}
		if receive := in.link.t.receivers[k].Load(); receive != nil {
			(*receive)(in.link.node, batch)
		}
		clear(batch)
		in.messages[k] = batch[:0]
	}
}
