package httpconn

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"paddock/internal/base/mux"
)

func TestAtItsLimitAServerMakesRoomAmongConnectionsOnTheLoop(t *testing.T) {
	t.Parallel()
	config, l := echoing, httptest.NewUnstartedServer(nil).Listener
	config.Connections, config.Idle, config.Logger = 1, time.Minute, slog.New(slog.DiscardHandler)
	go NewServer(config).Serve(l) //nolint:errcheck // its clients would fail too
	defer l.Close()

	socket, _, err := websocket.Dial(t.Context(), fmt.Sprint("ws://", l.Addr()), &websocket.DialOptions{Subprotocols: []string{"hrana2"}}) //nolint:bodyclose // Dial does
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.Write(t.Context(), websocket.MessageText, []byte(`{"type":"hello"}`))
	closed := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, _, err = socket.Read(t.Context())
		}
		closed <- err
	}()

	for _, before := range []string{"a WebSocket", "a plain request"} {
		c, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_ = c.SetDeadline(time.Now().Add(config.Idle / 2))
		_, _ = io.WriteString(c, post("", ""))
		if got := readAnswer(bufio.NewReader(c)); got != "plain" {
			t.Fatalf("behind the idle connection of %s, a client got %q", before, got)
		}
	}
	if err := <-closed; websocket.CloseStatus(err) != websocket.StatusGoingAway {
		t.Errorf("the socket ended with %v", err)
	}
}

// It counts the process's goroutines, and so runs alone.
func TestANewConnectionNeedsNoGoroutine(t *testing.T) {
	const crowd = 200
	config, l := echoing, httptest.NewUnstartedServer(nil).Listener
	config.Logger = slog.New(slog.DiscardHandler)
	go NewServer(config).Serve(l) //nolint:errcheck // its clients would fail too
	defer l.Close()
	before := runtime.NumGoroutine()
	var last net.Conn
	for range crowd {
		var err error
		if last, err = net.Dial("tcp", l.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer last.Close()
	}
	_, _ = io.WriteString(last, post("", ""))
	if got, more := readAnswer(bufio.NewReader(last)), runtime.NumGoroutine()-before; got != "plain" || more > crowd/2 {
		t.Errorf("the last got %q, and all have %d goroutines", got, more)
	}
}

// An endless is an answer that notes how far its connection's copy was ever ahead of the kernel.
type endless struct {
	to          *plainGuest
	read, ahead atomic.Int64
}

func (e *endless) Read(p []byte) (int, error) {
	e.ahead.Store(max(e.ahead.Load(), int64(e.to.loop.Unsent()+len(p))))
	e.read.Add(int64(len(p)))
	return len(p), nil
}

// It takes all the wide parts, and so runs alone.
func TestAConnectionOnTheLoopCopiesLittleOfAnUnreadAnswer(t *testing.T) {
	if err := wide.Acquire(t.Context(), wideAnswers); err != nil {
		t.Fatal(err)
	}
	defer wide.Release(wideAnswers)
	answer, cut := new(endless), make(chan struct{})
	dial(t, Config{Stall: time.Second, Start: func(_ context.Context, _ Peer, _ mux.Request[[]byte], to mux.Answerer) {
		answer.to = to.(*plainGuest)
		go func() {
			to.AnswerFrom(mux.Answer{Status: http.StatusOK}, answer, 1<<40)
			close(cut)
		}()
	}}, post("", ""))
	if <-cut; answer.read.Load() == 0 || answer.ahead.Load() > 32<<10 {
		t.Errorf("of %d bytes, the connection held %d", answer.read.Load(), answer.ahead.Load())
	}
}
