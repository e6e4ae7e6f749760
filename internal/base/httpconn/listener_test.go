package httpconn

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

func TestAtItsLimitAServerHangsUpOnSilentClientsAndNotOnBusyOnes(t *testing.T) {
	started, finish := make(chan struct{}), make(chan struct{})
	s := NewServer(Config{Connections: 2, Logger: slog.Default(), Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
		if string(x.Path()) == "/slow" {
			close(started)
			<-finish
		}
		return nil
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
	expectAnswer := func(who string, from *bufio.Reader) {
		answer, err := http.ReadResponse(from, nil)
		if err != nil || answer.StatusCode != http.StatusOK {
			t.Fatalf("the %s client got %v, %v", who, answer, err)
		}
		answer.Body.Close()
	}
	busy := send("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n")
	<-started
	silent := send("")
	expectAnswer("third", send("GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	if got, err := io.ReadAll(silent); len(got) > 0 || err != nil {
		t.Errorf("the silent client read %q, %v", got, err)
	}
	close(finish)
	expectAnswer("busy", busy)
}
