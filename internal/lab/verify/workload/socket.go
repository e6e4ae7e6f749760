package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"

	"github.com/coder/websocket"
)

// refusalStatuses are those that HTTP gives to the refusals that a WebSocket reports as errors.
var refusalStatuses = map[string]int{
	"UNAVAILABLE": http.StatusServiceUnavailable, "OVERLOADED": http.StatusTooManyRequests, "OUTCOME_UNKNOWN": http.StatusGatewayTimeout,
	"CONFLICT": http.StatusConflict,
}

// A socket is a WebSocket, which all of a tenant's clients of one server share for as long as it lasts.
type socket struct {
	connect sync.Once
	conn    *websocket.Conn
	ended   context.Context
	end     context.CancelCauseFunc

	mu        sync.Mutex
	lastID    int // of a stream or a request
	responses map[int]chan response
}

type socketKey struct {
	to     Worker
	tenant *tenant
}

type response struct {
	Type     string          `json:"type"`
	ID       int             `json:"request_id,omitempty"`
	Error    *failure        `json:"error,omitempty"`
	Response json.RawMessage `json:"response,omitempty"`
}

// A socketStream is an op's stream. It is opened by its first request.
type socketStream struct {
	*socket
	tenant *tenant
	server Worker // at the socket's other end
	id     int
}

// converse sends a pipeline's requests on the op's stream, and gives their responses as HTTP would, but for its headers.
func (w *Workload) converse(to Worker, req request) (int, http.Header, []byte, error) {
	st := req.stream
	var requests []object
	if st.socket == nil {
		st.socket, st.server = w.socketTo(socketKey{to, st.tenant}), to
		st.id, requests = st.newID(nil), append(requests, object{"type": "open_stream"})
	}
	for _, r := range req.requests {
		switch r["type"] {
		case "store_sql": // the socket has it
		case "close":
			requests = append(requests, object{"type": "close_stream"})
		default:
			requests = append(requests, maps.Clone(r))
		}
	}
	ctx, cancel := context.WithTimeout(st.ended, giveUpAfter)
	defer cancel()
	var pending []chan response
	for _, r := range requests {
		r["stream_id"] = st.id
		pending = append(pending, st.ask(ctx, r))
	}
	header := http.Header{"Content-Type": {"application/json"}, "Retry-After": {"1"}, "Paddock-Txid": {"0"}, "Paddock-Lease": {"0"}}
	results := make([]response, len(pending))
	for i := range pending {
		select {
		case results[i] = <-pending[i]:
		case <-ctx.Done():
			return 0, nil, nil, context.Cause(ctx)
		}
		if why := results[i].Error; why != nil && refusalStatuses[why.Code] != 0 {
			return refusalStatuses[why.Code], header, encode(object{"code": why.Code, "message": why.Message}), nil
		}
	}
	return http.StatusOK, header, encode(object{"results": results}), nil
}

// socketTo returns a socket, which has ended if it couldn't be opened.
func (w *Workload) socketTo(key socketKey) *socket {
	known, _ := w.sockets.LoadOrStore(key, &socket{responses: map[int]chan response{}})
	s := known.(*socket)
	s.connect.Do(func() {
		s.ended, s.end = context.WithCancelCause(context.Background())
		end := func(err error) {
			w.sockets.CompareAndDelete(key, s)
			s.end(err)
		}
		if err := s.open(key); err != nil {
			end(err)
		} else {
			go func() { end(s.listen()) }()
		}
	})
	return s
}

func (s *socket) open(key socketKey) (err error) {
	ctx, cancel := context.WithTimeout(s.ended, giveUpAfter)
	defer cancel()
	s.conn, _, err = websocket.Dial(ctx, key.to.URL+"/db/"+key.tenant.name, &websocket.DialOptions{Subprotocols: []string{"hrana2"}}) //nolint:bodyclose // Dial sees to that
	if err != nil {
		return err
	}
	context.AfterFunc(s.ended, func() { _ = s.conn.CloseNow() })
	s.conn.SetReadLimit(-1)
	err = s.conn.Write(ctx, websocket.MessageText, encode(object{"type": "hello", "jwt": key.tenant.token}))
	s.ask(ctx, object{"type": "store_sql", "sql_id": 1, "sql": appendSQL})
	return err
}

func (s *socket) newID(responses chan response) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastID++; responses != nil {
		s.responses[s.lastID] = responses
	}
	return s.lastID
}

func (s *socket) ask(ctx context.Context, request object) chan response {
	responses := make(chan response, 1)
	if ctx.Err() == nil {
		message := object{"type": "request", "request_id": s.newID(responses), "request": request}
		_ = s.conn.Write(ctx, websocket.MessageText, encode(message)) // if it fails, so will the next read
	}
	return responses
}

func (s *socket) listen() error {
	for {
		var r response
		_, message, err := s.conn.Read(s.ended)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(message, &r); err == nil && r.Type == "hello_ok" {
			continue
		}
		s.mu.Lock()
		responses := s.responses[r.ID]
		delete(s.responses, r.ID)
		s.mu.Unlock()
		if responses == nil {
			return fmt.Errorf("the WebSocket said %.300s", message)
		}
		responses <- r
	}
}

// closeSockets follows the last op.
func (w *Workload) closeSockets() {
	for _, s := range w.sockets.Range {
		s.(*socket).end(errors.New("the run is over"))
	}
}
