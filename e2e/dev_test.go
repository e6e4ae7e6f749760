package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

// startProgram runs a command line as a user would, until the test ends.
func startProgram(t *testing.T, argv ...string) *process.Process {
	t.Helper()
	p := &process.Process{Name: argv[1], Argv: argv, Log: filepath.Join(t.TempDir(), "log")}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = p.Stop() // a test that cares has stopped it already
		if t.Failed() {
			t.Logf("%v:\n%s", argv, p.LogTail(60))
		}
	})
	return p
}

func waitUntil(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for start := time.Now(); !ok(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > 2*time.Minute {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// viaWorker returns a site that sends everything to one worker of a cluster that the test doesn't run.
func viaWorker(t *testing.T, url, adminToken string) site {
	standIn := &devcluster.Node{Role: "worker", URL: url}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	waitUntil(t, url+" serves", func() bool {
		response, err := client.Get(url + "/healthz")
		return err == nil && response.Body.Close() == nil
	})
	return site{&devcluster.Cluster{AdminToken: adminToken, Nodes: []*devcluster.Node{standIn}}, t, client, new(atomic.Int64)}
}

func startDev(t *testing.T, dir string) (*process.Process, devcluster.Manifest) {
	dev := startProgram(t, devtest.Binary(t), "dev", "--dir", dir, "--port", "0")
	waitUntil(t, "dev serves", func() bool { return !dev.Running() || strings.Contains(dev.LogTail(20), "Admin token") })
	manifest, err := devcluster.ReadManifest(dir)
	if err != nil {
		t.Fatal(err)
	}
	return dev, manifest
}

func TestDevComesBackWithItsDataAndTokens(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, manifest := startDev(t, dir)
	if info, err := os.Stat(filepath.Join(dir, "cluster.json")); err != nil || info.Mode() != 0o600 || len(manifest.Nodes) != 9 {
		t.Errorf("cluster.json has %d nodes: %v, %v", len(manifest.Nodes), info, err)
	}
	s := viaWorker(t, manifest.Nodes[0].URL, manifest.AdminToken)
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(n)", "INSERT INTO t VALUES (7)").gives("")
	s.admin("POST /v1/nodes/worker-2/drain", "").is(http.StatusNoContent)
	rotated := bodyOf[api.Token](s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)).Token

	second := startProgram(t, dev.Argv...)
	waitUntil(t, "a second dev gives up", func() bool { return !second.Running() })
	if log := second.LogTail(5); !strings.Contains(log, "already running") {
		t.Errorf("a second dev said: %s", log)
	}
	if err := dev.Stop(); err != nil {
		t.Fatal(err)
	}
	for _, n := range manifest.Nodes {
		if syscall.Kill(n.PID, 0) == nil {
			t.Errorf("%s outlived dev", n.Name)
		}
	}

	_, manifest = startDev(t, dir) // on other ports
	if manifest.AdminToken != rotated {
		t.Error("cluster.json lacks the rotated admin token")
	}
	viaWorker(t, manifest.Nodes[1].URL, rotated).sql(token, "UPDATE t SET n = n + 1", "SELECT n FROM t").gives("8")
}

func TestEveryRoleStartsAgainFromItsArgvOnAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	dev, manifest := startDev(t, t.TempDir())
	s := viaWorker(t, manifest.Nodes[0].URL, manifest.AdminToken)
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	for _, n := range manifest.Nodes {
		if !strings.HasSuffix(n.Name, "-1") {
			continue
		}
		s.awaitStatus(true, "")
		if err := syscall.Kill(n.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "dev reports the death", func() bool { return strings.Contains(dev.LogTail(1), n.Name+" has ended") })
		if err := os.RemoveAll(n.Dir); err != nil {
			t.Fatal(err)
		}
		s.sql(token, "INSERT INTO t VALUES (1)").gives("")
		startProgram(t, n.Argv...)
	}
	s.awaitStatus(true, "")
	s.sql(token, "SELECT count(*) FROM t").gives("3")
}
