package backup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/internal/worker/restore"
)

// supervised makes rounds until done, and starts a follower again as [Follow] would.
func (c *chase) supervised(done func() bool) {
	c.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if err := c.followers[0].step(c.followers[0].ctx); errors.Is(err, errOvertaken) {
			c.divide(1)
		} else if c.must(err); time.Since(began) > time.Minute {
			c.Fatal("the follower doesn't get there")
		}
	}
}

// snapshotAfterRepair runs backups beside a supervised follower, until one misses no tenant.
func (c *chase) snapshotAfterRepair() {
	failure := make(chan error, 1)
	go func() {
		result, err := c.run()
		for len(result.Missed) > 0 { // while its file is on its way
			result, err = c.run()
		}
		failure <- err
	}()
	c.supervised(func() bool { return len(failure) > 0 })
	c.must(<-failure)
}

func (c *chase) withColdAndOpen() {
	c.commits("cold", 2)
	c.sleep("cold")
	for range 2 { // so that the bottom layer has some
		c.divide(1)
		c.commits("open", 2)
		c.catchUp()
	}
}

func TestWhatThePlaceLosesIsCopiedAgainBeforeASnapshotIsCalledGood(t *testing.T) {
	t.Parallel()
	top := func(c *chase) string {
		layers := c.reader("").snapshot.layers()
		return layers[len(layers)-1].key(0)
	}
	for name, lose := range map[string]func(*chase){
		"a file":           func(c *chase) { c.place.objects.Delete(c.place.keys(filesFolder)[0]) },
		"the bottom layer": func(c *chase) { c.place.objects.Delete(c.reader("").snapshot.layers()[0].key(0)) },
		"the top layer":    func(c *chase) { c.place.objects.Delete(top(c)) },
		"a layer's bytes, before a restart": func(c *chase) {
			data, _ := c.place.Get(c.Context(), top(c))
			c.place.objects.Store(top(c), slices.Concat([]byte{^data[0]}, data[1:]))
			c.divide(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChase(t, 0)
			c.withColdAndOpen()
			before := c.followers[0].placeID
			lose(c)
			c.snapshotAfterRepair()
			if c.must(c.holds("", c.tenants)); c.followers[0].placeID == before {
				t.Error("marks from before the loss still count")
			}
		})
	}
}

func TestAFollowerThatCantMergeItsLayersStartsAgain(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.withColdAndOpen()
	first := c.followers[0]
	c.place.objects.Delete(c.reader("").snapshot.layers()[1].key(0))
	c.supervised(func() bool {
		c.commits("open", 1)
		return c.followers[0] != first
	})
	c.catchUp()
	c.must(c.holds("", c.tenants))
}

// A diary is a log that a test can wait for.
type diary struct{ lines sync.Map }

func (d *diary) Write(line []byte) (int, error) {
	d.lines.Store(string(line), nil)
	return len(line), nil
}

func (d *diary) has(text string) bool {
	for line := range d.lines.Range {
		if strings.Contains(line.(string), text) {
			return true
		}
	}
	return false
}

func TestAPlaceThatRefusesFilesIsNamedInTheLogAndARunSaysWhatItWaitsFor(t *testing.T) {
	usual := progressEvery
	t.Cleanup(func() { progressEvery = usual })
	progressEvery = 0
	c, d := newChase(t, 0), new(diary)
	log := slog.New(slog.NewTextHandler(d, nil))
	c.followers[0].log = log
	c.place.before.Store(new(func(key string) error { return map[bool]error{true: errFull}[strings.HasPrefix(key, filesFolder)] }))
	c.commits("a", 1)
	c.sleep("a")
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { _, _ = Run(ctx, c.cluster, c.place, 0, log) })
	c.roundsUntil(func() bool { return d.has(errFull.Error()) && d.has("waiting for") })
}

// repairInVain starts the follower again after a loss, with a place that takes no files.
func (c *chase) repairInVain(lost string) {
	c.place.before.Store(new(func(key string) error { return map[bool]error{true: errFull}[strings.HasPrefix(key, filesFolder)] }))
	c.place.objects.Delete(lost)
	c.place.objects.Delete(c.followers[0].key())
	c.divide(1)
	c.round()
}

func TestATenantWhoseLostFileIsNotBackYetCountsAsDamaged(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.withColdAndOpen()
	c.snapshot()
	c.repairInVain(c.place.keys(filesFolder)[0])
	for range 2 { // and after a restart, which knows of no loss
		view, err := viewOf(t.Context(), c.place, c.reader("").snapshot)
		c.must(err)
		found, _, err := view.Find(t.Context(), "cold")
		for _, f := range found.Files {
			_, unread := found.ReadFile(t.Context(), f.Name)
			err = errors.Join(err, unread)
		}
		if !errors.Is(err, restore.ErrDamaged) {
			t.Errorf("a restore that copies its files gets %v", err)
		}
		if result, _ := c.trySnapshot(); !slices.Contains(result.Missed, "cold") {
			t.Errorf("a snapshot gave %+v", result)
		}
		if pruned, err := Prune(t.Context(), c.cluster, c.place, 0); !errors.Is(err, errNotWhole) {
			t.Errorf("a prune gave %+v, %v", pruned, err)
		}
		c.divide(1)
		c.round()
	}
	c.place.before.Store(nil)
	c.catchUp()
	c.must(c.holds("", c.tenants))
}

func TestWhileALossIsBeingMendedTheLastWholeSnapshotIsKeptAndOffered(t *testing.T) {
	t.Parallel()
	c := newChase(t, 0)
	c.withColdAndOpen()
	c.snapshot()
	c.snapshot()
	ids, err := IDs(t.Context(), c.place)
	c.must(err)
	c.repairInVain(c.reader(ids[1]).snapshot.layers()[0].key(0))
	if _, err := Load(t.Context(), c.place, ""); err == nil || !strings.Contains(err.Error(), "--snapshot") {
		t.Errorf("asking for the newest gave %v", err)
	}
	if pruned, err := Prune(t.Context(), c.cluster, c.place, 0); err == nil || !strings.Contains(err.Error(), "run a backup first") {
		t.Errorf("a prune gave %+v, %v", pruned, err)
	}
	c.must(c.holds(ids[0], c.tenants))
}

func TestThePartsOfAnIndexThatAreCutShortAreMadeAgain(t *testing.T) {
	asIfLarge(t)
	for followers := range 2 {
		c := newChase(t, 0)
		c.divide(0)
		c.touch(someNames(6)...)
		c.mustRun()
		for _, key := range c.place.keys(partsFolder) {
			data, _ := c.place.Get(c.Context(), key)
			c.place.objects.Store(key, data[:len(data)/2])
		}
		if c.divide(followers); followers > 0 {
			c.catchUp()
		} else {
			c.mustRun()
		}
		c.must(c.holds("", c.tenants))
	}
}
