package httpconn

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/timing"
)

func TestOnlyAnAnswerThatItsClientAsksForAgainIsGivenUpEarly(t *testing.T) {
	t.Parallel()
	config, l := echoing, httptest.NewUnstartedServer(nil).Listener
	config.Idle, config.Logger = time.Minute, slog.New(slog.DiscardHandler)
	server := NewServer(config)
	go server.Serve(l) //nolint:errcheck // its clients would fail too
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	answers, ofProxy := bufio.NewReader(client), asGoClient(post("", "{}"))
	for _, request := range []string{ofProxy, post("", "{}"), ofProxy, "GET /export HTTP/1.1\r\nHost: a\r\n\r\n"} {
		_, _ = io.WriteString(client, request)
		readAnswer(answers)
		millis, want := -1, time.Duration(0)
		for c := range suspects(&server.clients.Load().open) {
			_ = c.raw.Control(func(fd uintptr) { millis, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) })
		}
		if request == ofProxy {
			want = timing.DeadLink
		}
		if time.Duration(millis)*time.Millisecond != want {
			t.Errorf("the answer to %q may go unacknowledged for %d ms, want %v", request, millis, want)
		}
	}
}
