package httpconn

import (
	"bufio"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"paddock/internal/base/timing"
	"paddock/internal/deploy/devcluster/devtest"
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

func TestAStreamEndsIfItsPacketsAreLostButNotIfItIsLeftUnread(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, lossy := range map[string]bool{"lost": true, "unread": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ended := make(chan error, 1)
			client := dial(t, Config{Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
				Unhurried(x)
				Stream(x, func(w io.Writer) error {
					_, err := w.Write(make([]byte, 32<<20))
					ended <- err
					return err
				}, func() {})
				return nil
			}}, "")
			wait := 2 * timing.DeadLink
			if lossy {
				dropLargePackets(t, client)
				wait = stallTimeout / 2
			}
			_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
			select {
			case err := <-ended:
				if !lossy || !errors.Is(err, unix.ETIMEDOUT) {
					t.Errorf("it ended with %v", err)
				}
			case <-time.After(wait):
				if lossy {
					t.Error("it is still being sent")
				}
			}
		})
	}
}

func dropLargePackets(t *testing.T, to net.Conn) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGT, K: 1400, Jf: 1}, {Code: unix.BPF_RET}, {Code: unix.BPF_RET, K: 1400},
	}
	raw, err := to.(*net.TCPConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}
