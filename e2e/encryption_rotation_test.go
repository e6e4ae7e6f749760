package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/keys"
)

// startFileSite starts a cluster whose master keys are files.
func startFileSite(t *testing.T) vaultSite {
	devtest.Long(t)
	t.Parallel()
	return fileSite(t)
}

func fileSite(t *testing.T) vaultSite {
	s := startSite(t, devcluster.Config{Coordinators: 1, Workers: 2})
	return vaultSite{site: s, cli: s.terminal()}
}

// masterFile returns the URL of a new master key, and a function that destroys it.
func (s vaultSite) masterFile() (url string, destroy func()) {
	path := filepath.Join(s.t.TempDir(), "master")
	s.must(os.WriteFile(path, []byte(rand.Text()+rand.Text()), 0o600))
	return "file://" + path, func() { s.must(os.Remove(path)) }
}

func (s vaultSite) backUp(args ...string) (snapshot string) {
	return regexp.MustCompile(`Snapshot (\S+)`).FindStringSubmatch(s.cli.Prints("Snapshot", "backup run", args...))[1]
}

func TestAGroupsRotationCoversOrNamesEveryKeyUnderItsEarlierMasterKey(t *testing.T) {
	s := startFileSite(t)
	place := t.TempDir()
	first, destroy := s.masterFile()
	next, _ := s.masterFile()
	s.sql(s.create("pilot", ""), "CREATE TABLE t(v)").gives("")
	s.cli.Prints("its own master key", "tenant key set pilot", first)
	s.cli.Prints("", "group encrypt default --kms", first)
	s.backUp(place, "--keys", t.TempDir())
	s.cli.Prints("", "group create drills")
	s.cli.Prints("", "backup restore", place, "pilot", "--as", "drill", "--group", "drills")

	s.cli.Prints("", "group encrypt default --kms", next)
	s.awaitGroup("default", `still have the earlier master key as their own.*: drill\.`)
	s.cli.Prints("", "tenant key set drill", next)
	s.cli.Prints("", "group encrypt default --kms", next)
	s.eventually("the rotation ends", func() bool {
		return !bodyOf[api.GroupEncryption](s.admin("GET /v1/groups/default/encryption", "")).Rewrapping
	})
	s.backUp(place)
	if said := s.cli.Prints("", "group encrypt default"); regexp.MustCompile("earlier master key").MatchString(said) {
		t.Fatal(said)
	}
	destroy()
	s.cli.Prints("is sound: 2 tenants", "backup check --pages", place)
}

func TestATenantsRotationCoversItsForksAndItsEarlierBackups(t *testing.T) {
	s := startFileSite(t)
	place := t.TempDir()
	first, destroy := s.masterFile()
	next, _ := s.masterFile()
	other, _ := s.masterFile()
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	s.cli.Prints("", "tenant key set acme", first)
	s.cli.Prints("", "tenant fork acme copy")
	s.cli.Prints("", "tenant fork acme sold")
	s.cli.Prints("", "tenant key set sold", other)
	old := s.backUp(place, "--keys", t.TempDir())
	s.cli.Prints("", "tenant delete copy")
	s.cli.Prints("", "tenant delete acme")
	s.cli.Prints("", "tenant undelete acme")

	s.cli.Prints("", "tenant key set acme", next)
	s.backUp(place)
	destroy()
	s.cli.Prints("is sound: 3 tenants", "backup check --pages", place, "--snapshot", old)
	s.cli.Prints(regexp.QuoteMeta(other), "tenant key show sold")
}

func TestAShredSaysThatBackupsHaveAPlainTenantWhichWasBroughtBackEncrypted(t *testing.T) {
	s := startFileSite(t)
	master, _ := s.masterFile()
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	s.cli.Prints("", "tenant delete acme")
	s.cli.Prints("", "group encrypt default --kms", master)
	s.cli.Prints("", "tenant undelete acme")
	s.cli.Prints("Forks from before it was encrypted, and backups", "tenant shred acme")
}

func TestARestoreCanGiveUpDamagedKeys(t *testing.T) {
	s := startFileSite(t)
	place, keyPlace := t.TempDir(), t.TempDir()
	master, _ := s.masterFile()
	s.cli.Prints("", "group encrypt default --kms", master)
	for _, name := range []string{"sound", "damaged", "lost", "left"} {
		s.sql(s.create(name, ""), "CREATE TABLE t(v)", "INSERT INTO t VALUES ('"+name+"')").gives("")
	}
	s.cli.Prints("", "tenant delete left")
	s.backUp(place, "--keys", keyPlace)
	s.Kill()
	keyOf := func(name string) (path, record string) {
		paths, _ := filepath.Glob(filepath.Join(keyPlace, "keys/*", name, "*"))
		return paths[0], ".key." + name + "." + filepath.Base(paths[0])[:32]
	}
	damaged, _ := keyOf("damaged")
	lost, _ := keyOf("lost")
	left, leftKey := keyOf("left")
	_, soundKey := keyOf("sound")
	s.must(os.Truncate(damaged, 20))
	s.must(os.Truncate(left, 20))
	s.must(os.Remove(lost))
	s.cli.Fails("can't bring back 2 of its names", "backup check", place)

	next := fileSite(t)
	restore, admin := devtest.StartRestore(t, next.cli.Env, place)
	if err := restore.Wait(); err == nil {
		t.Fatal("the restore noticed no damage")
	}
	next.cli.Env = append(next.cli.Env, "PADDOCK_TOKEN="+admin)
	next.cli.Fails(regexp.QuoteMeta("all but 1 names")+".*\n.*"+leftKey, "backup restore-cluster", place, "--without", "damaged", "--without", "lost")
	// A key that can be read is never given up.
	next.cli.Prints("", "backup restore-cluster", place, "--without", leftKey, "--without", soundKey)
}

// After storage has gone back, the keys' place has keys that the cluster lacks, and old backups that they open.
func TestAShredReachesTheNamesKeysThatOnlyTheirBackupHas(t *testing.T) {
	s := startFileSite(t)
	place, keyPlace := t.TempDir(), t.TempDir()
	master, _ := s.masterFile()
	s.cli.Prints("", "group encrypt default --kms", master)
	s.create("acme", "")
	s.create("acme-eu", "")
	s.backUp(place, "--keys", keyPlace)
	plant := func(name string, id crypt.KeyID, at time.Time) string {
		paths, _ := filepath.Glob(filepath.Join(keyPlace, "keys/*", name, "*"))
		path := filepath.Join(filepath.Dir(paths[0]), fmt.Sprintf("%s.%019d", id, at.UnixMicro()))
		head := keys.Record{At: at, Wrapping: keys.Wrapping{KMS: master}, Wrapped: []byte("wrapped")}.Head().Append(nil)
		text, _ := json.Marshal(head)
		encoder, _ := zstd.NewWriter(nil)
		s.must(os.WriteFile(path, encoder.EncodeAll(text, nil), 0o600))
		return path
	}
	before, after := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	stays := map[string]bool{plant("acme", crypt.KeyID{1}, before): false, plant("acme", crypt.KeyID{2}, after): true, plant("acme-eu", crypt.KeyID{3}, before): true}

	s.cli.Prints("", "tenant shred acme --left-behind")
	s.backUp(place)
	s.cli.Fails("it was shredded at", "backup export", place, "acme", "acme.db")
	for path, want := range stays {
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("%s should stay: %v, but: %v", path, want, err)
		}
	}
}

func TestTheStatusWaitsForAWorkerThatHasMissedTheOrder(t *testing.T) {
	s := startFileSite(t)
	master, _ := s.masterFile()
	away := s.Node("worker-1")
	away.Kill()
	s.awaitStatus(false, away.Name)
	s.admin("PUT /v1/groups/default/encryption", `{"kms": "`+master+`"}`).refused(api.OutcomeUnknown).has("is stored").has(away.Name)
	s.awaitGroup("default", `didn't answer.*: worker-1\. Remove any that is gone for good\.$`)
	s.must(s.Restart(t.Context()))
	s.awaitGroup("default", `master\. No plain copy is left in the cluster\.$`)
}

// awaitEarlierKey waits until the status says something of an earlier master key.
func (s vaultSite) awaitEarlierKey(master, words string) {
	s.t.Helper()
	s.eventually(words, func() bool {
		return slices.ContainsFunc(bodyOf[api.Status](s.admin("GET /v1/status", "")).EarlierKeys, func(e api.EarlierKey) bool {
			return e.KMS == master && strings.Contains(e.Summary, words) && e.Free == strings.Contains(words, "free")
		})
	})
}

func TestTheStatusCallsAMasterKeyFreeOnlyOnceDeletedTenantsAndTheBackupHaveLeftIt(t *testing.T) {
	s := startFileSite(t)
	place := t.TempDir()
	first, destroy := s.masterFile()
	next, _ := s.masterFile()
	for _, name := range []string{"acme", "acme-2019"} {
		s.sql(s.create(name, ""), "CREATE TABLE t(v)").gives("")
		s.cli.Prints("", "tenant key set", name, first)
		s.cli.Prints("", "tag create closed --keep 10y --tenant", name)
	}
	s.cli.Prints("", "tenant delete acme-2019")
	s.cli.Prints("", "tenant key set acme", next)
	s.backUp(place, "--keys", t.TempDir())
	s.awaitEarlierKey(first, "Among their tenants: acme-2019.")
	path := strings.TrimPrefix(first, "file://")
	s.must(os.Rename(path, path+".disabled"))
	s.cli.Fails("acme-2019", "backup check --pages", place)
	s.must(os.Rename(path+".disabled", path))

	s.cli.Prints("", "tenant key set acme-2019", next)
	s.awaitEarlierKey(first, "may still need it")
	s.backUp(place)
	s.awaitEarlierKey(first, "is free")
	destroy()
	s.cli.Prints("is sound", "backup check --pages", place)
	s.cli.Prints("", "backup export", place, "acme-2019@closed", "closed.db")
}

func TestACopyFromABackupThatIsBehindARotationGetsThePresentMasterKey(t *testing.T) {
	s := startFileSite(t)
	place := t.TempDir()
	first, _ := s.masterFile()
	next, _ := s.masterFile()
	s.cli.Prints("", "group encrypt books --kms", first)
	s.cli.Prints("", "tenant create acme --group books")
	s.backUp(place, "--keys", t.TempDir())
	s.cli.Prints("", "group encrypt books --kms", next)
	s.awaitEarlierKey(first, "may still need it")
	s.cli.Prints("", "backup restore", place, "acme", "--as", "copy", "--group", "default")
	s.cli.Prints(regexp.QuoteMeta(next), "tenant key show copy")

	s.cli.Prints("", "tenant shred acme") // so that only the backup knows of a master key
	s.cli.Fails("may be destroyed, so no key is put under it", "backup restore", place, "acme", "--as", "late", "--group", "default")
}

func TestARestoreWaitsForTheKeysPlaceAndFindsForksWithoutTheirNotes(t *testing.T) {
	s := startFileSite(t)
	place, keyPlace := t.TempDir(), filepath.Join(t.TempDir(), "keys")
	s.must(os.Mkdir(keyPlace, 0o700))
	first, _ := s.masterFile()
	second, _ := s.masterFile()
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	s.cli.Prints("", "tenant key set acme", first)
	s.cli.Prints("", "tenant fork acme copy")
	s.cli.Prints("", "tenant fork acme gone")
	s.cli.Prints("", "tenant delete gone")
	s.backUp(place, "--keys", keyPlace)
	s.Kill()
	notes, _ := filepath.Glob(filepath.Join(keyPlace, "keys/*/acme/fork-copy.*"))
	s.must(os.Remove(notes[0])) // which a continuous backup copies only once an hour
	s.must(os.Rename(keyPlace, keyPlace+"-volume"))
	s.must(os.Mkdir(keyPlace, 0o700))

	next := fileSite(t)
	restore, admin := devtest.StartRestore(t, next.cli.Env, place)
	if err := restore.Wait(); err == nil {
		t.Fatal("the restore needed no keys")
	}
	s.must(os.Remove(keyPlace))
	s.must(os.Rename(keyPlace+"-volume", keyPlace))
	next.cli.Env = append(next.cli.Env, "PADDOCK_TOKEN="+admin)
	next.cli.Prints("", "backup restore-cluster", place)
	next.cli.Prints("", "tenant key set acme", second)
	next.cli.Prints(regexp.QuoteMeta(second), "tenant key show copy")
	next.cli.Prints("", "migrate confirm")
	next.cli.Prints(`Keys destroyed: 1\.`, "tenant shred gone --left-behind")
}

func TestARestoreCanGiveUpTheKeysPlace(t *testing.T) {
	s := startFileSite(t)
	place, keyPlace := t.TempDir(), t.TempDir()
	master, _ := s.masterFile()
	s.sql(s.create("plain", ""), "CREATE TABLE t(v)").gives("")
	s.cli.Prints("", "group encrypt books --kms", master)
	s.backUp(place, "--keys", keyPlace)
	s.Kill()
	s.must(os.RemoveAll(keyPlace))
	s.must(os.Mkdir(keyPlace, 0o700))

	next := fileSite(t)
	restore, admin := devtest.StartRestore(t, next.cli.Env, place)
	if err := restore.Wait(); err == nil {
		t.Fatal("the restore missed no keys")
	}
	next.cli.Env = append(next.cli.Env, "PADDOCK_TOKEN="+admin)
	next.cli.Prints("", "backup restore-cluster", place, "--without", ".key.all")
}
