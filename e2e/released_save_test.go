package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

// Each test of released data first saves its own archives of a new release:
//
//	go test -tags faults,long ./e2e -run EveryRelease -save-release NAME
var newRelease = flag.String("save-release", "", "save this version's data in testdata/released, as that of the release `NAME`")

// saveRelease makes one archive with stores, and one with a bucket.
func saveRelease(t *testing.T) {
	for _, bucket := range []string{"", newBucket(t)} {
		config := savingConfig(t, bucket)
		config.Stores, config.UnusedStores = 6, true
		doubted := commitInDoubt(t, config)
		saveArchive(t, releasedDir, config, func(s site) releasedFacts {
			if bucket == "" {
				s.loseStores()
			}
			return s.fillRelease(doubted)
		})
	}
}

// savingConfig describes a cluster that leaves its commits in the logs. With no bucket, it has stores.
func savingConfig(t *testing.T, bucket string) devcluster.Config {
	return devcluster.Config{Storage: bucket, Dir: t.TempDir(), Coordinators: 1, IdleAfter: time.Hour, WorkerArgs: []string{"--checkpoint-after=1h", "--balance=false"}}
}

// saveArchive has fill use a cluster, and saves its disks after a kill, unless its facts ask for a stop.
func saveArchive(t *testing.T, dir string, config devcluster.Config, fill func(site) releasedFacts) {
	archive := filepath.Join(dir, *newRelease+".tar.gz")
	if config.Storage != "" {
		archive = filepath.Join(dir, *newRelease+bucketSuffix)
	}
	if _, err := os.Stat(archive); err == nil {
		t.Fatal(archive, " exists, and must never change")
	}
	s := startSite(t, config)
	s.ok(os.Mkdir(filepath.Join(s.Dir, backupDir), 0o700))
	facts := fill(s)
	s.awaitStatus(true, "")
	facts.Level = bodyOf[api.Upgrade](s.admin("GET /v1/upgrade", "")).Level
	if facts.Stopped {
		s.ok(s.Stop())
	}
	s.Kill()
	facts.Saved, facts.GroupSize = time.Now(), config.GroupSize
	s.ok(writeJSON(filepath.Join(s.Dir, factsFile), facts))

	// The coordinator's directory and the cached views hold only addresses, and pages/ is a cache.
	args := []string{"-czf", archive, "-C", s.Dir, "--exclude=view", "--exclude=pages", "--owner=0", "--group=0", "--numeric-owner", factsFile, backupDir, "secret", "secret.id"}
	for _, n := range slices.Concat(s.Role("worker"), s.Role("store")) {
		args = append(args, n.Name)
	}
	if config.Storage != "" {
		s.ok(saveBucket(t, config.Storage, filepath.Join(s.Dir, bucketDir)))
		args = append(args, bucketDir)
	}
	s.ok(os.MkdirAll(filepath.Dir(archive), 0o755))
	tar(t, args...)
}

// fillRelease writes something in nearly every stored format. docs/internals/formats.md lists the rest.
func (s site) fillRelease(doubted time.Time) releasedFacts {
	facts := releasedFacts{AdminToken: s.AdminToken, Tenants: map[string]releasedTenant{}, Deleted: "gone", Doubted: doubted, DeletedEarlier: "earlier"}
	tokens := map[string]string{}
	write := func(name string, sql ...string) {
		r := s.keyed(name, tokens[name], fmt.Sprint("key-", len(facts.Receipts)), "", sql...)
		facts.Receipts = append(facts.Receipts, r)
		facts.History = append(facts.History, releasedPoint{name, s.content(tokens[name]), r.TXID})
	}
	writeNothing := func(name string) { // twice, since the second's record comes after the commit that it shows
		for range 2 {
			key, stamp := fmt.Sprint("key-", len(facts.Receipts)), strconv.FormatInt(time.Now().UnixMilli(), 10)
			facts.Receipts = append(facts.Receipts, s.keyed(name, tokens[name], key, stamp, "DELETE FROM t WHERE id < 0", "SELECT random()"))
		}
	}

	putLogBack := s.copyLog(s.Role("worker")[2])
	path := filepath.Join(s.t.TempDir(), "ledger.db")
	s.plainSQLite(path, ledgerSchema+"CREATE INDEX by_v ON t(v);"+fill("t(v)", 1000, "'entry ' || i"), "SELECT 1")
	file, err := os.ReadFile(path)
	s.ok(err)
	s.admin("PUT /v1/templates/ledger", string(file)).is(http.StatusCreated)
	s.importFile("imported", file).is(http.StatusCreated)
	s.importSparse("sparse")
	unmigrated := s.show("imported").TXID
	s.admin("PUT /v1/settings", `{"retention_s": 2592000}`).is(http.StatusOK)
	s.admin("POST /v1/migrations", `{"name": "1-due", "sql": "ALTER TABLE t ADD COLUMN due DEFAULT 30", "has": "none"}`).is(http.StatusCreated)
	for _, name := range []string{"tail", "cold", "untouched", "gone", "keys", facts.DeletedEarlier} {
		tokens[name] = s.create(name, `{"template": "ledger"}`)
	}
	facts.Template = s.content(tokens["gone"])
	facts.DeadTokens = []string{tokens["gone"], tokens["cold"]}
	s.admin("DELETE /v1/tenants/"+facts.DeletedEarlier, "").is(http.StatusNoContent) // in time to get a head of its own
	delete(tokens, facts.DeletedEarlier)
	s.admin("DELETE /v1/tenants/cold/tokens", "").is(http.StatusNoContent)
	s.admin("POST /v1/keys", "").has(`"keys"`)
	for _, name := range []string{"cold", "imported", "sparse", doubtedTenant} {
		tokens[name] = s.token(name, "")
	}
	facts.ReadOnly = s.token("tail", `{"read_only": true}`)
	s.admin("PUT /v1/tenants/cold/limits", `{"database_bytes": 5000000000, "concurrent": true}`).is(http.StatusOK)

	named := func(name string) string {
		return bodyOf[api.Token](s.admin("PUT /v1/tokens/named/"+name, `{"scopes": ["tenants", "sql"]}`).is(http.StatusCreated)).Token
	}
	facts.NamedToken, facts.DeadTokens = named("support"), append(facts.DeadTokens, named("former"))
	s.admin("DELETE /v1/tokens/named/former", "").is(http.StatusNoContent)
	facts.Held = "held"
	s.admin("POST /v1/tenants/imported/fork", fmt.Sprintf(`{"name": "held", "at_txid": %d}`, unmigrated)).is(http.StatusCreated)

	writeNothing("cold")
	for range 3 { // checkpoints, each with a span of the log and a segment of receipts
		for _, name := range []string{"tail", "cold"} {
			write(name, postSQL, "UPDATE t SET due = due + 1 WHERE id % 97 = 0")
			s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		}
	}
	for range 16 { // patches that add up, and segments that merge
		write("cold", postSQL)
		s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
	}
	facts.History = slices.Delete(facts.History, 8, len(facts.History)-2) // each costs the test a fork
	s.terminal().Prints("Snapshot", "backup run", backupDir)
	for _, name := range []string{"imported", "sparse", "held", "gone", doubtedTenant} { // so that none holds the logs' fronts
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	putLogBack()
	if len(s.Role("store")) == 0 { // three copies would make the archive too large
		facts.Receipts = append(facts.Receipts, s.bindReceipts("keys", tokens["keys"])...)
	}

	// In the log only: small changes, one so large that it is uploaded, an error, and a restore.
	write("tail", postSQL)
	write("tail", fill("t(v)", 700, "printf('%04d%.2000c', i, 'x')"))
	write("tail", "DELETE FROM t WHERE id > 1600", "INSERT INTO missing VALUES (1)")
	write("imported", "INSERT INTO t(v) VALUES (NULL), (-9223372036854775808), (0.1), (x''), ('Zoë 💷'), (randomblob(9000))")
	undo := s.show("imported").TXID
	write("imported", "DELETE FROM t", "VACUUM")
	s.admin("POST /v1/tenants/imported/restore", fmt.Sprintf(`{"at_txid": %d}`, undo)).is(http.StatusOK)
	s.admin("POST /v1/tenants/tail/fork", `{"name": "fork"}`).is(http.StatusCreated)
	tokens["fork"] = s.token("fork", "")
	write("fork", postSQL)
	writeNothing("tail")
	write("tail", postSQL)
	s.sql(tokens["gone"], "INSERT INTO t(v) VALUES ('last')").gives("")
	facts.Kept, facts.Audited = s.content(tokens["gone"]), "DELETE /v1/tenants/gone"
	s.admin("DELETE /v1/tenants/gone", "").is(http.StatusNoContent)
	delete(tokens, "gone")

	for name, token := range tokens {
		content := facts.Template
		if name != "untouched" {
			content = s.content(token)
		}
		shown := s.show(name)
		facts.Tenants[name] = releasedTenant{token, content, shown.TXID, shown.Limits}
	}
	s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
	facts.Usage = s.show("cold").Usage
	waitUntil(s.t, "the audit log is stored", func() bool {
		return bytes.Contains(s.admin("GET /v1/audit?tenant=gone", "").body, []byte(facts.Audited))
	})
	s.awaitStatus(true, "")
	named("last") // so that its event is only on a worker's disk
	facts.LastAudited = "named/last"
	return facts
}
