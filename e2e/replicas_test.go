package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

// An embedded replica is a real client's, in a process of its own.
type embedded struct {
	Client string         `json:"client"`
	Path   string         `json:"path"`
	URL    string         `json:"url"`
	Token  string         `json:"authToken"`
	More   map[string]any `json:"more"`

	s   querySite
	in  *json.Encoder
	out *json.Decoder
}

// replicas has one of @libsql/client and one of @tursodatabase/sync.
type replicas []*embedded

const withChanges = `{"changes": true}`

// replicas allows both clients, and returns replicas that aren't open yet.
func (s querySite) replicas(url, token string) replicas {
	s.decide(api.Allow, "libsql", "turso-sync")
	return s.startReplicas(url, token)
}

func (s querySite) startReplicas(url, token string) (both replicas) {
	needNode(s.t, jsClients)
	if out, err := buildJSClients(); err != nil {
		s.t.Fatalf("%v\n%s", err, out)
	}
	for _, client := range []string{"libsql", "turso"} {
		node := exec.CommandContext(s.t.Context(), "node", jsClients+"/dist/test-long/replica.js")
		node.Stderr = os.Stderr
		in, err := node.StdinPipe()
		s.must(err)
		out, answers, err := os.Pipe()
		s.must(err)
		node.ExtraFiles = []*os.File{answers}
		path := filepath.Join(s.t.TempDir(), "replica.db")
		s.must(errors.Join(node.Start(), answers.Close()))
		s.t.Cleanup(func() { _ = node.Wait(); out.Close() }) // it was killed
		both = append(both, &embedded{Client: client, Path: path, URL: url, Token: token, s: s, in: json.NewEncoder(in), out: json.NewDecoder(out)})
	}
	return both
}

func (e *embedded) call(verb, argument string) (answer string) {
	if verb == "open" {
		options, _ := json.Marshal(e)
		argument = string(options)
	}
	e.s.must(e.in.Encode([]string{verb, argument}))
	e.s.must(e.out.Decode(&answer))
	return answer
}

func (rs replicas) expect(call string, right func(answer string) bool) replicas {
	verb, argument, _ := strings.Cut(call, " ")
	for _, e := range rs {
		e.s.t.Helper()
		if answer := e.call(verb, argument); !right(answer) {
			e.s.t.Fatalf("%s: %s gave %q", e.Client, call, answer)
		}
	}
	return rs
}

func (rs replicas) do(calls ...string) replicas {
	rs[0].s.t.Helper()
	for _, call := range calls {
		rs.expect(call, func(answer string) bool { return answer == "" })
	}
	return rs
}

func (rs replicas) fail(call, words string) replicas {
	rs[0].s.t.Helper()
	return rs.expect(call, func(answer string) bool {
		return strings.HasPrefix(answer, "failed") && strings.Contains(answer, words)
	})
}

func (rs replicas) read(sql, want string) replicas {
	rs[0].s.t.Helper()
	return rs.expect("query "+sql, func(answer string) bool { return answer == want })
}

func (rs replicas) total(want int) replicas {
	rs[0].s.t.Helper()
	for _, e := range rs { // libSQL would send a PRAGMA to the tenant, and after the other form Turso's reads stay as they were
		replicas{e}.read(map[string]string{"libsql": "SELECT * FROM pragma_integrity_check", "turso": "PRAGMA integrity_check"}[e.Client], "ok")
	}
	return rs.read("SELECT sum(amount) FROM t", fmt.Sprint(want))
}

// addPadding gives acme's table so many rows of a kilobyte, each with the amount 1.
func (s querySite) addPadding(rows int) {
	s.script("acme", fmt.Sprintf("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO t SELECT 1, hex(randomblob(480)) FROM n", rows))
}

func (s querySite) addPadded(rows int) (token string) {
	s.addOpen("acme", 0)
	s.script("acme", "ALTER TABLE t ADD pad")
	s.addPadding(rows)
	return s.token("acme", withChanges)
}

func TestReplicasGoThroughATenantsWholeLife(t *testing.T) {
	t.Parallel()
	onEachStorage(t, func(s querySite) {
		s.admin("PUT /v1/tenants/acme", "").is(http.StatusCreated)
		url := s.startProxy().URL + "/db/acme/"
		both := s.replicas(url, s.token("acme", withChanges)).do("open", "sync")
		s.script("acme", "CREATE TABLE t(amount CHECK (amount >= 0), pad); INSERT INTO t VALUES (1, '')")
		first := s.show("acme").TXID
		both.do("sync").total(1)
		for i := range both {
			own := both[i : i+1]
			own.do("exec UPDATE t SET amount = 10").total(10)
			own.fail("exec UPDATE t SET amount = -1", "CHECK").do("sync").total(10)
			own.do("exec UPDATE t SET amount = 9")
		}
		both[:1].do("transaction UPDATE t SET amount = 2; UPDATE t SET amount = amount + 1").total(3)
		for i, why := range []string{"CHECK", "half of it"} {
			both[i:i+1].fail("transaction UPDATE t SET amount = 4; UPDATE t SET amount = -1", why).do("sync").total(3)
		}

		s.addPadding(2000)
		s.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, s.show("acme").Standbys[0])).is(http.StatusOK)
		both.total(3).do("sync").total(2003).do("close")
		s.script("acme", "DELETE FROM t WHERE rowid > 11; VACUUM")
		s.putToSleep("acme")
		cold := s.show("acme")
		both.do("open", "sync").total(13)
		if now := s.show("acme"); now.State != cold.State || now.Lease != cold.Lease {
			s.t.Errorf("its replicas have woken %+v", now)
		}

		s.admin("POST /v1/tenants/acme/restore", fmt.Sprintf(`{"at_txid": %d}`, first)).is(http.StatusOK)
		both.do("sync").total(1)
		s.admin("POST /v1/tenants/acme/restore", `{"at_txid": 0}`).is(http.StatusOK)
		both.do("sync").fail("query SELECT * FROM t", "no such table")
		s.script("acme", "CREATE TABLE other(v); CREATE TABLE t AS SELECT 5 amount")
		both.do("sync").total(5)

		s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
		both.fail("sync", "TENANT_NOT_FOUND")
		s.addOpen("acme", 7)
		both.fail("sync", "UNAUTHORIZED").do("close")
		token := s.token("acme", withChanges)
		both[0].Token, both[1].Token = token, token
		both.do("open").fail("sync", "START_AFRESH").total(5)
		s.replicas(url, token).do("open", "sync").total(7)
	})
}

func TestReplicasGetTheMigrationsThatAreDue(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	migrate := func(name, sql string) {
		s.admin("POST /v1/migrations", fmt.Sprintf(`{"name": %q, "sql": %q}`, name, sql)).is(http.StatusCreated)
	}
	migrate("first", "CREATE TABLE t(amount); INSERT INTO t VALUES (3)")
	s.admin("PUT /v1/tenants/acme", "").is(http.StatusCreated)
	token := s.token("acme", withChanges)
	s.putToSleep("acme")
	both := s.replicas(s.url(), token).do("open", "sync").total(3)
	s.putToSleep("acme")
	migrate("cents", "UPDATE t SET amount = amount * 100; ALTER TABLE t ADD currency DEFAULT 'EUR'")
	both.do("sync").read("SELECT amount, currency FROM t", "300|EUR")
}

func TestReplicasOfAnImportGetNoDeletedRows(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	const secrets = "INSERT INTO t VALUES (8, 'a secret'), (8, replace(hex(zeroblob(3000)), '00', 'a secret')), (1, ''); DELETE FROM t WHERE amount = 8;"
	for name, size := range map[string]string{"acme": "4096", "wide": "8192"} {
		path := filepath.Join(t.TempDir(), "old.db")
		s.plainSQLite(path, "PRAGMA secure_delete = OFF; PRAGMA page_size = "+size+"; CREATE TABLE t(amount, pad);"+secrets, "SELECT 1")
		file, err := os.ReadFile(path)
		if s.must(err); !bytes.Contains(file, []byte("a secret")) {
			t.Fatal("the file has nothing to hide")
		}
		s.importFile(name, file).is(http.StatusCreated)
	}
	s.replicas(s.url(), s.token("wide", withChanges)).fail("open", "PRAGMA page_size = 4096")
	both := s.replicas(s.url(), s.token("acme", withChanges)).do("open").total(1)
	s.script("acme", "BEGIN;"+secrets+"COMMIT")
	for _, e := range both.do("sync").total(2) {
		paths, _ := filepath.Glob(e.Path + "*")
		for _, path := range paths {
			if file, _ := os.ReadFile(path); bytes.Contains(file, []byte("a secret")) {
				t.Errorf("%s has a deleted row in %s", e.Client, filepath.Base(path))
			}
		}
	}
	s.awaitAudited("GET /export/") // once each, and not for the later syncs
	s.awaitAudited("POST /pull-updates")
}

func TestReplicasNeedTheirGrantsAndMayNotPush(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	granted, url := s.addPadded(300), s.url()+"/db/acme"
	s.addOpen("other", 1)
	s.replicas(url, s.token("other", withChanges)).fail("open", "another tenant")

	plain := s.replicas(url, s.token("acme", `{"read_only": true}`))
	plain[1].More = map[string]any{"pullBytesThreshold": 50000}
	plain.fail("open", "paddock tenant token acme --changes")
	plain[1].More, plain[1].Path = nil, plain[1].Path+"-again"
	plain[1:].do("open").total(300).fail("exec DELETE FROM t", "read")

	offline := s.replicas(url, granted)
	offline[0].More = map[string]any{"offline": true}
	offline[1].More = map[string]any{"remoteWritesExperimental": false, "pullBytesThreshold": 50000}
	before := s.show("acme").TXID
	offline.do("open", "sync").total(300)
	offline[:1].fail("exec DELETE FROM t", "SQLITE_READONLY").do("push").total(300)
	s.send(granted, "POST /sync/5/1/2", "frames").is(http.StatusForbidden).has("Paddock takes no")
	offline[1:].do("exec DELETE FROM t").fail("push", "Paddock takes no")
	if now := s.show("acme").TXID; now != before {
		t.Errorf("a push took the tenant from txid %d to %d", before, now)
	}

	both := s.replicas(url, granted).do("open", "sync")
	s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
	s.addPadding(1)
	both.fail("sync", "UNAUTHORIZED").total(300)
	s.send(granted, "GET /info", "").is(http.StatusUnauthorized)
	for _, call := range []string{"GET /db/acme/sync/5/0/1", "GET /db/acme/export/99999999999", "POST /db/acme/pull-updates", "GET /export/5"} {
		s.admin(call, "{").is(http.StatusBadRequest)
	}
}

func TestAWriteThatLibSQLKeepsToItselfFails(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	token := s.addPadded(1)
	s.putToSleep("acme")
	libsql := s.replicas(s.url(), token)[:1].do("open")
	for i, sql := range []string{"ANALYZE", "VACUUM"} { // with the export's first page, and then with a frame's
		libsql.fail("exec "+sql, "SQLITE_READONLY")
		s.addPadding(10)
		libsql.do("sync").total(11 + 10*i)
	}
}

func TestAWriteThatTursoKeepsToItselfNeverReachesTheTenantAndFailsUnderTheManualsPragma(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	token := s.addPadded(1)
	const local = "exec SELECT 1; UPDATE t SET amount = 50"
	bare, guarded := s.replicas(s.url(), token)[1:], s.replicas(s.url(), token)[1:]
	bare.do("open", local, "sync").fail("push", "Paddock takes no").do("exec INSERT INTO t VALUES (1, '')")
	guarded[0].More = map[string]any{"remoteWritesExperimental": false}
	guarded.do("open", "exec PRAGMA query_only = 1").total(2)
	s.script("acme", "ALTER TABLE t ADD note; INSERT INTO t(amount) VALUES (1)")
	guarded.do("sync").fail(local, "query_only").fail("exec DELETE FROM t", "query_only").total(3)
}

func TestTursoCannotCommitHalfATransaction(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	token := s.addPadded(1)
	for i, url := range []string{s.url() + "/db/acme", s.startProxy().URL} {
		turso := s.replicas(url, token)[1:].do("open", "close", "open") // with its file there, it doesn't pull
		turso.fail("transaction INSERT INTO t VALUES (-7, ''); INSERT INTO t VALUES (7, '')", "half of it")
		turso.fail("exec SAVEPOINT a", "half of it").fail("query BEGIN", "half of it")
		turso.do("exec INSERT INTO t VALUES (1, '')").total(2 + i)
		s.replicas(url, token).do("open", "sync").total(2 + i)
	}
}

func TestAPullWaitsForACommitOrARevocation(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	turso := s.replicas(s.startProxy().URL, s.addPadded(1))[1:]
	turso[0].More = map[string]any{"longPollTimeoutMs": 300000}
	turso.do("open")
	done := make(chan error)
	time.AfterFunc(200*time.Millisecond, func() { done <- s.c.Tenant("acme").Script(t.Context(), "UPDATE t SET amount = 2") })
	turso.do("sync").total(4)
	s.must(<-done)
	time.AfterFunc(200*time.Millisecond, func() { done <- s.c.Call(t.Context(), http.MethodDelete, "/v1/tenants/acme/tokens", nil, nil) })
	turso.fail("sync", "UNAUTHORIZED")
	s.must(<-done)
}

// breakingLink returns the URL of a way to a server. While the budget is above 0, it closes the connection whose answers use that up.
func (s site) breakingLink(url string, budget *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	s.t.Cleanup(func() { listener.Close() })
	pass := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(server, client); server.Close() }()
		for buffer := make([]byte, 32<<10); err == nil; {
			var n int
			n, err = server.Read(buffer)
			if left := budget.Load(); left > 0 && budget.Add(-int64(n)) <= 0 {
				n, err = int(left), io.EOF
			}
			_, _ = client.Write(buffer[:n])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go pass(client)
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestABrokenSyncLeavesAReplicaAsItWas(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	var budget atomic.Int64
	both, rows := s.replicas(s.breakingLink(s.url(), &budget), s.addPadded(1)).do("open", "sync"), 1
	for _, bytes := range []int64{1000, 4500, 300000} {
		s.addPadding(400)
		for i := range both {
			budget.Store(bytes)
			both[i:i+1].fail("sync", "").total(rows).do("sync").total(rows + 400)
		}
		rows += 400
	}
}

func TestADownloadThatFailsDoesNotEndCleanly(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addPadded(50000) // more than the sockets hold
	s.decide(api.Allow, "turso-sync")
	for _, url := range []string{s.url(), s.startProxy().URL} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/pull-updates", nil)
		request.Header.Set("Authorization", "Bearer "+s.token("acme", ""))
		answer, err := s.client.Do(request)
		s.must(err)
		s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
		time.Sleep(1100 * time.Millisecond) // after which a stream asks again
		n, err := io.Copy(io.Discard, answer.Body)
		if answer.Body.Close(); err == nil || answer.StatusCode != http.StatusOK {
			t.Errorf("%s gave %d with %d bytes, and %v", url, answer.StatusCode, n, err)
		}
	}
}

func TestReplicasReadTheirWritesWhileWorkersDie(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	both, total := s.replicas(s.startProxy().URL, s.addPadded(1)).do("open", "exec UPDATE t SET pad = ''"), 1
	for _, worker := range s.Role("worker") {
		s.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, worker.Name)).is(http.StatusOK)
		s.addPadding(5)
		worker.Kill()
		total += 5
		both.do("close", "open", "sync").total(total)
		for i := range both {
			total++
			both[i : i+1].do("exec INSERT INTO t VALUES (1, '')").total(total)
		}
		s.start(worker)
		s.awaitStatus(true, "")
	}
}

func TestReplicasOpenBesideAProxyThatReachesNoWorker(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	both := s.replicas(s.startProxy().URL, s.addPadded(3)).do("open", "sync", "close")
	for _, worker := range s.Role("worker") {
		worker.Kill()
	}
	both.do("open").total(3)
}

func TestAReplicaThatCrashedBeforeItNotedItsFramesGoesOn(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	libsql := s.replicas(s.url(), s.addPadded(20))[:1].do("open")
	note := libsql[0].Path + "-info"
	before, err := os.ReadFile(note)
	s.must(err)
	libsql.do("sync", "close")
	s.must(os.WriteFile(note, before, 0o600))
	s.addPadding(1)
	libsql.do("open", "sync").total(21)
	s.putToSleep("acme") // which has it checkpoint
	libsql.do("sync").total(21)
}

func TestReplicasStartAfreshOnceTheirCommitsAreLost(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startQuerySite(t, devcluster.Config{}), t.TempDir()
	token := s.addPadded(1)
	for _, lose := range []func(){
		func() {
			s.unmountWorkers()
			s.admin("POST /v1/accept-loss", `{"tenants": ["acme"]}`).is(http.StatusOK)
		},
		func() {
			s.must(s.StartAfresh(t.Context()))
			if complaint := s.restoreCluster(place, "--keep-tokens"); complaint != "" {
				t.Fatal(complaint)
			}
		},
	} {
		s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
		s.restoreTerminal().Prints("", "backup run", place)
		both := s.replicas(s.url(), token).do("open")
		s.sql(token, "UPDATE t SET amount = amount + 10").is(http.StatusOK)
		both.do("sync", "close")
		lose()
		s.sql(token, "UPDATE t SET amount = amount + 20").is(http.StatusOK) // with as many frames as the lost one
		both[0].URL, both[1].URL = s.url(), s.url()
		both.do("open").fail("sync", "START_AFRESH")
		s.replicas(s.url(), token).do("open", "sync")
	}
}

func TestReplicasStartAfreshOnceAStoreHasAcceptedALoss(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	token, stores := s.addPadded(1), s.Role("store")
	s.decide(api.Allow, "libsql", "turso-sync") // before the commits that will be lost
	s.putToSleep("acme")
	s.must(stores[2].Stop())
	s.start(stores[2]) // so that it surely has every head
	s.awaitStatus(true, "All is well")
	s.must(stores[2].Stop())
	s.sql(token, "UPDATE t SET amount = amount + 10").is(http.StatusOK)
	both := s.replicas(s.url(), token).do("open", "sync").total(21).do("close")
	s.putToSleep("acme")

	s.Kill()
	for _, n := range append(s.Role("worker"), stores[:2]...) {
		s.must(n.Wipe())
	}
	s.startAll(append(s.Role("coordinator"), stores...))
	s.logs(stores[2], "--accept-loss=")
	log, err := os.ReadFile(stores[2].Log)
	s.must(errors.Join(err, stores[2].Stop()))
	stores[2].Argv = append(stores[2].Argv, string(regexp.MustCompile(`--accept-loss=\w+`).Find(log)))
	s.startAll(append(s.Role("worker"), stores[2]))
	s.must(s.WaitReady(t.Context()))
	s.sql(token, "UPDATE t SET amount = amount + 20").is(http.StatusOK) // with as many frames as the lost one
	both.do("open").fail("sync", "START_AFRESH")
	fresh := s.replicas(s.url(), token)
	for _, url := range s.URLs() { // and all workers agree on the new era
		fresh[0].URL = url
		fresh.do("open", "sync").total(41).do("close")
	}
}

func TestReplicasStartAfreshOnAnOldCopyOfStorage(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, forget := range map[string]func(*devcluster.Node) error{
		"deleted marks":   func(n *devcluster.Node) error { return os.Remove(filepath.Join(n.Dir, "cluster", "mark")) },
		"new directories": (*devcluster.Node).Wipe,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuerySite(t, devcluster.Config{})
			token, stores, workers := s.addPadded(1), s.Role("store"), s.Role("worker")
			whileStopped := func(do func() error) {
				s.putToSleep("acme")
				s.must(devcluster.StopInOrder(s.Nodes))
				s.must(do())
				s.must(s.Restart(t.Context()))
			}
			both := s.replicas(workers[0].URL, token).do("open", "sync", "close")
			whileStopped(func() error { return errors.Join(copyDirs(stores, "", ".old"), forget(workers[0])) })
			s.sql(token, "UPDATE t SET amount = amount + 10").is(http.StatusOK)
			both.do("open", "sync").total(21).do("close") // since the other workers know this storage

			whileStopped(func() error { return errors.Join(copyDirs(stores, ".old", ""), process.Each(workers, forget)) })
			s.sql(token, "UPDATE t SET amount = amount + 20").is(http.StatusOK) // with as many frames as the lost one
			whileStopped(func() error { return nil })
			both.do("open").fail("sync", "START_AFRESH")
			fresh := s.replicas(s.url(), token)
			for _, url := range s.URLs() { // and all workers agree on the new era
				fresh[0].URL = url
				fresh.do("open", "sync").total(41).do("close")
			}
			whileStopped(func() error { return nil })
			fresh.do("open", "sync")
		})
	}
}
