package websocket

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/trace"
)

// cursorIdle is how long a cursor waits for a fetch. Meanwhile it may hold a snapshot at the writer.
const cursorIdle = time.Minute

// recheckEvery is how long a cursor serves fetches before it asks again about the token. Its rows come from buffers, past the writer's checks.
const recheckEvery = time.Second

var (
	errNoCursor     = api.Errorf(api.BadRequest, "the cursor isn't open")
	errCursorIdle   = api.Errorf("STREAM_EXPIRED", "the cursor wasn't read for %v", cursorIdle)
	errCursorUnrun  = api.Errorf(api.Unavailable, "the socket is closing, so the cursor's batch was not run")
	errCursorCut    = api.Errorf(api.OutcomeUnknown, "%s", closeCut.reason)
	errCursorBroken = api.Errorf(api.OutcomeUnknown, "the cursor was cut short, as when its writer fails")
)

// A cursor is the [mux.Answerer] of its call. It reads the answer's lines only as the client fetches them.
type cursor struct {
	*socket
	id      int32
	stream  *stream // nil if that wasn't open
	call    trace.ID
	by      *greeting // whose token its writer goes by, while it may still be running there
	fetches []fetch
	begun   bool // its call, so its batch may have run
	closed  bool
	ended   bool
	err     *api.Error // why it has ended early
}

type fetch struct {
	id   int32
	most uint32
}

func (s *socket) newCursor(id int32, st *stream) (*cursor, *closure) {
	if s.cursors[id] != nil {
		return nil, closing(codeViolation, "the cursor %d is already open", id)
	}
	if s.cursors == nil {
		s.cursors = map[int32]*cursor{}
	}
	s.cursors[id] = &cursor{socket: s, id: id, stream: st}
	s.held += streamOverhead
	return s.cursors[id], nil
}

func (s *socket) closeCursor(id int32) {
	c := s.cursors[id]
	if c == nil {
		return
	}
	delete(s.cursors, id)
	s.held -= streamOverhead
	if c.closed = true; c.stream != nil && c.stream.cursor == c {
		c.stream.cursor = nil
	}
	s.changed.Broadcast()
}

// owesResults says whether a batch may have run whose cursor the client hasn't closed. Until it does, it may not have taken in the results.
func (s *socket) owesResults() bool {
	for _, c := range s.cursors {
		if c.begun {
			return true
		}
	}
	return false
}

func (s *socket) fetchCursor(m *hrana.Message) {
	c := s.cursors[m.Cursor]
	if c == nil {
		s.fail(m.ID, 0, errNoCursor)
		return
	}
	c.fetches = append(c.fetches, fetch{m.ID, m.MaxCount})
	s.held += requestOverhead
	if c.ended {
		c.end(nil)
	}
	s.changed.Broadcast()
}

// end answers the fetches that are left. Only the first reason counts.
func (c *cursor) end(why *api.Error) {
	if !c.ended {
		c.ended, c.err = true, why
	}
	c.by = nil
	for len(c.fetches) > 0 {
		c.respond(nil)
	}
}

// respond answers the first fetch. Each of the entries has a comma after it.
func (c *cursor) respond(entries []byte) {
	id := c.fetches[0].id
	c.fetches, c.held = c.fetches[1:], c.held-requestOverhead
	if c.err != nil {
		c.fail(id, c.call, c.err)
		return
	}
	entries = strconv.AppendBool(append(bytes.TrimSuffix(entries, []byte(",")), `],"done":`...), c.ended)
	c.sendBoth(append(appendSuccess(nil, id, c.call, hrana.FetchCursor), `,"entries":[`...), append(entries, "}}"...))
}

// renew tells the writer of the socket's latest token, since the writer ends a cursor whose own has expired.
func (c *cursor) renew() {
	if g := c.greeting; c.by != nil && c.by != g && g.renews(c.by) {
		go c.Start(c.ctx, mux.Request[[]byte]{Tenant: c.Tenant, Token: g.token, Tag: trace.Tag{ID: c.call}, Body: hrana.Upkeep(sqlcall.RenewCursor)}, make(recheck, 1))
	}
}

func (c *cursor) Answer(a mux.Answer) {
	if a.Status == http.StatusOK {
		go c.AnswerFrom(a, bytes.NewReader(bytes.Clone(a.Body)), int64(len(a.Body)))
	} else {
		c.stream.Answer(a)
	}
}

func (c *cursor) AnswerFrom(a mux.Answer, body io.Reader, length int64) {
	lines := bufio.NewReaderSize(body, mux.MaxCopied)
	first, err := lines.ReadBytes('\n')
	c.mu.Lock()
	defer c.unlock()
	c.stream.noteWait(&a)
	if c.call = a.ID; err != nil {
		c.stream.refused(a.ID, errCursorBroken)
		return
	}
	if length >= 0 {
		c.by = nil
	}
	c.renew() // an earlier renewal may have overtaken it
	var head hrana.Splitter
	head.Next(first)
	c.stream.setBaton(head.Baton())
	c.succeed(c.stream.queue[0].id, hrana.OpenCursor)
	c.held += lines.Size()
	for checked := time.Now(); !c.ended && c.awaitFetch(); {
		if time.Since(checked) > recheckEvery {
			if why := c.recheck(c.stream.queue[0].by); why != nil {
				c.end(api.Errorf(api.OutcomeUnknown, "the cursor's batch has begun, but its further results are refused with %v", why))
				break
			}
			checked = time.Now()
		}
		c.serveFetch(lines)
	}
	c.held -= lines.Size()
	c.stream.drop(1, nil)
	c.stream.endCall()
}

// awaitFetch says whether one has come. Those that were sent before the cursor's close are served.
func (c *cursor) awaitFetch() bool {
	timer := c.after(cursorIdle, func() {
		if len(c.fetches) == 0 {
			c.end(errCursorIdle)
			c.changed.Broadcast()
		}
	})
	defer timer.Stop()
	for len(c.fetches) == 0 && !c.closed && !c.ended {
		c.changed.Wait()
	}
	return len(c.fetches) > 0 && !c.over
}

// serveFetch releases the mutex while it waits.
func (c *cursor) serveFetch(lines *bufio.Reader) {
	most := c.fetches[0].most
	c.unlock()
	c.conn.AwaitRoom()
	var entries []byte
	var counted int
	var err error
	for whole := true; err == nil && (!whole || most > 0 && len(entries) < fragmentBytes); {
		var piece []byte
		piece, err = lines.ReadSlice('\n')
		entries = append(entries, piece...)
		switch {
		case err == nil:
			entries[len(entries)-1], whole, most = ',', true, most-1
		case errors.Is(err, bufio.ErrBufferFull):
			whole, counted, err = false, counted+len(piece), c.count(len(piece))
		case len(piece) > 0 || !whole:
			err = io.ErrUnexpectedEOF
		}
	}
	c.mu.Lock()
	c.held -= counted
	if c.ended = err != nil; c.ended && err != io.EOF {
		c.err = errCursorBroken
	}
	c.respond(entries)
}

// count claims the memory of a long row as that is read.
func (c *cursor) count(bytes int) error {
	c.mu.Lock()
	defer c.unlock()
	c.held += bytes
	if c.claim(); c.leaving != nil {
		return errCursorBroken
	}
	return nil
}
