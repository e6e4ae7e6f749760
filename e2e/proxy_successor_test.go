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
	old, address, reload := startProxyUnderSystemd(t, worker.URL)
	send := func(body string) error {
		resp, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute}).Post("http://"+address+"/v2/pipeline", "", strings.NewReader(body))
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

	webSocket := site{t: t}.openSocket("ws://" + address)
	webSocket.hello("token", "hello_ok")

	successor := reload(old.Process.Pid)
	must(send("COMMIT"))
	must(<-begun)
	time.Sleep(500 * time.Millisecond) // in which a proxy with no successor would close it
	webSocket.ask(`"type":"open_stream"`, "response_ok")
	if crashes {
		must(syscall.Kill(successor, syscall.SIGKILL))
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

func TestAnOldProxyEndsOnlyWhenItsPortHasNoProxy(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	t.Cleanup(worker.Close)
	first, address, reload := startProxyUnderSystemd(t, worker.URL)
	pids, sockets := []int{first.Process.Pid}, []siteSocket{}
	for i := range 3 {
		sockets = append(sockets, site{t: t}.openSocket("ws://"+address))
		sockets[i].hello("token", "hello_ok")
		pids = append(pids, reload(pids[i]))
		time.Sleep(500 * time.Millisecond) // in which the old one stops accepting
	}

	must(syscall.Kill(pids[1], syscall.SIGKILL))
	time.Sleep(500 * time.Millisecond)
	sockets[0].ask(`"type":"open_stream"`, "response_ok")
	sockets[2].ask(`"type":"open_stream"`, "response_ok")

	must(syscall.Kill(pids[3], syscall.SIGKILL))
	time.AfterFunc(time.Minute, func() { _ = first.Process.Kill() })
	if err := first.Wait(); first.ProcessState.ExitCode() != 1 {
		t.Errorf("the first proxy ended with %v", err)
	}
}

// startProxyUnderSystemd plays systemd's part. reload returns the process id of a proxy's successor.
func startProxyUnderSystemd(t *testing.T, workerURL string) (first *exec.Cmd, address string, reload func(pid int) int) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	port := httptest.NewUnstartedServer(nil).Listener.(*net.TCPListener)
	defer port.Close()
	socket, err := port.File()
	must(err)
	systemd, err := net.ListenPacket("unixgram", "@paddock-test-"+port.Addr().String())
	must(err)
	t.Cleanup(func() { _, _ = socket.Close(), systemd.Close() })

	first = exec.CommandContext(t.Context(), "sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "sh",
		devtest.Binary(t), "proxy", "--url", workerURL, "--metrics-listen", "127.0.0.1:0")
	first.ExtraFiles, first.Env = []*os.File{socket}, append(os.Environ(), "NOTIFY_SOCKET="+systemd.LocalAddr().String())
	must(first.Start())
	return first, port.Addr().String(), func(pid int) (successor int) {
		must(syscall.Kill(pid, syscall.SIGUSR2))
		must(systemd.SetReadDeadline(time.Now().Add(time.Minute)))
		notice := make([]byte, 100)
		n, _, err := systemd.ReadFrom(notice)
		must(err)
		_, err = fmt.Sscanf(string(notice[:n]), "MAINPID=%d", &successor)
		must(err)
		process, err := os.FindProcess(successor)
		must(err)
		t.Cleanup(func() { _ = process.Kill() })
		return successor
	}
}
