package e2e

import (
	"cmp"
	"database/sql"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tursodatabase/libsql-client-go/libsql"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const jsClients = "../clients/js"

// Several tests run these clients, and share one build.
var buildJSClients = sync.OnceValues(exec.Command("npm", "--prefix", jsClients, "run", "build").CombinedOutput)

// A clientRig gives a stock client tenants that worker-1 writes and worker-0 serves.
type clientRig struct {
	site
	restartFront func()
	front        string // the URL of a proxy, in place of worker-0's
	tenants      int
}

type rigTenant struct {
	URL        string `json:"url"`
	WriterURL  string `json:"writerUrl"`
	Token      string `json:"authToken"`
	ProxyToken string `json:"proxyToken"`
}

func (r *clientRig) newTenant() rigTenant {
	r.tenants++
	name := fmt.Sprint("books-", r.tenants)
	token := r.create(name, "")
	r.admin("POST /v1/tenants/"+name+"/move", `{"to": "worker-1"}`).is(http.StatusOK)
	return rigTenant{cmp.Or(r.front, r.Node("worker-0").URL) + "/db/" + name + "/", r.Node("worker-1").URL + "/db/" + name + "/", token, r.ProxyToken}
}

func (r *clientRig) killWriter() {
	writer := r.Node("worker-1")
	writer.Kill()
	if err := writer.Start(); err != nil {
		r.t.Fatal(err)
	}
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		resp, err := r.client.Get(writer.URL + "/readyz")
		if err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK {
			break
		}
		if time.Since(start) > time.Minute {
			r.t.Fatalf("the writer didn't come back: %v", err)
		}
	}
	r.awaitStatus(true, "")
}

func (r *clientRig) pauseWriter() {
	r.Node("worker-1").Pause()
	time.Sleep(3 * time.Second)
	r.Node("worker-1").Resume()
}

func (r *clientRig) moveAndBack() {
	for _, to := range []string{"worker-2", "worker-1"} {
		move := func() siteReply {
			return r.admin(fmt.Sprintf("POST /v1/tenants/books-%d/move", r.tenants), `{"to": "`+to+`"}`)
		}
		moved := move()
		for start := time.Now(); moved.status == http.StatusConflict && time.Since(start) < time.Minute; moved = move() {
			time.Sleep(100 * time.Millisecond) // a worker that has just come back takes no tenant
		}
		moved.is(http.StatusOK)
	}
}

func (r *clientRig) command(dir string, env []string, argv ...string) {
	cmd := exec.CommandContext(r.t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	r.t.Logf("%s\n%s", cmd, out)
	if err != nil {
		r.t.Fatal(err)
	}
}

// TestStockClients runs unmodified libSQL clients, each with its writer killed in a transaction.
func TestStockClients(t *testing.T) {
	runStockClients(t, &clientRig{site: startSite(t, devcluster.Config{WorkerArgs: keepTenants})})
}

// keepTenants leaves tenants on worker-1, which the clients' tests kill and pause so often that it would count as slow, and be emptied.
var keepTenants = []string{"--balance=false"}

func runStockClients(t *testing.T, rig *clientRig) {
	for name, test := range map[string]func(*clientRig){
		"JavaScript":         javaScriptClients,
		"libsql-client-go":   goClient,
		"its upstream suite": goClientSuite,
	} {
		rig.run(name, func(s site) {
			rig.site = s
			test(rig)
		})
		rig.t = t
	}
}

func javaScriptClients(r *clientRig) { r.runJavaScript(nil, "dist/test") }

func (r *clientRig) runJavaScript(env []string, tests ...string) {
	needNode(r.t, jsClients)
	r.decide(api.Allow, "libsql")
	var mu sync.Mutex
	control := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		switch req.URL.Path {
		case "/kill":
			r.killWriter()
		case "/pause":
			r.pauseWriter()
			r.awaitStatus(true, "")
		case "/restart":
			r.restartFront()
		case "/move":
			r.moveAndBack()
		case "/concurrent":
			r.admin(fmt.Sprintf("PUT /v1/tenants/books-%d/limits", r.tenants), `{"concurrent": true}`).is(http.StatusOK)
		default:
			if err := json.NewEncoder(w).Encode(r.newTenant()); err != nil {
				r.t.Error(err)
			}
		}
	}))
	defer control.Close()
	if out, err := buildJSClients(); err != nil {
		r.t.Fatalf("%v\n%s", err, out)
	}
	node := []string{"node", "--test", "--test-concurrency=1", "--test-reporter=spec"}
	r.command(jsClients, append(env, "PADDOCK_CONTROL="+control.URL), append(node, tests...)...)
}

func goClientSuite(r *clientRig) {
	tenant := r.newTenant()
	r.command(".", []string{"LIBSQL_TEST_HTTP_DB_URL=" + tenant.URL, "LIBSQL_TEST_HTTP_AUTH_TOKEN=" + tenant.Token},
		"go", "test", "-count=1", "-v", "github.com/tursodatabase/libsql-client-go/tests/http")
}

func (r *clientRig) openGo(url, token string) *sql.DB {
	connector, err := libsql.NewConnector(url, libsql.WithAuthToken(token))
	if err != nil {
		r.t.Fatal(err)
	}
	db := sql.OpenDB(connector)
	r.t.Cleanup(func() { db.Close() })
	return db
}

func goClient(r *clientRig) {
	t, tenant := r.t, r.newTenant()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	db := r.openGo(tenant.URL, tenant.Token)
	must(db.Exec(`CREATE TABLE t(note TEXT, scan BLOB, at datetime); INSERT INTO t VALUES ('before', x'01', '2024-05-06 07:08:09')`))

	// It shows only an error's text, so that must hold the code.
	fails := func(code string) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), code) {
				t.Fatalf("got %v, want %s", err, code)
			}
		}
	}
	fails("1e999")(nil, db.QueryRow("SELECT -1e999").Scan(new(any))) // no form of an infinity reaches it as a number
	fails("UNAUTHORIZED")(r.openGo(tenant.URL, "wrong").Exec(`SELECT 1`))

	// It adds a ROLLBACK of its own to a script that fails.
	for code, args := range map[string][]any{"integer overflow": {math.MinInt64}, "TOO_LARGE": {strings.Repeat("x", api.MaxRequestBytes)}} {
		tx, err := db.Begin()
		must(nil, err)
		must(tx.Exec(`INSERT INTO t(note) VALUES ('first half')`))
		fails(code)(tx.Exec(`DELETE FROM t; SELECT abs(?)`, args...))
		fails("STREAM_EXPIRED")(tx.Exec(`INSERT INTO t(note) VALUES ('second half')`))
		fails("STREAM_EXPIRED")(nil, tx.Commit())
	}

	tx, err := db.Begin()
	must(nil, err)
	must(tx.Exec(`INSERT INTO t(note) VALUES (:note)`, sql.Named("note", "first half")))
	r.killWriter()
	fails("STREAM_EXPIRED")(tx.Exec(`INSERT INTO t(note) VALUES ('second half')`))
	fails("STREAM_EXPIRED")(nil, tx.Commit())

	for _, db := range []*sql.DB{db, r.openGo(tenant.WriterURL, tenant.Token)} {
		var notes string
		var scan []byte
		var at time.Time
		must(nil, db.QueryRow(`SELECT group_concat(note), scan, at FROM t`).Scan(&notes, &scan, &at))
		if notes != "before" || string(scan) != "\x01" || at.Year() != 2024 {
			t.Fatalf("got %q, %q and %v", notes, scan, at)
		}
	}
}

// The balancer may take the tenant off worker-1 at any moment, so a fault may miss the transaction. Either way the client is told the truth.
func TestAStockClientsTransactionsStayWholeWhileTheBalancerRuns(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r := &clientRig{site: startSite(t, devcluster.Config{Coordinators: 1})}
	token := r.create("books", "")
	r.sql(token, "CREATE TABLE entries(posting INT, amount INT)").gives("")
	db := r.openGo(r.Node("worker-0").URL+"/db/books/", token)
	postings := 0
	post := func(between func()) (committed bool) {
		postings++
		tx, err := db.Begin()
		if err != nil {
			return false
		}
		defer func() { _ = tx.Rollback() }()
		if _, err := tx.Exec(`INSERT INTO entries VALUES (?, 100)`, postings); err != nil {
			return false
		}
		between()
		_, failed := tx.Exec(`INSERT INTO entries VALUES (?, -100)`, postings)
		if failed != nil && !strings.Contains(failed.Error(), "STREAM_EXPIRED") {
			return false
		}
		err = tx.Commit() // even after the transaction has ended, as a careless program would
		var rows int
		r.soon("a read succeeds", func() bool {
			return db.QueryRow(`SELECT count(*) FROM entries WHERE posting = ?`, postings).Scan(&rows) == nil
		})
		if rows != 0 && rows != 2 || err == nil && rows != 2 || failed != nil && rows != 0 {
			t.Fatalf("posting %d has %d rows. Its second half gave %v, and its commit %v", postings, rows, failed, err)
		}
		t.Logf("posting %d: %v; %v", postings, failed, err)
		return err == nil
	}
	restart := func() {
		r.Node("worker-1").Kill()
		r.must(r.Node("worker-1").Start())
		r.awaitListening(r.Node("worker-1"))
	}
	for _, fault := range []func(){restart, r.pauseWriter, restart} {
		r.admin("POST /v1/tenants/books/move", `{"to": "worker-1"}`) // which is refused while it counts as slow
		post(fault)
		r.soon("a transaction commits", func() bool { return post(func() {}) })
	}
}
