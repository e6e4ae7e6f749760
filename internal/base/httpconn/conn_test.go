package httpconn

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

// dial starts a server, and sends it a request.
func dial(t *testing.T, config Config, request string) *net.TCPConn {
	config.Logger, config.Refuse = slog.Default(), func(x *fasthttp.RequestCtx, _ error) { x.SetStatusCode(http.StatusBadRequest) }
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = NewServer(config).Serve(l) }()
	t.Cleanup(func() { l.Close() })
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	_ = c.SetDeadline(time.Now().Add(50 * time.Second))
	_, _ = io.WriteString(c, request)
	return c.(*net.TCPConn)
}

func TestAnAnswerIsCutOnlyOnceItsClientTakesNothing(t *testing.T) {
	t.Parallel()
	const stall = 5 * time.Second
	cut := make(chan error, 1)
	c := dial(t, Config{Stall: stall, Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
		Stream(x, func(w io.Writer) error {
			_, err := w.Write(make([]byte, 64<<20))
			cut <- err
			return err
		}, func() {})
		return nil
	}}, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	_ = c.SetReadBuffer(64 << 10)
	for end := time.Now().Add(2 * stall); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if _, err := io.CopyN(io.Discard, c, 32<<10); err != nil || len(cut) > 0 {
			t.Fatalf("a steady reader was cut off: %v", err)
		}
	}
	select {
	case err := <-cut:
		if err == nil {
			t.Error("the answer left whole")
		}
	case <-time.After(8 * stall):
		t.Error("a reader that had stopped was never cut off")
	}
}

func TestABrokenBodyIsNotReadAgain(t *testing.T) {
	t.Parallel()
	c := dial(t, Config{Handle: func(_ *fasthttp.RequestCtx, body *Body) error {
		_, first := io.ReadAll(body)
		if _, again := io.ReadAll(body); first == nil || again != first { //nolint:errorlint // the very same
			t.Errorf("read %v, and then %v", first, again)
		}
		return first
	}}, "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n11111111111111111111\r\nx")
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil || answer.StatusCode != http.StatusBadRequest {
		t.Fatalf("got %v, %v", answer, err)
	}
	answer.Body.Close()
}

func TestAClientThatSendsAllOfItsBodyFirstGetsItsRefusal(t *testing.T) {
	t.Parallel()
	const size = 34_000_000
	c := dial(t, Config{Handle: func(*fasthttp.RequestCtx, *Body) error { return errStopping }},
		fmt.Sprintf("POST /v2/pipeline HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", size))
	if _, err := c.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil || answer.StatusCode != http.StatusBadRequest {
		t.Fatalf("got %v, %v", answer, err)
	}
	answer.Body.Close()
}
