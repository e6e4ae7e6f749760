package backup

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
)

func (r *rig) asides() []*Snapshot {
	r.Helper()
	all, err := Asides(r.Context(), r.place)
	r.must(err)
	return all
}

// hasAside fails unless the place has one aside, which gives exactly these tenants.
func (r *rig) hasAside(want map[string]books) string {
	r.Helper()
	all := r.asides()
	if len(all) != 1 {
		r.Fatalf("the place has %d asides", len(all))
	}
	r.must(r.holds(all[0].ID, want))
	return all[0].ID
}

func (c *chase) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// acceptLoss sends an open tenant back to its checkpoint.
func (c *chase) acceptLoss(name string) {
	c.locked(func() {
		c.drop(name)
		c.acknowledge(c.take(name, c.worker()))
	})
}

func (c *chase) sleep(name string) { c.locked(func() { c.checkpoint(c.writer(name), true, false) }) }

// passInstead stops the followers, and makes a run without them.
func (c *chase) passInstead() {
	c.divide(0)
	for _, name := range slices.Collect(maps.Keys(c.open)) {
		c.sleep(name)
	}
	c.ahead.Add(int64(2 * stoppedAfter))
	c.mustRun()
}

func TestWhateverTheClusterDoesItsCommitsStayInTheBackupUntilAPrune(t *testing.T) {
	t.Parallel()
	for what, befall := range map[string]func(*chase){
		"an accepted loss":               func(c *chase) { c.acceptLoss("a") },
		"a loss, and a longer log":       func(c *chase) { c.acceptLoss("a"); c.commits("a", 5) },
		"a loss, and a later checkpoint": func(c *chase) { c.acceptLoss("a"); c.commits("a", 5); c.sleep("a") },
		"a deletion":                     func(c *chase) { c.locked(func() { c.delete("a", c.worker()) }) },
		"a namesake":                     func(c *chase) { c.locked(func() { c.delete("a", c.worker()) }); c.commits("a", 1) },
	} {
		for how, backUp := range map[string]func(*chase){
			"a follower": (*chase).catchUp, "a pass": (*chase).passInstead, "new followers": func(c *chase) { c.divide(2); c.catchUp() },
		} {
			t.Run(what+", and "+how, func(t *testing.T) {
				t.Parallel()
				c := newChase(t, 0)
				c.commits("a", 2)
				c.sleep("a")
				c.snapshot()
				c.commits("a", 3)
				c.catchUp()
				had := maps.Clone(c.tenants)
				befall(c)
				backUp(c)
				_, err := Prune(t.Context(), c.cluster, c.place, DefaultDays)
				c.must(errors.Join(err, c.holds("", c.tenants)))
				c.hasAside(had)
				_, err = c.trySnapshot()
				c.must(err)
				if c.prune(); len(c.asides()) > 0 {
					t.Error("a prune that keeps no earlier day has left the copy")
				}
			})
		}
	}
}

func TestACopyThatIsContinuedIsNotSetAside(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	for _, backUp := range []func(){c.catchUp, func() { c.divide(1); c.catchUp() }, c.passInstead} {
		c.commits("a", 2)
		c.catchUp()
		for range 2 {
			c.commits("a", 2)
			c.sleep("a")
		}
		backUp()
	}
	for _, expire := range []bool{false, true, true} {
		c.commit("a", 0, 4096, expire)
		c.mustRun()
	}
	if all := c.asides(); len(all) > 0 {
		t.Errorf("%d copies were set aside", len(all))
	}
}

func TestACopyThatIsContinuedAfterACompactionIsNotSetAside(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.touch("a", "a")
	r.mustRun()
	_, err := storage.Update(t.Context(), r.storage, "a", func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.SweepAt = lease.SweepNow
		return head, nil
	})
	r.must(err)
	before := r.files("a")
	janitor := history.Janitor{Storage: r.storage, Cache: r.cache, Record: func() *cluster.Record { return &cluster.Record{Retention: 1} }, Logger: slog.Default()}
	if janitor.Round(t.Context()); slices.ContainsFunc(r.files("a"), func(f string) bool { return slices.Contains(before, f) }) {
		t.Fatalf("the files were %q, and are %q", before, r.files("a"))
	}
	clear(r.tenants["a"].past)
	r.touch("a")
	r.mustRun()
	if r.must(r.holds("", r.tenants)); len(r.asides()) > 0 {
		t.Error("the copy was set aside")
	}
}

func TestARefusalNamesTheOneAsideOfAMassDeletion(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.touch("a", "b", "c")
	r.mustRun()
	had := maps.Clone(r.tenants)
	for name := range had {
		r.remove(name)
	}
	r.mustRun()
	id := r.hasAside(had)
	if err := r.reader("").Read(t.Context(), "b", api.Point{}, nil); !strings.HasSuffix(fmt.Sprint(err), "--snapshot "+id) {
		t.Errorf("the refusal is %v", err)
	}
	for day := 1; day <= 3; day++ {
		r.ahead.Add(int64(24 * time.Hour))
		r.mustRun()
		if _, err := PruneIfDue(t.Context(), r.cluster, r.place, 2); err != nil || day == 1 && len(r.asides()) != 1 || day == 3 && len(r.place.keys(filesFolder)) > 0 {
			t.Errorf("after %d days the place has %v: %v", day, r.place.keys(""), err)
		}
	}
}

func TestTheTombstoneOfAFailedCreationIsNoDeletion(t *testing.T) {
	t.Parallel()
	isNoDeletion(t, lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Deleted: true})
}

func TestTheTombstoneOfAnEarlierNamesakeIsNoDeletion(t *testing.T) {
	t.Parallel()
	isNoDeletion(t, lease.Head{Version: lease.Version{Lease: 2, Seq: 1}, Tenant: lease.NewTenantID(), Born: 1, Deleted: true})
}

func isNoDeletion(t *testing.T, tombstone lease.Head) {
	c := newChase(t, 0)
	c.locked(func() {
		c.create("a", c.worker())
		c.delete("a", c.worker())
	})
	c.commits("a", 1)
	c.sleep("a")
	c.catchUp()
	c.divide(0)
	lost := memory.New()
	c.must(lost.Publish(t.Context(), "a", tombstone))
	c.locked(func() { c.storage, c.admin.Storage = lost, lost })
	for _, followers := range []int{1, 0} {
		c.ahead.Add(int64(2 * stoppedAfter))
		c.divide(followers)
		if result, err := c.trySnapshot(); err == nil || !slices.Equal(result.Missed, []string{"a"}) {
			t.Errorf("with %d followers the run gave %+v, %v", followers, result, err)
		}
		c.must(c.holds("", c.tenants))
	}
}

func TestACopyIsSetAsideIfTheHistoryThatWouldTellHasExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.commit("a", 0, 4096, false)
	r.mustRun()
	for range 3 {
		r.ahead.Add(int64(time.Hour))
		time.Sleep(1100 * time.Millisecond) // history expires by whole seconds
		r.commit("a", 0, 4096, true)
	}
	if r.mustRun(); len(r.asides()) != 1 {
		t.Error("the earlier copy wasn't set aside")
	}
}

func TestACopyIsSetAsideIfItsHistoryExpiresBeforeASnapshotHasIt(t *testing.T) {
	t.Parallel()
	for _, backUp := range []func(*chase){(*chase).snapshot, (*chase).passInstead} {
		for _, saved := range []bool{false, true} {
			c := newChase(t, 0)
			c.snapshot()
			for range 2 {
				c.commits("a", 2)
				c.sleep("a")
			}
			c.roundsUntil(func() bool { return c.copyOfA().head.TXID == c.tenants["a"].txid })
			time.Sleep(1100 * time.Millisecond) // history expires by whole seconds
			if saved {
				c.snapshot()
			}
			c.commits("a", 1)
			c.catchUp()
			had := maps.Clone(c.tenants)
			c.locked(func() { c.checkpoint(c.writer("a"), true, true) })
			backUp(c)
			if c.roundsUntil(func() bool { return c.copyOfA().manifest().Oldest.Number > 0 }); !saved {
				c.hasAside(had)
			} else if len(c.asides()) > 0 {
				t.Error("history that a snapshot has was set aside")
			}
		}
	}
}

func TestARestartedFollowerSetsExpiredHistoryAsideBeforeItsFirstTip(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.snapshot()
	for range 2 {
		c.commits("a", 2)
		c.sleep("a")
	}
	c.roundsUntil(func() bool { return c.copyOfA().head.TXID == c.tenants["a"].txid })
	time.Sleep(1100 * time.Millisecond) // history expires by whole seconds
	c.commits("a", 1)
	c.catchUp()
	had := maps.Clone(c.tenants)
	c.locked(func() { c.checkpoint(c.writer("a"), true, true) })
	c.commits("a", 1)
	c.sleep("a")
	c.divide(1)
	tips := c.followers[0].key()
	refuse := func(key string) error { return map[bool]error{true: errFull}[strings.HasPrefix(key, tips)] }
	c.place.before.Store(&refuse)
	for range 5 {
		c.round()
		c.followers[0].tasks.Wait()
	}
	c.place.before.Store(nil)
	c.roundsUntil(func() bool { return c.copyOfA().manifest().Oldest.Number > 0 })
	c.hasAside(had)
}

// deleteAndKeep leaves the tenant's content in its tombstone, as a deletion without a purge does.
func (c *chase) deleteAndKeep(name string) {
	c.sleep(name)
	c.locked(func() {
		tombstone, err := storage.Update(c.Context(), c.worker().Watch(c.storage), name, func(_ lease.Number, head lease.Head) (lease.Head, error) {
			head.Deleted = true
			return head, nil
		})
		c.must(errors.Join(err, deleted.Keep(c.Context(), c.storage, name, tombstone, time.Now())))
		delete(c.tenants, name)
	})
}

func TestADeletedTenantIsSetAsideWithTheCommitsThatTheBackupHadYetToSee(t *testing.T) {
	t.Parallel()
	for how, backUp := range map[string]func(*chase){
		"a follower": (*chase).catchUp, "a pass": (*chase).passInstead, "new followers": func(c *chase) { c.divide(2); c.catchUp() },
	} {
		for namesakes := range 2 {
			t.Run(fmt.Sprint(how, ", and namesakes: ", namesakes), func(t *testing.T) {
				c := newChase(t, 0)
				c.commits("a", 2)
				c.catchUp()
				c.followers[0].tasks.Wait()
				c.commits("a", 2)
				had := maps.Clone(c.tenants)
				c.deleteAndKeep("a")
				c.commits("a", namesakes)
				backUp(c)
				c.must(c.holds("", c.tenants))
				c.hasAside(had)
			})
		}
	}
}

func TestATenantThatIsDeletedDuringAPassIsSetAsideWithItsLastCommits(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.commits("a", 2)
	c.passInstead()
	c.commits("a", 2)
	c.sleep("a")
	had := maps.Clone(c.tenants)
	deleteOnce := sync.OnceFunc(func() { c.deleteAndKeep("a") })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.HasSuffix(req.URL.Path, "/names/a") {
			deleteOnce()
		}
		c.ServeHTTP(w, req)
	}))
	defer server.Close()
	c.cluster.Close()
	c.cluster, _ = Connect(client.Config{URLs: []string{server.URL}})
	c.mustRun()
	c.hasAside(had)
}

// owing returns a backup that has seen a deletion, but couldn't read the tenant's last commits, and that tenant before and after them.
func owing(t *testing.T, followers, namesakes int) (c *chase, earlier, last map[string]books) {
	c = newChase(t, 0)
	c.commits("a", 2)
	c.passInstead()
	earlier = maps.Clone(c.tenants)
	c.commits("a", 2)
	last = maps.Clone(c.tenants)
	c.deleteAndKeep("a")
	c.unreadable.Store(last["a"].id.String())
	if c.commits("a", namesakes); namesakes > 0 {
		c.sleep("a")
	} else {
		c.unreadable.Store("a")
	}
	c.divide(followers)
	c.misses("a")
	return c, earlier, last
}

func (c *chase) misses(name string) {
	c.Helper()
	if result, err := c.trySnapshot(); err == nil || !slices.Equal(result.Missed, []string{name}) {
		c.Errorf("the run gave %+v, %v", result, err)
	}
}

func TestADeletedTenantIsMissedUntilItsLastCommitsCanBeRead(t *testing.T) {
	t.Parallel()
	for _, followers := range [][2]int{{0, 0}, {1, 1}, {0, 1}, {1, 0}, {1, 2}} {
		for namesakes := range 2 {
			t.Run(fmt.Sprint("followers: ", followers, ", namesakes: ", namesakes), func(t *testing.T) {
				t.Parallel()
				c, earlier, last := owing(t, followers[0], namesakes)
				c.must(c.holds("", c.tenants)) // so a restore of the cluster doesn't bring it back
				c.hasAside(earlier)
				if followers[1] != followers[0] {
					c.ahead.Add(int64(2 * stoppedAfter))
					c.divide(followers[1])
				}
				c.misses("a")
				c.unreadable.Store("")
				_, err := c.trySnapshot()
				c.must(errors.Join(err, c.holds("", c.tenants)))
				if asides := c.asides(); len(asides) != 2 {
					t.Errorf("the place has %d asides", len(asides))
				} else {
					c.must(errors.Join(c.holds(asides[0].ID, earlier), c.holds(asides[1].ID, last)))
				}
			})
		}
	}
}

func TestADeletedTenantsLastCommitsAreOwedAfterAPruneButNotAfterAPurge(t *testing.T) {
	t.Parallel()
	for followers := range 2 {
		c, _, last := owing(t, followers, 0)
		c.prune()
		c.unreadable.Store("")
		c.catchUp()
		_, err := c.trySnapshot()
		asides := c.asides()
		c.must(errors.Join(err, c.holds(asides[len(asides)-1].ID, last)))

		c, earlier, _ := owing(t, followers, 1)
		kept, err := deleted.Named(t.Context(), c.storage, "a")
		c.must(errors.Join(err, deleted.Purge(t.Context(), c.storage, kept[0], func(deleted.Tenant) error { return nil })))
		_, err = c.trySnapshot()
		c.must(err)
		c.hasAside(earlier)
	}
}

func (r *rig) copyOfA() entry {
	s, err := Load(r.Context(), r.place, "")
	r.must(err)
	e, _ := s.find(r.Context(), r.place, "a")
	return e
}
