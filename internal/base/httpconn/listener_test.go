package httpconn

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
)

func TestAtItsLimitAServerEndsStalledAndSilentConnectionsAndFinishesBusyOnes(t *testing.T) {
	started, finish := make(chan struct{}), make(chan struct{})
	refuse := func(x *fasthttp.RequestCtx, err error) { x.SetStatusCode(api.CodeOf(err).Status()) }
	s := NewServer(Config{Connections: 2, Idle: 50 * time.Second, Logger: slog.Default(), Refuse: refuse, Handle: func(x *fasthttp.RequestCtx, body *Body) error {
		if string(x.Path()) == "/slow" {
			close(started)
			<-finish
		}
		_, err := io.ReadAll(body)
		return err
	}})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = s.Serve(l) }()
	defer l.Close()
	send := func(text string) *bufio.Reader {
		c, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		_ = c.SetDeadline(time.Now().Add(30 * time.Second))
		_, _ = io.WriteString(c, text)
		return bufio.NewReader(c)
	}
	expectAnswer := func(who string, from *bufio.Reader, status int) {
		answer, err := http.ReadResponse(from, nil)
		if err != nil || answer.StatusCode != status {
			t.Fatalf("the %s client got %v, %v", who, answer, err)
		}
		answer.Body.Close()
	}
	busy := send("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n")
	<-started
	stalled := send("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 50000\r\n\r\n" + strings.Repeat("x", 20000))
	expectAnswer("third", send("GET / HTTP/1.1\r\nHost: a\r\n\r\n"), http.StatusOK)
	expectAnswer("stalled", stalled, http.StatusTooManyRequests)
	silent := send("") // it gets the third's place, which has been idle meanwhile
	expectAnswer("fifth", send("GET / HTTP/1.1\r\nHost: a\r\n\r\n"), http.StatusOK)
	if got, err := io.ReadAll(silent); len(got) > 0 || err != nil {
		t.Errorf("the silent client read %q, %v", got, err)
	}
	close(finish)
	expectAnswer("busy", busy, http.StatusOK)
}
