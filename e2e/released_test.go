package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/base/level"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

const (
	releasedDir  = "testdata/released"
	backupDir    = "backup"
	quickRelease = "0.3.0" // whose archives are opened even without the tag "long"
	bucketSuffix = "-bucket.tar.gz"
	factsFile    = "facts.json"
)

// releasedFacts is what clients knew of a saved cluster when its nodes were killed.
type releasedFacts struct {
	Saved      time.Time
	Stopped    bool // cleanly, in place of the kill
	Level      int  // 0 up to 0.3.0
	GroupSize  int  // of its stores, or 0 for the default
	AdminToken string
	Tenants    map[string]releasedTenant
	History    []releasedPoint
	Receipts   []releasedReceipt
	Deleted    string
	DeadTokens []string // revoked, or of a deleted tenant
	ReadOnly   string   // a token
	Template   string   // what a new tenant from the template "ledger" holds, once migrated

	// These are empty in the first release's.
	Kept       string    // what the deleted tenant held
	Held       string    // a tenant that takes no migration, and isn't among the others
	Usage      api.Usage // of the tenant "cold"
	NamedToken string    // with the scope "tenants"
	Audited    string    // part of an event

	// These are empty up to 0.3.tar.gz.
	Doubted        time.Time // which may be on either side of a commit of doubtedTenant
	DeletedEarlier string    // a tenant that was as Template says
	LastAudited    string    // part of an event that storage didn't have yet

	Features *releasedFeatures `json:",omitempty"` // only in the archives of featuresDir
	Guarded  *releasedGuarded  `json:",omitempty"` // only in those of guardedDir
}

type releasedTenant struct {
	Token, Content string
	TXID           uint64
	Limits         api.Limits
}

type releasedPoint struct {
	Tenant, Content string
	TXID            uint64
}

type releasedReceipt struct {
	Tenant, Key, Stamp, Request, Answer string
	TXID                                uint64 // or 0, if the archive doesn't say
}

func (s site) sendKeyed(token string, r releasedReceipt) siteReply {
	s.t.Helper()
	headers := []string{api.HeaderKey, r.Key}
	if r.Stamp != "" {
		headers = append(headers, api.HeaderStamp, r.Stamp)
	}
	return s.send(token, "POST /v2/pipeline", r.Request, headers...).is(http.StatusOK)
}

// content returns a digest of a tenant's schema and rows, after SQLite has checked the database.
func (s site) content(token string) string {
	s.t.Helper()
	s.sql(token, "PRAGMA integrity_check").gives("ok")
	digest := sha256.New()
	for _, query := range []string{"SELECT name, sql FROM sqlite_schema ORDER BY name", "SELECT id, hex(v), hex(due) FROM t ORDER BY id"} {
		result := bodyOf[siteResults](s.sql(token, query).is(http.StatusOK)).Results[0]
		if result.Error != nil {
			s.t.Fatal(result.Error)
		}
		for _, row := range result.Response.Result.Rows {
			for _, cell := range row {
				fmt.Fprintln(digest, cell.Value)
			}
		}
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// Each archive holds the disks of a cluster that ran a released version. They are never made again:
// a change that fails this test would lose the data of those who upgrade.
func TestDataOfEveryReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	if *newRelease != "" {
		saveRelease(t)
	}
	onEachArchive(t, releasedDir, site.opensWhole)
}

func onEachArchive(t *testing.T, dir string, test func(site, releasedFacts)) {
	openAll := func(t *testing.T, endpoint string) {
		archives, _ := filepath.Glob(dir + "/*.tar.gz")
		archives = slices.DeleteFunc(archives, func(name string) bool { return strings.HasSuffix(name, bucketSuffix) != (endpoint != "") })
		if len(archives) == 0 {
			t.Fatal("there is no such archive in ", dir)
		}
		for _, archive := range archives {
			t.Run(filepath.Base(archive), func(t *testing.T) {
				if filepath.Base(archive) != quickRelease+".tar.gz" {
					devtest.Long(t)
				}
				atEachLevel(t, archive, endpoint, test)
			})
		}
	}
	t.Run("stores", func(t *testing.T) { openAll(t, "") })
	t.Run("bucket", func(t *testing.T) {
		devtest.Long(t)
		openAll(t, s3test.Start(t)) // one server for all, since it is slow to start
	})
}

// atEachLevel tests an archive before the upgrade is finished. It tests the base release's again afterwards, on a new copy.
func atEachLevel(t *testing.T, archive, endpoint string, test func(site, releasedFacts)) {
	t.Run("unfinished", func(t *testing.T) { test(startReleased(t, archive, endpoint)) })
	if strings.HasPrefix(filepath.Base(archive), level.Own.Oldest.Stamp().Release) {
		t.Run("finished", func(t *testing.T) {
			s, facts := startReleased(t, archive, endpoint)
			if len(bodyOf[api.Upgrade](s.admin("GET /v1/upgrade", "")).Blocking) > 0 { // the archive's continuous backup, which this ends
				s.operator().Prints("", "backup run", t.TempDir())
			}
			s.finishUpgrade()
			test(s, facts)
		})
	}
}

func (s site) finishUpgrade() {
	s.t.Helper()
	s.operator().Prints("at level 5", "upgrade finish")
}

func (s site) opensWhole(facts releasedFacts) {
	t := s.t
	s.holds(facts)
	if facts.LastAudited != "" {
		s.awaitAudited(facts.LastAudited)
	}
	if got := bodyOf[api.Upgrade](s.admin("GET /v1/upgrade", "")); got.Level < max(4, facts.Level) || got.Target != 5 || len(got.Blocking) > 0 {
		t.Fatalf("got %+v, want level %d or above, and every node able to run at level 5", got, max(4, facts.Level))
	}
	s.finishUpgrade()
	// Again from storage alone, now that this version has written on top of the old one.
	for name := range facts.Tenants {
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	for _, worker := range s.Role("worker") {
		s.ok(worker.Wipe())
	}
	s.ok(s.Restart(t.Context()))
	s.holds(facts)
	s.confirmMigrations() // since no worker has kept its mark

	for i, point := range facts.History {
		name := fmt.Sprint("past-", i)
		s.admin("POST /v1/tenants/"+point.Tenant+"/fork", fmt.Sprintf(`{"name": %q, "at_txid": %d}`, name, point.TXID)).is(http.StatusCreated)
		if s.content(s.token(name, "")) != point.Content {
			t.Errorf("%s has changed at txid %d", point.Tenant, point.TXID)
		}
	}
	if s.content(s.create("new", `{"template": "ledger"}`)) != facts.Template {
		t.Error("the template or the migration has changed")
	}
	if facts.Kept != "" {
		s.holdsWhatTheSecondReleaseAdded(facts)
	}
	if !facts.Doubted.IsZero() {
		s.holdsWhatTheThirdReleaseAdded(facts)
	}
	for _, tenant := range facts.Tenants {
		s.sql(tenant.Token, "INSERT INTO t(v) VALUES ('new') RETURNING v").gives("new")
	}
	if facts.Kept != "" && len(s.Role("store")) > 0 { // a new cluster, whose id is not the release's, takes its backup and its tokens
		s.ok(s.StartAfresh(t.Context()))
		s.sql(facts.Tenants["cold"].Token, "SELECT 1").refused(api.Unauthorized)
		s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster --keep-tokens", filepath.Join(s.Dir, backupDir))
		s.confirmMigrations()
		if cold := facts.Tenants["cold"]; s.content(cold.Token) != cold.Content {
			t.Error("the restored cluster has other content")
		}
	}
}

// startReleased starts this version on an archive's disks, after `upgrade offline`, with the clocks set back to when it was
// saved, so that no receipt and no history has expired. Only an archive with no stores needs an S3 endpoint.
func startReleased(t *testing.T, archive, endpoint string) (site, releasedFacts) {
	dir := t.TempDir()
	tar(t, "-xzf", archive, "-C", dir)
	var facts releasedFacts
	text, err := os.ReadFile(filepath.Join(dir, factsFile))
	if err == nil {
		err = json.Unmarshal(text, &facts)
	}
	plan := filepath.Join(dir, "faults.json")
	if err == nil {
		err = writeJSON(plan, fault.Plan{ClockSkew: time.Until(facts.Saved.Add(time.Hour))})
	}
	stores, _ := filepath.Glob(filepath.Join(dir, "store-*"))
	config := devcluster.Config{Dir: dir, Coordinators: 1, Stores: len(stores), GroupSize: facts.GroupSize, UnusedStores: true, Prepare: func(n *devcluster.Node) {
		n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan)
	}}
	if err == nil && len(stores) == 0 {
		config.Storage = s3test.Location(endpoint, savedPrefix)
		err = loadBucket(t, config.Storage, filepath.Join(dir, bucketDir))
	}
	if err != nil {
		t.Fatal(err)
	}
	marks, _ := filepath.Glob(filepath.Join(dir, "worker-*", "cluster", "mark"))
	devtest.Terminal{T: t}.Prints("can now run at level 4", "upgrade offline", dir)
	s := startSite(t, config)
	s.AdminToken = facts.AdminToken
	if len(marks) == 0 { // as up to release 0.2.0
		s.confirmMigrations()
	}
	return s, facts
}

func (s site) holds(facts releasedFacts) {
	s.t.Helper()
	for _, r := range facts.Receipts {
		got := s.sendKeyed(facts.Tenants[r.Tenant].Token, r)
		if string(got.body) != r.Answer {
			s.t.Errorf("key %s got %.1000s, and at first %.1000s", r.Key, got.body, r.Answer)
		}
		if txid := got.header.Get(api.HeaderTXID); r.TXID != 0 && txid != fmt.Sprint(r.TXID) {
			s.t.Errorf("key %s got txid %s, and at first %d", r.Key, txid, r.TXID)
		}
	}
	for name, want := range facts.Tenants {
		if s.content(want.Token) != want.Content {
			s.t.Errorf("the content of %s has changed", name)
		}
		if got := s.show(name); got.TXID < want.TXID || got.Limits != want.Limits || got.Kind != (api.Kind{Group: api.DefaultGroup}) {
			s.t.Errorf("got %+v, want txid %d and limits %+v", got, want.TXID, want.Limits)
		}
	}
	listed := bodyOf[api.TenantList](s.admin("GET /v1/tenants", "").is(http.StatusOK)).Tenants
	tenants := len(facts.Tenants)
	if facts.Held != "" {
		tenants++
	}
	if len(listed) != tenants {
		s.t.Errorf("the tenants are %+v", listed)
	}
	s.admin("GET /v1/tenants/"+facts.Deleted, "").refused(api.TenantNotFound)
	for _, token := range facts.DeadTokens {
		if got := s.sql(token, "SELECT 1"); got.status/100 != 4 {
			s.t.Errorf("a dead token got %d %s", got.status, got.body)
		}
	}
	s.sql(facts.ReadOnly, "SELECT count(*) > 0 FROM t").gives("1")
	s.sql(facts.ReadOnly, "DELETE FROM t").has("READONLY")
	s.admin("GET /v1/settings", "").has(`"retention_s":2592000`)
}

func (s site) holdsWhatTheSecondReleaseAdded(facts releasedFacts) {
	s.admin("POST /v1/tenants/"+facts.Deleted+"/undelete", "").is(http.StatusCreated)
	if s.content(s.token(facts.Deleted, "")) != facts.Kept {
		s.t.Error("the deleted tenant has changed")
	}
	if got := s.show(facts.Held); got.Held != api.HeldFork {
		s.t.Errorf("got %+v, want it held", got)
	}
	// Only writes are sure to count the same, since this test has read the tenant.
	if got := s.show("cold").Usage; got.RowsWritten != facts.Usage.RowsWritten || got.Requests < facts.Usage.Requests {
		s.t.Errorf("the usage is %+v, and was %+v", got, facts.Usage)
	}
	s.send(facts.NamedToken, "GET /v1/tenants", "").is(http.StatusOK)
	s.send(facts.NamedToken, "DELETE /v1/tenants/cold", "").is(http.StatusForbidden)
	s.admin("GET /v1/audit?tenant="+facts.Deleted, "").has(facts.Audited)

	cli, place := s.terminal(), filepath.Join(s.Dir, backupDir)
	cli.Prints("is sound", "backup check --pages", place)
	cli.Prints("", "backup restore --as from-backup", place, "cold")
	if s.content(s.token("from-backup", "")) != facts.Tenants["cold"].Content {
		s.t.Error("the backup has changed")
	}
}

func (s site) holdsWhatTheThirdReleaseAdded(facts releasedFacts) {
	fork := fmt.Sprintf(`{"name": "unsure", "at_time": %q}`, facts.Doubted.Format(time.RFC3339Nano))
	s.admin("POST /v1/tenants/"+doubtedTenant+"/fork", fork).refused(api.OutOfRange).has("no two machines agreed")
	s.admin("POST /v1/tenants/"+facts.DeletedEarlier+"/undelete", "").is(http.StatusCreated)
	if s.content(s.token(facts.DeletedEarlier, "")) != facts.Template {
		s.t.Error("the tenant that was deleted earlier has changed")
	}
}

func (s site) terminal() devtest.Terminal {
	return devtest.Terminal{T: s.t, Dir: s.Dir, Env: []string{"PADDOCK_URL=" + s.url(), "PADDOCK_TOKEN=" + s.AdminToken}}
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func tar(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), "tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("tar %v: %v\n%s", args, err, out)
	}
}

func TestAnEarlierReleasesFolderIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1", "0.3.0", "0.4.0"} {
		s := site{t: t}
		dir, term := t.TempDir(), devtest.Terminal{T: t}
		tar(t, "-xzf", filepath.Join(releasedDir, release+".tar.gz"), "-C", dir)
		times := func() map[string]time.Time {
			all := s.changeTimes(filepath.Join(dir, "store-0"))
			maps.Copy(all, s.changeTimes(filepath.Join(dir, "worker-0")))
			return all
		}
		before := times()
		stores, _ := filepath.Glob(filepath.Join(dir, "store-*"))
		term.Fails("paddock upgrade offline", fmt.Sprint("dev --port 0 --coordinators 1 --stores ", len(stores), " --dir"), dir)
		term.Fails("paddock upgrade offline", "worker --name worker-0 --peer-listen 127.0.0.1:0 --listen 127.0.0.1:0 --coordinators c=127.0.0.1:0 --stores s=127.0.0.1:0",
			"--secret-file", filepath.Join(dir, "secret"), "--dir", filepath.Join(dir, "worker-0"))
		if !maps.Equal(before, times()) {
			t.Errorf("a node changed its directory of %s", release)
		}
		term.Fails("is no node's directory", "upgrade offline", filepath.Join(dir, "worker-0", "log"))
	}
}
