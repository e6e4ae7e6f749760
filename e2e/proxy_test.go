package e2e

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// The proxy is told of one worker only, and learns of the writer.
func TestStockClientsThroughTheProxy(t *testing.T) {
	devtest.Long(t)
	s := startSite(t, devcluster.Config{Coordinators: 1, WorkerArgs: keepTenants})
	proxy, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t), Dir: s.Dir}, s.URLs()[:1], s.ProxyToken)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	runStockClients(t, &clientRig{site: s, front: proxy.URL})

	terminal := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + proxy.URL, "PADDOCK_TOKEN=" + s.AdminToken}}
	terminal.Prints("first", "tenant create first")
	terminal.Prints("", "shell first", "CREATE TABLE t AS SELECT randomblob(3000000) AS scan")
	terminal.Prints("", "tenant export first first.db")
	terminal.Prints("second", "tenant import second first.db")
	terminal.Prints("3000000", "shell second", "SELECT length(scan) FROM t")
	if err := proxy.Stop(); err != nil {
		t.Fatal(err)
	}
}

func TestAProxyOnSystemdsSocketRestartsWithNoError(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var answered atomic.Int64
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer worker.Close()
	port := holdPort(t)

	var over atomic.Bool
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			web := &http.Client{Transport: new(http.Transport), Timeout: time.Minute}
			defer web.CloseIdleConnections()
			for ; !over.Load(); answered.Add(1) {
				body := io.MultiReader(strings.NewReader("{}")) // which net/http can't send again
				req, _ := http.NewRequest(http.MethodPost, "http://"+port.Addr().String()+"/v2/pipeline", body)
				req.ContentLength, req.Header["Authorization"] = 2, []string{"Bearer token"}
				resp, err := web.Do(req)
				if err != nil || resp.StatusCode != http.StatusOK {
					t.Errorf("got %v, %v", resp, err)
					return
				}
				_, _ = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
		})
	}
	for restarts := 2; restarts >= 0; restarts-- {
		stop := port.startProxy(worker.URL)
		for goal := answered.Load() + 100; answered.Load() < goal && !t.Failed(); {
			time.Sleep(10 * time.Millisecond)
		}
		if over.Store(restarts == 0); restarts == 0 {
			clients.Wait()
		}
		stop()
	}
}

func TestRestartingTheOnlyProxyFailsNoTransactionAndNoSocket(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, port := startSite(t, devcluster.Config{Coordinators: 1}), holdPort(t)
	stop := port.startProxy(s.URLs()[0])
	defer func() { stop() }()
	rig := &clientRig{site: s, front: "http://" + port.Addr().String(), restartFront: func() { stop(); stop = port.startProxy(s.URLs()[0]) }}
	rig.runJavaScript(nil, "dist/test-long/restart.test.js")
}

// A heldPort stays open from one proxy to the next, as systemd's does.
type heldPort struct {
	*net.TCPListener
	t    *testing.T
	file *os.File
}

func holdPort(t *testing.T) heldPort {
	port := httptest.NewUnstartedServer(nil).Listener.(*net.TCPListener)
	file, err := port.File()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close(); file.Close() })
	devtest.Binary(t) // before any client waits
	return heldPort{port, t, file}
}

func (p heldPort) startProxy(workerURL string) (stop func()) {
	proxy := exec.CommandContext(p.t.Context(), "sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`, "sh", devtest.Binary(p.t), "proxy", "--url", workerURL)
	proxy.ExtraFiles, proxy.Stderr = []*os.File{p.file}, p.t.Output()
	if err := proxy.Start(); err != nil {
		p.t.Fatal(err)
	}
	return func() {
		if err := cmp.Or(proxy.Process.Signal(syscall.SIGTERM), proxy.Wait()); err != nil {
			p.t.Error(err)
		}
	}
}

func TestAStoppingProxyAnswersAPullThatWaitsForACommit(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	proxy := s.startProxy()
	turso := s.replicas(proxy.URL, s.addPadded(1))[1:]
	turso[0].More = map[string]any{"longPollTimeoutMs": 300000}
	turso.do("open")
	// A request that never ends keeps the port open, however late the pull comes.
	unfinished, err := net.Dial("tcp", strings.TrimPrefix(proxy.URL, "http://"))
	s.must(err)
	_, err = io.WriteString(unfinished, "GET /healthz")
	s.must(err)
	stopped := make(chan error)
	time.AfterFunc(200*time.Millisecond, func() { stopped <- proxy.Stop() })
	turso.do("sync")
	s.must(unfinished.Close())
	s.must(<-stopped)
}
