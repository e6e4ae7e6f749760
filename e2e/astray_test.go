package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

// flagOf returns the place of a flag's value among a node's arguments.
func flagOf(n *devcluster.Node, flag string) *string { return &n.Argv[slices.Index(n.Argv, flag)+1] }

func TestANewWorkerWhoseFlagsNameTwoClustersServesNeither(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--coordinators", "--stores"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			config := devcluster.Config{Workers: 2, Coordinators: 1}
			own := startSite(t, config)
			secret, err := os.ReadFile(filepath.Join(own.Dir, "secret"))
			own.must(err)
			config.Dir = t.TempDir()
			own.must(os.WriteFile(filepath.Join(config.Dir, "secret"), secret, 0o600))
			other := startSite(t, config)
			for _, s := range []site{own, other} {
				s.withRow("acme")
				s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
			}
			worker := own.Node("worker-0")
			own.must(worker.Wipe())
			right := *flagOf(worker, flag)
			*flagOf(worker, flag) = *flagOf(other.Node("worker-0"), flag)
			own.must(worker.Start())
			own.soon("the worker says what is wrong", func() bool { return strings.Contains(worker.LogTail(100), "name different clusters") })

			// It keeps to that when the evidence has gone.
			killAll(own.Role(api.RoleStore))
			refusals := func() int { return strings.Count(worker.LogTail(1000), "waiting for storage") }
			before := refusals()
			own.soon("the worker has tried again", func() bool { return refusals() >= before+2 })
			if conn, err := net.Dial("tcp", strings.TrimPrefix(worker.URL, "http://")); err == nil {
				conn.Close()
				t.Fatal("the worker takes clients")
			}

			worker.Kill()
			*flagOf(worker, flag) = right // its directory is still bound to neither
			own.must(own.Restart(t.Context()))
			own.sql(own.token("acme", ""), "SELECT v FROM t").gives("kept")
		})
	}
}

func TestANewWorkerJoinsThoughItsStoresFlagDiffersFromTheCoordinators(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 1, Coordinators: 1})
	token, worker := s.withRow("acme"), s.Node("worker-0")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	defer silent.Close()
	var moved []string
	for _, n := range s.Role(api.RoleStore) {
		moved = append(moved, fmt.Sprint(n.Name, "=", silent.Addr()))
	}
	respelled := strings.ReplaceAll(*flagOf(worker, "--stores"), ":", ":0") // the same ports
	for _, stores := range []string{respelled, strings.Join(moved, ",")} {
		s.must(worker.Wipe())
		*flagOf(worker, "--stores") = stores
		s.start(worker)
		s.sql(token, "SELECT v FROM t").gives("kept")
	}
}
