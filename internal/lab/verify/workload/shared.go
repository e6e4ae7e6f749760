package workload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The frames of a shared connection, as docs/internals/client-protocol.md gives them.
const (
	requestFrame = 1 + iota
	interruptFrame
	partFrame
	lastFrame
	stoppingFrame

	mostPayload = 32 << 10
	mostSlots   = 1024
)

// errNotShared says that nothing was sent, so the request can go by HTTP.
var errNotShared = errors.New("no shared connection can take the request")

// A link is the shared connection to one worker.
type link struct {
	writing sync.Mutex

	mu      sync.Mutex
	conn    io.ReadWriteCloser // nil unless it takes calls
	running bool               // some goroutine dials or reads
	calls   map[uint16]chan []byte
}

// share sends a pipeline on the worker's shared connection, and gives the answer as HTTP would.
func (w *Workload) share(to Worker, req request) (status int, _ http.Header, body []byte, _ error) {
	if !req.shared {
		return 0, nil, nil, errNotShared
	}
	var payload []byte
	for _, field := range []string{strings.Split(req.path, "/")[2], req.token, req.key, req.stamp} {
		payload = append(binary.AppendUvarint(payload, uint64(len(field))), field...)
	}
	payload = append(payload, req.body...)
	if len(payload) > mostPayload {
		return 0, nil, nil, errNotShared
	}
	found, _ := w.links.LoadOrStore(to, &link{calls: map[uint16]chan []byte{}})
	l, answers := found.(*link), make(chan []byte, 1)
	conn, slot := l.reserve(answers, func() { l.run(w, to) })
	if conn == nil {
		return 0, nil, nil, errNotShared
	}
	go func() { // a paused worker reads nothing
		l.write(conn, requestFrame, slot, payload, answers)
		if req.patience > 0 {
			time.Sleep(req.patience)
			l.write(conn, interruptFrame, slot, nil, answers)
		}
	}()
	select {
	case answer, ok := <-answers:
		if !ok {
			return 0, nil, nil, errors.New("the shared connection ended")
		}
		return parseShared(answer)
	case <-time.After(giveUpAfter):
		return 0, nil, nil, errors.New("no answer came on the shared connection")
	}
}

// reserve returns the lowest free slot, so that slots are used again at once. With no connection, it starts one.
func (l *link) reserve(answers chan []byte, connect func()) (io.Writer, uint16) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.running {
		l.running = true
		go connect()
	}
	for slot := range uint16(mostSlots) {
		if l.conn != nil && l.calls[slot] == nil {
			l.calls[slot] = answers
			return l.conn, slot
		}
	}
	return nil, 0
}

// write sends a frame, unless the call has ended. The reader notices a connection that fails.
func (l *link) write(conn io.Writer, kind byte, slot uint16, payload []byte, call chan []byte) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	open := l.calls[slot] == call
	l.mu.Unlock()
	if open {
		header := binary.LittleEndian.AppendUint16([]byte{kind}, uint16(len(payload)))
		_, _ = conn.Write(append(binary.LittleEndian.AppendUint16(header, slot), payload...))
	}
}

// run connects, and hands out answers until the connection ends.
func (l *link) run(w *Workload, to Worker) {
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, answers := range l.calls {
			close(answers)
		}
		clear(l.calls)
		l.conn, l.running = nil, false
	}()
	req, err := http.NewRequestWithContext(w.ctx, http.MethodGet, to.URL+"/v1/mux", nil)
	if err != nil {
		return
	}
	req.Header = http.Header{"Authorization": {"Bearer " + w.AdminToken}, "Connection": {"Upgrade"}, "Upgrade": {"paddock-mux/1"}}
	resp, err := w.http.Transport.RoundTrip(req)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if conn, upgraded := resp.Body.(io.ReadWriteCloser); upgraded {
		l.mu.Lock()
		l.conn = conn
		l.mu.Unlock()
		l.read(conn)
	}
}

func (l *link) read(conn io.Reader) {
	parts := map[uint16][]byte{}
	for done := false; !done; {
		var header struct {
			Kind         byte
			Length, Slot uint16
		}
		err := binary.Read(conn, binary.LittleEndian, &header)
		payload := make([]byte, header.Length)
		if _, short := io.ReadFull(conn, payload); err != nil || short != nil {
			return
		}
		l.mu.Lock()
		switch answers := l.calls[header.Slot]; {
		case header.Kind == stoppingFrame:
			l.conn = nil
		case header.Kind == partFrame && answers != nil:
			parts[header.Slot] = append(parts[header.Slot], payload...)
		case header.Kind == lastFrame && answers != nil:
			answers <- append(parts[header.Slot], payload...)
			delete(parts, header.Slot)
			delete(l.calls, header.Slot)
		default: // the calls that this breaks will show in the report
			done = true
		}
		done = done || l.conn == nil && len(l.calls) == 0
		l.mu.Unlock()
	}
}

func parseShared(answer []byte) (int, http.Header, []byte, error) {
	in := bytes.NewBuffer(answer)
	status, err := binary.ReadVarint(in)
	number := func() uint64 {
		n, failure := binary.ReadUvarint(in)
		err = errors.Join(err, failure)
		return n
	}
	text := func() string { return string(in.Next(int(min(number(), mostPayload)))) }
	_, txid, lease, writer, _ := number(), number(), number(), text(), text()
	header := http.Header{"Content-Type": {"application/json"}, "Retry-After": {"0"}} // frames have neither
	if writer != "" {
		header.Set("Paddock-Writer", writer)
		header.Set("Paddock-Txid", strconv.FormatUint(txid, 10))
		header.Set("Paddock-Lease", strconv.FormatUint(lease, 10))
	}
	return int(status), header, in.Bytes(), err
}
