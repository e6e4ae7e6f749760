package websocket

import (
	"bytes"
	"io"
	"net/http"

	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
	"paddock/internal/base/trace"
)

// fragmentBytes is how much of a long answer is read and sent at a time.
const fragmentBytes = 64 << 10

// Answer implements [mux.Answerer].
func (st *stream) Answer(a mux.Answer) {
	if a.Status == http.StatusOK && len(a.Body) > mux.MaxCopied {
		go st.AnswerFrom(a, bytes.NewReader(a.Body), int64(len(a.Body)))
		return
	}
	st.mu.Lock()
	defer st.unlock()
	if st.noteWait(&a); a.Status != http.StatusOK {
		st.withhold(func() { st.refused(a.ID, refusalIn(a)) })
		return
	}
	st.withhold(func() {
		r := results{stream: st, call: a.ID}
		r.write(a.Body)
		r.end()
	})
}

// AnswerFrom implements [mux.Answerer].
func (st *stream) AnswerFrom(a mux.Answer, body io.Reader, _ int64) {
	st.mu.Lock()
	defer st.unlock()
	st.noteWait(&a)
	st.takeOutlet()
	defer st.leaveOutlet()
	r, part := results{stream: st, call: a.ID, long: true}, make([]byte, fragmentBytes)
	for err := error(nil); err == nil; { // even if the client has gone, since the baton comes last
		over := st.over
		st.unlock()
		if !over {
			st.conn.AwaitRoom()
		}
		var n int
		n, err = io.ReadFull(body, part)
		st.mu.Lock()
		r.write(part[:n])
	}
	r.end()
}

// resultStart is how each result of a pipeline begins. What follows is the same in a response.
const resultStart = `{"type":"`

// results turns the answer to a stream's pipeline into responses.
type results struct {
	*stream
	call     trace.ID
	long     bool // it has the outlet
	splitter hrana.Splitter
	answered int // requests
	index    int // of the current result, among those of its request
	passed   int // bytes of it
}

func (r *results) write(b []byte) {
	for len(b) > 0 {
		part, ended, rest := r.splitter.Next(b)
		if b = rest; r.answered == r.sent {
			continue // it is the close's
		}
		request := &r.queue[r.answered]
		if r.index == request.padding {
			r.respond(request.id, part, ended)
		}
		if !ended {
			continue
		}
		if r.index, r.passed = r.index+1, 0; r.index > 2*request.padding {
			r.answered, r.index = r.answered+1, 0
		}
	}
}

func (r *results) respond(id int32, part []byte, ended bool) {
	skip := len(resultStart) - r.passed
	r.passed += len(part)
	switch {
	case skip >= len(part):
	case skip < 0:
		r.frame(opMore, ended, nil, part)
	case r.long:
		r.frame(opText, ended, appendHead(nil, id, r.call), part[skip:])
	case ended:
		r.sendBoth(appendHead(make([]byte, 0, headRoom), id, r.call), part[skip:])
	}
}

func (r *results) end() {
	if r.answered < r.sent {
		r.hangUp(closeBroken)
	}
	r.drop(r.sent, nil)
	r.setBaton(r.splitter.Baton())
	r.endCall()
}
