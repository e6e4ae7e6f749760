package cluster

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

var must = storagetest.Must

// visit starts and stops a worker, which leaves a log.
func visit(t *testing.T, name, dir string) (lease.DirectoryID, error) {
	n, err := Join(config(name, dir))
	if err != nil {
		return 0, err
	}
	must(t, os.WriteFile(filepath.Join(dir, "log", "0.log"), nil, 0o600))
	return n.Directory(), n.Close()
}

func TestAWorkerRefusesAnothersDirectory(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"a", "b", "a"} {
		_, err := visit(t, name, dir)
		if refused := err != nil && strings.Contains(err.Error(), "directory of the worker a"); refused != (name == "b") || err != nil && !refused {
			t.Fatalf("%s on a's directory: %v", name, err)
		}
	}
}

func TestALabelOutlastsDamageToThreeCopies(t *testing.T) {
	const copies = 2 * labelCopies
	for damaged := range 1 << copies {
		dir := t.TempDir()
		first, err := visit(t, "a", dir)
		must(t, err)
		for i := range copies {
			path := labelPaths(dir)[i/labelCopies]
			content, err := os.ReadFile(path)
			must(t, err)
			content[i%labelCopies*labelBlock+3*i] ^= byte(damaged >> i & 1)
			must(t, os.WriteFile(path, content, 0o600))
		}
		if _, err := visit(t, "b", dir); err == nil {
			t.Errorf("with copies %04b damaged, another worker took the directory", damaged)
		}
		again, err := visit(t, "a", dir)
		if lost := damaged == 1<<copies-1; lost != (err != nil) || !lost && again != first {
			t.Errorf("with copies %04b damaged: directory %x became %x, %v", damaged, first, again, err)
		}
	}
}

func TestADirectorysIdentityGoesWithItsLog(t *testing.T) {
	dir := t.TempDir()
	log, away := filepath.Join(dir, "log"), filepath.Join(dir, "away")
	first, _ := visit(t, "a", dir)
	must(t, os.Rename(log, away))
	without, _ := visit(t, "a", dir)
	must(t, errors.Join(os.RemoveAll(log), os.Rename(away, log)))
	back, _ := visit(t, "a", dir)
	must(t, os.Remove(filepath.Join(log, "0.log")))
	emptied, _ := visit(t, "a", dir)
	if without == first || back != first || emptied == first || without == 0 || emptied == 0 {
		t.Errorf("first %x, without the log %x, with it again %x, with it emptied %x", first, without, back, emptied)
	}
}

// unchecked is storage that leaves all checks to the binding.
type unchecked struct{ storage.Storage }

func (unchecked) Bind(storage.ID) {}

// reach starts a worker on storage, and returns the error of its first call.
func reach(t *testing.T, dir string, s storage.Storage, location string) error {
	return reachAs(t, config("a", dir), s, location)
}

func reachAs(t *testing.T, c Config, s storage.Storage, location string) error {
	n, err := Join(c)
	if err != nil {
		return err
	}
	defer n.Close()
	b, err := n.UseStorage(unchecked{s}, location)
	if err != nil {
		return err
	}
	_, err = b.Storage().Read(t.Context(), "acme")
	if errors.Is(err, storage.ErrWrongStorage) != (b.Wrong() != nil) {
		t.Errorf("the call gave %v, and the verdict is %v", err, b.Wrong())
	}
	return err
}

func TestAWorkerKeepsToItsStorage(t *testing.T) {
	dir, own, other := t.TempDir(), founded(t), storagetest.Found(t, memory.New(), clusterid.Draw())
	must(t, reach(t, dir, own, "s3://books/prod?endpoint=http://old"))
	for location, fits := range map[string]bool{"s3://books/prod/?endpoint=http://new": true, "s3://books/prd": false, "s3://books": false, "": false} {
		if err := reach(t, dir, own, location); (err == nil) != fits {
			t.Errorf("%q: %v", location, err)
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, "cluster", "storage"), []byte("damaged"), 0o600))
	for _, wrong := range []storage.Storage{memory.New(), other} {
		if err := reach(t, dir, wrong, "s3://books/prd"); !errors.Is(err, storage.ErrWrongStorage) {
			t.Errorf("on the wrong storage: %v", err)
		}
	}
	must(t, reach(t, dir, own, "s3://books/prod"))
}

func TestAWorkerRefusesAnotherClustersDirectory(t *testing.T) {
	dir, own := t.TempDir(), founded(t)
	must(t, reach(t, dir, own, ""))
	c := config("a", dir)
	c.Cluster = clusterid.Draw()
	if err := reachAs(t, c, storagetest.Found(t, memory.New(), c.Cluster), ""); err == nil || !strings.Contains(err.Error(), storagetest.Cluster.String()) {
		t.Errorf("got %v", err)
	}
	must(t, reach(t, dir, own, ""))
}

// The prefix decides what tokens are derived from.
func TestAWorkerRefusesItsClustersIDWithoutThePrefix(t *testing.T) {
	used, own := t.TempDir(), founded(t)
	must(t, reach(t, used, own, ""))
	for _, dir := range []string{used, t.TempDir()} {
		c := config("a", dir)
		c.Cluster.Adopted = true
		if err := reachAs(t, c, own, ""); err == nil {
			t.Errorf("it took %v for %v", c.Cluster, storagetest.Cluster)
		}
	}
}

func TestALogOfTheFirstReleaseKeepsToItsStorage(t *testing.T) {
	upgrade := func(name, dir string, s storage.Storage) error {
		c := config(name, dir)
		c.Cluster = clusterid.OfFirstRelease(c.Secret)
		_, err := raiseOffline(t.Context(), c, false, dir)
		must(t, err)
		return reachAs(t, c, s, "")
	}
	enrolled := func(worker string) storage.Storage {
		s := memory.New()
		must(t, s.Publish(t.Context(), enrolmentName(worker), storagetest.Head(1, 1)))
		return s
	}
	dir := t.TempDir()
	marker := filepath.Join(dir, "cluster", "worker")
	must(t, errors.Join(os.Mkdir(filepath.Join(dir, "log"), 0o700), os.Mkdir(filepath.Join(dir, "cluster"), 0o700)))
	must(t, errors.Join(os.WriteFile(filepath.Join(dir, "log", "0.log"), nil, 0o600), os.WriteFile(marker, encode("a")[:4], 0o600)))
	if err := upgrade("b", dir, enrolled("b")); err == nil {
		t.Error("a damaged marker let another worker in")
	}
	must(t, os.WriteFile(marker, encode("a"), 0o600))

	newer := founded(t)
	must(t, newer.Publish(t.Context(), enrolmentName("a"), storagetest.Head(1, 1)))
	for what, s := range map[string]storage.Storage{"empty": memory.New(), "other workers'": enrolled("b"), "newer": newer} {
		before := identityOf(t, s)
		if err := upgrade("a", dir, s); !errors.Is(err, storage.ErrWrongStorage) || identityOf(t, s) != before {
			t.Errorf("on %s storage: %v, and its identity became %v", what, err, identityOf(t, s))
		}
	}
	twin, chosen := config("a", t.TempDir()), enrolled("a") // of a cluster with the same secret, whose operator picks an id
	twin.Cluster = clusterid.ID{Number: 7, Adopted: true}
	must(t, os.CopyFS(twin.Dir, os.DirFS(dir)))
	_, err := raiseOffline(t.Context(), twin, false, twin.Dir)
	must(t, errors.Join(err, reachAs(t, twin, chosen, "")))
	must(t, upgrade("a", dir, enrolled("a")))
}

func TestAWorkerStartsFromTheLabelThatItCanRead(t *testing.T) {
	for unreadable := range labelPaths("") {
		dir := t.TempDir()
		first, err := visit(t, "a", dir)
		must(t, err)
		path := labelPaths(dir)[unreadable]
		must(t, errors.Join(os.Remove(path), os.Symlink(dir, path))) // it opens, and every read fails
		again, err := visit(t, "a", dir)
		if _, mended := os.ReadFile(path); err != nil || again != first || mended != nil {
			t.Errorf("with %s unreadable, directory %x became %x: %v, and the copy then gave %v", path, first, again, err, mended)
		}
	}
}

func TestALogWithNoLabelIsNobodys(t *testing.T) {
	dir := t.TempDir()
	_, err := visit(t, "a", dir)
	for _, name := range []string{"storage", "record"} {
		must(t, os.WriteFile(filepath.Join(dir, "cluster", name), nil, 0o600))
	}
	must(t, errors.Join(err, os.Remove(labelPaths(dir)[0]), os.Remove(labelPaths(dir)[1])))
	for _, name := range []string{"b", "a"} {
		if _, err := visit(t, name, dir); err == nil || !strings.Contains(err.Error(), "can't tell whose commits") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestAReplacedNodeStartsOnlyOnceItsReplacementHasStopped(t *testing.T) {
	for _, role := range []Role{Worker, Store, Coordinator} {
		seed, oldDir := join(t, "seed", t.TempDir()), t.TempDir()
		start := func(dir string) (*Node, error) {
			c := config("a", dir)
			c.Role, c.Seeds, c.Level = role, map[string]string{"seed": seed.peers.Addr()}, level.NewTracker(level.Own.Range)
			c.Level.Learn(level.Fourth.Stamp())
			n, err := Join(c)
			if err == nil {
				seed.change(func() { seed.nodeTable.announced(n.member()) })
				seed.rebuild()
			}
			return n, err
		}
		old, err := start(oldDir)
		must(t, err)
		replacement, err := start(t.TempDir())
		must(t, errors.Join(err, old.Close()))
		if _, err = start(oldDir); err == nil || !strings.Contains(err.Error(), "already runs at "+replacement.peers.Addr()) {
			t.Fatalf("the old %s got %v", role, err)
		}
		must(t, replacement.Close())
		old, err = start(oldDir)
		must(t, err)
		copied := t.TempDir()
		must(t, errors.Join(old.Close(), os.CopyFS(copied, os.DirFS(oldDir))))
		moved, err := start(copied)
		must(t, err)
		if _, err = start(oldDir); err == nil {
			t.Errorf("a %s started beside its copy", role)
		}
		must(t, moved.Close())
	}
}

func TestAReplacedNodeDoesNotStartBesideASilentReplacement(t *testing.T) {
	t.Parallel()
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	seed, oldDir := join(t, "seed", t.TempDir()), t.TempDir()
	runThenFallSilent := func(dir string) error {
		c := config("a", dir)
		c.Seeds, c.Level = map[string]string{"seed": seed.peers.Addr()}, level.NewTracker(level.Own.Range)
		c.Level.Learn(level.Fourth.Stamp())
		n, err := Join(c)
		if err != nil {
			return err
		}
		m := n.member()
		m.Addr, err = silent.Addr().String(), n.Close()
		seed.change(func() { seed.nodeTable.announced(m) })
		seed.rebuild()
		return err
	}
	for _, dir := range []string{oldDir, oldDir, t.TempDir()} { // its own silent address doesn't hold a node up
		must(t, runThenFallSilent(dir))
	}
	consent := filepath.Join(oldDir, "cluster", "started")
	if err := runThenFallSilent(oldDir); err == nil || !strings.HasSuffix(err.Error(), "delete "+consent) {
		t.Fatalf("the old node got %v", err)
	}
	must(t, errors.Join(os.Remove(consent), runThenFallSilent(oldDir)))
}
