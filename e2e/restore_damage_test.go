package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func (s site) filesInPlace(place, id string) []string {
	files, err := filepath.Glob(filepath.Join(place, "files", "*", id+"-*"))
	s.must(err)
	return files
}

func TestATenantThatIsInUseKeepsAllThatItsDamagedFileStillHas(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	token, id := s.create("acme", ""), s.show("acme").ID
	s.sql(token, "CREATE TABLE books AS SELECT 7 AS v", "CREATE TABLE others AS SELECT 9").gives("")
	s.sql(token, fmt.Sprintf("CREATE TABLE scans AS SELECT CAST(randomblob(2000000) || x'%x' || randomblob(2000000) AS BLOB) AS v", secretOf("acme"))).gives("")
	s.afterDisaster(place)
	for _, path := range s.filesInPlace(place, id) {
		data, err := os.ReadFile(path)
		s.must(err)
		s.must(os.WriteFile(path, bytes.ReplaceAll(data, []byte(secretOf("acme")), []byte(secretOf("rot"))), 0o600))
	}
	if complaint := s.restoreCluster(place, "--keep-tokens"); !strings.Contains(complaint, "all but 1") {
		t.Fatalf("the restore said %q", complaint)
	}
	s.sql(token, "INSERT INTO books VALUES (8)").gives("")
	if complaint := s.restoreCluster(place, "--keep-tokens", "--without", "acme"); complaint != "" {
		t.Fatal(complaint)
	}
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.must(s.Stop())
	s.emptyWorkers()
	s.sql(token, "SELECT group_concat(v), (SELECT * FROM others) FROM books").gives("7,8 9")
	if reply := s.sql(token, "SELECT length(hex(v)) FROM scans"); bytes.Contains(reply.body, []byte("8000064")) {
		t.Errorf("the damaged row was served: %s", reply.body)
	}
}

func TestABusyTenantThatIsDamagedStopsNoListing(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, next := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir(), t.TempDir()
	token, id := s.create("acme", ""), s.show("acme").ID
	s.sql(token, "CREATE TABLE t AS SELECT 'stale' AS v").gives("")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.sql(s.create("globex", ""), "CREATE TABLE t AS SELECT 'fine' AS v").gives("")
	follower := s.followInto(place, s.AdminToken, "1/1")
	s.awaitCopied()
	s.sql(token, "UPDATE t SET v = 'latest'").gives("")
	s.awaitCopied()
	follower.Kill()
	s.must(s.StartAfresh(t.Context()))
	files := s.filesInPlace(place, id)
	for _, path := range files {
		s.must(os.Rename(path, path+".away"))
	}
	if complaint := s.restoreCluster(place); !strings.Contains(complaint, "all but 1") {
		t.Fatalf("the restore said %q", complaint)
	}

	s.restoreTerminal().Prints(`(?s)acme[^\n]* unreachable .*globex`, "tenant list") // and not cold, so that nobody reads its old checkpoint
	s.restoreTerminal().Prints("(?s)acme.*globex", "changes --all")
	s.admin("GET /v1/backup/names?of=tenants", "").has(`"acme"`).has(`"globex"`)

	for _, path := range files {
		s.must(os.Rename(path+".away", path))
	}
	s.restoreTerminal().Prints("acme,latest\nglobex,fine", "query --all", "SELECT v FROM t")
	s.restoreTerminal().Prints("", "backup run", next)
	s.restoreTerminal().Prints("sound: 2 tenants", "backup check --pages", next)
}

func TestARestoreFinishesWithoutADamagedPartOfTheIndex(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	names := []string{"acme35", "globex301", "initech"} // each but the last ends a part
	var parts []string
	for i, name := range []string{names[1], names[0], names[2]} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 AS v").gives("")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		if i == 0 {
			s.restoreTerminal().Prints("", "backup run", place)
			parts, _ = filepath.Glob(filepath.Join(place, "index", "*"))
		}
	}
	s.afterDisaster(place)
	part := "index/" + filepath.Base(parts[0])
	s.restoreTerminal().Fails("can be read", "backup restore-cluster", place, "--without", part)
	s.must(os.WriteFile(parts[0], []byte("rot"), 0o600))
	complaint := s.restoreCluster(place)
	if !regexp.MustCompile("(?s)all but 1 .*after " + names[0] + " up to " + names[1] + ".*--without " + part).MatchString(complaint) {
		t.Fatalf("the restore said %q", complaint)
	}
	s.admin("PUT /v1/tenants/"+names[1], "").refused(api.Unavailable)
	if said, ok := s.restoreClusterSays(place, "--without", part); !ok || !strings.Contains(said, "Restored 2 tenants") {
		t.Fatalf("the restore said %q", said)
	}
	s.must(os.RemoveAll(place))
	s.restoreTerminal().Prints(names[0]+",7\n"+names[2]+",7", "query --all", "SELECT v FROM t")
	s.create(names[1], "")
}
