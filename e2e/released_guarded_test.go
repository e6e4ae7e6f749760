package e2e

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/store/disk"
)

const (
	guardedDir = releasedDir + "/guarded"
	// An archive has the URL of its master key, so that must be the same in any checkout.
	savedMaster = "file:///proc/self/cwd/" + guardedDir + "/master"
	keysDir     = "keys"
	dataDir     = "data"
)

// releasedGuarded is what clients and auditors knew of the features that came with 0.6.0.
type releasedGuarded struct {
	Limited, Revoked string // tokens of "acme"
	Tags             map[string]api.Tag
	TagKey           string
}

// savedSums are the sums of the lines by each name, when the cluster was killed.
var savedSums = map[string]string{
	"acme": "321", "acme@audit": "1", "acme@month": "21", "copy": "21", "converted": "21", "converted@month": "21", "converted@txid-2": "1",
	"plain": "321", "plain@audit": "1", "held": "1",
}

// The archives have encrypted tenants, tags, a legal hold, rights and authors, and a backup of only what had changed, with its keys.
// Those with stores have two groups of unequal weights, and their logs of changes. Those with a bucket have its lists of leases.
func TestEveryReleaseKeepsItsKeysTagsAndRights(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	if *newRelease != "" {
		config := savingConfig(t, "")
		config.Stores = 6
		saveArchive(t, guardedDir, config, site.fillGuarded)
		saveArchive(t, guardedDir, savingConfig(t, newBucket(t)), site.fillGuarded)
	}
	archives, _ := filepath.Glob(guardedDir + "/*[0-9].tar.gz")
	for _, archive := range archives {
		storesKeepTheirLogs(t, archive)
	}
	onEachArchive(t, guardedDir, func(s site, facts releasedFacts) {
		saved, place, keys := facts.Guarded, filepath.Join(s.Dir, backupDir, dataDir), filepath.Join(s.Dir, backupDir, keysDir)
		cli := s.withMaster()
		cli.Prints("is sound: 5 tenants", "backup check --pages", place, "--keys", keys)
		backupHas := func(sums map[string]string) {
			for name, sum := range sums {
				file := filepath.Join(s.t.TempDir(), "export.db")
				cli.Prints("", "backup export", place, name, file, "--keys", keys)
				if got := s.plainSQLite(file, "", sumOfLines); got != sum {
					s.t.Errorf("the backup has %s of %s, want %s", got, name, sum)
				}
			}
		}
		backupHas(map[string]string{"acme": "21", "acme@audit": "1", "gone@month": "1", "plain": "21"})

		// A bucket's lists tell this run what has changed since the last. Stores forget that when they all restart.
		s.awaitStatus(true, "")
		if s.runBackup(place, "--keys", keys).LastFull.IsZero() && len(s.Role("store")) == 0 {
			s.t.Error("the next backup was a full pass")
		}
		backupHas(map[string]string{"acme": "321", "plain": "321"})
		s.holdsGuarded(facts)
		s.sqlAt(s.AdminToken, "gone@month", sumOfLines).gives("1")
		s.admin("POST /v1/tenants/gone/undelete", "").is(http.StatusCreated)
		s.sqlAt(s.AdminToken, "gone", sumOfLines).gives("1")
		cli.Prints(regexp.QuoteMeta(saved.TagKey), "tag key")
		if len(s.Role("store")) == 0 {
			return
		}
		s.admin("GET /v1/store-groups", "").has(`"weight":300`)

		s.ok(s.StartAfresh(s.t.Context()))
		s.AdminToken = s.withMaster().Prints("^paddock-admin-", "backup restore-cluster --keep-tokens", place, "--keys", keys)
		s.confirmMigrations()
		s.holdsGuarded(facts)
	})
}

// storesKeepTheirLogs reads the directories itself, since a store that can't use its peer's log quietly makes a full pass.
func storesKeepTheirLogs(t *testing.T, archive string) {
	const group = "store-0,store-1,store-2"
	dir := t.TempDir()
	tar(t, "-xzf", archive, "-C", dir)
	open := func(name string) *disk.Disk {
		d, err := disk.Open(filepath.Join(dir, name), fmt.Sprintf("store %s (group %s; first group %[2]s)", name, group), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = d.Close() })
		return d
	}
	var cursor disk.Position
	if !open("store-0").Note(disk.CursorNote("store-1"), &cursor) {
		t.Fatalf("in %s, store-0 has no cursor", archive)
	}
	peer := open("store-1")
	entries := slices.Collect(peer.Entries(cursor))
	hasValue := func(e disk.Entry) bool { _, ok := peer.Value(e); return ok }
	if end, _ := peer.LogEnd(); !slices.ContainsFunc(entries, hasValue) || entries[len(entries)-1].Position != end {
		t.Errorf("in %s, the log of store-1 has %v from %v, and ends at %v", archive, entries, cursor, end)
	}
}

// withMaster returns a terminal in the folder from which savedMaster can be read.
func (s site) withMaster() devtest.Terminal {
	cli := s.terminal()
	cli.Dir = ""
	return cli
}

func (s site) holdsGuarded(facts releasedFacts) {
	s.t.Helper()
	saved, cli := facts.Guarded, s.terminal()
	for _, r := range facts.Receipts {
		s.sendKeyed(saved.Limited, r).has(r.Answer)
	}
	for name, sum := range savedSums {
		s.sqlAt(s.AdminToken, name, sumOfLines).gives(sum)
		s.sqlAt(s.AdminToken, name, "PRAGMA integrity_check").gives("ok")
	}
	for name, want := range map[string]api.Encryption{"acme": api.Encrypted, "copy": api.Encrypted, "converted": api.PlainHistory, "plain": ""} {
		if got := s.show(name).Encryption; got != want {
			s.t.Errorf("the encryption of %s is %q, want %q", name, got, want)
		}
	}
	s.sqlAt(s.AdminToken, "shredded", "SELECT 1").refused(api.TenantNotFound)
	s.admin("POST /v1/tenants/shredded/undelete", "").refused(api.TenantNotFound)

	for name, tag := range saved.Tags {
		export := s.admin("GET /v1/tenants/"+name+"/export", "").is(http.StatusOK).body
		if digest := fmt.Sprintf("%x", sha256.Sum256(export)); digest != tag.Proof.SHA256 {
			s.t.Errorf("the export of %s has the digest %s, and had %s", name, digest, tag.Proof.SHA256)
		}
		file := filepath.Join(s.t.TempDir(), "tag.db")
		s.ok(os.WriteFile(file, export, 0o600))
		s.ok(writeJSON(file+".json", s.awaitSealed(tag.Tenant, tag.Name)))
		cli.Prints("", "tag verify", file, file+".json", "--key", saved.TagKey)
	}
	s.admin("GET /v1/groups/books/retention", "").has(`"retention_s":5184000`)
	s.admin("DELETE /v1/tenants/held", "").refused(api.Kept)

	s.sql(saved.Limited, sumOfLines).has("lacks the right read on the table lines")
	s.sql(saved.Revoked, "SELECT 1").refused(api.Unauthorized).has("ann")
	cli.Prints(`"subject":"app".*"user":"cy"`, "changes acme --after 0")
	s.sqlAt(s.AdminToken, "plain", `SELECT "quoted"`).gives("quoted")
}

func (s site) fillGuarded() releasedFacts {
	saved := &releasedGuarded{Tags: map[string]api.Tag{}}
	facts, cli := releasedFacts{AdminToken: s.AdminToken, Guarded: saved}, s.terminal()
	place, keys := filepath.Join(s.Dir, backupDir, dataDir), filepath.Join(s.Dir, backupDir, keysDir)
	book := func(cents string, names ...string) {
		for _, name := range names {
			s.sqlAt(s.AdminToken, name, "INSERT INTO lines VALUES ("+cents+", zeroblob(9000))").gives("")
		}
	}
	post := func(cents string) {
		facts.Receipts = append(facts.Receipts, s.keyed("acme", saved.Limited, "key-"+cents, "", "INSERT INTO lines VALUES ("+cents+", randomblob(99))"))
	}
	sleep := func(names ...string) {
		for _, name := range names {
			s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		}
	}
	if len(s.Role("store")) > 0 {
		cli.Prints("", "store-group weight store-3 300")
		s.awaitStatus(true, "All is well")
		s.ok(s.Node("store-0").Stop()) // so that it takes a cursor in its peers' logs
		s.start(s.Node("store-0"))
		s.awaitStatus(true, "All is well")
	}
	for _, group := range []string{"books", "open"} {
		cli.Prints("", "group create", group)
		cli.With("CREATE TABLE lines(cents, scan)").Prints("", "migrate add - --name lines --group", group)
	}
	s.send(s.AdminToken, "PUT /v1/groups/books/retention", `{"retention_s": 5184000}`, api.HeaderDeadline, fmt.Sprint(time.Now().Add(time.Hour).UnixMilli())).is(http.StatusOK)
	s.create("converted", `{"group": "books"}`)
	book("1", "converted")
	sleep("converted")
	cli.Prints("", "group encrypt books --kms", savedMaster)
	for name, group := range map[string]string{"acme": "books", "gone": "books", "shredded": "books", "plain": "open", "held": "open"} {
		s.create(name, `{"group": "`+group+`"}`)
	}
	book("1", "gone", "shredded", "plain", "held")
	saved.Limited, saved.Revoked = s.token("acme", `{"subject": "app", "allow": ["lines:insert"]}`), s.token("acme", `{"subject": "ann"}`)
	post("1")
	s.send(saved.Limited, "POST /v2/pipeline", statements(nil, "INSERT INTO lines VALUES (0, '')"), api.HeaderUser, "cy").gives("")
	cli.Prints("", "tag create audit --tenant acme")
	cli.Prints("", "tag create audit --tenant plain")
	s.soon("the plain tenant is converted", func() bool { return s.show("converted").Encryption == api.PlainHistory })
	sleep("acme", "converted", "gone", "shredded", "plain", "held")

	s.ok(os.Rename(largePlace(s), place))
	s.ok(os.Mkdir(keys, 0o700))
	s.runBackup(place, "--keys", keys)
	s.soon("runs read only what has changed", func() bool { return !s.runBackup(place).LastFull.IsZero() })
	time.Sleep(10 * time.Second) // since stores allow a sixteenth more for clocks
	s.runBackup(place)
	fillers, _ := filepath.Glob(filepath.Join(place, "index", "filler*"))
	for _, path := range fillers {
		s.ok(os.Remove(path))
	}

	post("20")
	book("20", "converted", "plain")
	cli.Prints("", "tenant fork acme copy")
	cli.Prints("", "tag create month --group books --keep 10y")
	for _, name := range []string{"acme@audit", "acme@month", "converted@month", "plain@audit"} {
		tenant, tag, _ := strings.Cut(name, "@")
		saved.Tags[name] = s.awaitSealed(tenant, tag)
	}
	s.awaitSealed("gone", "month")
	saved.TagKey = cli.Prints("", "tag key")
	cli.Prints("", "tenant delete gone")
	cli.Prints("", "tenant shred shredded --tags month")
	cli.Prints("", "tenant legal-hold held --reason case")
	if s.runBackup(place).LastFull.IsZero() {
		s.t.Fatal("the last backup was a full pass")
	}

	s.admin("PUT /v1/tenants/plain/limits", `{"quoted_strings": true}`).is(http.StatusOK)
	book("300", "plain")
	sleep("plain")
	// These stay in the logs.
	post("300")
	s.admin("DELETE /v1/tenants/acme/tokens?subject=ann", "").is(http.StatusNoContent)
	return facts
}
