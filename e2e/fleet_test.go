package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/cluster/founding"
	"paddock/internal/cluster/token"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func (s site) start(n *devcluster.Node) {
	s.t.Helper()
	if err := n.Start(); err != nil {
		s.t.Fatal(err)
	}
	if err := s.WaitReady(s.t.Context()); err != nil {
		s.t.Fatal(err)
	}
}

// counters makes tenants that each hold one number, and returns their tokens by name.
func (s site) counters(n int) map[string]string {
	tokens := map[string]string{}
	for i := range n {
		name := fmt.Sprint("counter-", i)
		tokens[name] = s.create(name, "")
		s.sql(tokens[name], "CREATE TABLE counter AS SELECT 0 AS n").gives("")
	}
	return tokens
}

func TestRollingRestartGivesKeyedClientsNoError(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var load sync.WaitGroup
	defer load.Wait()
	loading, stop := context.WithCancel(t.Context())
	defer stop()
	for name := range s.counters(8) {
		load.Go(func() {
			for want := 1; loading.Err() == nil; want++ {
				var got int
				if err := c.Tenant(name).QueryRow(t.Context(), "UPDATE counter SET n = n + 1 RETURNING n").Scan(&got); err != nil || got != want {
					t.Errorf("%s: got %d, %v; want %d", name, got, err, want)
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	for _, n := range s.Nodes {
		if err := n.Stop(); err != nil {
			t.Fatal(err)
		}
		if n.Role == api.RoleWorker && !strings.Contains(n.LogTail(50), "msg=drained") {
			t.Errorf("%s stopped without handing over", n.Name)
		}
		s.start(n)
		s.awaitStatus(true, "All is well")
	}
}

func TestDrainEmptiesAWorkerUntilUndone(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	tokens := s.counters(12)
	s.admin("POST /v1/nodes/worker-1/drain", "").is(http.StatusNoContent)
	for name, token := range tokens {
		s.sql(token, "UPDATE counter SET n = n + 1 RETURNING n").gives("1")
		if tenant := s.show(name); tenant.Writer == "worker-1" || slices.Contains(tenant.Standbys, "worker-1") {
			t.Fatalf("after the drain, %+v", tenant)
		}
	}
	s.admin("POST /v1/tenants/counter-0/move", `{"to": "worker-1"}`).refused(api.Conflict)
	s.admin("POST /v1/nodes/worker-2/drain", "").is(http.StatusNoContent)
	s.admin("POST /v1/nodes/worker-0/drain", "").refused(api.Conflict)
	s.awaitStatus(false, "no standby")
	s.sql(tokens["counter-0"], "UPDATE counter SET n = n + 1 RETURNING n").gives("2")

	s.admin("DELETE /v1/nodes/worker-1/drain", "").is(http.StatusNoContent)
	s.admin("POST /v1/tenants/counter-0/move", `{"to": "worker-1"}`).is(http.StatusOK)
	s.awaitStatus(true, "All is well")
}

func TestRemovingASecondMemberNeedsConsent(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 4})
	token := s.counters(1)["counter-0"]
	s.sql(token, "UPDATE counter SET n = 5").gives("")
	s.admin("POST /v1/tenants/counter-0/sleep", "").is(http.StatusOK)
	s.sql(token, "SELECT n FROM counter").gives("5")
	tenant := s.showComplete("counter-0")
	first, second := s.Node(tenant.Writer), s.Node(tenant.Standbys[0])
	s.admin("POST /v1/nodes/"+first.Name+"/remove", "").refused(api.Conflict).has("running")

	second.Pause() // so that it can't take over between the two deaths
	first.Kill()
	second.Kill()
	s.awaitStatus(false, "")
	for range 2 {
		s.admin("POST /v1/nodes/"+first.Name+"/remove", "").is(http.StatusNoContent)
	}
	s.admin("POST /v1/nodes/"+second.Name+"/remove", "").refused(api.WouldLoseData).has("counter-0")
	s.admin("POST /v1/nodes/"+second.Name+"/remove", `{"accept_loss": true}`).is(http.StatusNoContent)
	s.sql(token, "SELECT n FROM counter").gives("5")
	s.awaitStatus(true, "All is well")

	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	if err := s.WaitReady(t.Context()); err == nil || !strings.Contains(first.LogTail(5), "removed") {
		t.Fatalf("a removed worker came back: %v\n%s", err, first.LogTail(5))
	}
}

func TestStorageAloneRebuildsAClusterWithANewSecret(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	t.Run("the stores remember the members", func(t *testing.T) { rebuildFromStorage(t, false) })
	t.Run("they have only the data", func(t *testing.T) { rebuildFromStorage(t, true) })
}

// Stores that remember the lost workers may tell of them, if the new ones start before the coordinators have a quorum.
func rebuildFromStorage(t *testing.T, forgotten bool) {
	// Nobody can tell the lost coordinators to stop the lost workers, so their removal waits for so long.
	s := startSite(t, devcluster.Config{WorkerArgs: []string{"--outlast-storage=10s"}})
	old := s.counters(1)["counter-0"]
	s.sql(old, "UPDATE counter SET n = 5").gives("")
	s.admin("POST /v1/tenants/counter-0/sleep", "").is(http.StatusOK)
	s.sql(old, "SELECT n FROM counter").gives("5") // so that its head names the workers
	s.Kill()

	secret := []byte(strings.Repeat("new", 16))
	id, err := founding.Files(filepath.Join(s.Dir, "secret")).ID()
	s.must(err)
	s.AdminToken = token.Admin(id.Key(secret))
	var lost []string
	for _, n := range s.Nodes {
		if n.Role == api.RoleWorker {
			lost, n.Name = append(lost, n.Name), "new-"+n.Name
			n.Argv = append(n.Argv, "--name", n.Name)
		}
		err := os.WriteFile(n.Argv[slices.Index(n.Argv, "--secret-file")+1], secret, 0o600)
		if n.Role != api.RoleStore {
			err = errors.Join(err, n.Wipe())
		} else if forgotten {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.Dir, "cluster", "view")))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Restart(t.Context()); err != nil { // only now, since they share the secret's file
		t.Fatal(err)
	}
	s.admin("POST /v1/nodes/never-existed/remove", `{"accept_loss": true}`).refused(api.NodeNotFound)
	for _, name := range lost {
		switch drain := s.admin("POST /v1/nodes/"+name+"/drain", ""); {
		case forgotten || drain.status == api.Unavailable.Status():
			drain.refused(api.Unavailable) // storage knows it
		case drain.status == api.Conflict.Status():
			drain.refused(api.Conflict).has("is down")
		default: // a store's word that it is up lasts for a while
			drain.refused(api.OutcomeUnknown).has("went down")
		}
		s.admin("POST /v1/nodes/"+name+"/remove", `{"accept_loss": true}`).is(http.StatusNoContent)
	}
	s.sql(old, "SELECT n FROM counter").refused(api.Unauthorized)
	s.sql(s.token("counter-0", ""), "SELECT n FROM counter").gives("5")
}

func TestStatusNamesWhatIsDown(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{})
	s.counters(4)
	for _, name := range []string{"store-1", "coordinator-2", "worker-0"} {
		s.Node(name).Kill()
		s.awaitStatus(name == "worker-0", name) // two workers are still enough
		s.admin("GET /v1/nodes", "").has(fmt.Sprintf(`"name":%q,"role":%q,"state":"down"`, name, s.Node(name).Role))
		s.start(s.Node(name))
		s.awaitStatus(true, "All is well")
	}
}

func TestClientsCanUseTLS(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 2, Coordinators: 1})
	token := s.create("acme", "")
	certificate := httptest.NewTLSServer(nil) // only for its certificate, which names 127.0.0.1
	certificate.Close()
	key, err := x509.MarshalPKCS8PrivateKey(certificate.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "tls.pem")
	if err := os.WriteFile(file, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	), 0o600); err != nil {
		t.Fatal(err)
	}

	worker := s.Node("worker-0")
	worker.Kill()
	plain := worker.URL
	worker.URL = strings.Replace(plain, "http:", "https:", 1)
	worker.Argv = append(worker.Argv, "--tls-cert", file, "--tls-key", file, "--url", worker.URL)
	if err := worker.Start(); err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate.Certificate())
	c, err := client.New(client.Config{URLs: []string{worker.URL}, Token: token, TLS: &tls.Config{RootCAs: roots}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var n int
	if err := c.Tenant("acme").QueryRow(t.Context(), "SELECT 7").Scan(&n); err != nil || n != 7 {
		t.Fatalf("got %d, %v", n, err)
	}
	if resp, err := s.client.Get(plain + "/healthz"); err == nil {
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			t.Fatal("the worker also serves plain HTTP")
		}
	}
}

func TestAWorkerIsListedAsUpOnlyOnceItTakesClients(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	worker, other := s.Node("worker-1"), s.through("worker-0")
	listedAs := func(state string) func() bool {
		return func() bool {
			return slices.ContainsFunc(other.nodes(), func(n api.Node) bool { return n.Name == worker.Name && n.State == state })
		}
	}
	worker.Kill()
	s.must(os.RemoveAll(worker.Dir))
	for _, store := range s.Role("store") {
		store.Pause() // with an empty disk, the worker can't start without them
	}
	s.must(worker.Start())
	waitUntil(t, "the worker is listed as catching up", listedAs(api.NodeCatchingUp))
	for _, store := range s.Role("store") {
		store.Resume()
	}
	waitUntil(t, "the worker is listed as up", listedAs(api.NodeUp))
	s.through(worker.Name).admin("GET /healthz", "").is(http.StatusOK)
}
