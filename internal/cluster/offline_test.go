package cluster

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/level"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// earlierDir returns the directory of a node that stopped at a level, or before there were any, and knew of these members.
func earlierDir(t *testing.T, at level.Level, members ...Member) string {
	var saved savedView
	for _, m := range members {
		saved = append(saved, savedMember{Member: m})
	}
	dir := withView(t, saved...)
	must(t, os.WriteFile(lockPath(dir), nil, 0o600))
	if at != 0 {
		must(t, levelFile(dir).Replace(encode(savedLevel{config("", "").Cluster.Number, at.Stamp()})))
	}
	return dir
}

func raiseOffline(ctx context.Context, c Config, assumeStopped bool, dirs ...string) (int, error) {
	return OfflineUpgrade{Config: c, Dirs: dirs, AssumeStopped: assumeStopped}.Run(ctx)
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // a directory has none
		files[path] = string(content)
		return err
	}))
	return files
}

func says(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want %q", err, words)
	}
}

// runningAt starts a node that isn't a worker, of a release whose levels begin at the first.
func runningAt(t *testing.T, newest, at level.Level) *Node {
	c := config("old", t.TempDir())
	c.Role, c.Level = Store, level.NewTracker(level.Range{Oldest: level.First, Newest: newest})
	n, err := Join(c)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	n.exit = func(int) { t.Error("the running node was ended") }
	n.Level().Learn(at.Stamp())
	return n
}

func TestAnEarlierDirectoryIsLeftAsItIsUntilTheOperatorRaisesIt(t *testing.T) {
	t.Parallel()
	for at := range level.Fourth {
		for _, role := range []Role{Worker, Store, Coordinator} {
			c := config("a", earlierDir(t, at))
			c.Role, c.Cluster.Adopted = role, at == 0
			before := filesIn(t, c.Dir)
			_, err := Join(c)
			if says(t, err, "paddock upgrade offline"); !maps.Equal(before, filesIn(t, c.Dir)) {
				t.Errorf("a %s changed its directory of level %d", role, at)
			}
			for _, want := range []int{1, 0} {
				if raised, err := raiseOffline(t.Context(), c, false, c.Dir); raised != want || err != nil {
					t.Errorf("it raised %d, want %d: %v", raised, want, err)
				}
			}
			earlier := c
			earlier.Level = level.NewTracker(level.Range{Oldest: level.First, Newest: level.Second})
			_, err = Join(earlier)
			says(t, err, "too old")
			n, err := Join(c)
			must(t, err)
			if must(t, n.Close()); n.Level().Known() != level.Fourth {
				t.Errorf("it started at level %d", n.Level().Known())
			}
		}
	}
}

func TestAnOfflineUpgradeChangesNothingWhileTheClusterMayRun(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer paused.Close()
	c, local := config("tool", ""), runningAt(t, level.Second, level.Second)
	for name, test := range map[string]struct {
		addr, dir, want string
		assume          bool
	}{
		"0.4.0":                  {addr: local.peers.Addr(), assume: true, want: "still run the earlier release: other"},
		"0.6.0, unfinished":      {addr: runningAt(t, level.Fourth, level.Third).peers.Addr(), assume: true, want: "still run"},
		"0.6.0, with no level":   {addr: runningAt(t, level.Fourth, 0).peers.Addr(), assume: true, want: "still run"},
		"on a given directory":   {dir: local.config.Dir, assume: true, want: "a node is running on"},
		"another cluster's":      {dir: withView(t, savedMember{Cluster: clusterid.Draw()}), want: "belongs to the cluster"},
		"paused":                 {addr: paused.Addr().String(), want: "--assume-stopped"},
		"paused, said to be off": {addr: paused.Addr().String(), assume: true},
		"raised already":         {addr: runningAt(t, level.Fourth, level.Fourth).peers.Addr()},
		"stopped":                {addr: "127.0.0.1:0"},
	} {
		dirs := []string{earlierDir(t, level.Second, Member{Name: "other", Addr: test.addr})}
		if test.dir != "" {
			dirs = append(dirs, test.dir)
		}
		before, wait := filesIn(t, dirs[0]), time.Minute
		if test.addr == paused.Addr().String() {
			wait = 100 * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		_, err := raiseOffline(ctx, c, test.assume, dirs...)
		cancel()
		if changed := !maps.Equal(before, filesIn(t, dirs[0])); changed != (test.want == "") || (err == nil) != changed {
			t.Errorf("%s: changed is %t: %v", name, changed, err)
		} else if !changed {
			says(t, err, test.want)
		}
	}
}

func TestAnOfflineUpgradeLowersNoLevelAndGoesOnAfterAFailure(t *testing.T) {
	t.Parallel()
	c, dirs := config("tool", ""), []string{earlierDir(t, level.Fifth), earlierDir(t, level.First), earlierDir(t, 0)}
	must(t, os.MkdirAll(filepath.Join(levelFile(dirs[2]).Path, "in the way"), 0o700))
	_, err := raiseOffline(t.Context(), c, false, dirs...)
	says(t, err, "run this again")
	must(t, os.RemoveAll(levelFile(dirs[2]).Path))
	owner := os.Getuid()
	if owner == 0 { // as with sudo
		owner = 1234
		must(t, os.Chown(lockPath(dirs[2]), owner, -1))
	}
	_, err = raiseOffline(t.Context(), c, false, dirs...)
	must(t, err)
	for i, want := range []level.Level{level.Fifth, level.Fourth, level.Fourth} {
		if saved := new(savedLevel); levelFile(dirs[i]).Read(saved) != nil || saved.Level != want {
			t.Errorf("directory %d is at level %d, want %d", i, saved.Level, want)
		}
	}
	if info, err := os.Stat(levelFile(dirs[2]).Path); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
		t.Errorf("the node's user can't read its level: %v", err)
	}
}

func TestOnlyARaisedWorkerRaisesTheRecord(t *testing.T) {
	t.Parallel()
	stored := func(s storage.Storage) level.Level {
		state, err := s.Read(t.Context(), storage.RecordName)
		must(t, err)
		record, err := readRecord(state.Head)
		must(t, err)
		return record.Level.Level
	}
	for at := range level.Fourth {
		s, c := memory.New(), config("a", t.TempDir())
		must(t, raiseRecord(t.Context(), s, at.Stamp(), level.First, StoreLosses{}))
		c.Cluster.Adopted = at == 0
		await := func() error {
			n, err := Join(c)
			must(t, err)
			return errors.Join(n.AwaitLevel(t.Context(), s, nil), n.Close())
		}
		if says(t, await(), "paddock upgrade offline"); stored(s) != at {
			t.Errorf("a worker on an empty directory took the record from level %d to %d", at, stored(s))
		}
		_, err := raiseOffline(t.Context(), c, false, c.Dir)
		if must(t, errors.Join(err, await())); stored(s) != level.Fourth {
			t.Errorf("the worker would serve with the record at level %d", stored(s))
		}
	}
}

func TestALossOfStoresFromBeforeAnUpgradeNeedsNoConfirmation(t *testing.T) {
	t.Parallel()
	s, lost := memory.New(), StoreLosses{ByGroup: map[int]uint64{0: 7}}
	must(t, raiseRecord(t.Context(), s, level.Third.Stamp(), level.First, StoreLosses{}))
	must(t, raiseRecord(t.Context(), s, level.Fourth.Stamp(), level.Fourth, lost))
	state, err := s.Read(t.Context(), storage.RecordName)
	must(t, err)
	record, err := readRecord(state.Head)
	must(t, err)
	if record.NoteStoreLosses(lost); record.Unconfirmed() {
		t.Error("the earlier loss needs a confirmation")
	}
	if record.NoteStoreLosses(StoreLosses{ByGroup: map[int]uint64{0: 8}}); !record.Unconfirmed() {
		t.Error("a later loss needs none")
	}
}

// Releases 0.2.0 and 0.3.0 know no levels, and would write the record again without its groups. They first read the identity's head.
func TestARaisedClustersStorageIsUnreadableToReleasesBeforeLevels(t *testing.T) {
	t.Parallel()
	const theirNewestHead = 2
	s, c := memory.New(), config("a", earlierDir(t, 0))
	c.Cluster.Adopted = true
	must(t, raiseRecord(t.Context(), s, level.Stamp{}, level.First, StoreLosses{}))
	must(t, storage.Inherit(t.Context(), s, c.Cluster))
	_, err := raiseOffline(t.Context(), c, false, c.Dir)
	must(t, err)
	n, err := Join(c)
	must(t, err)
	must(t, errors.Join(n.AwaitLevel(t.Context(), s, nil), n.Close()))
	state, err := s.Read(t.Context(), storage.IdentityName)
	must(t, err)
	if format := state.Head.Append(nil)[0]; format <= theirNewestHead {
		t.Errorf("the identity's head has format %d", format)
	}
	if found, err := storage.IdentityOf(state.Head); err != nil || found != (storage.Identity{Cluster: c.Cluster, Inherited: true}) {
		t.Errorf("the identity is now %+v: %v", found, err)
	}
}

// Beside it, a worker of 0.5.0 that knows no level would act at the first.
func TestAWorkerWaitsForTheLevelOfANewCluster(t *testing.T) {
	t.Parallel()
	s, n := memory.New(), join(t, "a", t.TempDir())
	soon, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := n.AwaitLevel(soon, s, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	must(t, Found(t.Context(), s))
	must(t, n.AwaitLevel(t.Context(), s, nil))
}

func TestWithNoCoordinatorsUpgradedWorkersFindEachOther(t *testing.T) {
	first := join(t, "first", t.TempDir()).member()
	first.Edition--
	n := join(t, "second", withView(t, savedMember{Member: first}))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if m, _ := n.View().Member("first"); m.Edition == Edition {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("it still knows the other as %+v", m)
		}
	}
}
