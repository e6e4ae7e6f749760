package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
)

// Some formats are written only after trouble, or at a size. These steps give a new archive such a past.

const (
	doubtedTenant = "doubted"
	ledgerSchema  = "CREATE TABLE t(id INTEGER PRIMARY KEY, v);"
	postSQL       = "INSERT INTO t(v) VALUES (random()) RETURNING v"
)

// commitInDoubt has a lone worker hear only one other clock, which disagrees. It returns a time that may be on either side of its commits.
func commitInDoubt(t *testing.T, config devcluster.Config) time.Time {
	plan := filepath.Join(t.TempDir(), "faults.json")
	if err := writeJSON(plan, fault.Plan{ClockSkew: -time.Minute}); err != nil {
		t.Fatal(err)
	}
	config.Workers, config.Stores, config.Prepare = 1, 0, func(n *devcluster.Node) {
		if n.Role != api.RoleWorker {
			n.Argv[slices.Index(n.Argv, "--domain")+1] = "others"
			n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan)
		}
	}
	s := startSite(t, config)
	token := s.create(doubtedTenant, "")
	s.sql(token, ledgerSchema).gives("")
	for range 2 {
		s.sql(token, "INSERT INTO t(v) VALUES (random())").gives("")
		s.admin("POST /v1/tenants/"+doubtedTenant+"/sleep", "").is(http.StatusOK)
	}
	doubted := time.Now().Add(-30 * time.Second)
	s.ok(s.Stop())
	return doubted
}

// loseStores accepts the loss of two stores whose third has everything, and then adds the second group.
func (s site) loseStores() {
	s.awaitStatus(true, "")
	group := s.Role(api.RoleStore)[:3]
	killAll(group)
	s.ok(group[0].Wipe())
	s.ok(group[1].Wipe())
	s.startAll(group)
	s.awaitStatus(false, "accept-loss --stores")
	s.admin("POST /v1/accept-loss", `{"stores": true}`).is(http.StatusOK)
	s.awaitStatus(true, "")
	s.confirmMigrations()
	s.ok(s.AddStoreGroups(s.t.Context()))
	s.awaitStatus(true, "All is well")
}

// bindReceipts checkpoints answers that are too large to merge until the oldest are bound in a volume, and returns a few of them.
// They also fill the logs' first segments, which are then released.
func (s site) bindReceipts(name, token string) (kept []releasedReceipt) {
	for i := range 48 {
		r := s.keyed(name, token, fmt.Sprint("large-", i), "", postSQL+", printf('%.650000c', 'x')")
		if i%23 == 0 {
			kept = append(kept, r)
		}
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	return kept
}

// keyed runs the statements with a key, and with a stamp unless that is empty.
func (s site) keyed(name, token, key, stamp string, sql ...string) releasedReceipt {
	request := statements(nil, sql...)
	r := releasedReceipt{Tenant: name, Key: key, Stamp: stamp, Request: request[:len(request)-2] + `,{"type":"close"}]}`}
	reply := s.sendKeyed(token, r)
	txid, err := strconv.ParseUint(reply.header.Get(api.HeaderTXID), 10, 64)
	s.ok(err)
	r.Answer, r.TXID = string(reply.body), txid
	return r
}

// copyLog copies a worker's log. putBack then starts it with less than storage has a note of, which gives its label a branch.
func (s site) copyLog(worker *devcluster.Node) (putBack func()) {
	log, earlier := filepath.Join(worker.Dir, "log"), filepath.Join(s.t.TempDir(), "log")
	s.ok(worker.Stop())
	s.ok(os.CopyFS(earlier, os.DirFS(log)))
	s.start(worker)
	s.awaitStatus(true, "")
	return func() {
		time.Sleep(11 * time.Second) // two notes are due in that time
		worker.Kill()
		s.ok(os.RemoveAll(log))
		s.ok(os.Rename(earlier, log))
		s.start(worker)
		s.awaitStatus(true, "")
	}
}

// importSparse imports 280 MB that are nearly all free pages of zeros, with a row in each of 40 leaves of the index and in both its branches.
func (s site) importSparse(name string) {
	script := "PRAGMA page_size = 65536; PRAGMA secure_delete = 1; PRAGMA journal_mode = OFF; CREATE TABLE gaps(v);" + ledgerSchema
	for range 40 {
		script += "INSERT INTO gaps VALUES (zeroblob(7000000)); INSERT INTO t(v) VALUES (zeroblob(40000));"
	}
	path := filepath.Join(s.t.TempDir(), "sparse.db")
	s.plainSQLite(path, script+"DROP TABLE gaps", "SELECT 1")
	file, err := os.ReadFile(path)
	s.ok(err)
	s.importFile(name, file).is(http.StatusCreated)
}
