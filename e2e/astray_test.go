package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"paddock/api"
	"paddock/internal/base/peer"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/storagetest"
)

// flagOf returns the place of a flag's value among a node's arguments.
func flagOf(n *devcluster.Node, flag string) *string { return &n.Argv[slices.Index(n.Argv, flag)+1] }

// certified returns the flags for a certificate of an operator's own authority, which is always the same.
func certified(t *testing.T, name string) (flags []string) {
	identity, err := peer.NewIdentity(name, []byte("the operator's own authority"), "127.0.0.1")
	storagetest.Must(t, err)
	pem, dir := identity.PEM(), t.TempDir()
	for flag, content := range map[string][]byte{"peer-ca": pem.CA, "peer-cert": pem.Cert, "peer-key": pem.Key} {
		storagetest.Must(t, os.WriteFile(filepath.Join(dir, flag), content, 0o600))
		flags = append(flags, "--"+flag, filepath.Join(dir, flag))
	}
	return flags
}

// twoClusters starts two with one secret and the same names. The test fails if a node of either ends unasked.
func twoClusters(t *testing.T, config devcluster.Config) (own, other site) {
	var exits sync.Map
	config.Exited = func(n *devcluster.Node, _ string) { exits.Store(n.Dir, n.LogTail(3)) }
	own = startSite(t, config)
	secret, err := os.ReadFile(filepath.Join(own.Dir, "secret"))
	config.Dir = t.TempDir()
	own.must(err)
	own.must(os.WriteFile(filepath.Join(config.Dir, "secret"), secret, 0o600))
	other = startSite(t, config)
	t.Cleanup(func() {
		for dir, words := range exits.Range {
			t.Errorf("%s has ended:\n%s", dir, words)
		}
	})
	return own, other
}

func takesClients(worker *devcluster.Node) bool {
	conn, err := net.Dial("tcp", strings.TrimPrefix(worker.URL, "http://"))
	if err == nil {
		conn.Close()
	}
	return err == nil
}

var refusedAsStranger = regexp.MustCompile(`isn't of this cluster|belongs to another cluster`)

func TestAnotherClustersAddressesInFlagsJoinNoClustersAndEndNoNodes(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, authority := range []string{"derived", "shared"} {
		t.Run(authority, func(t *testing.T) {
			t.Parallel()
			config := devcluster.Config{Workers: 3, Coordinators: 1}
			if authority == "shared" {
				config.InitArgs = certified(t, "paddock-init")
				config.Prepare = func(n *devcluster.Node) { n.Argv = append(n.Argv, certified(t, n.Name)...) }
			}
			own, other := twoClusters(t, config)
			ours, theirs := own.withRow("acme"), other.withRow("acme")
			other.send(own.AdminToken, "GET /v1/tenants", "").refused(api.Unauthorized)

			for _, stray := range []struct {
				name    string
				emptied bool
				flags   []string
			}{
				{"worker-0", false, []string{"--coordinators"}},
				{"worker-0", true, []string{"--coordinators", "--stores"}},
				{"store-0", false, []string{"--coordinators"}},
				{"store-0", true, []string{"--coordinators"}},
			} {
				n := own.Node(stray.name)
				argv := slices.Clone(n.Argv)
				own.must(n.Stop())
				own.must(os.RemoveAll(filepath.Join(n.Dir, "cluster", "view"))) // so that it has only the flags to go by
				if own.must(os.Truncate(n.Log, 0)); stray.emptied {
					own.must(n.Wipe())
				}
				for _, flag := range stray.flags {
					*flagOf(n, flag) = *flagOf(other.Node(n.Name), flag)
				}
				own.must(n.Start())
				own.soon(fmt.Sprint(stray, " is refused"), func() bool { return refusedAsStranger.MatchString(n.LogTail(100)) })
				if len(stray.flags) == 2 {
					own.soon("it gives up on the coordinators", func() bool { return strings.Contains(n.LogTail(100), "waiting for storage") })
					if takesClients(n) {
						t.Error("a worker that reaches none of its cluster takes clients")
					}
				}
				other.servesAgain(theirs)
				n.Kill()
				n.Argv = argv
				own.start(n)
				own.servesAgain(ours)
			}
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
