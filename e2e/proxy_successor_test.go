package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
)

func TestAProxysSuccessorServesWhileItFinishes(t *testing.T) { succeedProxy(t, false) }

// Otherwise systemd would start no other.
func TestAProxyThatStillServesASocketEndsWithItsSuccessor(t *testing.T) { succeedProxy(t, true) }

func succeedProxy(t *testing.T, crashes bool) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	waiting, committed := make(chan struct{}), make(chan struct{})
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); string(body) {
		case "BEGIN": // which waits for another transaction's write turn
			close(waiting)
			select {
			case <-committed:
			case <-t.Context().Done():
			}
		case "COMMIT":
			close(committed)
		}
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(worker.Close)
	port := httptest.NewUnstartedServer(nil).Listener.(*net.TCPListener)
	defer port.Close()
	socket, err := port.File()
	must(err)
	defer socket.Close()
	systemd, err := net.ListenPacket("unixgram", "@paddock-test-"+port.Addr().String())
	must(err)
	defer systemd.Close()

	old := exec.CommandContext(t.Context(), "sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "sh",
		devtest.Binary(t), "proxy", "--url", worker.URL, "--metrics-listen", "127.0.0.1:0")
	old.ExtraFiles, old.Env = []*os.File{socket}, append(os.Environ(), "NOTIFY_SOCKET="+systemd.LocalAddr().String())
	must(old.Start())
	send := func(body string) error {
		resp, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute}).Post("http://"+port.Addr().String()+"/v2/pipeline", "", strings.NewReader(body))
		if err == nil && (resp.Body.Close() != nil || resp.StatusCode != http.StatusOK) {
			return fmt.Errorf("%s got %s", body, resp.Status)
		}
		return err
	}
	begun := make(chan error, 1)
	go func() { begun <- send("BEGIN") }()
	select {
	case <-waiting:
	case err := <-begun:
		t.Fatal(err)
	}

	webSocket := site{t: t}.openSocket("ws://" + port.Addr().String())
	webSocket.hello("token", "hello_ok")

	must(old.Process.Signal(syscall.SIGUSR2))
	must(systemd.SetReadDeadline(time.Now().Add(time.Minute)))
	notice, successor := make([]byte, 100), 0
	n, _, err := systemd.ReadFrom(notice)
	must(err)
	_, err = fmt.Sscanf(string(notice[:n]), "MAINPID=%d", &successor)
	must(err)
	kill := sync.OnceFunc(func() { must(syscall.Kill(successor, syscall.SIGKILL)) })
	defer kill()

	must(send("COMMIT"))
	must(<-begun)
	time.Sleep(500 * time.Millisecond) // in which a proxy with no successor would close it
	webSocket.ask(`"type":"open_stream"`, "response_ok")
	if crashes {
		kill()
		time.AfterFunc(time.Minute, func() { _ = old.Process.Kill() })
		if err := old.Wait(); old.ProcessState.ExitCode() != 1 {
			t.Errorf("the old proxy ended with %v", err)
		}
		return
	}
	must(webSocket.conn.CloseNow())
	must(old.Wait())
	must(send("SELECT"))
}
