package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/storage/s3/s3test"
)

// These tests follow docs/operating/recovery.md and the status's advice, beside a continuous backup.

// A drill has a tenant acme, whose second row is only in the workers' logs and in the backup.
type drill struct {
	site
	cli          devtest.Terminal
	place, token string
	follower     *process.Process
}

func startDrill(t *testing.T, config devcluster.Config) drill {
	devtest.Long(t)
	t.Parallel()
	return drillOn(startSite(t, config))
}

func drillOn(s site) drill { return drillInto(s, s.t.TempDir()) }

func drillInto(s site, place string) drill {
	d := drill{site: s, cli: s.restoreTerminal(), place: place, token: s.withRow("acme")}
	d.follower = s.followInto(d.place, s.AdminToken, "1/1")
	d.sleep("acme")
	d.insert("acme", "recent")
	d.showComplete("acme")
	d.awaitStatus(true, "")
	d.awaitCopied()
	return d
}

func (d drill) sleep(name string) { d.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK) }

func (d drill) insert(name, row string) {
	d.t.Helper()
	d.sql(d.site.token(name, ""), "INSERT INTO t(v) VALUES ('"+row+"')").gives("")
}

func (d drill) has(name, rows string) {
	d.t.Helper()
	d.sql(d.site.token(name, ""), "SELECT v FROM t").gives(rows)
}

// ends requires that the cluster is redundant and the backup current again, and that the backup gives acme these rows.
func (d drill) ends(rows string) {
	d.t.Helper()
	d.awaitCopied()
	d.awaitStatus(true, "")
	d.has("acme", rows)
	d.cli.Prints("", "backup run", d.place)
	d.cli.Prints("is sound", "backup check --pages", d.place)
	d.cli.Prints("", "backup restore --as last", d.place, "acme")
	d.has("last", rows)
}

// getBack follows "Getting lost commits back", from the run of its second step.
func (d drill) getBack(name, rows string) {
	d.t.Helper()
	d.cli.Prints("", "backup run", d.place)
	id := d.setAside(d.place, name)
	d.cli.Prints("", "backup restore", d.place, name, "--as", name+"-saved", "--snapshot", id)
	d.has(name+"-saved", rows)
	d.cli.Prints("", "tenant delete --yes", name)
	d.cli.Prints("", "backup restore", d.place, name, "--snapshot", id)
}

// goOnWithTheCopy follows "An old copy of storage", once the workers have stopped.
func (d drill) goOnWithTheCopy() {
	d.t.Helper()
	for _, worker := range d.Role(api.RoleWorker) {
		d.must(os.Remove(filepath.Join(worker.Dir, "cluster", "mark")))
	}
	d.must(d.Restart(d.t.Context()))
	d.cli.Prints("", "accept-loss --all --yes")
}

// try runs a command, which may fail only with those words.
func (d drill) try(refusal, line string) (succeeded bool) {
	d.t.Helper()
	cmd := exec.CommandContext(d.t.Context(), devtest.Binary(d.t), strings.Fields(line)...)
	cmd.Env = append(os.Environ(), d.cli.Env...)
	said, err := cmd.CombinedOutput()
	if err != nil && !strings.Contains(string(said), refusal) {
		d.t.Fatalf("%s: %s", line, said)
	}
	return err == nil
}

// acceptLossInTime outwaits workers whose coordinators were lost too.
func (d drill) acceptLossInTime() {
	d.t.Helper()
	d.soon("the loss is accepted", func() bool { return d.try("It stops by itself within", "accept-loss --all --yes") })
}

func (d drill) wipe(nodes []*devcluster.Node) {
	killAll(nodes)
	d.must(process.Each(nodes, (*devcluster.Node).Wipe))
}

// hosts returns the nodes that a plan would put on those of its hosts.
func (d drill) hosts(numbers ...int) (nodes []*devcluster.Node) {
	for _, i := range numbers {
		nodes = append(nodes, d.Role(api.RoleWorker)[i], d.Role(api.RoleStore)[i], d.Role(api.RoleCoordinator)[i])
	}
	return nodes
}

var briefOutlast = []string{"--outlast-storage=40s"}

func TestTheRunbooksRowsThatLoseNothing(t *testing.T) {
	d := startDrill(t, devcluster.Config{})
	stores, rows := d.Role(api.RoleStore), "kept recent"
	for _, row := range []struct {
		name  string
		steps func()
	}{
		{"bad-write", func() {
			good := d.show("acme").TXID
			d.sql(d.token, "DELETE FROM t").gives("")
			for i, want := range []string{rows, "", rows} { // there, back and there again
				d.cli.Prints("", fmt.Sprint("tenant restore acme --yes --at-txid ", good+uint64(i%2)))
				d.has("acme", want)
			}
		}},
		{"empty-stores", func() {
			killAll(stores)
			d.must(process.Each(stores, (*devcluster.Node).Unmount))
			d.startAll(stores)
			d.awaitStatus(false, "their own directories")
			killAll(stores)
			d.must(process.Each(stores, (*devcluster.Node).Remount))
		}},
		{"power-cut", func() { d.must(d.PowerOff()) }},
		{"one-host", func() { d.wipe(d.hosts(0)) }},
		{"coordinators", func() { d.wipe(d.Role(api.RoleCoordinator)) }},
		{"no-storage", func() {
			killAll(stores)
			d.awaitStatus(false, "Bring it back")
			d.sql(d.token, "INSERT INTO t VALUES ('meanwhile')").gives("")
			rows += " meanwhile"
		}},
	} {
		t.Log(row.name)
		row.steps()
		d.must(d.Restart(t.Context()))
		d.awaitStatus(true, "")
		d.insert("acme", row.name)
		rows += " " + row.name
		d.awaitCopied()
		d.awaitStatus(true, "")
		d.has("acme", rows)
	}
	d.ends(rows)
	d.cli.Prints("^SNAPSHOT", "backup list", d.place)
}

func TestTheRunbookForWorkersThatNeverComeBack(t *testing.T) {
	d := startDrill(t, devcluster.Config{Workers: 6, Coordinators: 1, WorkerArgs: []string{"--balance=false"}})
	tenant := d.showComplete("acme")
	lost := []*devcluster.Node{d.Node(tenant.Writer), d.Node(tenant.Standbys[0]), d.Node(tenant.Standbys[1])}
	d.wipe(lost)
	d.awaitStatus(false, "all their workers are down: acme")
	d.cli.Prints("", "node remove --yes", lost[0].Name)
	d.cli.Fails("acme", "node remove --yes", lost[1].Name)
	d.cli.Prints("", "node remove --yes --accept-loss", lost[1].Name, lost[2].Name)
	d.getBack("acme", "kept recent")
	d.ends("kept recent")
}

func TestTheRunbookForAnOldCopyOfStorage(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	stores, workers := d.Role(api.RoleStore), d.Role(api.RoleWorker)
	d.withRow("cold")
	d.sleep("cold")
	d.must(process.Each(stores, (*devcluster.Node).Stop))
	d.must(copyDirs(stores, "", ".old"))
	d.must(d.Restart(t.Context()))
	d.awaitStatus(true, "")
	d.withRow("young")
	d.withRow("unwanted")
	folder := d.folderOf("1_notes.sql", "CREATE TABLE notes(v)")
	d.cli.Prints("", "migrate add --has none", folder)
	d.insert("cold", "later")
	d.sleep("cold")
	d.sleep("young")
	d.awaitCopied()

	d.must(process.Each(workers, (*devcluster.Node).Stop))
	killAll(stores)
	d.must(copyDirs(stores, ".old", ""))
	d.goOnWithTheCopy()
	d.cli.Fails("paddock migrate confirm", "migrate add --has none", folder)
	d.cli.Prints("", "migrate confirm")
	d.cli.Prints("", "migrate add --has none", folder)
	d.cli.Fails("lacks the latest of 2 tenants", "backup run", d.place)
	d.cli.Prints("", "backup restore", d.place, "young")
	d.has("young", "kept")
	d.cli.Prints("", "tenant create unwanted")
	d.cli.Prints("", "backup run", d.place)
	d.cli.Prints("", "tenant delete --yes unwanted")
	d.getBack("cold", "kept later")
	d.getBack("acme", "kept recent")
	d.ends("kept recent")
}

func TestTheRunbookForTwoLostStoresWhoseThirdWasBehind(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	stores := d.Role(api.RoleStore)
	d.must(stores[2].Stop())
	d.insert("acme", "later")
	d.sleep("acme")
	for _, worker := range d.Role(api.RoleWorker) { // which leaves a mark that the third store lacks
		d.must(worker.Stop())
		d.start(worker)
	}
	d.awaitCopied()
	d.wipe(stores[:2])
	d.startAll(stores)
	d.awaitStatus(false, "accept-loss --stores")
	d.try("an old copy", "accept-loss --stores --yes") // if its worker notices in time
	d.must(process.Each(d.Role(api.RoleWorker), (*devcluster.Node).Stop))
	d.goOnWithTheCopy()
	d.getBack("acme", "kept recent later")
	d.ends("kept recent later")
}

func TestTheRunbookForTwoLostHostsOfThree(t *testing.T) {
	d := startDrill(t, devcluster.Config{WorkerArgs: briefOutlast})
	d.admin("POST /v1/tenants/acme/move", `{"to": "worker-0"}`).is(http.StatusOK)
	d.showComplete("acme")
	third := d.Role(api.RoleStore)[2]
	d.must(third.Stop())
	d.start(third) // so that it surely has every head
	d.awaitStatus(true, "All is well")
	d.awaitCopied()
	d.wipe(d.hosts(0, 1))
	d.startAll(d.hosts(0, 1))
	viaWorker(t, d.Node("worker-2").URL, d.AdminToken).awaitStatus(false, "accept-loss --stores") // the new ones wait for storage
	d.cli.Prints("store-0, store-1", "accept-loss --stores --yes")
	d.must(d.WaitReady(t.Context()))
	d.acceptLossInTime()
	d.ends("kept recent")
}

func TestTheRunbookForWhenOnlyTheBucketIsLeft(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	d := drillOn(startSite(t, devcluster.Config{
		Storage: s3test.Location(s3test.Start(t), "books"), Coordinators: 1, WorkerArgs: briefOutlast,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	}))
	cold := d.withRow("cold")
	d.sleep("cold")
	d.wipe(d.Nodes)
	d.must(d.Restart(t.Context()))
	d.sql(cold, "SELECT v FROM t").gives("kept")
	d.acceptLossInTime()
	d.getBack("acme", "kept recent")
	d.ends("kept recent")
}

func TestTheRunbookForWhenAllStorageIsGone(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	d.must(d.StartAfresh(t.Context())) // at the addresses that the backup follows
	if complaint := d.restoreCluster(d.place, "--keep-tokens"); complaint != "" {
		t.Fatal(complaint)
	}
	d.sql(d.token, "SELECT v FROM t").gives("kept recent")
	d.soon("the old backup ends", func() bool { return !d.follower.Running() })
	d.cli, d.place = d.restoreTerminal(), t.TempDir()
	d.followInto(d.place, d.AdminToken, "1/1")
	d.ends("kept recent")
}

func TestTheRunbookForFilesThatEveryStoreHasLost(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	d.sleep("acme")
	d.awaitCopied()
	d.must(devcluster.StopInOrder(d.Nodes))
	for _, store := range d.Role(api.RoleStore) {
		d.losePacks(store)
	}
	d.startAll(d.Nodes)
	for _, worker := range d.Role(api.RoleWorker) {
		d.awaitListening(worker)
	}
	d.awaitStatus(false, "purge those tenants and restore them from a backup")
	d.cli.Prints("", "tenant delete --yes --purge acme")
	d.cli.Prints("", "backup run", d.place)
	d.cli.Prints("", "backup restore", d.place, "acme", "--snapshot", d.setAside(d.place, "acme"))
	d.ends("kept recent")
	d.cli.Prints(`(?s)All is well.*no store has a sound copy.* of \.audit`, "status --wait 1m")
}

func TestTheRunbookForMovingABackup(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	old := d.place
	d.follower.Kill()
	d.place = t.TempDir()
	d.followInto(d.place, d.AdminToken, "1/1")
	d.soon("the new place has a snapshot", func() bool {
		found, _ := filepath.Glob(d.place + "/snapshots/*Z")
		return len(found) > 0
	})
	if lag := bodyOf[api.Status](d.admin("GET /v1/status", "")).BackupLag; !strings.HasSuffix(lag.Where, old) {
		t.Errorf("the status has forgotten the old place: %+v", lag)
	}
	d.cli.Prints("", "backup run", old)
	d.ends("kept recent")
}

func TestTheRunbookBringsBackTheLastCommitOfADeletedOrPurgedTenant(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	for _, name := range []string{"purged", "unfollowed"} {
		d.withRow(name)
	}
	d.awaitCopied()
	d.insert("purged", "closing")
	d.cli.Prints("", "tenant delete --yes --purge purged")
	d.awaitCopied()
	d.follower.Kill()
	d.insert("unfollowed", "closing")
	d.cli.Prints("", "tenant delete --yes unfollowed")
	d.followInto(d.place, d.AdminToken, "1/1")
	d.awaitCopied()
	for _, name := range []string{"purged", "unfollowed"} {
		d.cli.Prints("", "backup restore", d.place, name, "--snapshot", d.setAside(d.place, name))
		d.has(name, "kept closing")
	}
}
