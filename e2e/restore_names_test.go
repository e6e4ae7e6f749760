package e2e

import (
	"bytes"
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

// halfRestored returns a cluster in which no name of the snapshot is restored yet, and what a restore sends for each.
func halfRestored(t *testing.T, names ...string) (_ site, place string, stored map[string]string) {
	s, place, stored := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir(), map[string]string{}
	for _, name := range names {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
		stored[name] = string(s.admin("GET /v1/backup/names/"+name, "").is(http.StatusOK).body)
	}
	s.afterDisaster(place)
	if complaint := s.restoreNoFiles(place); !strings.Contains(complaint, fmt.Sprint("all but ", len(names))) {
		t.Fatalf("with no files, the restore said %q", complaint)
	}
	return s, place, stored
}

// reserve returns the query with which a restore goes on.
func (s site) reserve(name, stored string) string {
	s.t.Helper()
	return fmt.Sprint("?lease=", bodyOf[api.Reservation](s.admin("POST /v1/backup/names/"+name, stored).is(http.StatusOK)).Lease)
}

func TestWhoeverTakesANameFencesItsRestore(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, stored := halfRestored(t, "acme", "globex")
	s.admin("POST /v1/tenants/globex/sleep", "").refused(api.TenantNotFound) // a mere request spoils nothing
	under := s.reserve("acme", stored["acme"])
	if late := s.reserve("acme", stored["acme"]); late != under {
		t.Fatalf("a late copy of the call got %s, and so fenced %s", late, under)
	}
	s.admin("PUT /v1/backup/names/acme/files/1-99", "data").refused(api.BadRequest)
	s.admin("PUT /v1/backup/names/acme/files/1-99"+under, "a file of acme").is(http.StatusNoContent)

	s.admin("POST /v1/tenants/acme/purge", "").refused(api.TenantNotFound) // which calls the janitor
	s.admin("PUT /v1/backup/names/acme/files/1-98"+under, "data").refused(api.AlreadyExists)
	s.admin("PUT /v1/backup/names/acme"+under, stored["acme"]).refused(api.AlreadyExists)
	s.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)
	s.soon("the janitor has come", func() bool { return !s.storesHold("a file of acme") })
	for end := time.Now().Add(40 * time.Second); ; time.Sleep(time.Second) { // past its last visit
		if complaint := s.restoreCluster(place); !strings.Contains(complaint, "all but 1 names") || !strings.Contains(complaint, "acme was purged") {
			t.Fatalf("the restore said %q", complaint)
		}
		if time.Now().After(end) {
			break
		}
	}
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
	s, place, stored := halfRestored(t, "acme", "globex", "initech")
	const secret = "the books of the earlier acme"
	for _, name := range []string{"acme", "initech"} {
		s.admin("PUT /v1/backup/names/"+name+"/files/2-99"+s.reserve(name, stored[name]), secret).is(http.StatusNoContent)
	}
	if !s.storesHold(secret) {
		t.Fatal("no store has the file as it was sent")
	}
	s.create("acme", "")
	s.admin("POST /v1/tenants/initech/purge", "").refused(api.TenantNotFound)
	if complaint := s.restoreCluster(place, "--without", "initech"); !strings.Contains(complaint, "another tenant named acme") {
		t.Fatalf("the restore said %q", complaint)
	}
	s.awaitStatus(true, "has not finished")
	if complaint := s.restoreCluster(place, "--without", "initech", "--without", "acme"); complaint != "" {
		t.Fatal(complaint)
	}
	s.sql(s.token("globex", ""), "SELECT * FROM t").gives("7")
	s.soon("the status clears", func() bool { return !bytes.Contains(s.admin("GET /v1/status", "").body, []byte("has not finished")) })
	s.soon("the files are erased", func() bool { return !s.storesHold(secret) })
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
