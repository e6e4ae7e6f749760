package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
)

// copyStorage returns a function that puts the copy back, by the steps of the guide to recovering.
func (s site) copyStorage() (goBack func()) {
	s.must(devcluster.StopInOrder(s.Nodes))
	s.must(copyDirs(s.Role(api.RoleStore), "", ".old"))
	s.must(s.Restart(s.t.Context()))
	return func() {
		s.putBackStorage()
		s.terminal().Prints("", "accept-loss --all --yes")
	}
}

// putBackStorage takes those steps up to the acceptance of the loss.
func (s site) putBackStorage() {
	s.must(devcluster.StopInOrder(s.Nodes))
	s.must(copyDirs(s.Role(api.RoleStore), ".old", ""))
	for _, n := range s.Role(api.RoleWorker) {
		s.must(os.Remove(filepath.Join(n.Dir, "cluster", "mark")))
	}
	s.must(s.Restart(s.t.Context()))
}

// tryBackup runs a command that may fail.
func (s site) tryBackup(args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), devtest.Binary(s.t), append([]string{"backup"}, args...)...)
	cmd.Env = append(os.Environ(), s.terminal().Env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s site) deletedNames() (names []string) {
	for _, d := range bodyOf[api.DeletedList](s.admin("GET /v1/deleted", "")).Tenants {
		names = append(names, d.Name)
	}
	return names
}

func TestAnOldCopyOfStorageUndoesNoOrderToKeep(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	cli := s.terminal()
	cli.Prints("", "group create books")
	for _, name := range []string{"held", "lifted", "free"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
		cli.Prints("", "tenant delete", name)
	}
	cli.Prints("", "tag create december --group books --keep 1d")
	goBack := s.copyStorage()
	cli.Prints("", "tenant legal-hold held --reason case")
	cli.Prints("", "tenant legal-hold lifted --reason case")
	cli.Prints("", "tenant legal-hold lifted --lift")
	cli.Prints("", "retention 90d --group books")
	cli.Prints("", "tag keep december 10y --group books")
	cli.Prints("", "tag create january --group books --keep 10y")
	kept := bodyOf[api.TagList](s.admin("GET /v1/groups/books/tags", "")).Tags[0].KeepUntil
	goBack()

	cli.Fails("migrate confirm", "tenant delete held --purge")
	cli.Prints("2160h", "retention --group books")
	if tags := bodyOf[api.TagList](s.admin("GET /v1/groups/books/tags", "")).Tags; len(tags) != 1 || !tags[0].KeepUntil.Equal(kept) {
		t.Errorf("the group has %+v, and its tag was to be kept until %v", tags, kept)
	}
	s.awaitStatus(true, "january of books")
	cli.Prints("no history, tag, deleted tenant or snapshot expires", "status")
	cli.Prints("", "retention 1s --yes")
	cli.Prints("Created", "tenant undelete free --as proof")

	s.confirmMigrations()
	cli.Fails("under a legal hold", "tenant delete held --purge")
	s.soon("only the held tenant is kept", func() bool { return len(s.deletedNames()) == 1 })
	cli.Prints("Created", "tenant undelete held")
	s.awaitStatus(true, "All is well")
}

func TestAShredSparesAKeyThatOnlyTheBackupHasUnlessItIsToldNotTo(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	master, _ := s.masterFile()
	s.backUp(place, "--keys", t.TempDir())
	s.cli.Prints("", "group encrypt default --kms", master)
	goBack := s.copyStorage()
	for _, name := range []string{"early", "late"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
		s.cli.Prints("", "tag create closed --keep 10y --tenant", name)
	}
	first := s.backUp(place)
	goBack()
	s.confirmMigrations()
	export := func(name string) []string {
		return []string{place, name + "@closed", filepath.Join(t.TempDir(), "copy.db"), "--snapshot", first}
	}

	s.create("early", "")
	s.cli.Prints("Keys destroyed: 1", "tenant shred early") // before the cluster has heard of the lost key
	s.cli.Fails("lacks the latest of 1 tenants, the first being late", "backup run", place)
	s.cli.Prints("Wrote", "backup export", export("early")...)

	s.create("late", "")
	s.cli.Fails("KEPT.*--left-behind", "tenant shred late")
	s.cli.Prints("", "tenant shred late --left-behind")
	s.backUp(place)
	s.cli.Fails("was shredded", "backup export", export("late")...)
	s.cli.Prints("Wrote", "backup export", export("early")...)
}

func TestAShredSparesTheKeyOfATagThatItCouldNotKnowOf(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	master, _ := s.masterFile()
	s.cli.Prints("", "group encrypt default --kms", master)
	for _, name := range []string{"acme", "named"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
	}
	s.cli.Prints("", "tag create closed --keep 10y --tenant named")
	untagged := s.backUp(place, "--keys", t.TempDir())
	goBack := s.copyStorage()
	s.cli.Prints("", "tag create closed --keep 10y --tenant acme")
	tagged := s.backUp(place)
	export := func(name string) []string {
		return []string{place, name + "@closed", filepath.Join(t.TempDir(), "copy.db"), "--snapshot", tagged}
	}

	next := fileSite(t)
	if complaint := next.restoreCluster(place, "--no-fence", "--snapshot", untagged); complaint != "" {
		t.Fatal(complaint)
	}
	next.restoreTerminal().Prints("", "migrate confirm")
	next.restoreTerminal().Fails("KEPT.*--left-behind", "tenant shred acme")

	goBack()
	s.confirmMigrations()
	s.cli.Prints("", "tenant shred acme")
	s.cli.Prints("", "tenant shred named --tags closed")
	s.backUp(place)
	s.cli.Prints("Wrote", "backup export", export("acme")...)
	s.cli.Fails("was shredded", "backup export", export("named")...)
	s.cli.Prints(`has: 1 \(acme\)`, "status")
	s.cli.Prints("", "tenant shred acme --left-behind")
	s.backUp(place)
	s.cli.Fails("was shredded", "backup export", export("acme")...)
}

func TestARestoreFinishesWithoutADeletedTenantThatIsDamaged(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	s.tagTwo()
	id := s.show("leaves").ID
	s.cli.Prints("", "tenant delete leaves")
	s.backUp(place)
	files, _ := filepath.Glob(filepath.Join(place, "files", id[:2], id+"-*"))
	for _, file := range files {
		s.must(os.Remove(file))
	}
	s.must(s.StartAfresh(t.Context()))
	if complaint := s.restoreCluster(place); !strings.Contains(complaint, "restoring leaves") {
		t.Fatalf("the restore said %q", complaint)
	}
	if complaint := s.restoreCluster(place, "--without", "leaves"); complaint != "" {
		t.Fatal(complaint)
	}
	s.restoreTerminal().Fails("OUT_OF_RANGE.*may lack 1 tenants", "query --group default --at december", "SELECT * FROM t")
	s.admin("POST /v1/query", `{"tenants": ["stays"], "at_tag": "december", "sql": "SELECT * FROM t"}`).has(`7`).has(`"done":true`)
	s.sqlAt(s.AdminToken, "stays@december", "SELECT * FROM t").gives("7")
}

func TestTheStatusNamesAShredThatAnOldCopyHasUndone(t *testing.T) {
	s := startFileSite(t)
	master, _ := s.masterFile()
	s.cli.Prints("", "group encrypt default --kms", master)
	s.create("before", "")
	s.create("after", "")
	s.cli.Prints("", "tenant shred before")
	goBack := s.copyStorage()
	s.cli.Prints("", "tenant shred after")
	goBack()
	s.awaitStatus(true, "undone when storage went back: after.")
	s.cli.Fails("migrate confirm", "tenant shred after")
	s.confirmMigrations()
	s.awaitStatus(true, "undone when storage went back: after.")
	s.cli.Prints("Keys destroyed: 1", "tenant shred after")
	if status := s.admin("GET /v1/status", "").body; bytes.Contains(status, []byte("undone")) {
		t.Errorf("the status is %s", status)
	}
}

func TestATagSaysThatAnAcceptedLossMayHaveTakenCommitsFromIt(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	s.book("cold", "5")
	cli.Prints("", "tenant sleep cold")
	s.book("acme", "1")
	cli.Prints("", "tag create sealed --group books")
	stored := s.awaitSealed("acme", "sealed").Proof.TXID
	s.book("acme", "20")
	workers := s.Role(api.RoleWorker)
	killAll(workers)
	for _, n := range workers {
		s.must(os.RemoveAll(n.Dir))
	}
	s.must(process.Each(workers, (*devcluster.Node).Start))
	s.must(s.WaitReady(t.Context()))
	cli.Prints("", "tag create pending --group books")
	cli.Prints("acme", "accept-loss --all --yes")

	s.sqlAt(s.AdminToken, "acme@pending", sumOfLines).refused(api.OutOfRange).has("may have lost commits")
	cli.Fails("OUT_OF_RANGE", "query --group books --at pending", sumOfLines)
	s.sqlAt(s.AdminToken, "acme@sealed", sumOfLines).gives("1")
	s.sqlAt(s.AdminToken, "cold@pending", sumOfLines).gives("5")
	cli.Prints("Tagged", "tag create pending --tenant acme --at-txid", fmt.Sprint(stored))
	s.sqlAt(s.AdminToken, "acme@pending", sumOfLines).gives("1")
}

func TestAHeldTenantWhoseKeyIsGoneHoldsUpNoOtherTag(t *testing.T) {
	s := startFileSite(t)
	master, destroy := s.masterFile()
	s.sql(s.create("acme", ""), "CREATE TABLE t AS SELECT 7").gives("")
	s.cli.Prints("", "tenant key set acme", master)
	s.cli.Prints("", "tag create sealed --group default")
	s.awaitSealed("acme", "sealed")
	s.cli.Prints("", "tenant sleep acme")
	s.must(devcluster.StopInOrder(s.Nodes))
	destroy()
	s.must(s.Restart(t.Context()))
	s.cli.Prints("", "tenant legal-hold acme --reason case")
	s.cli.Prints("", "group create other")
	s.cli.Prints("", "tag create mistake --group other")
	s.cli.Prints("", "tag create pending --group default")

	s.cli.Prints("Deleted", "tag delete mistake --group other")
	s.cli.Prints("Deleted", "tag delete sealed --group default")
	s.cli.Fails("acme is under a legal hold", "tag delete pending --group default")
}

func TestATenantThatWasUndeletedKeepsItsTags(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, cli := startBooks(t)
	for _, name := range []string{"back", "gone"} {
		s.book(name, "7")
		cli.Prints("Tagged", "tag create audit --tenant", name)
		cli.Prints("", "tenant delete", name)
	}
	cli.Prints("Created", "tenant undelete back")
	cli.Prints("", "retention 1s --yes")
	s.soon("the other is gone", func() bool { return len(s.deletedNames()) == 1 })
	s.awaitOnlyTags("back", "audit")
	s.sqlAt(s.AdminToken, "back@audit", sumOfLines).gives("7")
	cli.Prints("Deleted", "tag delete audit --tenant back")
	s.soon("both are gone", func() bool { return len(s.deletedNames()) == 0 })
	s.admin("GET /v1/tenants/back", "").is(http.StatusOK)
}

func TestAPruneKnowsTheHoldsAsOfItsStart(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	s.create("acme", "")
	first := s.backUp(place)
	s.backUp(place)
	s.cli.Prints("", "tenant legal-hold acme --reason case")
	s.cli.Fails("legal hold: acme", "backup prune --keep-days 0", place)
	s.cli.Prints("", "accept-loss --all --yes")
	s.cli.Prints("", "tenant legal-hold acme --lift")
	s.cli.Fails("migrate confirm", "backup prune --keep-days 0", place)

	s.must(s.StartAfresh(t.Context()))
	s.terminal().Fails("the place is of the cluster.*--cluster-is-gone", "backup prune --keep-days 0", place)
	s.cli.Prints("sound", "backup check --snapshot", first, place)
	s.cli.Prints("Deleted [1-9]", "backup prune --keep-days 0 --cluster-is-gone", place)
}

func TestABackupKeepsTheTagsThatStorageHasLostUntilAPurgeNamesThem(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	for _, name := range []string{"live", "deleted"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
		s.cli.Prints("", "tenant sleep", name)
	}
	s.cli.Prints("", "tag create early --keep 10y --tenant deleted")
	goBack := s.copyStorage()
	for _, name := range []string{"unknown", "replaced"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
	}
	all := []string{"live", "deleted", "unknown", "replaced"}
	for _, name := range all {
		s.cli.Prints("", "tag create closed --keep 10y --tenant", name)
	}
	s.cli.Prints("", "tenant delete deleted")
	s.cli.Prints("", "tenant delete unknown")
	s.backUp(place)
	goBack()
	s.cli.Prints("", "tenant delete deleted")
	s.cli.Prints("Created", "backup restore", place, "replaced")
	s.confirmMigrations()

	readable := func() (names []string) {
		s.backUp(place)
		s.backUp(place)
		s.cli.Prints("Deleted", "backup prune --keep-days 0", place)
		ids := regexp.MustCompile(`(?m)^\d{8}T\S+`).FindAllString(s.cli.Prints("", "backup list", place), -1)
		return slices.DeleteFunc(slices.Clone(all), func(name string) bool {
			return !slices.ContainsFunc(ids, func(id string) bool {
				_, err := s.tryBackup("export", place, name+"@closed", filepath.Join(t.TempDir(), "copy.db"), "--snapshot", id)
				return err == nil
			})
		})
	}
	if left := readable(); !slices.Equal(left, all) {
		t.Fatalf("the place has the tags of %v", left)
	}
	s.create("unknown", "")
	for _, name := range all {
		s.cli.Prints("Purged", "tenant delete --purge --tags closed,early", name)
	}
	if left := readable(); len(left) > 0 {
		t.Fatalf("the place still has the tags of %v", left)
	}
}

func TestAClusterFromAnEarlierSnapshotHasTheLaterOrders(t *testing.T) {
	s, place := startFileSite(t), t.TempDir()
	master, _ := s.masterFile()
	denied, destroy := s.masterFile()
	s.cli.Prints("", "group create books")
	for _, name := range []string{"held", "own", "denied", "shredded"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7").gives("")
	}
	s.create("member", `{"group": "books"}`)
	first := s.backUp(place, "--keys", t.TempDir())
	s.cli.Prints("", "tenant legal-hold held --reason case")
	s.cli.Prints("", "retention 90d")
	s.cli.Prints("", "group encrypt books --kms", master)
	for name, key := range map[string]string{"own": master, "shredded": master, "denied": denied} {
		s.cli.Prints("", "tenant key set", name, key)
	}
	s.backUp(place)
	s.cli.Prints("", "tenant shred shredded")
	s.backUp(place)
	destroy()
	s.must(s.StartAfresh(t.Context()))
	if complaint := s.restoreCluster(place, "--snapshot", first); !strings.Contains(complaint, "denied takes no SQL") || !strings.Contains(complaint, "Left out: shredded") {
		t.Fatalf("the restore said %q", complaint)
	}

	s.cli = s.restoreTerminal()
	s.confirmMigrations()
	s.cli.Fails("under a legal hold", "tenant delete held --purge")
	s.cli.Prints("2160h", "retention")
	s.cli.Prints(regexp.QuoteMeta(master), "tenant key show own")
	s.sqlAt(s.AdminToken, "own", "SELECT * FROM t").gives("7")
	s.sqlAt(s.AdminToken, "denied", "INSERT INTO t VALUES (8)").refused(api.Unavailable).has("tenant key set denied")
	s.admin("GET /v1/tenants/shredded", "").refused(api.TenantNotFound)
	s.eventually("the group's tenant is encrypted", func() bool {
		return bodyOf[api.TenantKey](s.admin("GET /v1/tenants/member/key", "")).KMS == master
	})
}
