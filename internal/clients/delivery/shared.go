package delivery

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/mux"
)

// upgradeEvery spaces the tries for a shared connection. A load balancer may refuse them all.
const upgradeEvery = 5 * time.Second

// A sharedConn is the one connection that a writer's pipelines share while it lasts. No call waits
// for it: until it is there, they go as HTTP requests.
type sharedConn struct {
	calls atomic.Int64 // that are under way, on it or not

	mu     sync.Mutex
	conn   *mux.Client // nil if there is none
	tried  time.Time
	closes int
}

func (s *Sender) sharedConn(writerURL string) *sharedConn {
	shared, ok := s.shared.Load(writerURL)
	if !ok {
		shared, _ = s.shared.LoadOrStore(writerURL, new(sharedConn))
	}
	return shared.(*sharedConn)
}

// get returns the connection. If there is none, and so many calls are under way, it starts to make one.
func (s *sharedConn) get(crowd int64, upgrade func() *mux.Client) *mux.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil && s.conn.Retired() {
		s.conn = nil
	}
	if s.conn == nil && s.calls.Load() >= crowd && time.Since(s.tried) > upgradeEvery {
		s.tried = time.Now()
		go s.adopt(upgrade, s.closes)
	}
	return s.conn
}

func (s *sharedConn) adopt(upgrade func() *mux.Client, closes int) {
	conn := upgrade()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closes == closes && s.conn == nil {
		s.conn = conn
	} else if conn != nil {
		conn.Retire()
	}
}

func (s *sharedConn) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closes++
	if s.conn != nil {
		s.conn.Retire()
	}
}

// upgrade returns a new shared connection, or nil.
func (s *Sender) upgrade(workerURL, token string) *mux.Client {
	ctx, cancel := context.WithTimeout(context.Background(), upgradeEvery)
	defer cancel()
	req, err := (&Request{Method: http.MethodGet, Path: mux.Path, Token: token, throttled: true}).build(ctx, workerURL)
	if err != nil {
		return nil
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", mux.Protocol)
	req.Header.Set(api.HeaderProgress, "1")
	resp, err := s.http.Do(req)
	if err != nil {
		return nil
	}
	if socket, ok := resp.Body.(io.ReadWriteCloser); ok && resp.StatusCode == http.StatusSwitchingProtocols {
		return mux.NewClient(socket, s.config.MaxConns)
	}
	resp.Body.Close()
	return nil
}
