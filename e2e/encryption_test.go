package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/bench"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/storage/storagetest"
	"paddock/internal/worker/keys/kms/kmstest"
)

// A vaultSite is a cluster whose workers can use a real Vault, with the master keys paddock, next and acme.
type vaultSite struct {
	site
	vault *kmstest.Vault
	dir   string
	cli   devtest.Terminal // which can't use Vault
}

func startVaultSite(t *testing.T, config devcluster.Config) vaultSite {
	devtest.Long(t)
	t.Parallel()
	return siteWithVault(t, kmstest.StartVault(t, "paddock", "next", "acme"), config)
}

func siteWithVault(t *testing.T, vault *kmstest.Vault, config devcluster.Config) vaultSite {
	config.Coordinators, config.Dir = 1, t.TempDir()
	config.Prepare = func(n *devcluster.Node) { n.Env = append(n.Env, vault.Env...) }
	s := startSite(t, config)
	cli := s.terminal()
	cli.Env = append(cli.Env, "VAULT_ADDR=", "VAULT_AGENT_ADDR=")
	return vaultSite{s, vault, config.Dir, cli}
}

// keyed returns a terminal that can use Vault.
func (s vaultSite) keyed() devtest.Terminal {
	cli := s.cli
	cli.Env = slices.Concat(cli.Env, s.vault.Env)
	return cli
}

// eventually allows for chores that come only every so many seconds, on a busy machine.
func (s vaultSite) eventually(what string, done func() bool) {
	s.t.Helper()
	for start := time.Now(); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Since(start) > 2*time.Minute {
			s.t.Fatalf("never true: %s", what)
		}
	}
}

func (s vaultSite) awaitGroup(group, words string) {
	s.t.Helper()
	var last string
	defer func() { s.t.Log(last) }()
	s.eventually(words, func() bool {
		last = bodyOf[api.GroupEncryption](s.admin("GET /v1/groups/"+group+"/encryption", "").is(http.StatusOK)).Summary
		return regexp.MustCompile(words).MatchString(last)
	})
}

// patiently runs SQL that may meet a failover, and bears being run twice.
func (s vaultSite) patiently(token string, sql ...string) (reply siteReply) {
	s.t.Helper()
	s.eventually(sql[0], func() bool {
		reply = s.sql(token, sql...)
		return reply.status < http.StatusInternalServerError
	})
	return reply
}

// filesWith searches the nodes' directories and logs, the workers' temporary files, which have no names, and some more folders.
func (s vaultSite) filesWith(text string, more ...string) (paths []string) {
	for _, dir := range append(more, s.dir) {
		paths = append(paths, storagetest.FilesWith(s.t, dir, text)...)
	}
	for _, w := range s.Role("worker") {
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", w.PID()))
		for _, fd := range open {
			if target, _ := os.Readlink(fd); strings.HasPrefix(target, s.dir) && strings.HasSuffix(target, "(deleted)") {
				if content, _ := os.ReadFile(fd); bytes.Contains(content, []byte(text)) {
					paths = append(paths, target)
				}
			}
		}
	}
	return paths
}

func (s vaultSite) count(metric string, workers ...*devcluster.Node) (sum int) {
	for _, w := range workers {
		for _, found := range regexp.MustCompile(`(?m)^`+metric+`(?:\{.*\})? (\d+)$`).FindAllSubmatch(s.sendTo(w.URL, s.AdminToken, "GET /metrics", "").body, -1) {
			n, _ := strconv.Atoi(string(found[1]))
			sum += n
		}
	}
	return sum
}

// plant has text reach a tenant's schema, rows, receipts and errors, in small commits and in one that is uploaded.
func (s vaultSite) plant(token, text, column string) {
	s.sql(token, "CREATE TABLE t(v, c"+column+" DEFAULT '"+text+"')", "INSERT INTO t(v) VALUES ('"+text+"')").gives("")
	s.send(token, "POST /v2/pipeline", statements(nil, "INSERT INTO t(v) VALUES ('second') RETURNING '"+text+"'"), api.HeaderKey, text).gives(text)
	s.sql(token, "CREATE TABLE big(v)", fill("big", 3000, "randomblob(700) || '"+text+"'")).gives("")
	s.sql(token, "SELECT nothing"+text+" FROM t").has("no such column")
}

// sorting leaves a transaction open that has text in SQLite's temporary files.
func (s vaultSite) sorting(token, text string) {
	s.sql(token, "BEGIN", "CREATE TEMP TABLE scratch(v)", fill("scratch", 30000, "randomblob(900) || '"+text+"'")).gives("")
}

func TestNoByteOfAnEncryptedTenantReachesADisk(t *testing.T) {
	s := startVaultSite(t, devcluster.Config{Workers: 4})
	place, keyPlace, secret, control := t.TempDir(), t.TempDir(), rand.Text(), rand.Text()

	plain := s.create("plain", "")
	s.plant(plain, control, control)
	s.sorting(plain, control)
	found := strings.Join(s.filesWith(control), " ")
	for _, where := range []string{"/log/", "/packs/", "/pages/files", "(deleted)"} {
		if !strings.Contains(found, where) {
			t.Fatalf("the search finds a plain tenant's text only in %s, and not in %s", found, where)
		}
	}

	s.cli.Prints("No plain copy|being converted", "group encrypt books --kms hashivault://paddock")
	s.cli.Prints("Snapshot", "backup run", place, "--keys", keyPlace)
	follower := s.followInto(place, s.AdminToken, "1/1")
	token := s.create("acme", `{"group": "books"}`)
	s.plant(token, secret, secret)
	s.cli.Prints("Encryption +encrypted\n", "tenant show acme")
	s.cli.Prints("", "tag create audit --tenant acme")
	s.cli.Prints("", "tenant fork acme copy")
	export := s.admin("GET /v1/tenants/acme/export", "").is(http.StatusOK).body
	s.send(s.AdminToken, "PUT /v1/tenants/imported?group=books", string(export), "Content-Type", api.ContentSQLite).is(http.StatusCreated)
	s.sql(token, "INSERT INTO t(v) VALUES ('third')").gives("")

	s.Node(s.show("acme").Writer).Kill()
	s.patiently(token, "SELECT count(*) FROM t").gives("3")
	s.Role("store")[0].Kill()
	s.patiently(token, "UPDATE t SET v = 'last' WHERE v = 'third'").gives("")
	s.must(s.Restart(t.Context()))
	s.awaitStatus(true, "")
	s.send(token, "POST /v2/pipeline", statements(nil, "INSERT INTO t(v) VALUES ('second') RETURNING '"+secret+"'"), api.HeaderKey, secret).gives(secret)
	s.cli.Prints(secret+`(?s:.*)last`, "changes acme --after 0")
	s.cli.Prints("", "tenant restore acme@audit")
	s.sql(token, "INSERT INTO t(v) VALUES ('restored')", "SELECT v FROM t").gives(secret + " second restored")
	s.cli.Prints("", "tenant sleep acme")
	s.cli.Prints("(?s)acme.*3.*copy.*2.*imported.*2", "query --group books", "SELECT count(*) FROM t")
	s.sqlAt(s.AdminToken, "acme@audit", "SELECT v FROM t").gives(secret + " second")
	s.sql(token, "INSERT INTO t(v) VALUES ('in the log')").gives("")
	s.awaitCopied()
	follower.Kill()

	digest := s.awaitSealed("acme", "audit").Proof.SHA256
	s.sorting(token, secret)
	if paths := s.filesWith(secret); len(paths) > 0 {
		t.Errorf("during a transaction the text is in %v", paths)
	}
	s.cli.Fails("", "migrate add --group books", s.savedMigration("CREATE TRIGGER no BEFORE UPDATE ON t BEGIN SELECT raise(ABORT, old.v); END; UPDATE t SET v = 1"), "--has", "none")
	s.admin("GET /v1/migrations?group=books", "").has("SQLITE_CONSTRAINT_TRIGGER: the tenant is encrypted")
	s.admin("POST /v1/migrations/dry-run?group=books", `{"sql": "SELECT 1", "tenants": ["acme"]}`).has(secret)
	s.cli.Prints("", "tenant sleep acme")
	for _, text := range []string{secret, digest} {
		if paths := s.filesWith(text, place, keyPlace); len(paths) > 0 {
			t.Errorf("%s is in %v", text, paths)
		}
	}
	if events := auditOf(s.site, ""); strings.Contains(events, secret) || strings.Contains(events, digest) {
		t.Errorf("the audit log has the text or the digest: %.2000s", events)
	}

	s.Kill()
	s.cli.Prints("is sound: 4 tenants", "backup check", place)
	s.cli.Fails("^paddock: UNAVAILABLE.*VAULT_ADDR", "backup check --pages", place)
	s.cli.Fails("VAULT_ADDR", "backup export", place, "acme", "acme.db")
	s.keyed().Prints("is sound: 4 tenants", "backup check --pages", place)
	s.keyed().Prints(digest, "backup tags --json", place, "acme")
	s.keyed().Prints("", "backup export", place, "acme", "acme.db")
	if file, _ := os.ReadFile(filepath.Join(s.cli.Dir, "acme.db")); !bytes.Contains(file, []byte("in the log")) || !bytes.Contains(file, []byte(secret)) {
		t.Error("the backup's export lacks rows")
	}
}

func (s vaultSite) savedMigration(sql string) string {
	dir := s.t.TempDir()
	s.must(os.WriteFile(filepath.Join(dir, "0001_change.sql"), []byte(sql), 0o600))
	return dir
}

func TestTenantsAreConvertedWhileTheyServeAndFailOver(t *testing.T) {
	s := startVaultSite(t, devcluster.Config{Workers: 4})
	place, secret := t.TempDir(), rand.Text()
	books, tenants := ledgersOn(t, s.Cluster, 12)
	cold := s.create("cold", "")
	s.plant(cold, secret, "olumn") // the audit log keeps the names that it had while it was plain
	s.cli.Prints("", "tag create before --tenant cold")
	s.sql(cold, "INSERT INTO t(v) VALUES ('third')").gives("")
	s.cli.Prints("", "tag create later --tenant cold")
	s.cli.Prints("", "tenant sleep cold")
	tagged := s.admin("GET /v1/tenants/cold@before/export", "").is(http.StatusOK).body
	s.create("left", "")
	s.cli.Prints("", "tenant delete left")

	s.followInto(place, s.AdminToken, "1/1")
	s.awaitCopied()
	s.cli.Fails("no place for keys", "group encrypt default --kms hashivault://paddock")
	s.cli.Fails("apart from the data", "backup run", place, "--keys", place)
	s.cli.Prints("Snapshot", "backup run", place, "--keys", t.TempDir())
	s.cli.Fails("names no master key", "group encrypt default --kms paddock")
	s.cli.Fails("can't use hashivault://slip, so nothing was changed", "group encrypt default --kms hashivault://slip")

	load := postEveryWay(t, books, tenants, bench.ViaKeyed, bench.ViaWriter)
	awaitCommits(t, load, bench.ViaKeyed)
	s.cli.Prints("being converted", "group encrypt default --kms hashivault://paddock")
	s.eventually("a conversion begins", func() bool { return s.count("paddock_keys_held", s.Role("worker")...) > 0 })
	s.Role("worker")[0].Kill()
	s.awaitGroup("default", `paddock\. Tenants with plain history, until the retention has passed: 13\. Deleted tenants that are plain.*: 1\.`)
	awaitCommits(t, load, bench.ViaKeyed)
	auditBooks(t, books, tenants, load)
	s.sqlAt(s.AdminToken, "cold@txid-2", "SELECT v FROM t").gives(secret + " second")
	s.awaitCopied()
	s.keyed().Prints("is sound: 13 tenants", "backup check --pages", place)
	if asides := s.cli.Prints("", "backup list", place); strings.Contains(asides, "books") {
		t.Errorf("the backup took a conversion for a loss of commits: %s", asides)
	}

	s.must(s.Restart(t.Context()))
	s.admin("PUT /v1/settings", `{"retention_s": 1}`).is(http.StatusOK)
	s.awaitGroup("default", "Storage has no plain copy left")
	s.cli.Prints("Storage has no plain copy left", "status")
	s.eventually("the stores erase the plain files", func() bool {
		return !slices.ContainsFunc(s.Role("store"), func(n *devcluster.Node) bool { return len(storagetest.FilesWith(t, n.Dir, secret)) > 0 })
	})
	if !bytes.Equal(s.admin("GET /v1/tenants/cold@before/export", "").is(http.StatusOK).body, tagged) {
		t.Error("the tag has other bytes than before")
	}
	s.sqlAt(s.AdminToken, "cold@later", "SELECT v FROM t").gives(secret + " second third")
	s.send(cold, "POST /v2/pipeline", statements(nil, "INSERT INTO t(v) VALUES ('second') RETURNING '"+secret+"'"), api.HeaderKey, secret).gives(secret)
	s.sql(cold, "SELECT count(*) FROM t").gives("3")
	s.must(books.Audit(t.Context(), tenants))
}

func TestOpenTenantsOutlastTheKeyServiceAndColdOnesWaitForIt(t *testing.T) {
	s := startVaultSite(t, devcluster.Config{Workers: 5})
	s.cli.Prints("", "group encrypt default --kms hashivault://paddock")
	cold := s.create("cold", "")
	s.sql(cold, "CREATE TABLE t(v)").gives("")
	s.cli.Prints("", "tenant sleep cold")
	for _, w := range s.Role("worker") { // so that none has its key
		w.Kill()
	}
	s.must(s.Restart(t.Context()))
	s.awaitStatus(true, "")
	tokens := map[string]string{}
	for i := range 20 {
		name := fmt.Sprint("open-", i)
		tokens[name] = s.create(name, "")
		s.patiently(tokens[name], "CREATE TABLE IF NOT EXISTS t(v PRIMARY KEY)").gives("")
	}
	commitAll := func(round int) {
		for _, token := range tokens {
			s.patiently(token, fmt.Sprintf("REPLACE INTO t VALUES (%d)", round), "SELECT count(*) FROM t").gives(fmt.Sprint(round))
		}
		s.eventually("each member has the key", func() bool {
			running := slices.DeleteFunc(s.Role("worker"), func(n *devcluster.Node) bool { return !n.Running() })
			members := map[*devcluster.Node]int{}
			for name := range tokens {
				shown := s.show(name)
				for _, node := range append(shown.Standbys, shown.Writer) {
					members[s.Node(node)]++
				}
				if len(shown.Standbys) < 2 {
					return false
				}
			}
			for node, n := range members {
				if !slices.Contains(running, node) || s.count("paddock_keys_held", node) < n {
					return false
				}
			}
			return true
		})
	}
	commitAll(1)

	resume := s.vault.Pause()
	for round := 2; round <= 3; round++ { // the second failover is to standbys that were chosen during the outage
		s.Node(s.show("open-0").Writer).Kill()
		commitAll(round)
	}
	s.must(s.Restart(t.Context()))
	s.eventually("a tenant moves to a worker that has just started", func() bool {
		shown := s.show("open-1")
		i := slices.IndexFunc(s.Role("worker"), func(n *devcluster.Node) bool {
			return n.Name != shown.Writer && !slices.Contains(shown.Standbys, n.Name)
		})
		return s.admin("POST /v1/tenants/open-1/move", `{"to": "`+s.Role("worker")[i].Name+`"}`).status == http.StatusOK
	})
	commitAll(4)
	if shown := s.show("cold"); shown.State != api.TenantCold || shown.Encryption != api.Encrypted {
		t.Errorf("the tenant should have stayed cold and encrypted, but is %+v", shown)
	}
	s.sql(cold, "SELECT count(*) FROM t").refused(api.Unavailable).has("key service")
	s.admin("PUT /v1/tenants/new", "").refused(api.Unavailable).has("key service")
	s.eventually("the tenant that got no key is cold again", func() bool { return s.show("cold").State == api.TenantCold })

	resume()
	s.patiently(cold, "SELECT count(*) FROM t").gives("0")
	s.create("new", "")
}

func TestADeniedKeyClosesItsTenantAndLosesNothing(t *testing.T) {
	s := startVaultSite(t, devcluster.Config{})
	place := t.TempDir()
	other, acme := s.create("other", ""), s.create("acme", "")
	s.sql(acme, "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)").gives("")
	s.cli.Prints("isn't encrypted", "tenant key show acme")
	s.cli.Prints("its own master key, hashivault://next", "tenant key set other hashivault://next")
	s.cli.Prints("earlier history.* its own master key, hashivault://next", "tenant key set acme hashivault://next")
	s.cli.Prints("its own master key, hashivault://acme", "tenant key set acme hashivault://acme") // its writer must hear of that
	s.cli.Prints("", "tenant fork acme copy")
	s.cli.Prints("encrypted. .* its own master key, hashivault://acme", "tenant key show copy")
	s.cli.Prints("", "tag create audit --tenant acme")
	s.sqlAt(s.AdminToken, "acme@audit", "SELECT v FROM t").gives("1")

	s.vault.Deny("acme")
	rows := 1
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		reply := s.sql(acme, "INSERT INTO t VALUES (1)")
		if reply.status != http.StatusOK {
			reply.refused(api.KeyDenied).has("permission denied")
			break
		}
		if rows++; time.Since(start) > time.Minute {
			t.Fatal("the tenant still serves a minute after the denial")
		}
	}
	s.eventually("it is cold", func() bool { return s.show("acme").State == api.TenantCold })
	s.eventually("no worker serves it or its fork", func() bool {
		return !slices.ContainsFunc(s.URLs(), func(url string) bool {
			return slices.ContainsFunc([]string{"GET /v1/tenants/acme@audit/export", "GET /v1/tenants/copy/export", "GET /db/acme/changes?after=0"}, func(call string) bool {
				return !bytes.Contains(s.sendTo(url, s.AdminToken, call, "").body, []byte(api.KeyDenied))
			}) || s.sqlAt(s.AdminToken, "acme@audit", "SELECT v FROM t").status != api.KeyDenied.Status()
		})
	})
	s.cli.Fails("KEY_DENIED", "query --all", "SELECT 1")
	s.cli.Fails("KEY_DENIED", "tenant key set acme hashivault://next")
	s.sql(other, "SELECT 1").gives("1")
	s.cli.Prints("has 3 tenants", "backup run", place, "--keys", t.TempDir())
	s.cli.Prints("is sound", "backup check", place)
	s.keyed().Fails("KEY_DENIED", "backup export", place, "acme", "acme.db")
	s.cli.Prints("", "tenant delete copy")

	s.vault.Deny()
	s.eventually("it serves again", func() bool { return s.sql(acme, "SELECT 1").status == http.StatusOK })
	s.sql(acme, "SELECT count(*) FROM t").gives(fmt.Sprint(rows))
	s.keyed().Prints("", "backup restore", place, "acme", "--as", "restored")
	s.cli.Prints("is encrypted. .* its own master key, hashivault://acme", "tenant key show restored")
	s.sqlAt(s.AdminToken, "restored", "SELECT count(*) FROM t").gives(fmt.Sprint(rows))
}

func TestAShredReachesOldBackupsAndARegionComesBackAfterARotation(t *testing.T) {
	shredAndRestore(startVaultSite(t, devcluster.Config{}), t.TempDir(), t.TempDir())
}

func TestKeysAreShreddedAndRestoredInBuckets(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	server := s3test.Start(t)
	s := siteWithVault(t, kmstest.StartVault(t, "paddock", "next"), devcluster.Config{Storage: s3test.Location(server, "storage")})
	shredAndRestore(s, s3test.Location(server, "backup"), s3test.Location(server, "keys"))
}

// wrappedKeysOf returns the ends of those of a name, as storage has them.
func (s vaultSite) wrappedKeysOf(name string) (texts []string) {
	for _, stored := range bodyOf[api.StoredList](s.admin("GET /v1/backup/keys?tenant="+name, "").is(http.StatusOK)).Names {
		if found := regexp.MustCompile(`"wrapped":"[^"]*([^"]{40})"`).FindSubmatch(stored.Head); found != nil {
			texts = append(texts, string(found[1]))
		}
	}
	return texts
}

func shredAndRestore(s vaultSite, place, keyPlace string) {
	t := s.t
	s.create("plain", "")
	s.cli.Prints("", "group encrypt books --kms hashivault://paddock")
	s.awaitGroup("books", "No plain copy is left")
	for _, name := range []string{"acme", "stays", "deleted"} {
		s.sql(s.create(name, `{"group": "books"}`), "CREATE TABLE t(v)", "INSERT INTO t VALUES ('"+name+"')").gives("")
	}
	s.cli.Prints("", "tenant fork acme copy")
	s.cli.Prints("", "tenant fork copy copy-of-copy")
	s.cli.Prints("", "tag create audit --tenant acme --keep 10y")
	s.cli.Fails("give `paddock backup run` one with --keys", "backup run", place)
	first := regexp.MustCompile(`Snapshot (\S+)`).FindStringSubmatch(s.cli.Prints("has 6 tenants", "backup run", place, "--keys", keyPlace))[1]
	s.cli.Prints("", "tenant delete deleted")

	s.cli.Prints("wrapped again", "group encrypt books --kms hashivault://next")
	s.awaitGroup("books", `next\. No plain copy is left in the cluster. The keys' backup .* has yet to follow`)
	s.cli.Prints("Snapshot", "backup run", place)
	s.awaitGroup("books", `in the cluster\.$`)
	s.vault.Destroy("paddock")
	s.keyed().Prints("", "backup export", place, "deleted", "deleted.db", "--snapshot", first)

	s.cli.Prints("", "tenant delete acme")
	s.sql(s.create("acme", `{"group": "books"}`), "CREATE TABLE t(v)").gives("")
	follower := s.followInto(place, s.AdminToken, "1/1")
	s.sqlAt(s.AdminToken, "stays", "INSERT INTO t VALUES ('in the log')").gives("")
	s.awaitCopied()
	s.cli.Fails("isn't encrypted", "tenant shred plain")
	s.cli.Fails("TENANT_NOT_FOUND", "tenant shred nobody")
	s.cli.Prints("", "tenant legal-hold acme --reason", "Case 1041")
	s.cli.Fails("legal hold", "tenant shred acme --tags audit")
	s.cli.Prints("", "tenant legal-hold acme --lift")
	s.cli.Fails("--tags audit", "tenant shred acme")
	s.keyed().Prints("", "backup export", place, "acme", "acme.db", "--snapshot", first)
	wrapped := s.wrappedKeysOf("acme")
	if len(wrapped) != 2 || len(s.Role("store")) > 0 && len(s.filesWith(wrapped[0])) == 0 {
		t.Fatalf("the search doesn't find the wrapped keys %q while they are stored", wrapped)
	}
	s.cli.Prints("(?s)Keys destroyed: 2.*complete by .*keys of their own: copy, copy-of-copy", "tenant shred acme --tags audit")
	s.awaitStatus(true, `"current":true`)
	follower.Kill()
	s.keyed().Fails("acme was shredded", "backup export", place, "acme", "again.db", "--snapshot", first)
	s.keyed().Prints("is sound", "backup check --pages", place, "--snapshot", first)
	s.sqlAt(s.AdminToken, "copy", "SELECT v FROM t").gives("acme")
	if copies, _ := filepath.Glob(filepath.Join(keyPlace, "keys/*/acme/*.*.*")); len(copies) > 0 {
		t.Errorf("the keys' place still has %v", copies)
	}
	s.eventually("no node's disk has a wrapped key", func() bool {
		return !slices.ContainsFunc(wrapped, func(text string) bool { return len(s.filesWith(text)) > 0 })
	})
	silent := s.Role("worker")[2]
	silent.Kill()
	s.awaitStatus(false, silent.Name)
	s.cli.Prints("(?s)after these have followed.*didn't answer.*"+silent.Name, "tenant shred acme --url", s.Role("worker")[0].URL)
	s.Kill()

	for _, snapshot := range []string{first, "latest"} {
		next := siteWithVault(t, s.vault, devcluster.Config{})
		args := []string{place, "--no-fence"}
		if snapshot == first {
			args = append(args, "--snapshot", first)
		}
		restore, admin := devtest.StartRestore(t, next.cli.Env, args...)
		next.AdminToken, next.cli.Env = admin, append(next.cli.Env, "PADDOCK_TOKEN="+admin)
		want := map[bool]string{true: "stays", false: "stays in the log"}[snapshot == first]
		next.eventually("it serves", func() bool { return next.sqlAt(admin, "stays", "SELECT 1").status == http.StatusOK })
		next.sqlAt(admin, "stays", "SELECT v FROM t").gives(want)
		if err := restore.Wait(); err != nil {
			t.Fatal(err, restore.Stderr)
		}
		next.admin("GET /v1/tenants/acme", "").refused(api.TenantNotFound)
		next.awaitGroup("books", `under hashivault://next\. No plain`) // which the first snapshot's record doesn't say
		next.create("new", `{"group": "books"}`)
		next.cli.Prints("its group's master key, hashivault://next", "tenant key show new")

		// The new cluster's keys open the old cluster's backups, even of a tenant that it never had.
		nextKeys := t.TempDir()
		next.cli.Fails("keys of another cluster", "backup run", t.TempDir(), "--keys", keyPlace)
		next.cli.Prints("Snapshot", "backup run", t.TempDir(), "--keys", nextKeys)
		next.keyed().Prints("", "backup export", place, "deleted", "deleted.db", "--snapshot", first, "--keys", nextKeys)
		next.keyed().Fails("acme was shredded", "backup export", place, "acme", "acme.db", "--snapshot", first, "--keys", nextKeys)
		next.cli.Prints("", "backup forget-keys", bodyOf[api.Status](next.admin("GET /v1/status", "")).KeyBackups[0].Where)
		if left := bodyOf[api.Status](next.admin("GET /v1/status", "")).KeyBackups; len(left) != 1 || !strings.HasSuffix(left[0].Where, nextKeys) {
			t.Errorf("the keys' backups are %+v", left)
		}
		next.Kill()
	}
}
