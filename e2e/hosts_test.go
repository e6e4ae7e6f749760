package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

// loopbackNetwork returns the first three parts of an address. Linux answers at every one in 127/8, so each can stand for a host.
func loopbackNetwork() string { return fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250)) }

func TestAPlannedFleetServesAndSurvivesAHost(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	dir, binary, network := t.TempDir(), devtest.Binary(t), loopbackNetwork()
	hosts, plan := []string{network + "1", network + "2", network + "3"}, filepath.Join(dir, "plan")
	if err := os.WriteFile(filepath.Join(dir, "hosts"), []byte(strings.Join(hosts, "\r\n")+" workers=2"), 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command(binary, "fleet", "plan", filepath.Join(dir, "hosts"), "--out", plan).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	installed := filepath.Join(dir, "paddock")
	if out, err := exec.Command("cp", binary, installed).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var running []*process.Process
	for _, host := range hosts {
		running = append(running, startProgram(t, installed, "fleet", "run", "--config", filepath.Join(plan, "hosts", host), "--dir", filepath.Join(dir, host)))
	}
	manifest, err := devcluster.ReadManifest(plan)
	if err != nil {
		t.Fatal(err)
	}
	devtest.Terminal{T: t}.Prints(manifest.AdminToken, "init --plan", plan)
	s := viaWorker(t, manifest.Nodes[2].URL, manifest.AdminToken)
	waitUntil(t, "all nodes have joined", func() bool { return len(s.nodes()) == len(manifest.Nodes) })
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t AS SELECT 5 AS n").gives("")

	// Nodes that crash must come back as the program that their host runs, whatever has been installed since.
	s.must(errors.Join(os.Remove(installed), os.WriteFile(installed, []byte("another release"), 0o600)))
	second, err := devcluster.ReadManifest(filepath.Join(dir, hosts[1]))
	s.must(err)
	for _, n := range second.Nodes {
		if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", n.PID)); string(name) != "paddock\n" {
			t.Errorf("ps calls a node %q", name)
		}
		s.must(syscall.Kill(n.PID, syscall.SIGKILL))
	}
	s.sql(token, "UPDATE t SET n = n + 1").gives("")
	s.awaitStatus(true, "") // since they were started again

	s.must(running[2].Stop())
	s.sql(token, "SELECT n FROM t").gives("6")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK) // or the last host would wait to hand it over
}
