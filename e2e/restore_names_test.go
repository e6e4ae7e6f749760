package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// restoreCluster runs the command, takes its admin token, and returns its complaint, or "".
func (s site) restoreCluster(place string, flags ...string) (complaint string) {
	s.t.Helper()
	if said, ok := s.restoreClusterSays(place, flags...); !ok {
		return said
	}
	return ""
}

func (s site) restoreClusterSays(place string, flags ...string) (said string, ok bool) {
	s.t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(s.t.Context(), devtest.Binary(s.t), append([]string{"backup", "restore-cluster", place}, flags...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), s.restoreTerminal().Env...), &stderr
	out, err := cmd.Output()
	if _, exited := errors.AsType[*exec.ExitError](err); !exited {
		s.must(err)
	}
	s.AdminToken = strings.TrimSpace(string(out))
	return stderr.String(), err == nil
}

// halfRestored returns a cluster that has copied only the first file of each tenant, which has the tenant's secret,
// since the place lacks the last. mend puts those of some tenants back.
func halfRestored(t *testing.T, names ...string) (_ site, place string, mend func(names ...string)) {
	s, place, away := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir(), t.TempDir()
	ids := map[string]string{}
	for _, name := range names {
		token := s.create(name, "")
		s.sql(token, "CREATE TABLE t AS SELECT 7", fmt.Sprintf("CREATE TABLE scans AS SELECT CAST(randomblob(9000) || x'%x' || randomblob(9000) AS BLOB)", secretOf(name))).gives("")
		ids[name] = bodyOf[api.Tenant](s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)).ID
		s.sql(token, "CREATE TABLE later(v)").gives("")
	}
	s.afterDisaster(place)
	lost := map[string]string{}
	for name, id := range ids {
		files, _ := filepath.Glob(filepath.Join(place, "files", "*", id+"-*"))
		lost[name] = files[len(files)-1]
		s.must(os.Rename(lost[name], filepath.Join(away, name)))
	}
	if complaint := s.restoreCluster(place); !strings.Contains(complaint, fmt.Sprint("all but ", len(names))) {
		t.Fatalf("with files missing, the restore said %q", complaint)
	}
	for _, name := range names {
		if !s.storesHold(secretOf(name)) {
			t.Fatalf("no store has the first file of %s", name)
		}
	}
	return s, place, func(names ...string) {
		for _, name := range names {
			s.must(os.Rename(filepath.Join(away, name), lost[name]))
		}
	}
}

// secretOf returns bytes that no compression changes.
func secretOf(name string) string {
	sum := sha256.Sum256([]byte(name))
	return string(sum[:])
}

func TestARestoreNeverBringsBackATenantThatWasPurgedMeanwhile(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, mend := halfRestored(t, "acme", "globex", "initech")
	s.confirmMigrations()
	for _, name := range []string{"acme", "initech"} {
		s.admin("POST /v1/tenants/"+name+"/purge", "").is(http.StatusNoContent)
	}
	successor := s.create("initech", "")
	s.sql(successor, "CREATE TABLE t AS SELECT 8").gives("")
	erased := func() bool { return !s.storesHold(secretOf("acme")) && !s.storesHold(secretOf("initech")) }
	s.soon("the janitor has come", erased)
	mend("acme", "initech")
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(time.Second) { // past its last visit
		if complaint := s.restoreCluster(place); !strings.Contains(complaint, "all but 1 ") {
			t.Fatalf("the restore said %q", complaint)
		}
		s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)
	}
	mend("globex")
	if complaint := s.restoreCluster(place); complaint != "" || !erased() {
		t.Fatalf("the restore said %q, and the purged files are erased: %v", complaint, erased())
	}
	s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)
	s.sql(successor, "SELECT * FROM t").gives("8")
	s.sql(s.token("globex", ""), "SELECT * FROM t").gives("7")
}

func (s site) storesHold(text string) bool {
	for _, store := range s.Role("store") {
		packs, _ := filepath.Glob(filepath.Join(store.Dir, "packs", "*"))
		for _, pack := range packs {
			if data, _ := os.ReadFile(pack); bytes.Contains(data, []byte(text)) {
				return true
			}
		}
	}
	return false
}

func TestARestoreFinishesWithoutANameAndLeavesNoFilesOfIt(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, _ := halfRestored(t, "acme", "globex", "initech")
	s.admin("PUT /v1/tenants/globex", "").refused(api.AlreadyExists)
	if complaint := s.restoreCluster(place, "--without", "initech"); !strings.Contains(complaint, "all but 2") || !strings.Contains(complaint, "restoring acme") {
		t.Fatalf("the restore said %q", complaint)
	}
	s.sql(s.create("initech", ""), "CREATE TABLE t AS SELECT 8").gives("")
	s.awaitStatus(true, "has not finished")
	said, ok := s.restoreClusterSays(place, "--without", "acme", "--without", "globex")
	if !ok || !strings.Contains(said, "Left out: acme, initech.") || !strings.Contains(said, "such as: globex.") {
		t.Fatalf("the restore said %q", said)
	}
	s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)
	s.sql(s.token("initech", ""), "SELECT * FROM t").gives("8")
	s.soon("the status clears", func() bool { return !bytes.Contains(s.admin("GET /v1/status", "").body, []byte("has not finished")) })
	s.soon("the files are erased", func() bool { return !s.storesHold(secretOf("acme")) && !s.storesHold(secretOf("initech")) })
}

func TestAnImportHasItsLimitsFromTheStart(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	file := s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body
	s.importFile("copy?limits="+url.QueryEscape(`{"sql_time_ms": -1}`), file).refused(api.BadRequest)
	s.admin("PUT /v1/tenants/copy?limits={}", "").refused(api.BadRequest)
	creator := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/sign-ups", `{"scopes": ["create"]}`).is(http.StatusCreated)).Token
	s.send(creator, "PUT /v1/tenants/copy?limits={}", string(file)).refused(api.Forbidden)
	created := s.importFile("copy?limits="+url.QueryEscape(`{"sql_time_ms": 4321}`), file).is(http.StatusCreated)
	if limits := bodyOf[api.Tenant](created).Limits; limits != (api.Limits{SQLTimeMS: 4321}) {
		t.Errorf("it has %+v", limits)
	}
}

func TestARestoreThatIsCutOffAfterItsUploadLeavesTheLimits(t *testing.T) {
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	s.admin("PUT /v1/tenants/acme/limits", `{"sql_time_ms": 4321}`).is(http.StatusOK)
	s.restoreTerminal().Prints("", "backup run", place)
	worker, err := url.Parse(s.url())
	s.must(err)
	proxy := httputil.NewSingleHostReverseProxy(worker)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			proxy.ServeHTTP(w, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, "the answer is lost", http.StatusBadRequest)
	}))
	defer relay.Close()
	devtest.Terminal{T: t, Env: []string{"PADDOCK_URL=" + relay.URL, "PADDOCK_TOKEN=" + s.AdminToken}}.Fails("may or may not", "backup restore --as copy", place, "acme")
	if limits := s.show("copy").Limits; limits != (api.Limits{SQLTimeMS: 4321}) {
		t.Errorf("it has %+v", limits)
	}
}

func TestATenantIsNotRestoredWithoutItsTemplate(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.sql(s.create("model", ""), "CREATE TABLE t(v)").gives("")
	file := s.admin("GET /v1/tenants/model/export", "").is(http.StatusOK).body
	s.admin("POST /v1/tenants/model/purge", "").is(http.StatusNoContent)
	s.admin("PUT /v1/templates/ledger", string(file)).is(http.StatusCreated)
	s.create("acme", `{"template": "ledger"}`)
	s.create("globex", "")
	s.afterDisaster(place)
	s.must(os.RemoveAll(filepath.Join(place, "files"))) // only the template has any
	if complaint := s.restoreCluster(place); !strings.Contains(complaint, "restoring acme: it needs .template.ledger") {
		t.Fatalf("the restore said %q", complaint)
	}
	if complaint := s.restoreCluster(place, "--without", ".template.ledger"); complaint != "" {
		t.Fatal(complaint)
	}
	s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)
	s.admin("GET /v1/tenants/globex", "").is(http.StatusOK)
}
