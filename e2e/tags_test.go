package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/pages/pagefile"
)

const sumOfLines = "SELECT sum(cents) FROM lines"

// startBooks has the group books, whose one migration makes the table of lines.
func startBooks(t *testing.T) (site, devtest.Terminal) {
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.admin("PUT /v1/groups/books", "").is(http.StatusOK)
	s.migrateBooks("lines", "CREATE TABLE lines(cents, scan)")
	return s, s.terminal()
}

func (s site) migrateBooks(name, sql string) {
	s.t.Helper()
	s.admin("POST /v1/migrations?group=books", `{"name": "`+name+`", "sql": "`+sql+`"}`).is(http.StatusCreated)
}

// book adds a line to a tenant of books, which it creates if need be.
func (s site) book(name, cents string) {
	s.t.Helper()
	if s.admin("GET /v1/tenants/"+name, "").status == http.StatusNotFound {
		s.create(name, `{"group": "books"}`)
	}
	s.sqlAt(s.AdminToken, name, "INSERT INTO lines VALUES ("+cents+", randomblob(30000))").gives("")
}

func (s site) awaitSealed(tenant, name string) (tag api.Tag) {
	s.t.Helper()
	s.soon(tenant+"@"+name+" is sealed", func() bool {
		tag = bodyOf[api.Tag](s.admin("GET /v1/tenants/"+tenant+"/tags/"+name, "").is(http.StatusOK))
		return tag.State == api.TagSealed
	})
	return tag
}

// awaitExpired puts a tenant to sleep, and waits until the files of all its history are gone, and not only its time is.
func (s site) awaitExpired(tenant string) {
	s.t.Helper()
	s.admin("POST /v1/tenants/"+tenant+"/sleep", "").is(http.StatusOK)
	s.soon("the history of "+tenant+" has expired", func() bool {
		head := lease.ReadHead(wire.NewReader(bodyOf[api.Stored](s.admin("GET /v1/backup/names/"+tenant, "").is(http.StatusOK)).Head))
		m, err := pagefile.ParseManifest(head.Manifest)
		s.must(err)
		return m.Oldest == m.Latest && (head.SweepAt == 0 || head.SweepAt > time.Now().Unix()+60)
	})
}

func (s site) awaitGone(tenant, txid string) {
	s.t.Helper()
	s.awaitExpired(tenant)
	s.sqlAt(s.AdminToken, tenant+"@txid-"+txid, sumOfLines).refused(api.OutOfRange)
}

// awaitOnlyTags waits until the deleted tenant that has a tag has nothing else.
func (s site) awaitOnlyTags(tenant, tag string) {
	s.t.Helper()
	path := "GET /v1/backup/names/" + tenant + "/deleted/" + s.awaitSealed(tenant, tag).TenantID + "?kept=true"
	s.soon("only tags are left of "+tenant, func() bool { return bodyOf[api.Stored](s.admin(path, "").is(http.StatusOK)).OnlyTags })
}

func TestAGroupsTagKeepsEachTenantAsItWas(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	for name, cents := range map[string]string{"acme": "999", "cold": "20", "gone": "3", "early": "70000"} {
		s.book(name, cents)
	}
	s.create("outside", "")
	cli.Prints("Created", "tenant fork acme pr-1 --branch")
	cli.Prints("Deleted", "tenant delete early")
	cold := s.admin("POST /v1/tenants/cold/sleep", "").is(http.StatusOK)
	time.Sleep(time.Second) // a migration's date has only seconds
	december := s.clusterNow()
	s.book("acme", "1")
	s.book("late", "50000")
	cli.Prints("Deleted", "tenant delete gone")
	s.book("gone", "400000")

	cli.Fails("outside the group's history", "tag create old --group books --at-time 8d")
	cli.Fails("yet to come", "tag create next --group books --at-time 2999-01-01T00:00:00Z")
	cli.Fails("reads as a txid", "tag create 2026 --group books")
	cli.Prints("until "+time.Now().AddDate(10, 0, 0).UTC().Format("2006"), "tag create 2026-12 --group books --keep 10y --at-time "+december.Format(time.RFC3339Nano))
	cli.Fails("never changes", "tag create 2026-12 --group books")
	cli.Fails("never changes", "tag create 2026-12 --tenant acme")
	s.migrateBooks("to_cents", "UPDATE lines SET cents = cents * 100")
	s.sqlAt(s.AdminToken, "acme", sumOfLines).gives("100000")
	check := func() {
		t.Helper()
		for name, want := range map[string]string{"acme": "999", "cold": "20", "gone": "3"} {
			s.sqlAt(s.AdminToken, name+"@2026-12", sumOfLines).gives(want)
		}
		for _, name := range []string{"late", "outside", "pr-1"} {
			s.sqlAt(s.AdminToken, name+"@2026-12", sumOfLines).refused(api.OutOfRange)
		}
		cli.Prints(`^tenant,n\r?\nacme,999\r?\ncold,20\r?\ngone,3\r?\n$`, "query --all --at 2026-12", "SELECT sum(cents) AS n FROM lines")
	}
	check()
	s.sqlAt(s.token("gone", `{"past": true}`), "gone@2026-12", sumOfLines).refused(api.OutOfRange) // that was another customer
	cli.Fails("no chosen group has a tag", "query --group default --at 2026-12", sumOfLines)

	// All history between goes, and so does the deleted tenant's content.
	cli.Prints("its own retention", "retention 1s --group books --yes")
	cli.Prints("168h", "retention")
	proof := s.awaitSealed("acme", "2026-12")
	s.awaitGone("acme", "1")
	s.awaitOnlyTags("gone", "2026-12")
	cli.Prints(`gone .* only its tags`, "tenant deleted")
	check()
	s.sqlAt(s.AdminToken, "acme@txid-1", sumOfLines).has("Its tags are 2026-12")
	if s.awaitSealed("cold", "2026-12"); s.show("cold").TXID != bodyOf[api.Tenant](cold).TXID || s.show("cold").State != api.TenantCold {
		t.Errorf("the cold tenant was woken: %+v", s.show("cold"))
	}
	cli.Prints(`(?s)CONTENT +TAGS +HISTORY`, "tenant usage acme")
	cli.Prints(`2026-12 .* group books, deleted tenant +sealed`, "tag list --tenant gone")

	// An auditor needs only the export, the proof and the key.
	key, file, proofFile := cli.Prints("", "tag key"), filepath.Join(s.Dir, "december.db"), filepath.Join(s.Dir, "proof.json")
	offline := devtest.Terminal{T: t, Dir: t.TempDir()}
	writeProof := func(tag api.Tag) {
		text, err := json.Marshal(tag)
		s.must(err)
		s.must(os.WriteFile(proofFile, append([]byte("\ufeff"), text...), 0o600))
	}
	cli.Prints("Wrote", "tenant export acme@2026-12", file)
	writeProof(proof)
	offline.Prints("is acme@2026-12", "tag verify --key "+key, file, proofFile)
	offline.Fails("wasn't signed with that key", "tag verify --key "+strings.Repeat("A", 43)+"=", file, proofFile)
	s.plainSQLite(file, "UPDATE lines SET cents = 998", "SELECT 1")
	offline.Fails("is not acme@2026-12", "tag verify --key "+key, file, proofFile)
	proof.Name = "2026-11"
	writeProof(proof)
	offline.Fails("has been changed", "tag verify --key "+key, file, proofFile)

	// Copies from before the migration are held, as those of any past are.
	cli.Prints("before a migration", "tenant fork acme@2026-12 december")
	cli.Prints("Created returned", "tenant undelete gone@2026-12 --as returned")
	cli.Fails("no such deleted tenant", "tenant undelete gone --as never")
	cli.Prints("Restored acme", "tenant restore acme@2026-12")
	for name, want := range map[string]string{"december": "999", "returned": "3", "acme": "999"} {
		s.sqlAt(s.AdminToken, name, sumOfLines).gives(want)
	}
	check()

	// One tag never adds dollars to cents.
	cli.Prints("Tagged the group books", "tag create mixed --group books")
	cli.Fails("WRONG_SCHEMA.*to_cents", "query --group books --at mixed", sumOfLines)
	cli.Prints(`cold,20`, "query --group books --at mixed --any-schema", sumOfLines)
	cli.Prints("Deleted the tag", "tag delete mixed --group books")
	s.sqlAt(s.AdminToken, "cold@mixed", sumOfLines).refused(api.OutOfRange)

	cli.Fails("can't be shortened", "tag keep 2026-12 1y --group books")
	cli.Prints("Will keep", "tag keep 2026-12 11y --group books")
	cli.Fails("KEPT", "tag delete 2026-12 --group books")
	cli.Fails("give --group books", "tag delete 2026-12 --tenant acme --purge")
	cli.Fails("add --tags 2026-12", "tenant delete gone --purge")
	check()
	s.sqlAt(s.AdminToken, "gone", "SELECT count(*) FROM lines").gives("1")
	cli.Prints("Purged", "tenant delete gone --purge --tags 2026-12")
	s.sqlAt(s.AdminToken, "gone@2026-12", sumOfLines).refused(api.TenantNotFound)
	cli.Prints("Deleted the tag", "tag delete 2026-12 --group books --purge")
	s.soon("the tag's files are gone", func() bool {
		usage := s.admin("GET /v1/tenants/cold/storage", "")
		return usage.status == http.StatusOK && bodyOf[api.StorageUsage](usage).TagBytes == 0
	})
	s.soon("the audit log has it all", func() bool {
		log := cli.Prints("", "audit --json")
		for _, action := range []string{"PUT /v1/groups/books/tags/2026-12", "SEAL TAG", "END TAG", "tags/2026-12/purge", "/v1/groups/books/retention"} {
			if !strings.Contains(log, action) {
				return false
			}
		}
		return true
	})
}

func TestATenantsOwnTags(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	s.book("acme", "1")
	first := s.sqlAt(s.AdminToken, "acme", sumOfLines).header.Get(api.HeaderTXID)
	s.book("acme", "20")
	cli.Prints("until it is deleted", "tag create audit --tenant acme")
	cli.Prints("Tagged acme", "tag create opening --tenant acme --keep 1y --at-txid "+first)
	cli.Prints("Tagged acme", "tag create brief --tenant acme --keep 1s")
	cli.Prints("Tagged the group", "tag create briefer --group books --keep 1s")
	cli.Fails("OUT_OF_RANGE", "tag create never --tenant acme --at-txid 99")
	own := s.awaitSealed("acme", "audit").UniqueName
	cli.Prints("Tagged the group", "tag create audit --group books")
	s.book("acme", "300")
	s.Kill()
	s.must(s.Restart(t.Context()))
	cli.Fails("ambiguous.*"+own, "shell acme@audit", sumOfLines)
	cli.Prints(`^21\n$`, "shell acme@"+own, sumOfLines)
	cli.Prints(`^1\n$`, "shell acme@opening", sumOfLines)
	cli.Prints(`(?s)State +sealed.*SHA-256`, "tag show acme@opening")
	cli.Prints("Deleted the tag", "tag delete audit --group books")
	s.soon("the brief tags have ended", func() bool {
		return len(bodyOf[api.TagList](s.admin("GET /v1/tenants/acme/tags", "").is(http.StatusOK)).Tags) == 2
	})

	cli.Fails("KEPT", "tag delete opening --tenant acme")
	cli.Fails("can't be shortened", "tag keep opening 1d --tenant acme")
	deleter := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/deleter", `{"scopes": ["delete"]}`)).Token
	s.send(deleter, "POST /v1/tenants/acme/tags/opening/purge", "").refused(api.Forbidden)

	// After the retention, a deleted tenant has only the tags that are still to be kept.
	cli.Prints("Deleted", "tenant delete acme")
	s.book("acme", "4000")
	cli.Fails("never changes", "tag create opening --tenant acme")
	cli.Prints(`^21\n$`, "shell acme@audit", sumOfLines)
	cli.Prints("", "retention 1s --yes")
	s.soon("the tag that nothing keeps is gone", func() bool { return s.sqlAt(s.AdminToken, "acme@audit", sumOfLines).status != http.StatusOK })
	cli.Prints("", "retention 1h")
	cli.Fails("no such deleted tenant", "tenant undelete acme --as empty")
	cli.Fails("outside the group's history", "tag create before --group books --at-time 30m")
	cli.Prints("Will keep", "tag keep opening 2y --tenant acme")
	cli.Prints(`^1\n$`, "shell acme@opening", sumOfLines)
	cli.Prints("Deleted the tag", "tag delete opening --tenant acme --purge")
	s.soon("the deleted tenant is gone", func() bool { return len(bodyOf[api.DeletedList](s.admin("GET /v1/deleted", "")).Tenants) == 0 })
	cli.Prints(`^4000\n$`, "shell acme", sumOfLines)
}

func TestALegalHoldKeepsEverythingUntilItIsLifted(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	place := t.TempDir()
	for _, name := range []string{"acme", "free", "left"} {
		s.book(name, "1")
		s.book(name, "20")
	}
	cli.Prints("", "backup run", place)
	cli.Prints("Deleted", "tenant delete left")
	cli.Prints("Tagged", "tag create audit --tenant acme")
	cli.Prints("Tagged", "tag create all --group books")
	s.awaitSealed("acme", "all")
	cli.Fails("TENANT_NOT_FOUND", "tenant legal-hold nobody --reason typo")
	s.admin("PUT /v1/tenants/acme/legal-hold", "").refused(api.BadRequest)
	for _, name := range []string{"acme", "left"} {
		cli.Prints("under a legal hold", "tenant legal-hold "+name+" --reason", "Case 1041")
	}
	cli.Prints("Created", "tenant fork free pr-1 --branch --expires-in 1h")
	cli.Prints("under a legal hold", "tenant legal-hold pr-1 --reason branch")
	cli.Prints(`(?s)acme .*Case 1041.*left .*pr-1`, "tenant legal-hold")
	cli.Prints("Legal hold .*Case 1041", "tenant show acme")
	operator := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/operator", `{"scopes": ["delete", "data", "tenants"]}`)).Token
	s.send(operator, "DELETE /v1/tenants/acme/legal-hold", "").refused(api.Forbidden)

	for _, line := range []string{"tenant delete acme", "tenant delete acme --purge", "tenant delete left --purge", "tenant delete pr-1", "tag delete audit --tenant acme --purge"} {
		cli.Fails("KEPT: .* legal hold", line)
	}
	cli.Prints("Deleted the tag", "tag delete all --group books")
	cli.Prints("", "retention 1s --yes")
	s.book("acme", "300")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.awaitGone("free", "2")
	for name, want := range map[string]string{"acme@txid-2": "1", "acme@all": "21", "acme@audit": "21"} {
		s.sqlAt(s.AdminToken, name, sumOfLines).gives(want)
	}
	cli.Prints("Created", "tenant undelete left --as evidence")
	cli.Prints("", "backup run", place)
	cli.Prints("", "backup run", place)
	cli.Fails("1 snapshots were not pruned.* legal hold|2 snapshots were not pruned.* legal hold", "backup prune --keep-days 0", place)

	for _, name := range []string{"acme", "left", "pr-1"} {
		cli.Prints("Lifted", "tenant legal-hold --lift "+name)
	}
	cli.Fails("no legal hold", "tenant legal-hold --lift acme")
	s.awaitGone("acme", "2")
	s.sqlAt(s.AdminToken, "acme@all", sumOfLines).refused(api.OutOfRange)
	s.soon("the deleted tenant is gone", func() bool { return len(bodyOf[api.DeletedList](s.admin("GET /v1/deleted", "")).Tenants) == 0 })
	cli.Prints("", "backup run", place)
	cli.Prints("Deleted [1-9]", "backup prune --keep-days 0", place)
	cli.Prints("Purged", "tenant delete acme --purge")
	s.admin("GET /v1/audit?tenant=acme", "").has("Case 1041").has("DELETE /v1/tenants/acme/legal-hold")
}

func TestTagsTravelInBackups(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, following := range []bool{false, true} {
		t.Run(map[bool]string{false: "runs", true: "a follower"}[following], func(t *testing.T) {
			t.Parallel()
			s, cli := startBooks(t)
			place, file := t.TempDir(), filepath.Join(t.TempDir(), "copy.db")
			if following {
				s.followInto(place, s.AdminToken, "1/1")
			}
			s.book("acme", "999")
			s.book("gone", "3")
			cli.Prints("Tagged", "tag create 2026-12 --group books --keep 10y")
			s.book("acme", "1")
			cli.Prints("Tagged", "tag create audit --tenant acme --keep 1y")
			s.book("acme", "20000")
			cli.Prints("Deleted", "tenant delete gone")
			exports := func(want map[string]string) {
				t.Helper()
				cli.Prints("", "backup run", place)
				if following { // whose newest state is then no longer that snapshot
					s.book("other", "1")
					s.awaitCopied()
				}
				cli.Prints("", "backup prune --keep-days 0", place)
				cli.Prints("sound", "backup check --pages", place)
				for name, sum := range want {
					if cli.Prints("Wrote", "backup export --force", place, name, file); s.plainSQLite(file, "", sumOfLines) != sum {
						t.Errorf("the backup has other rows for %s", name)
					}
				}
			}
			want := map[string]string{"acme@2026-12": "999", "acme@audit": "1000", "gone@2026-12": "3"}
			exports(want)
			cli.Prints("", "retention 1s --yes")
			s.awaitGone("acme", "2")
			s.awaitOnlyTags("gone", "2026-12")
			exports(want)
			cli.Prints(`2026-12 .*deleted tenant +sealed`, "backup tags", place, "gone")
			cli.Prints("Created returned", "backup restore --as returned", place, "gone@2026-12")
			s.sqlAt(s.AdminToken, "returned", sumOfLines).gives("3")

			cli.Prints("Tagged", "tag create last --group books")
			cli.Prints("", "tenant legal-hold acme --reason moved")
			cli.Prints("", "backup run", place)
			key, proof := cli.Prints("", "tag key"), s.awaitSealed("acme", "2026-12")
			s.Kill()
			s.must(s.StartAfresh(t.Context()))
			s.AdminToken = s.terminal().Prints("^paddock-admin-", "backup restore-cluster", place)
			cli = s.terminal()
			for name, sum := range map[string]string{"acme@2026-12": "999", "acme@audit": "1000", "acme@last": "21000", "returned@last": "3"} {
				s.sqlAt(s.AdminToken, name, sumOfLines).gives(sum)
			}
			if now := s.awaitSealed("acme", "2026-12"); cli.Prints("", "tag key") != key || now.Proof.SHA256 != proof.Proof.SHA256 {
				t.Errorf("the proof was %+v, and is %+v", proof.Proof, now.Proof)
			}
			s.awaitSealed("returned", "last")
			cli.Fails("legal hold", "tenant delete acme")
			cli.Prints("Wrote", "backup export --force", place, "gone@2026-12", file)
		})
	}
}
