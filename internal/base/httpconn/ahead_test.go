package httpconn

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
)

func TestABodyThatIsNotPlainStaysInTheKernelUntilItIsAskedFor(t *testing.T) {
	t.Parallel()
	config, l := echoing, httptest.NewUnstartedServer(nil).Listener
	defer l.Close()
	config.Logger = slog.New(slog.DiscardHandler)
	config.Handle = func(x *fasthttp.RequestCtx, body *Body) error {
		ahead := cap(connOf(x).ahead)
		text, err := io.ReadAll(body)
		x.SetBodyString(fmt.Sprintf("%d of %d ahead", ahead, len(text)))
		return err
	}
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(c, post("", strings.Repeat("x", 40_000))) // all of it, before the server's first look
	go NewServer(config).Serve(l)                                   //nolint:errcheck // its client would fail too
	answers := bufio.NewReader(c)
	if got := readAnswer(answers); got != "0 of 40000 ahead" {
		t.Error(got)
	}

	sizes := []int{maxPlainBody, 1, maxHeader, maxPlainBody - 1}
	for _, size := range sizes {
		_, _ = io.WriteString(c, post("", strings.Repeat("x", size)))
	}
	for _, size := range sizes {
		if got := readAnswer(answers); got != "plain"+strings.Repeat("x", 100*size) {
			t.Errorf("a plain body of %d bytes got %.50q", size, got)
		}
	}
}
