package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/s3"
	"paddock/internal/storage/s3/s3test"
)

// seven creates tenants whose one table has one row, and puts them to sleep.
func (s site) seven(names ...string) {
	for _, name := range names {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 n").gives("")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
}

// pruneAll leaves the place only a new snapshot, and what no prune may take.
func (s vaultSite) pruneAll(place string) {
	s.backUp(place)
	s.backUp(place)
	if said, err := s.tryBackup("prune", "--keep-days", "0", place); err != nil && !strings.Contains(said, "under a legal hold") {
		s.t.Fatal(err, said)
	}
}

// rowsIn returns the different rows that the states of a place give for a name.
func (s vaultSite) rowsIn(place, name string, flags ...string) string {
	var rows []string
	file := filepath.Join(s.t.TempDir(), "copy.db")
	for _, id := range regexp.MustCompile(`(?m)^\d{8}T\S+`).FindAllString(s.cli.Prints("", "backup list", place), -1) {
		if _, err := s.tryBackup(append([]string{"export", "--force", "--snapshot", id, place, name, file}, flags...)...); err == nil {
			rows = append(rows, s.plainSQLite(file, "", "SELECT n FROM t"))
		}
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(rows))), " ")
}

func (s vaultSite) placeGives(place string, want map[string]string) {
	s.t.Helper()
	for name, rows := range want {
		if got := s.rowsIn(place, name); got != rows {
			s.t.Errorf("for %s the place has %q, and not %q", name, got, rows)
		}
	}
}

func TestEveryShredAndPurgeReachesTheBackupWhateverComesBeforeItsNextRun(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	master, _ := s.masterFile()
	s.cli.Prints("", "group encrypt default --kms", master)
	all := []string{"shred-before", "purge-before", "shred-after", "purge-after"}
	for _, name := range all {
		s.seven(name)
		s.cli.Prints("", "tag create closed --keep 10y --tenant", name)
	}
	s.cli.Prints("", "tenant delete purge-before")
	first := s.backUp(place, "--keys", t.TempDir())
	erase := func(when string) {
		s.cli.Prints("", "tenant shred --tags closed", "shred-"+when)
		s.cli.Prints("", "tenant delete --purge --tags closed", "purge-"+when)
	}
	erase("before")
	s.cli.Prints("", "accept-loss --all --yes")
	s.confirmMigrations()
	erase("after")
	for i := range 260 {
		s.create(fmt.Sprint("other-", i), "")
		s.cli.Prints("", "tenant shred --tags closed", fmt.Sprint("other-", i))
	}

	s.backUp(place)
	for _, name := range all {
		said, _ := s.tryBackup("export", place, name+"@closed", filepath.Join(t.TempDir(), "copy.db"), "--snapshot", first)
		if strings.Contains(said, "was shredded") != strings.HasPrefix(name, "shred") {
			t.Errorf("%s: %s", name, said)
		}
	}
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"purge-before@closed": "", "purge-after@closed": ""})
}

func TestOnlyADeletedTenantThatCameBackKeepsItsTagsThatHaveNoEnd(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	for _, name := range []string{"failed", "undeleted", "restored", "copied"} {
		s.seven(name)
		s.cli.Prints("Tagged", "tag create audit --tenant", name)
	}
	first := s.backUp(place)
	for _, name := range []string{"failed", "undeleted", "restored", "copied"} {
		s.cli.Prints("", "tenant delete", name)
	}
	s.backUp(place)
	s.cli.Fails("OUT_OF_RANGE", "tenant undelete failed --at-txid 99")
	s.cli.Prints("Created", "tenant undelete undeleted")
	s.cli.Prints("Created", "backup restore", place, "restored", "--snapshot", first)
	s.cli.Prints("Created", "backup restore", place, "copied", "--snapshot", first, "--as", "copy")
	s.backUp(place)

	next := fileSite(t)
	next.AdminToken = next.restoreTerminal().Prints("^paddock-admin-", "backup restore-cluster --no-fence", place)
	next.confirmMigrations()
	for cluster, s := range map[string]site{"the first cluster": s.site, "the restored cluster": next.site} {
		s.terminal().Prints("", "retention 1s --yes")
		var left []string
		for start := time.Now(); time.Since(start) < 40*time.Second; time.Sleep(100 * time.Millisecond) {
			left = nil
			for _, d := range bodyOf[api.DeletedList](s.admin("GET /v1/deleted", "")).Tenants {
				if s.sqlAt(s.AdminToken, d.Name+"@audit", "SELECT n FROM t").status == http.StatusOK {
					left = append(left, d.Name)
				}
			}
			if !slices.Contains(left, "copied") && !slices.Contains(left, "failed") {
				break
			}
		}
		if !slices.Equal(left, []string{"restored", "undeleted"}) {
			t.Errorf("%s has the tags of %v", cluster, left)
			continue
		}
		for _, name := range left {
			s.awaitOnlyTags(name, "audit")
		}
	}
}

func TestAPruneSparesEachKindOfTagThatStorageHasLost(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	s.seven("acme", "replaced")
	s.cli.Prints("", "group create other")
	s.sql(s.create("tidy", `{"group": "other"}`), "CREATE TABLE t AS SELECT 7 n").gives("")
	s.cli.Prints("", "tag create tidied --tenant tidy")
	goBack := s.copyStorage()
	s.seven("late")
	s.sqlAt(s.AdminToken, "replaced", "UPDATE t SET n = 8").gives("")
	for _, name := range []string{"acme", "replaced", "late"} {
		s.cli.Prints("", "tag create audit --tenant", name)
	}
	s.cli.Prints("", "tag create endless --group default")
	s.cli.Prints("", "tag create longer --group default --keep 8s")
	s.awaitSealed("acme", "longer")
	ends := time.Now().Add(10 * time.Second)
	s.cli.Prints("", "tag keep longer 10y --group default")
	s.cli.Prints("", "tag create pending --group default --keep 10y")
	first := s.backUp(place)
	goBack()
	s.confirmMigrations()
	s.cli.Prints("", "tenant delete replaced")
	for _, name := range []string{"replaced", "late"} {
		s.cli.Prints("Created", "backup restore", place, name, "--snapshot", first)
	}
	s.cli.Prints("", "tag delete tidied --tenant tidy")
	time.Sleep(time.Until(ends))

	s.pruneAll(place)
	s.placeGives(place, map[string]string{"acme@endless": "7", "acme@longer": "7", "acme@pending": "7", "late@pending": "7"})
	s.must(os.RemoveAll(filepath.Join(place, "snapshots", first)))
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"acme@audit": "7", "replaced@audit": "8", "late@audit": "7"})
	for _, name := range []string{"acme", "replaced", "late"} {
		s.cli.Prints("", "tenant delete --purge --tags longer,pending", name)
	}
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"acme": "", "replaced": "", "late": "", "tidy@tidied": ""})
}

func TestAPruneSparesTheTagsOfACopyThatWasReplacedAfterItsHeadVanished(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, bucket := startBucketSite(t)
	place := t.TempDir()
	s.seven("acme")
	s.cli.Prints("", "tag create closed --keep 10y --tenant acme")
	s.cli.Prints("", "tenant sleep acme")
	s.backUp(place)
	s.must(bucket.Delete(t.Context(), "heads/acme"))
	s.cli.Prints("Created", "backup restore", place, "acme")
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"acme@closed": "7"})
}

func TestTheBackupKeepsADeletedTenantWhoseRecordHasVanished(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, bucket := startBucketSite(t)
	place := t.TempDir()
	s.seven("gone")
	s.cli.Prints("", "tag create closed --keep 10y --tenant gone")
	s.cli.Prints("", "tenant delete gone")
	s.pruneAll(place)
	bucketStorage, err := s3.Open(t.Context(), bucket.Location())
	s.must(err)
	var record string
	s.soon("the janitor has swept the tombstone and dated the record", func() bool {
		page, err := bucketStorage.List(t.Context(), storage.Query{Prefix: storage.DeletedPrefix + "gone.", Limit: 1})
		s.must(err)
		state, err := bucketStorage.Read(t.Context(), "gone")
		s.must(err)
		record = page.Entries[0].Name
		return len(state.Head.Manifest) == 0 && page.Entries[0].Head.SweepAt != 1
	})
	s.must(bucket.Delete(t.Context(), "heads/"+record))
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"gone@closed": "7"})
	s.create("gone", "")
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"gone@closed": "7"})
}

func TestNoPlainDeletionGivesUpATagThatStorageHasLost(t *testing.T) {
	const again, remove = "tag create closed --tenant acme", "tag delete closed --tenant acme"
	for made, commands := range map[string][]string{
		again + " --keep 10y": {again, remove, again, remove + " --purge"},
		again:                 {"tenant delete acme"},
	} {
		t.Run(commands[len(commands)-1], func(t *testing.T) {
			s, place := startFileSite(t), t.TempDir()
			s.seven("acme")
			goBack := s.copyStorage()
			s.cli.Prints("", made)
			s.backUp(place)
			goBack()
			s.confirmMigrations()
			s.backUp(place)
			for _, command := range commands {
				s.cli.Prints("", command)
			}
			s.pruneAll(place)
			s.placeGives(place, map[string]string{"acme@closed": "7"})
			s.cli.Prints("", "tenant delete --purge --tags closed acme")
			s.pruneAll(place)
			s.placeGives(place, map[string]string{"acme@closed": ""})
		})
	}
}

func TestAReusedNameKeepsNoEndedTagInTheBackup(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	s.seven("acme")
	s.cli.Prints("", "tag create audit --tenant acme")
	s.backUp(place)
	s.cli.Prints("", "tenant delete acme")
	s.cli.Prints("", "retention 1s --yes")
	s.soon("the tag has ended", func() bool { return s.admin("GET /v1/tenants/acme/tags/audit", "").status != http.StatusOK })
	s.create("acme", "")
	s.soon("no prune spares the tag", func() bool { s.pruneAll(place); return s.rowsIn(place, "acme@audit") == "" })
}

func TestAGroupsTagThatOnlyAContinuousBackupHasOutlastsAnOldCopyOfStorage(t *testing.T) {
	devtest.Long(t)
	for _, then := range []string{"it goes on", "it starts again", "a single run follows"} {
		t.Run(then, func(t *testing.T) {
			s, place := startFileSite(t), t.TempDir()
			s.seven("acme")
			goBack := s.copyStorage()
			follow := func() (stop func()) {
				first, second := s.followInto(place, s.AdminToken, "1/2"), s.followInto(place, s.AdminToken, "2/2")
				s.awaitCopied()
				return func() { first.Kill(); second.Kill() }
			}
			stop := follow()
			s.backUp(place)
			s.cli.Prints("", "tag create closed --group default")
			if s.awaitCopied(); then != "it goes on" {
				stop()
			}
			goBack()
			if s.confirmMigrations(); then == "it starts again" {
				follow()
			}
			s.pruneAll(place)
			s.placeGives(place, map[string]string{"acme@closed": "7"})
		})
	}
}

func TestATenantKeepsItsTagsThoughAnOldCopyHasLostItsUndelete(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	for _, name := range []string{"acme", "gone"} {
		s.seven(name)
		s.cli.Prints("", "tag create audit --tenant", name)
		s.cli.Prints("", "tenant delete", name)
	}
	goBack := s.copyStorage()
	s.cli.Prints("Created", "tenant undelete acme")
	first := s.backUp(place)
	goBack()
	s.cli.Prints("Created", "backup restore", place, "acme", "--snapshot", first)
	s.confirmMigrations()
	s.cli.Prints("", "retention 1s --yes")
	s.soon("the other's tag has ended", func() bool { return s.admin("GET /v1/tenants/gone/tags/audit", "").status != http.StatusOK })
	s.awaitOnlyTags("acme", "audit")
}

func TestTheBackupKeepsTheTagsOfATenantThatExpiresSinceStorageHasLostItsUndelete(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	for _, name := range []string{"acme", "gone"} {
		s.seven(name)
		s.cli.Prints("", "tag create audit --tenant", name)
		s.cli.Prints("", "tenant delete", name)
	}
	goBack := s.copyStorage()
	s.cli.Prints("Created", "tenant undelete acme")
	first := s.backUp(place)
	goBack()
	s.confirmMigrations()
	s.cli.Prints("", "retention 1s --yes")
	s.soon("both have expired", func() bool { return len(s.deletedNames()) == 0 })
	s.cli.Prints("Created", "backup restore", place, "acme", "--snapshot", first)
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"acme@audit": "7", "gone@audit": ""})
	s.cli.Prints("Purged", "tenant delete --purge acme")
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"acme@audit": ""})
}

func TestADamagedHeadStopsNoPurgePruneOrListingThatCanDoWithoutIt(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, bucket := startBucketSite(t)
	place := t.TempDir()
	spoil := func(prefix string) {
		s.must(bucket.List(t.Context(), "heads", func(key string, _ s3.Tier) error {
			if !strings.HasPrefix(key, "heads/"+prefix) {
				return nil
			}
			data, err := bucket.Get(t.Context(), key)
			s.must(err)
			data[len(data)/2] ^= 1
			return bucket.Put(t.Context(), key, data)
		}))
	}
	s.seven("acme", "gone", "sound")
	for _, command := range []string{"tag create first", "tag create second", "tag delete first"} {
		s.cli.Prints("", command, "--tenant", "acme")
	}
	s.backUp(place)
	spoil(".waivers.acme")
	s.cli.Prints("", "tenant delete --purge acme")
	s.awaitStatus(true, "expires: .waivers.acme")
	s.pruneAll(place)
	s.placeGives(place, map[string]string{"acme": ""})

	s.cli.Prints("", "tenant delete gone")
	s.cli.Prints("", "tenant delete sound")
	s.soon("both have records", func() bool { return len(s.deletedNames()) == 2 })
	s.soon("the other is listed alone", func() bool {
		spoil(".deleted.gone.") // again, if the janitor has just written it
		return slices.Equal(s.deletedNames(), []string{"sound"})
	})
}

func startBucketSite(t *testing.T) (vaultSite, s3.Bucket) {
	location := s3test.Location(s3test.Start(t), "books")
	s := startSite(t, devcluster.Config{Storage: location, Workers: 2, Coordinators: 1, Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }})
	bucket, err := s3.OpenBucket(t.Context(), location)
	s.must(err)
	return vaultSite{site: s, cli: s.terminal()}, bucket
}

func TestAHeldTenantWhoseHeadIsDamagedHoldsUpNoTagAndLosesNone(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, bucket := startBucketSite(t)
	s.seven("acme", "free")
	s.cli.Prints("", "tenant legal-hold acme --reason case")
	s.cli.Prints("", "group create other")
	sound, err := bucket.Get(t.Context(), "heads/acme")
	s.must(err)
	damaged := slices.Clone(sound)
	damaged[len(damaged)/2] ^= 1
	s.must(bucket.Put(t.Context(), "heads/acme", damaged))
	for _, group := range []string{"other", "default"} {
		s.cli.Prints("", "tag create of-"+group, "--group", group)
		s.cli.Prints("Deleted", "tag delete of-"+group, "--group", group)
	}
	s.must(bucket.Put(t.Context(), "heads/acme", sound))

	s.awaitSealed("acme", "of-default")
	s.sqlAt(s.AdminToken, "acme@of-default", "SELECT n FROM t").gives("7")
	s.sqlAt(s.AdminToken, "acme@of-other", "SELECT n FROM t").refused(api.OutOfRange)
	s.sqlAt(s.AdminToken, "free@of-default", "SELECT n FROM t").refused(api.OutOfRange)
	s.cli.Prints("", "tenant legal-hold acme --lift")
	s.admin("GET /v1/tenants/acme/tags/of-default", "").refused(api.NotFound)
}

func TestABackupKeepsAndGivesAllCommitsOfAHeldTenantThatWasDeleted(t *testing.T) {
	s, place, other := startFileSite(t), t.TempDir(), t.TempDir()
	all := []string{"alive", "deleted-again", "reused"}
	s.seven(all...)
	goBack, ids := s.copyStorage(), map[string]string{}
	for _, name := range all {
		s.sqlAt(s.AdminToken, name, "UPDATE t SET n = 8").gives("")
		ids[name] = s.show(name).ID
		s.cli.Prints("", "tenant delete", name)
	}
	s.seven("reused")
	for _, name := range all {
		s.cli.Prints("", "tenant legal-hold --reason case", name)
	}
	first, othersFirst := s.backUp(place), s.backUp(other)
	if said, _ := s.tryBackup("export", place, "alive", filepath.Join(t.TempDir(), "copy.db")); !strings.Contains(said, "--id "+ids["alive"]) {
		t.Errorf("an export said %q", said)
	}
	goBack()
	s.confirmMigrations()
	s.pruneAll(other)
	s.cli.Prints("sound", "backup check --snapshot", othersFirst, other)

	s.cli.Prints("", "tenant legal-hold deleted-again --lift")
	s.cli.Prints("", "tenant delete deleted-again")
	s.cli.Prints("", "tenant legal-hold deleted-again --reason case")
	s.backUp(place)
	s.must(os.Remove(filepath.Join(place, "snapshots", first))) // a continuous backup may have made none
	s.pruneAll(place)
	for _, name := range all {
		if rows := s.rowsIn(place, name, "--id", ids[name]); !strings.Contains(rows, "8") {
			t.Errorf("for %s the place has %q", name, rows)
		}
	}
}

func TestAnOldCopyOfStorageUndoesNoOrderAboutOneTenant(t *testing.T) {
	s := startFileSite(t)
	master, _ := s.masterFile()
	s.seven("acme", "own")
	s.cli.Prints("", "tag create closed --keep 1d --tenant acme")
	goBack := s.copyStorage()
	s.cli.Prints("", "tag keep closed 10y --tenant acme")
	kept := s.awaitSealed("acme", "closed").KeepUntil
	s.cli.Prints("", "tenant key set own", master)
	goBack()

	s.cli.Fails("KEPT", "tenant delete acme --purge") // which waits for the workers' memory
	if until := s.awaitSealed("acme", "closed").KeepUntil; !until.Equal(kept) {
		t.Errorf("the tag is kept until %v, and not %v", until, kept)
	}
	s.awaitStatus(true, "own master keys were undone when storage went back: own.")
	s.sqlAt(s.AdminToken, "own", "INSERT INTO t VALUES (8)").refused(api.Unavailable).has("tenant key set own")
	s.cli.Prints("", "tenant key set own", master)
	s.sqlAt(s.AdminToken, "own", "SELECT n FROM t").gives("7")
	if status := string(s.admin("GET /v1/status", "").body); strings.Contains(status, "undone") {
		t.Errorf("the status is %s", status)
	}
}

func TestAClusterFromAnEarlierSnapshotHasTheOrdersOfTenantsThatWereUndeletedSince(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	master, _ := s.masterFile()
	s.seven("reused")
	s.cli.Prints("", "tenant key set reused", master)
	s.cli.Prints("", "tenant shred reused")
	s.seven("own", "shredded", "kept", "reused")
	s.cli.Prints("", "tag create closed --keep 10y --tenant kept")
	s.cli.Prints("", "tenant delete kept")
	first := s.backUp(place, "--keys", t.TempDir())
	s.cli.Prints("", "tenant delete own")
	s.cli.Prints("", "tenant delete shredded")
	for _, name := range []string{"own", "shredded", "kept"} {
		s.cli.Prints("", "tenant undelete", name)
		s.cli.Prints("", "tenant key set", name, master)
	}
	s.cli.Prints("", "tenant shred shredded")
	s.cli.Prints("", "tenant shred kept --tags closed")
	s.backUp(place)
	s.must(s.StartAfresh(t.Context()))
	if complaint := s.restoreCluster(place, "--snapshot", first); !strings.Contains(complaint, "own takes no SQL") {
		t.Errorf("the restore said %q", complaint)
	}

	s.sqlAt(s.AdminToken, "shredded", "SELECT n FROM t").refused(api.TenantNotFound)
	s.sqlAt(s.AdminToken, "kept@closed", "SELECT n FROM t").refused(api.TenantNotFound)
	s.sqlAt(s.AdminToken, "reused", "SELECT n FROM t").gives("7")
	s.sqlAt(s.AdminToken, "own", "INSERT INTO t VALUES (8)").refused(api.Unavailable)
	s.restoreTerminal().Prints("", "tenant key set own", master)
	s.sqlAt(s.AdminToken, "own", "SELECT n FROM t").gives("7")
}

func TestNothingIsPrunedBetweenAnOldCopysReturnAndItsAcceptance(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	s.seven("acme")
	s.copyStorage()
	s.cli.Prints("", "tenant legal-hold acme --reason case")
	s.sqlAt(s.AdminToken, "acme", "UPDATE t SET n = 8").gives("")
	s.backUp(place)
	s.putBackStorage()
	s.backUp(place)
	s.cli.Fails("migrate confirm", "backup prune --keep-days 0", place)
	s.placeGives(place, map[string]string{"acme": "7 8"})
}

func TestNothingIsPurgedUntilTheRecordIsConfirmed(t *testing.T) {
	s := startFileSite(t)
	master, _ := s.masterFile()
	s.seven("acme", "other")
	s.cli.Prints("", "tenant key set other", master)
	s.cli.Prints("", "tag create audit --tenant acme")
	s.cli.Prints("", "tag create december --group default")
	goBack, workers := s.copyStorage(), s.Role(api.RoleWorker)
	memory := func(n *devcluster.Node) string { return filepath.Join(n.Dir, "cluster", "orders") }
	early, err := os.ReadFile(memory(workers[0]))
	s.must(err)
	s.cli.Prints("", "tenant legal-hold acme --reason case")
	s.soon("a worker remembers the hold", func() bool {
		now, _ := os.ReadFile(memory(workers[0]))
		return strings.Contains(string(now), "legal_holds")
	})
	refused := func() {
		for _, command := range []string{"tenant delete acme --purge", "tenant shred other", "tenant delete other --purge", "tag delete audit --tenant acme", "tag delete december --group default"} {
			s.cli.Fails("KEPT.*migrate confirm", command)
		}
	}

	s.must(devcluster.StopInOrder(s.Nodes))
	for _, n := range workers[1:] {
		s.must(os.Remove(memory(n)))
	}
	goBack()
	s.soon("one worker's memory is enough", func() bool {
		return s.admin("GET /v1/tenants/acme", "").status == http.StatusOK && s.show("acme").LegalHold != nil
	})
	refused()

	s.must(devcluster.StopInOrder(s.Nodes))
	for _, n := range workers { // as after a snapshot of whole hosts
		s.must(os.WriteFile(memory(n), early, 0o600))
	}
	goBack()
	for range 2 { // neither a restart nor a second acceptance confirms anything
		refused()
		s.must(devcluster.StopInOrder(s.Nodes))
		s.must(s.Restart(t.Context()))
		s.cli.Prints("", "accept-loss --all --yes")
	}
	s.confirmMigrations()
	s.cli.Prints("Purged", "tenant delete other --purge")
}

func TestAShredIsRefusedWhileItsWaiversAreDamaged(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, bucket := startBucketSite(t)
	master, _ := s.masterFile()
	s.seven("acme")
	s.cli.Prints("", "tenant key set acme", master)
	s.cli.Prints("", "tag create closed --keep 10y --tenant acme")
	s.must(bucket.Put(t.Context(), "heads/"+storage.WaiversPrefix+"acme", []byte("not a head")))
	s.cli.Fails(".waivers.acme is damaged", "tenant shred acme --tags closed")
	s.sqlAt(s.AdminToken, "acme@closed", "SELECT * FROM t").gives("7")
	s.must(bucket.Delete(t.Context(), "heads/"+storage.WaiversPrefix+"acme"))
	s.cli.Prints("Keys destroyed: 1", "tenant shred acme --tags closed")
}
