package peer

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"paddock/internal/base/loop"
	"paddock/internal/base/rawconn"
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

	buf []byte
	// A frame that no buffer could hold is read straight into a slice of its own.
	large   header
	payload []byte // what has come of that, or nil
}

// run reads until that fails, and may then be called again.
func (r *frameReader) run() (err error) {
	for err == nil {
		if r.payload != nil {
			err = r.readLarge()
		} else {
			err = r.readSmall()
		}
	}
	return err
}

func (r *frameReader) readSmall() error {
	if r.buf == nil {
		r.buf = make([]byte, 0, minReadBuffer)
	}
	n, err := r.from.Read(r.buf[len(r.buf):cap(r.buf)])
	if err != nil {
		return err
	}
	buf := r.buf[:len(r.buf)+n]
	rest, err := r.cut(buf)
	r.flush()
	if len(buf) == cap(buf) && cap(buf) < maxReadBuffer {
		r.buf = make([]byte, 0, 2*cap(buf))
	}
	r.buf = append(r.buf[:0], rest...)
	return err
}

func (r *frameReader) readLarge() error {
	n, err := r.from.Read(r.payload[len(r.payload):r.large.size])
	if r.payload = r.payload[:len(r.payload)+n]; len(r.payload) == r.large.size {
		r.frame(r.large, r.payload, true)
		r.flush()
		r.payload = nil
	}
	return err
}

// cut passes on the whole frames in b, and returns what is left.
func (r *frameReader) cut(b []byte) (rest []byte, err error) {
	for len(b) >= headerSize {
		h, err := parseHeader(b)
		if err != nil {
			return nil, err
		}
		end := headerSize + h.size
		if end > maxReadBuffer {
			r.large, r.payload = h, newPayload(h)
			r.payload = append(r.payload[:0], b[headerSize:]...)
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
	frames   frameReader
	taken    int // bytes, since the socket was last empty
}

func newInbox(c *conn) *inbox {
	in := &inbox{conn: c}
	in.frames = frameReader{from: in, frame: in.frame, flush: in.deliver}
	return in
}

// read takes all that the socket has.
func (in *inbox) read() {
	in.activity.reads.Add(1)
	rawconn.SetBusy(in.socket.Conn, in.activity.busy.Load())
	if in.taken = 0; !isClosed(in.closed) {
		err := in.frames.run()
		if errors.Is(err, loop.ErrEmpty) {
			return
		}
		in.close(err)
	}
	in.expect(0)
}

func (in *inbox) Read(b []byte) (int, error) {
	n, err := in.tls.Read(b)
	in.activity.read(n)
	if in.taken += n; in.taken > longTransfer && in.taken-n <= longTransfer {
		loop.Block()
	}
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
	case frameRewound:
		in.link.t.rewound()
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
