package httpconn

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/coder/websocket"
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
