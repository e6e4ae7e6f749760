package websocket

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
)

const rigMemory = 4 << 20

// A rig is a socket whose client and whose worker are both the test.
type rig struct {
	*testing.T
	net.Conn
	in     *bufio.Reader
	guest  duplex.Guest
	memory *Memory
	calls  chan call
	pongs  bool // it answers the pings that it reads
}

// onSocket runs a test on a socket that has been greeted, and then checks that it gives all of its memory back.
func onSocket(t *testing.T, test func(*rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, NewMemory(rigMemory), "acme")
		r.greet()
		test(r)
		r.Close()
		time.Sleep(2 * cursorIdle)
		s, m := r.guest.(*socket), r.memory
		s.mu.Lock()
		m.mu.Lock()
		if m.free != rigMemory || len(m.held)+len(m.texts) > 0 || s.held != 0 || len(r.calls) > 0 {
			t.Errorf("%d bytes are free, with %v, %d held and %d further calls", m.free, m.held, s.held, len(r.calls))
		}
	})
}

func newRig(t *testing.T, memory *Memory, tenant string) *rig {
	near, far := net.Pipe()
	r, conn := &rig{T: t, Conn: near, in: bufio.NewReader(near), memory: memory, calls: make(chan call, maxStreams)}, duplex.New(far, nil)
	r.guest = New(conn, Config{Memory: memory, Tenant: []byte(tenant), Start: func(ctx context.Context, in mux.Request[[]byte], to mux.Answerer) {
		r.calls <- call{ctx, mux.Clone(in), to}
	}})
	conn.Start(r.guest)
	return r
}

func (r *rig) greet() {
	r.say(`{"type":"hello","jwt":"first"}`)
	r.call(tokenCheck).answer("")
	r.hear("hello_ok")
}

func clientFrame(op opcode, final bool, payload string) []byte {
	b := appendHeader(nil, op, final, len(payload))
	b[1] |= maskBit
	mask := [4]byte{0x12, 0x9a, 0, byte(len(payload))}
	b = append(b, mask[:]...)
	for i := range len(payload) {
		b = append(b, payload[i]^mask[i%4])
	}
	return b
}

func (r *rig) write(b []byte) {
	_, _ = r.Write(b)
	synctest.Wait()
}

// say sends messages in one breath.
func (r *rig) say(messages ...string) {
	var b []byte
	for _, m := range messages {
		b = append(b, clientFrame(opText, true, m)...)
	}
	r.write(b)
}

func ask(id int, kind string, stream int, fields string) string {
	return fmt.Sprintf(`{"type":"request","request_id":%d,"request":{"type":%q,"stream_id":%d%s}}`, id, kind, stream, fields)
}

func execute(id, stream int, sql string) string {
	return ask(id, "execute", stream, fmt.Sprintf(`,"stmt":{"sql":%q}`, sql))
}

func (r *rig) open(stream int) {
	r.say(ask(0, "open_stream", stream, ""))
	r.hear("open_stream")
}

// begin opens a stream, and gives it the baton +tx/1.
func (r *rig) begin(stream int) {
	r.open(stream)
	r.say(ask(0, "batch", stream, `,"batch":{"steps":[{"stmt":{"sql":"BEGIN"}}]}`))
	r.call("BEGIN").answer("+tx/1", "0")
	r.hear("response_ok")
}

// next returns the next control frame or whole message.
func (r *rig) next() (op opcode, message []byte) {
	r.Helper()
	take := func(n uint64) []byte {
		b := make([]byte, n)
		if _, err := io.ReadFull(r.in, b); err != nil {
			r.Fatal(err)
		}
		return b
	}
	_ = r.SetReadDeadline(time.Now().Add(time.Hour))
	for {
		head := take(2)
		size := uint64(head[1])
		switch size {
		case 126:
			size = uint64(binary.BigEndian.Uint16(take(2)))
		case 127:
			size = binary.BigEndian.Uint64(take(8))
		}
		this := opcode(head[0] &^ finalBit)
		if this == opPing && r.pongs {
			r.write(clientFrame(opPong, true, string(take(size))))
			continue
		}
		if this >= opClose {
			return this, take(size)
		}
		if (this == opMore) != (op == opText) {
			r.Fatal("two messages are mixed")
		}
		if op, message = opText, append(message, take(size)...); head[0]&finalBit != 0 {
			return op, message
		}
	}
}

func (r *rig) hear(wants ...string) {
	r.Helper()
	for _, want := range wants {
		if op, got := r.next(); op != opText || !strings.Contains(string(got), want) {
			r.Fatalf("got %d %.300q, want %.300s", op, got, want)
		}
	}
}

// hearPing returns the pong.
func (r *rig) hearPing() []byte {
	r.Helper()
	op, got := r.next()
	if op != opPing {
		r.Fatalf("got %d %.300q, want a ping", op, got)
	}
	return clientFrame(opPong, true, string(got))
}

// hearClose skips to the end, and returns how many frames came before that.
func (r *rig) hearClose(code uint16, reason string) (skipped int) {
	r.Helper()
	op, got := r.next()
	for ; op != opClose; op, got = r.next() {
		skipped++
	}
	if binary.BigEndian.Uint16(got) != code || !strings.Contains(string(got), reason) {
		r.Fatalf("closed with %d %s, want %d %s", binary.BigEndian.Uint16(got), got[2:], code, reason)
	}
	if rest, err := io.ReadAll(r.in); len(rest) > 0 || err != nil {
		r.Fatalf("after the close came %q and %v", rest, err)
	}
	return skipped
}

// call returns the next call, which must have begun by now.
func (r *rig) call(want string) call {
	r.Helper()
	if synctest.Wait(); len(r.calls) == 0 {
		r.Fatalf("no call has begun, want %s", want)
	}
	c := <-r.calls
	if !strings.Contains(string(c.request.Body), want) || hrana.Invalid(c.request.Body, c.request.Cursor) {
		r.Fatalf("the call is %.300s, want %s", c.request.Body, want)
	}
	return c
}

func (r *rig) noCall() {
	r.Helper()
	if synctest.Wait(); len(r.calls) > 0 {
		r.Fatalf("a call has begun: %.300s", (<-r.calls).request.Body)
	}
}

func answerOf(baton string, results ...string) string {
	for i := range results {
		results[i] = `{"type":"ok","response":{"type":"execute","result":` + results[i] + `}}`
	}
	return fmt.Sprintf(`{"results":[%s],"baton":%q,"base_url":null}`, strings.Join(results, ","), baton)
}

func (c call) answer(baton string, results ...string) {
	c.to.Answer(mux.Answer{Status: http.StatusOK, Body: []byte(answerOf(baton, results...))})
}

// Workers of 0.5.0 know a token's check only by these very bytes.
const tokenCheck = `{"token_check":true,"requests":[]}`
