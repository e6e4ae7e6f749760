package httpconn

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"
)

// TCP's flags.
const fin, reset = 1, 4

// drop has the kernel lose a client's packets that have any of the flags.
func drop(t *testing.T, x *fasthttp.RequestCtx, flags uint32) {
	const flagsAt = 13
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsAt}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: flags, Jf: 1}, {Code: unix.BPF_RET}, {Code: unix.BPF_RET, K: 1 << 16},
	}
	_ = connOf(x).raw.Control(func(fd uintptr) {
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}); err != nil {
			t.Error(err)
		}
	})
}

func TestAClientIsGoneThoughItsConnectionLooksFresh(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]string{"new": "", "pipelined": "GET /a HTTP/1.1\r\nHost: a\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cutOff, closed, gone := make(chan struct{}, 2), make(chan struct{}), make(chan bool)
			client := dial(t, Config{Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
				drop(t, x, fin|reset)
				cutOff <- struct{}{}
				if <-closed; x.IsDelete() {
					gone <- ProvenClient(x).HungUp()
				}
				return nil
			}}, before+"DELETE /a HTTP/1.1\r\nHost: a\r\n\r\n")
			<-cutOff
			_ = client.Close()
			if close(closed); !<-gone {
				t.Error("it passes for present")
			}
		})
	}
}

func TestAClientIsGoneThoughItsHangUpHasNotArrived(t *testing.T) {
	t.Parallel()
	t.Run("with a reset", func(t *testing.T) { loseHangUp(t, fin, "\r\n") })
	t.Run("plain", func(t *testing.T) { loseHangUp(t, fin|reset, "\r\n") })
	t.Run("after 100 Continue", func(t *testing.T) { loseHangUp(t, fin|reset, "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n{}") })
}

func loseHangUp(t *testing.T, lost uint32, rest string) {
	ask, present := make(chan struct{}), make(chan bool)
	client := dial(t, Config{Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
		drop(t, x, lost)
		<-ask
		caller := ProvenClient(x)
		first := caller.HungUp()
		time.Sleep(2 * freshFor)
		present <- !caller.HungUp() || !first
		return nil
	}}, "")
	answers := bufio.NewReader(client)
	for _, waits := range []bool{true, true, false} {
		time.Sleep(2 * freshFor)
		if raw, _ := client.SyscallConn(); !waits && lost&reset != 0 { // or it could acknowledge 100 Continue before it closes
			_ = raw.Control(func(fd uintptr) {
				_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
			})
		}
		_, _ = io.WriteString(client, "DELETE /a HTTP/1.1\r\nHost: a\r\n"+rest)
		if !waits {
			_ = client.Close()
		}
		if ask <- struct{}{}; <-present != waits {
			t.Fatalf("present is %v", !waits)
		}
		if waits {
			answer, err := http.ReadResponse(answers, nil)
			if err == nil && answer.StatusCode == http.StatusContinue {
				answer, err = http.ReadResponse(answers, nil)
			}
			if err != nil {
				t.Fatal(err)
			}
			_ = answer.Body.Close()
		}
	}
}

func TestAProofLeavesEarlierPipelinedAnswersWhole(t *testing.T) {
	t.Parallel()
	want := strings.Repeat("0123456789", 500)
	client := dial(t, Config{Handle: func(x *fasthttp.RequestCtx, _ *Body) error {
		time.Sleep(2 * freshFor)
		if !ProvenClient(x).HungUp() {
			x.SetBodyString(want)
		}
		return nil
	}}, "")
	_, _ = io.WriteString(client, strings.Repeat("DELETE /a HTTP/1.1\r\nHost: a\r\n\r\n", 3))
	answers := bufio.NewReader(client)
	for i := range 3 {
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(answer.Body); err != nil || string(got) != want {
			t.Errorf("answer %d has changed (%v)", i, err)
		}
		_ = answer.Body.Close()
	}
}
