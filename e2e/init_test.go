package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/storage/s3/s3test"
)

const awaitsInit = "it needs `paddock init` to finish"

func (s site) idFile() string { return filepath.Join(s.Dir, "secret.id") }

func (s site) initArgs() []string {
	return []string{"--secret-file", filepath.Join(s.Dir, "secret"), "--stores", *flagOf(s.Node("worker-0"), "--stores")}
}

func (s site) logs(n *devcluster.Node, text string) {
	s.t.Helper()
	s.soon(n.Name+" logs "+text, func() bool { return strings.Contains(n.LogTail(50), text) })
}

// refusesToStart starts a node, which must end with that complaint.
func (s site) refusesToStart(n *devcluster.Node, complaint string) {
	s.t.Helper()
	s.must(n.Start())
	s.soon(n.Name+" ends", func() bool { return !n.Running() })
	if said := n.LogTail(2); !strings.Contains(said, complaint) {
		s.t.Fatalf("%s said %s", n.Name, said)
	}
}

func TestOnlyInitFoundsAClusterAndEachIDOnce(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	term, first := devtest.Terminal{T: t, Dir: s.Dir}, s.AdminToken
	s.admin("POST /v1/tokens/admin", "").is(http.StatusOK)

	// Every disk is lost. Neither the nodes nor init bring the cluster, or its first token, back on empty storage.
	s.must(process.Each(s.Nodes, (*devcluster.Node).Wipe))
	s.startAll(s.Nodes)
	term.Prints(first, "init", s.initArgs()...)
	for _, worker := range s.Role(api.RoleWorker) {
		if s.logs(worker, awaitsInit); takesClients(worker) {
			t.Fatal(worker.Name, " takes clients")
		}
	}

	// The operator starts a new cluster by hand, with the same secret. Init is killed while it waits for the stores.
	s.Kill()
	s.must(os.Remove(s.idFile()))
	s.must(process.Each(s.Nodes, (*devcluster.Node).Wipe))
	for _, name := range []string{"worker-0", "store-0", "coordinator-0"} {
		s.refusesToStart(s.Node(name), "run `paddock init`")
	}
	interrupted := startProgram(t, append([]string{devtest.Binary(t), "init"}, s.initArgs()...)...)
	s.soon("init waits", func() bool { return strings.Contains(interrupted.LogTail(5), "Waiting for all the stores") })
	interrupted.Kill()
	s.startAll(s.Nodes)
	s.logs(s.Node("worker-0"), "waiting for storage")
	s.AdminToken = term.Prints("^paddock-admin-0-", "init", s.initArgs()...)
	term.Prints(s.AdminToken, "init", s.initArgs()...)
	term.Prints(s.AdminToken, "admin-token --secret-file secret")
	s.must(s.WaitReady(t.Context()))
	s.servesAgain(s.withRow("acme"))
	s.send(first, "GET /v1/tenants", "").refused(api.Unauthorized)
}

func TestInitTakesABucketThatHoldsAClusterOnlyIfAsked(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	bucket := s3test.Location(s3test.Start(t), "books")
	term := devtest.Terminal{T: t, Dir: t.TempDir(), Env: s3test.Env}
	token := term.Prints("^paddock-admin-0-", "init --secret-file a --storage", bucket)
	if err := os.Link(filepath.Join(term.Dir, "a"), filepath.Join(term.Dir, "b")); err != nil {
		t.Fatal(err)
	}
	term.Fails("already holds a cluster.*--adopt", "init --secret-file b --storage", bucket)
	term.Fails("holds no cluster", "init --adopt --secret-file b --storage", strings.Replace(bucket, "books", "boks", 1))
	for range 2 {
		term.Prints(token, "init --adopt --secret-file b --storage", bucket)
	}
	term.Prints("^paddock-admin-0-", "init --secret-file c --storage", strings.Replace(bucket, "books", "other", 1))
	term.Fails("c.id has another", "init --adopt --secret-file c --storage", bucket)
	if err := os.Remove(filepath.Join(term.Dir, "b")); err != nil {
		t.Fatal(err)
	}
	term.Fails("put back the secret", "init --secret-file b --storage", bucket)
	term.Fails("either --stores", "init --secret-file a")
	term.Fails("holds no plan", "init --plan .")
}

func TestDevFoundsANewClusterOnceItsWorkersAndStoresAreEmpty(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{Dir: t.TempDir(), Workers: 1, Coordinators: 1}
	s := startSite(t, config)
	s.soon("the coordinator knows its cluster", func() bool {
		_, err := os.Stat(filepath.Join(s.Node("coordinator-0").Dir, "cluster", "view"))
		return err == nil
	})
	s.must(s.Stop())
	s.must(process.Each(append(s.Role(api.RoleWorker), s.Role(api.RoleStore)...), (*devcluster.Node).Wipe))
	startSite(t, config).send(s.AdminToken, "GET /v1/tenants", "").refused(api.Unauthorized)
}

// So it is after an upgrade from before `paddock init`.
func TestNodesThatAreGivenNoIDKeepTheirDirectorys(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.withRow("acme")
	s.must(s.Stop())
	id, err := os.ReadFile(s.idFile())
	s.must(err)
	for _, name := range []string{"coordinator-0", "store-0", "worker-0"} {
		s.must(os.Remove(s.idFile()))
		s.must(s.Node(name).Start())
		s.soon(name+" saves the id", func() bool { saved, _ := os.ReadFile(s.idFile()); return string(saved) == string(id) })
	}
	s.must(s.Node("store-1").Wipe())
	s.must(s.Restart(t.Context()))
	s.servesAgain(token)

	worker := s.Node("worker-0")
	worker.Kill()
	worker.Env = append(worker.Env, "PADDOCK_CLUSTER_ID=pdk-0123456789abcdef")
	s.refusesToStart(worker, "belongs to the cluster "+strings.TrimSpace(string(id)))
}
