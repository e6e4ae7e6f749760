package e2e

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/deploy/process"
	"paddock/internal/store/slots"
)

// These tests run the commands that the status prints, as it prints them, beside a continuous backup. journal/advice.md lists them.

var advisedCommand = regexp.MustCompile("`paddock ([^`]+)`")

// advice returns what the status says to do about the problem or hint with those words, or "".
func (d drill) advice(what string) string {
	status := bodyOf[api.Status](d.admin("GET /v1/status", "").is(http.StatusOK))
	for _, p := range append(status.Problems, status.Hints...) {
		if strings.Contains(p.What, what) {
			return p.Do
		}
	}
	return ""
}

// awaitAdvice outwaits the minute for which a backup may be late.
func (d drill) awaitAdvice(what, words string) string {
	d.t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if do := d.advice(what); strings.Contains(do, words) {
			return do
		} else if time.Since(start) > 3*time.Minute {
			d.t.Fatalf("the status doesn't advise %q for %q: %s", words, what, d.admin("GET /v1/status", "").body)
		}
	}
}

// advised returns the whole of the command that begins with those words.
func (d drill) advised(what, command string) string {
	d.t.Helper()
	_, rest, _ := strings.Cut(d.awaitAdvice(what, "`paddock "+command), "`paddock "+command)
	whole, _, _ := strings.Cut(command+rest, "`")
	return whole
}

func (d drill) clears(what string) {
	d.t.Helper()
	d.soon("the status no longer says: "+what, func() bool { return d.advice(what) == "" })
}

func (d drill) endsWell(rows string) {
	d.t.Helper()
	d.ends(rows)
	d.cli.Prints("All is well", "status --wait 1m")
}

func TestTheAdviceOnAWorkerThatIsDown(t *testing.T) {
	d := startDrill(t, devcluster.Config{Workers: 4, Coordinators: 1})
	writer := d.Node(d.show("acme").Writer)
	writer.Kill()
	d.has("acme", "kept recent")
	d.awaitStatus(true, "Workers that are down")
	d.cli.Prints("", d.advised("Workers that are down: "+writer.Name, "node remove"), writer.Name, "--yes")
	d.endsWell("kept recent")
}

func TestTheAdviceOnATenantWhoseWorkersAreDown(t *testing.T) {
	t.Parallel()
	for what, down := range map[string]int{"two of their workers are down": 2, "all their workers are down": 3} {
		t.Run(what, func(t *testing.T) {
			d := startDrill(t, devcluster.Config{Workers: 6, Coordinators: 1, WorkerArgs: []string{"--balance=false"}})
			tenant := d.showComplete("acme")
			lost := slices.Sorted(slices.Values(append([]string{tenant.Writer}, tenant.Standbys...)[:down]))
			d.wipe(slices.DeleteFunc(d.Role(api.RoleWorker), func(n *devcluster.Node) bool { return !slices.Contains(lost, n.Name) }))
			d.cli.Prints("", d.advised(what, "node remove "+strings.Join(lost, " ")), "--yes")
			if down == 3 {
				d.getBack("acme", "kept recent")
			}
			d.endsWell("kept recent")
		})
	}
}

func TestTheAdviceOnAWorkerThatStaysOffAfterAPowerCut(t *testing.T) {
	d := startDrill(t, devcluster.Config{Workers: 4, Coordinators: 1, CommitDisks: 2, WorkerArgs: []string{"--balance=false"}})
	off := d.Node(d.showComplete("acme").Writer)
	d.must(d.PowerOff())
	rest := slices.DeleteFunc(slices.Clone(d.Nodes), func(n *devcluster.Node) bool { return n == off })
	d.startAll(rest)
	for _, n := range rest {
		if n.Role == api.RoleWorker {
			d.awaitListening(n)
		}
	}
	d.cli.Prints("", d.advised("can't prove that they have every commit", "node remove "+off.Name+"`"), "--yes")
	d.endsWell("kept recent")
}

func TestTheAdviceOnTenantsWhoseWorkersAllHaveNewNames(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1, WorkerArgs: briefOutlast})
	d.wipe(slices.Concat(d.Role(api.RoleWorker), d.Role(api.RoleCoordinator)))
	for _, n := range d.Role(api.RoleWorker) {
		n.Name = "new-" + n.Name
		n.Argv[slices.Index(n.Argv, "--name")+1] = n.Name
	}
	d.must(d.Restart(t.Context()))
	remove := d.advised("no running worker has their logs", "node remove")
	d.cli.Fails("--accept-loss", remove, "--yes")
	d.soon("the loss is accepted", func() bool { return d.try("It stops by itself within", remove+" --yes --accept-loss") })
	d.getBack("acme", "kept recent")
	d.endsWell("kept recent")
}

func TestTheAdviceOnTenantsWhoseWorkersHaveLostTheirDirectories(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	d.wipe(d.Role(api.RoleWorker))
	d.must(d.Restart(t.Context()))
	d.cli.Prints("acme", d.advised("have lost their directories", "accept-loss"), "--yes")
	d.getBack("acme", "kept recent")
	d.endsWell("kept recent")
}

func TestTheAdviceOnDrainsThatLeaveNoStandby(t *testing.T) {
	d := startDrill(t, devcluster.Config{Workers: 5, Coordinators: 1, Prepare: func(n *devcluster.Node) {
		if zone, apart := map[string]string{"worker-3": "b/", "worker-4": "c/"}[n.Name]; apart {
			n.Argv[slices.Index(n.Argv, "--domain")+1] = zone + n.Name
		} else if n.Role == api.RoleWorker {
			n.Argv[slices.Index(n.Argv, "--domain")+1] = "a/" + n.Name
		}
	}})
	const what = "There is no standby"
	drain := func(names ...string) {
		for _, name := range names {
			d.cli.Prints("", "node drain", name)
		}
		d.insert("acme", "drained")
	}
	drain("worker-3", "worker-4")
	d.cli.Prints("", d.advised(what, "node undrain"), "worker-3")
	d.clears(what)
	drain("worker-3")
	d.cli.Prints("", d.advised(what, "node remove"), "worker-3", "worker-4", "--yes")
	d.soon("they have exited", func() bool { return !d.Node("worker-3").Running() && !d.Node("worker-4").Running() })
	d.endsWell("kept recent drained drained")
}

func TestTheAdviceOnAFailedMigration(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	d.cli.Prints("", "group create other")
	for _, group := range []string{api.DefaultGroup, "other"} {
		d.cli.Prints("", "tenant create --group", group, "twice-"+group)
		token := d.site.token("twice-"+group, "")
		d.sql(token, "CREATE TABLE t(v)", "INSERT INTO t VALUES (1), (1)").gives("")
		d.cli.Fails("", "migrate add --has none --group", group, d.folderOf("1_once.sql", "CREATE UNIQUE INDEX once ON t(v)"))
		commands := advisedCommand.FindAllStringSubmatch(d.awaitAdvice("Migrations that have failed", "retry"), -1)
		d.cli.Prints("twice-"+group, commands[0][1])
		d.cli.With("DELETE FROM t WHERE rowid = 2;").Prints("", "shell twice-"+group)
		d.cli.Prints("", commands[1][1])
		d.clears("Migrations that have failed")
		d.sql(token, "SELECT count(*) FROM sqlite_schema WHERE name = 'once'").gives("1")
	}
	d.endsWell("kept recent")
}

func TestTheAdviceOnAQueueOfTransactions(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	var hinted atomic.Bool
	var clients sync.WaitGroup
	stop := func() { hinted.Store(true); clients.Wait() }
	defer stop()
	for range 6 {
		clients.Go(func() {
			for !hinted.Load() {
				open := bodyOf[siteResults](d.sql(d.token, "BEGIN IMMEDIATE", "UPDATE t SET v = v"))
				time.Sleep(20 * time.Millisecond)
				d.send(d.token, "POST /v2/pipeline", statements(open.Baton, "COMMIT"))
			}
		})
	}
	commands := advisedCommand.FindAllStringSubmatch(d.awaitAdvice("waiting for each other", "--concurrent"), -1)
	stop()
	other := d.withRow("other")
	for i, token := range []string{d.token, other} {
		if d.cli.Prints("", commands[i][1]); !d.isConcurrent(token) {
			t.Errorf("`%s` has had no effect", commands[i][1])
		}
	}
	d.endsWell("kept recent 2")
}

func TestTheAdviceOnBackupsThatHaveStopped(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	periodic, followed := t.TempDir(), t.TempDir()
	stopped := []*process.Process{d.followInto(followed, d.AdminToken, "1/1"), {
		Name: "series", Log: t.TempDir() + "/log", Env: d.cli.Env,
		Argv: []string{devtest.Binary(t), "backup", "run", periodic, "--every", "1s"},
	}}
	d.must(stopped[1].Start())
	t.Cleanup(stopped[1].Kill)
	for _, p := range stopped {
		d.soon(p.Name+" has made a snapshot", func() bool { return strings.Contains(p.LogTail(20), "Snapshot ") })
		p.Kill()
	}
	for _, c := range []struct{ what, place string }{{"overdue", periodic}, {"The continuous backup is", followed}} {
		d.awaitAdvice(c.what, c.place)
		d.cli.Prints("", "backup run", c.place)
		d.clears(c.what)
	}
	d.endsWell("kept recent")
}

func TestTheAdviceOnARestoreThatHasNotFinished(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place, mend := halfRestored(t, "globex")
	d := drill{site: s, cli: s.restoreTerminal(), place: t.TempDir(), token: s.withRow("acme")}
	d.followInto(d.place, d.AdminToken, "1/1")
	restore := d.advised("has not finished", "backup restore-cluster")
	complaint, finished := d.restoreClusterSays(place)
	if restore != "backup restore-cluster" || finished || !strings.Contains(complaint, "globex") {
		t.Fatalf("`%s` said %q", restore, complaint)
	}
	mend("globex")
	d.cli.Prints("", restore, place)
	d.endsWell("kept")
	d.cli.Prints("", "backup restore --as copy", d.place, "globex")
	d.sql(d.site.token("copy", ""), "SELECT * FROM t").gives("7")
}

func TestTheAdviceOnAnOldCopyOfALaterGroupOfStores(t *testing.T) {
	d := startDrill(t, devcluster.Config{Stores: 6, Coordinators: 1})
	d.awaitStatus(true, "All is well")
	later, name := d.Role(api.RoleStore)[3:], d.nameInSecondGroup()
	d.withRow(name)
	d.sleep(name)
	d.sleep("acme")
	d.must(devcluster.StopInOrder(later))
	d.must(copyDirs(later, "", ".old"))
	d.must(d.Restart(t.Context()))
	d.awaitStatus(true, "All is well")
	d.insert(name, "later")
	d.sleep(name)
	d.awaitCopied()
	killAll(later)
	d.must(copyDirs(later, ".old", ""))
	d.startAll(later)

	d.awaitAdvice("on the wrong storage", "stop every worker, delete each one's cluster/mark, and start them")
	d.must(process.Each(d.Role(api.RoleWorker), (*devcluster.Node).Stop))
	d.goOnWithTheCopy()
	d.getBack(name, "kept later")
	d.endsWell("kept recent")
}

func TestTheAdviceOnAGroupOfStoresFromBeforeAMoveOfSlots(t *testing.T) {
	d := startDrill(t, devcluster.Config{Stores: 9, UnusedStores: true, Coordinators: 1})
	second := d.Role(api.RoleStore)[3:6]
	d.sleep("acme")
	d.cli.Prints("", "node add-stores store-3 store-4 store-5")
	d.awaitStatus(true, "All is well")
	d.must(devcluster.StopInOrder(second))
	d.must(copyDirs(second, "", ".old"))
	d.must(d.Restart(t.Context()))
	d.awaitStatus(true, "All is well")
	d.cli.Prints("", "node add-stores store-6 store-7 store-8")
	d.awaitStatus(true, "All is well")
	killAll(second)
	d.must(copyDirs(second, ".old", ""))
	d.startAll(second)
	d.try("an old copy", d.advised("from before a move of slots", "accept-loss")+" --yes")
	d.clears("from before a move of slots")
	d.must(process.Each(d.Role(api.RoleWorker), (*devcluster.Node).Stop)) // which may have left marks there since the copy
	d.goOnWithTheCopy()
	d.endsWell("kept recent")
}

func (d drill) nameInSecondGroup() (name string) {
	groups, err := slots.First([]string{"a", "b", "c"}).With([]string{"d", "e", "f"})
	d.must(err)
	for name = "t"; !slices.Contains(groups.Owed(1), slots.Of(name)); {
		name += "t"
	}
	return name
}

func TestTheAdviceOnATenantThatTheBackupCantCopy(t *testing.T) {
	d := startDrill(t, devcluster.Config{Coordinators: 1})
	stores := d.Role(api.RoleStore)
	d.sleep("acme")
	d.must(process.Each(stores, (*devcluster.Node).Stop))
	d.must(copyDirs(stores, "", ".old"))
	d.must(d.Restart(t.Context()))
	d.awaitStatus(true, "")
	for _, name := range []string{"unwanted", "young"} {
		d.withRow(name)
		d.sleep(name)
	}
	d.awaitCopied()
	d.must(process.Each(d.Role(api.RoleWorker), (*devcluster.Node).Stop))
	killAll(stores)
	d.must(copyDirs(stores, ".old", ""))
	d.goOnWithTheCopy()

	const what, logged = "The continuous backup", "restore it, or to let it go, create the name, run a backup, and delete it"
	d.awaitAdvice(what, "It can't copy unwanted: read the log")
	if log := d.follower.LogTail(1000); !strings.Contains(log, logged) {
		t.Fatal(log)
	}
	for _, line := range []string{"backup restore " + d.place + " young", "tenant create unwanted", "backup run " + d.place, "tenant delete --yes unwanted"} {
		d.cli.Prints("", line)
	}
	d.has("young", "kept")
	d.endsWell("kept recent")
}
