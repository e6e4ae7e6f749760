package client

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/mux"
)

const (
	// crowd is how many calls a writer must have at once before they get a shared connection.
	crowd = 4
	// upgradeEvery spaces the tries for one. A proxy may refuse them all.
	upgradeEvery = 5 * time.Second
)

// A sharedConn is the one connection that a writer's pipelines share while it lasts. No call waits
// for it: until it is there, they go as HTTP requests.
type sharedConn struct {
	calls atomic.Int64 // that are under way, on it or not

	mu     sync.Mutex
	conn   *mux.Client // nil if there is none
	tried  time.Time
	closes int
}

func (c *Client) sharedConn(writerURL string) *sharedConn {
	s, ok := c.shared.Load(writerURL)
	if !ok {
		s, _ = c.shared.LoadOrStore(writerURL, new(sharedConn))
	}
	return s.(*sharedConn)
}

// get returns the connection. If there is none, it may start to make one.
func (s *sharedConn) get(upgrade func() *mux.Client) *mux.Client {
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
	if s.closes++; s.conn != nil {
		s.conn.Retire()
	}
}

// upgrade returns a new shared connection, or nil.
func (c *Client) upgrade(workerURL, token string) *mux.Client {
	ctx, cancel := context.WithTimeout(context.Background(), upgradeEvery)
	defer cancel()
	req, err := (&request{method: http.MethodGet, path: mux.Path, token: token}).build(ctx, workerURL)
	if err != nil {
		return nil
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", mux.Protocol)
	resp, err := c.http.Do(req)
	if err != nil {
		return nil
	}
	if socket, ok := resp.Body.(io.ReadWriteCloser); ok && resp.StatusCode == http.StatusSwitchingProtocols {
		return mux.NewClient(socket, c.conns)
	}
	resp.Body.Close()
	return nil
}
