package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/fault"
	"paddock/internal/base/readlease"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// borrowedRequests returns how many the running workers have answered as borrowers.
func (s site) borrowedRequests() (sum int) {
	for _, worker := range s.Role("worker") {
		if worker.Running() {
			_, rest, _ := strings.Cut(string(s.sendTo(worker.URL, s.AdminToken, "GET /metrics", "").is(http.StatusOK).body), "\npaddock_borrowed_requests_total ")
			count, err := strconv.Atoi(strings.Fields(rest)[0])
			s.must(err)
			sum += count
		}
	}
	return sum
}

// A lentTransaction has added two rows, of which only its borrower has had the second. Its caller's clock stands still.
type lentTransaction struct {
	site
	name, token      string
	writer, borrower *devcluster.Node
	baton            any
	txid             string // of the last answer
}

func (s site) lend(name string) *lentTransaction { return s.lendUnder(name, "") }

// lendUnder takes the options of its token.
func (s site) lendUnder(name, options string) *lentTransaction {
	s.sql(s.create(name, ""), "CREATE TABLE t (n)").gives("")
	x := &lentTransaction{site: s, name: name, token: s.token(name, options)}
	x.borrow()
	return x
}

// borrow begins the transaction, as often as it takes to have it lent.
func (x *lentTransaction) borrow() {
	s := x.site
	s.soon("a loan", func() bool {
		tenant, before := s.show(x.name), s.borrowedRequests()
		if len(tenant.Standbys) == 0 {
			return false
		}
		x.writer, x.borrower, x.baton = s.Node(tenant.Writer), s.Node(tenant.Standbys[0]), nil
		if x.at(x.borrower, "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)") == "" && x.at(x.borrower, "INSERT INTO t VALUES (2)") == "" && s.borrowedRequests() > before {
			return true
		}
		x.at(x.borrower, "ROLLBACK")
		return false
	})
}

// at sends the transaction's next request to a worker, and returns the code of its first failure.
func (x *lentTransaction) at(worker *devcluster.Node, sql ...string) api.Code {
	clock := readlease.Reading{Clock: readlease.Clock{Machine: 1, Process: 1}}
	reply := x.sendTo(worker.URL, x.token, "POST /v2/pipeline", statements(x.baton, sql...), api.HeaderClock, clock.String(), api.HeaderBorrow, "1")
	if reply.status != http.StatusOK {
		return bodyOf[api.Error](reply).Code
	}
	answer := bodyOf[siteResults](reply)
	x.baton, x.txid = answer.Baton, reply.header.Get(api.HeaderTXID)
	for _, result := range answer.Results {
		if result.Error != nil {
			return result.Error.Code
		}
	}
	return ""
}

// ends commits, and checks that the tenant has all of the transaction if that succeeded, and else none of it.
func (x *lentTransaction) ends(at *devcluster.Node) (committed bool) {
	x.t.Helper()
	want := "0"
	if committed = x.at(at, "COMMIT") == ""; committed {
		want = "2"
	}
	x.sql(x.site.token(x.name, ""), "INSERT INTO t (n) VALUES (NULL)", "SELECT count(n) FROM t").gives(want)
	return committed
}

func TestWhateverStopsATransactionStopsALentOne(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	for name, c := range map[string]struct{ call, body string }{
		"revoked":   {"DELETE /v1/tenants/%s/tokens", ""},
		"cancelled": {"POST /v1/tenants/%s/cancel", `{"all": true}`},
		"limited":   {"PUT /v1/tenants/%s/limits", `{"result_bytes": 100000}`},
		"asleep":    {"POST /v1/tenants/%s/sleep", ""},
		"moved":     {"POST /v1/tenants/%s/move", `{"to": "BORROWER"}`},
		"deleted":   {"DELETE /v1/tenants/%s", ""},
		"purged":    {"POST /v1/tenants/%s/purge", ""},
	} {
		s.run(name, func(s site) {
			x := s.lend(name)
			if reply := s.admin(fmt.Sprintf(c.call, name), strings.ReplaceAll(c.body, "BORROWER", x.borrower.Name)); reply.status/100 != 2 {
				reply.is(http.StatusOK)
			}
			if x.at(x.borrower, "SELECT zeroblob(200000)") == "" {
				s.t.Error("a statement was answered afterwards")
			}
			if name != "deleted" && name != "purged" && x.ends(x.borrower) {
				s.t.Error("it has committed")
			}
		})
	}
}

// A fork leaves a receipt in its source's log, which needs no write turn.
func TestALentTransactionsTxidKeepsUpWithRecordsThatTakeNoTurn(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	for i := range 5 { // on a busy machine, a loan may end by itself first
		x := s.lend(fmt.Sprint("acme", i))
		s.admin("POST /v1/tenants/"+x.name+"/fork", fmt.Sprintf(`{"name": "copy%d"}`, i)).is(http.StatusCreated)
		shown := fmt.Sprint(s.show(x.name).TXID)
		if x.at(x.borrower, "SELECT 1") == "" && x.txid != shown {
			t.Errorf("a statement got txid %s, after the tenant had shown %s", x.txid, shown)
		}
	}
}

// No writer recalls a loan for this. The limits are in the cluster's record, whose version is part of the grant that a borrower compares.
func TestAGroupsNewLimitsBindALentTransaction(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	for i := range 3 { // on a busy machine, a loan may end by itself first
		x, limit := s.lend(fmt.Sprint("acme", i)), 100000>>i
		s.admin("PUT /v1/groups/default/limits", fmt.Sprintf(`{"result_bytes": %d}`, limit)).is(http.StatusOK)
		if x.at(x.borrower, fmt.Sprintf("SELECT zeroblob(%d)", limit)) == "" {
			t.Error("a statement was answered under the old limit")
		}
	}
}

func TestALentTransactionGoesOnAtItsWriter(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	for name, meanwhile := range map[string]func(*lentTransaction) api.Code{
		"nothing": func(*lentTransaction) api.Code { return "" },
		"ddl":     func(x *lentTransaction) api.Code { return x.at(x.borrower, "ALTER TABLE t ADD m") },
		"large": func(x *lentTransaction) api.Code {
			return x.at(x.borrower, "CREATE TABLE u AS SELECT randomblob(3000000)")
		},
		"elsewhere": func(x *lentTransaction) api.Code { return x.at(x.writer, "SELECT n FROM t") },
	} {
		s.run(name, func(s site) {
			// A borrower that stands still for a fifth of a second loses its transaction, as it may on a busy machine.
			for try := 0; ; try++ {
				x := s.lend(name + strings.Repeat("x", try))
				code := meanwhile(x)
				if x.ends(x.borrower) && code == "" {
					return
				} else if try == 3 {
					s.t.Fatalf("it didn't commit: %s", code)
				}
			}
		})
	}
}

func TestARestoreAndAMigrationTakeTheirTurnsBesideALoan(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	x := s.lend("acme")
	var restoring sync.WaitGroup
	restoring.Go(func() { s.admin("POST /v1/tenants/acme/restore", `{"at_txid": 0}`) })
	x.at(x.borrower, "COMMIT")
	restoring.Wait()
	s.sql(s.token("acme", ""), "SELECT count(*) FROM sqlite_schema WHERE name = 't'").gives("0")

	x = s.lend("later")
	s.admin("POST /v1/migrations", `{"has": "none", "name": "times-ten", "sql": "CREATE TABLE IF NOT EXISTS t (n); UPDATE t SET n = n * 10"}`).is(http.StatusCreated)
	want := "0"
	if x.at(x.borrower, "COMMIT") == "" {
		want = "30"
	}
	s.soon("the migration", func() bool { return s.show("later").Migration == 1 })
	s.sql(x.token, "SELECT coalesce(sum(n), 0) FROM t").gives(want)
}

func TestEmbeddedReplicasSeeALentTransactionWholeOrNotAtAll(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{SimulatedMachines: true})
	for i, end := range []string{"COMMIT", "ROLLBACK"} {
		name := fmt.Sprint("acme", i)
		x := s.lend(name)
		both := s.replicas(x.borrower.URL+"/db/"+name+"/", s.token(name, withChanges))
		both.do("open", "sync").read("SELECT count(*) FROM t", "0")
		x.at(x.borrower, "ROLLBACK")

		x.borrow() // the replicas have taken longer to start than a loan lasts
		both.do("sync").read("SELECT count(*) FROM t", "0")
		want := "0"
		if x.at(x.borrower, end) == "" && end == "COMMIT" {
			want = "3"
		}
		both.do("sync").read("SELECT coalesce(sum(n), 0) FROM t", want)
	}
}

func TestALentTransactionCommitsWholeOrNotAtAllWhoeverFails(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})
	for _, name := range []string{"borrower", "writer"} {
		x := s.lend(name)
		victim, other := x.borrower, x.writer
		if name == "writer" {
			victim, other = other, victim
		}
		victim.Kill()
		if x.ends(other) && name == "writer" {
			t.Error("a transaction has outlived its writer")
		}
		s.must(victim.Start())
		s.soon("it is back", func() bool {
			reply, err := s.client.Get(victim.URL + "/readyz")
			return err == nil && reply.Body.Close() == nil
		})
		s.awaitStatus(true, "")
	}
}

// nearProxy starts a proxy that acts as if each tenant's first standby were in its zone.
func nearProxy(t *testing.T) (site, *devcluster.Proxy) {
	plans := t.TempDir()
	prepare := func(n *devcluster.Node) { n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+filepath.Join(plans, n.Name)) }
	s := diskSite{plans: plans, site: startSite(t, devcluster.Config{Coordinators: 1, SimulatedMachines: true})}
	s.set("proxy", fault.Plan{Near: 1})
	proxy, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t), Prepare: prepare}, s.URLs(), s.ProxyToken)
	s.must(err)
	t.Cleanup(func() { proxy.Close() })
	return s.site, proxy
}

func TestAProxysTransactionsAreLentHoweverTheyBegin(t *testing.T) {
	t.Parallel()
	s, proxy := nearProxy(t)
	c, err := client.New(client.Config{URLs: []string{proxy.URL}, Token: s.create("acme", "")})
	s.must(err)
	defer c.Close()
	s.lendsHoweverTheyBegin(c.Tenant("acme"))
}

func (s site) lendsHoweverTheyBegin(db *client.DB) {
	ctx, rows := s.t.Context(), 0
	s.must(db.Script(ctx, "CREATE TABLE t (n)"))
	for _, begin := range []string{"BEGIN IMMEDIATE", "begin", "BEGIN DEFERRED TRANSACTION", "BEGIN EXCLUSIVE"} {
		s.soon("a loan after "+begin, func() bool {
			before, session := s.borrowedRequests(), db.Session()
			defer session.Close(ctx)
			for _, sql := range []string{begin, "SELECT count(*) FROM t", "SAVEPOINT b", "INSERT INTO t VALUES (1)", "RELEASE b", "INSERT INTO t VALUES (2)", "COMMIT"} {
				if _, err := session.Exec(ctx, sql); err != nil {
					return false
				}
			}
			rows += 2
			return s.borrowedRequests() >= before+4
		})
	}
	s.sql(s.token("acme", ""), "SELECT count(*) FROM t").gives(strconv.Itoa(rows))
}

func TestJavaScriptClientsBorrow(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, proxy := nearProxy(t)
	r := &clientRig{site: s}
	borrows := func(client, file string) {
		s.soon("a loan for "+client, func() bool {
			before := s.borrowedRequests()
			r.runJavaScript(nil, "--test-name-pattern="+client, file)
			return s.borrowedRequests() > before
		})
	}
	borrows("nearer", "dist/test/borrow.test.js")
	r.front = proxy.URL
	for _, client := range []string{"http", "deferred", "websocket", "drizzle", "serverless"} {
		borrows(client, "dist/test/borrow-stock.test.js")
	}
}
