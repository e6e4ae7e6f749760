package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster/devtest"
)

const (
	featuresDir = releasedDir + "/features"
	amountsSQL  = "SELECT group_concat(amount) FROM t"
)

// releasedFeatures is what clients knew of the features that came with 0.4.0.
type releasedFeatures struct {
	Tokens  map[string]string
	Shown   map[string]api.Tenant
	Cursor  string            // of the feed of "acme", at its first commit
	Notices string            // the cursor of the feed of all tenants, before the last commits
	Synced  map[string]string // the digest of what an embedded replica got from each path
	Undo    uint64            // the answer to a restore with a key
}

var (
	savedFix     = api.Fix{Query: onSome("UPDATE t SET amount = amount + 100", "acme", "cold"), Key: "add-100"}
	savedAmounts = map[string]string{"acme": "101,102,3,4", "cold": "101", "people": "10,2", "behind": "10", "branch": "1,2", "undone": "1,3", "dumped": "0.3"}
)

// The archives have groups, branches, a fix, both feeds and a continuous backup, with compressed commits in the logs.
// Those with stores have a group of six, and commit on three disks.
func TestEveryReleaseKeepsItsGroupsFixesAndFeeds(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	if *newRelease != "" {
		config := savingConfig(t, "")
		config.GroupSize, config.CommitDisks = 6, 3
		saveArchive(t, featuresDir, config, site.fillFeatures)
		saveArchive(t, featuresDir, savingConfig(t, newBucket(t)), site.fillFeatures)
	}
	onEachArchive(t, featuresDir, func(s site, facts releasedFacts) {
		q := querySite{s, s.clientOf(s.URLs()...)}
		q.holdsFeatures(facts)
		q.notices(q.c, &client.NoticeOptions{After: facts.Features.Notices, Follow: true}, fmt.Sprint("acme:", s.show("acme").TXID))
		q.changes(q.c.Tenant("acme"), facts.Features.Cursor).
			gives("begin insert:2 commit begin create update:1:101 update:2:102 insert:<nil> commit begin insert:3 commit begin insert:4 commit")
		for path, want := range facts.Features.Synced {
			if s.synced(facts.Features.Tokens["acme"], path) != want {
				s.t.Errorf("a replica gets other pages from %s", path)
			}
		}
		if facts.Features.Shown["cold"].LonePragmas != nil { // as releases up to 0.5.0 left them
			s.terminal().Prints(`Lone PRAGMA +foreign_keys=OFF`, "tenant show cold")
			s.terminal().Prints("", "shell cold", "PRAGMA /* for all clients */ foreign_keys=ON")
		}
		if left := s.show("cold").LonePragmas; left != nil {
			s.t.Errorf("the operator can't clear the saved note %q", left)
		}
		s.awaitExpiry("brief")
		s.terminal().Prints("is sound", "backup check --pages", backupDir)
		if facts.GroupSize == 0 {
			return
		}
		s.admin("GET /v1/settings", "").has(`"commit_disks":3`)

		s.ok(s.StartAfresh(s.t.Context()))
		s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster --keep-tokens", filepath.Join(s.Dir, backupDir))
		s.confirmMigrations()
		querySite{s, s.clientOf(s.URLs()...)}.holdsFeatures(facts)
	})
}

func (s querySite) holdsFeatures(facts releasedFacts) {
	s.t.Helper()
	saved := facts.Features
	for _, r := range facts.Receipts {
		s.sendKeyed(saved.Tokens[r.Tenant], r).has(r.Answer)
	}
	if got := s.restoreOnce(); got != saved.Undo {
		s.t.Errorf("the restore can be undone at txid %d, and at first at %d", got, saved.Undo)
	}
	s.fixed(savedFix, "acme changed 2 already; cold changed 1 already")
	// Releases up to 0.5.0 guessed that this cold tenant lacks its group's first migration. Later ones ask.
	if facts.Level < 4 {
		s.sql(saved.Tokens["behind"], amountsSQL).gives("1")
		s.sql(saved.Tokens["behind"], "DELETE FROM t").refused(api.Conflict)
		s.terminal().With("UPDATE t SET amount = amount * 10").Prints("", "migrate add - --name times-ten --group directory --has none")
	}
	for name, want := range saved.Shown {
		s.sql(saved.Tokens[name], amountsSQL).gives(savedAmounts[name])
		s.sql(saved.Tokens[name], "PRAGMA integrity_check").gives("ok")
		got := s.show(name)
		if got.ID != want.ID || got.Kind != want.Kind || got.Limits != want.Limits || !slices.Equal(got.LonePragmas, want.LonePragmas) {
			s.t.Errorf("got %+v, want %+v", got, want)
		}
	}
	s.admin("GET /v1/groups/directory", "").has(`"migrations":1`).has(`"sql_time_ms":43210`)
	s.admin("GET /v1/settings", "").has(`"concurrent":true`)
}

func (s site) fillFeatures() releasedFacts {
	saved := &releasedFeatures{Tokens: map[string]string{}, Shown: map[string]api.Tenant{}, Synced: map[string]string{}}
	facts, q := releasedFacts{AdminToken: s.AdminToken, Features: saved}, querySite{s, s.clientOf(s.URLs()...)}
	post := func(name string, amount int) { // whose note is worth compressing
		sql := fmt.Sprintf("INSERT INTO t VALUES (%d, replace(hex(zeroblob(200)), '0', 'rent ')) RETURNING random()", amount)
		facts.Receipts = append(facts.Receipts, s.keyed(name, s.token(name, ""), fmt.Sprint("key-", amount), "", sql))
	}
	s.admin("PUT /v1/settings", `{"concurrent": true}`).is(http.StatusOK)
	s.terminal().Prints("", "group create directory")
	s.admin("PUT /v1/groups/directory/limits", `{"sql_time_ms": 43210}`).is(http.StatusOK)
	for name, group := range map[string]string{"acme": "default", "cold": "default", "undone": "default", "people": "directory", "behind": "directory"} {
		s.create(name, fmt.Sprintf(`{"group": %q}`, group))
		q.script(name, "CREATE TABLE t(amount, note); INSERT INTO t VALUES (1, '')")
	}
	follower := s.followInto(filepath.Join(s.Dir, backupDir), s.AdminToken, "1/1")
	s.awaitCopied() // so the rest comes after its snapshot

	const dump = "BEGIN; CREATE TABLE t(amount, note); INSERT INTO t VALUES (0.30000000000000004, ''); COMMIT;"
	s.send(s.AdminToken, "PUT /v1/tenants/dumped?float_digits=15", dump, "Content-Type", "application/sql").is(http.StatusCreated)
	s.admin("POST /v1/tenants/people/fork", `{"name": "branch", "branch": true, "expires_in_s": 2592000}`).is(http.StatusCreated)
	s.admin("POST /v1/tenants/people/fork", `{"name": "brief", "branch": true, "expires_in_s": 1800}`).is(http.StatusCreated)
	saved.Cursor = s.lastCursor("/db/acme/changes")
	post("acme", 2)
	q.fixed(savedFix, "acme changed 2; cold changed 1")
	s.admin("PUT /v1/tenants/cold/limits", `{"concurrent": false}`).is(http.StatusOK)
	q.putToSleep("acme", "cold", "behind")
	s.admin("POST /v1/migrations?group=directory", `{"has": "none", "name": "times-ten", "sql": "UPDATE t SET amount = amount * 10"}`).is(http.StatusCreated)
	notices := client.NoticeOptions{Follow: true}
	q.notices(q.c, &notices, fmt.Sprint("acme:", s.show("acme").TXID))
	saved.Notices = notices.After

	// These stay in the logs.
	post("acme", 3)
	post("acme", 4)
	for _, name := range []string{"people", "branch", "undone"} {
		post(name, 2)
	}
	saved.Undo = s.restoreOnce()
	post("undone", 3)
	for name := range savedAmounts {
		saved.Tokens[name], saved.Shown[name] = s.token(name, withChanges), s.show(name)
	}
	generation := bodyOf[map[string]uint64](s.admin("GET /db/acme/info", ""))["current_generation"]
	for _, path := range []string{fmt.Sprint("/export/", generation), fmt.Sprintf("/sync/%d/1/129", generation)} {
		saved.Synced[path] = s.synced(saved.Tokens["acme"], path)
	}
	s.awaitCopied()
	follower.Kill()
	return facts
}

// restoreOnce takes "undone" back to its first commit, with a key, and returns the txid that undoes that.
func (s site) restoreOnce() uint64 {
	reply := s.send(s.AdminToken, "POST /v1/tenants/undone/restore", `{"at_txid": 1}`, api.HeaderKey, "undo").is(http.StatusOK)
	return bodyOf[api.Tenant](reply.has("undo_txid")).UndoTXID
}

func (s site) synced(token, path string) string {
	s.decide(api.Allow, "libsql")
	pages := s.send(token, "GET "+path, "").is(http.StatusOK).body
	if bodyOf[api.Upgrade](s.admin("GET /v1/upgrade", "")).Level >= 5 { // from which each header has a replica's mark, where the tenant has none
		const markAt, mark = 48 - len("SQLite format 3\x00"), "\xff\xff\xf7\xed"
		for _, header := range bytes.Split(pages, []byte("SQLite format 3\x00"))[1:] {
			if string(header[markAt:][:len(mark)]) != mark {
				s.t.Errorf("a header from %s has no replica's mark", path)
			}
			clear(header[markAt:][:len(mark)])
		}
	}
	return fmt.Sprintf("%x", sha256.Sum256(pages))
}

// lastCursor returns the cursor with which a feed's answer ends.
func (s site) lastCursor(path string) string {
	lines := bytes.TrimSpace(s.admin("GET "+path, "").is(http.StatusOK).body)
	var position api.Change
	s.ok(json.Unmarshal(lines[bytes.LastIndexByte(lines, '\n')+1:], &position))
	return position.Cursor
}
