package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/level"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
)

// surveyWait is how long a node has to show whether it runs.
const surveyWait = 5 * time.Second

// An OfflineUpgrade raises stopped nodes' directories to the oldest level at which this release runs.
//
// It writes only each directory's level, which a node that had heard of `upgrade finish` would have saved too. So a node that
// it overlooks is one that has missed a finish: it can't work with those that are raised, and ends when it hears of their level.
type OfflineUpgrade struct {
	Config        Config   // its secret and certificates, and the cluster's id unless the directories are to tell
	Dirs          []string // see [NodeDirs]
	AssumeStopped bool     // that nodes which give no clear answer have stopped
}

// NodeDirs returns path if it is a node's directory, and otherwise the nodes' directories in it.
func NodeDirs(path string) (dirs []string, _ error) {
	if hasHeldNode(path) {
		return []string{path}, nil
	}
	entries, err := os.ReadDir(path)
	for _, e := range entries {
		if dir := filepath.Join(path, e.Name()); hasHeldNode(dir) {
			dirs = append(dirs, dir)
		}
	}
	if err == nil && len(dirs) == 0 {
		err = fmt.Errorf("%s is no node's directory, and holds none that this user can read", path)
	}
	return dirs, err
}

// Run returns how many directories it has raised. It changes none unless every check passes, and may be run again.
func (u OfflineUpgrade) Run(ctx context.Context) (raised int, err error) {
	for _, dir := range u.Dirs {
		lock, err := lockDir(dir)
		if errors.Is(err, errDirInUse) {
			return 0, fmt.Errorf("a node is running on %s: stop every node of the cluster first", dir)
		} else if err != nil {
			return 0, err
		}
		defer lock.Close()
	}
	if u.Config.Cluster, err = u.cluster(); err != nil {
		return 0, err
	}
	target := savedLevel{u.Config.Cluster.Number, level.Own.Oldest.Stamp()}
	var due []string
	for _, dir := range u.Dirs {
		var saved savedLevel
		if levelFile(dir).Read(&saved) != nil || saved.Cluster != target.Cluster || saved.Level < target.Level {
			due = append(due, dir)
		}
	}
	if err := u.checkStopped(ctx, due); err != nil {
		return 0, err
	}
	for _, dir := range u.Dirs {
		if slices.Contains(due, dir) {
			err = levelFile(dir).Replace(encode(target))
		}
		if err = cmp.Or(err, giveToOwner(dir)); err != nil {
			return 0, fmt.Errorf("%w: correct that, and run this again", err)
		}
	}
	return len(due), nil
}

// giveToOwner lets a node read the level that root has written for it.
func giveToOwner(dir string) error {
	lock, err := os.Stat(lockPath(dir))
	if err != nil {
		return err
	}
	return os.Lchown(levelFile(dir).Path, int(lock.Sys().(*syscall.Stat_t).Uid), -1)
}

// cluster returns the id that all the directories share.
func (u OfflineUpgrade) cluster() (clusterid.ID, error) {
	id := u.Config.Cluster
	for _, dir := range u.Dirs {
		switch own, err := IDInDir(dir, u.Config.Secret); {
		case errors.Is(err, ErrNoCluster):
		case err != nil:
			return id, err
		case id.Number == 0:
			id = own
		case own.Number != id.Number && own != clusterid.OfFirstRelease(u.Config.Secret): // that release stored none, so the operator may choose
			return id, fmt.Errorf("%s belongs to the cluster %v, and not to %v: give one cluster's directories, with its secret", dir, own, id)
		}
	}
	if id.Number == 0 {
		return id, errors.New("no directory says which cluster it belongs to: give --cluster-id")
	}
	return id, nil
}

// checkStopped greets each node that the directories last knew of. Only a refused connection shows that one has stopped,
// since a process that is paused or cut off is silent too.
func (u OfflineUpgrade) checkStopped(ctx context.Context, dirs []string) error {
	names := map[string]string{} // by address
	for _, dir := range dirs {
		for _, m := range savedViewOf(dir) {
			if m.Addr != "" {
				names[m.Addr] = m.Name
			}
		}
	}
	identity, err := u.Config.Identity()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, surveyWait)
	defer cancel()
	addrs := slices.Sorted(maps.Keys(names))
	answers := parallel.Map(addrs, func(addr string) error {
		return peer.CheckFits(ctx, peer.Config{Identity: identity, Cluster: u.Config.Cluster.Number}, addr)
	})

	var running, unclear []string
	for i, err := range answers {
		if errors.Is(err, peer.ErrOtherEdition) {
			running = append(running, names[addrs[i]])
		} else if err != nil {
			unclear = append(unclear, fmt.Sprintf("\n  %s: %v", names[addrs[i]], err))
		}
	}
	switch {
	case errors.Is(ctx.Err(), context.Canceled):
		return ctx.Err()
	case len(running) > 0:
		return fmt.Errorf("nothing was changed, since these nodes still run the earlier release: %s. Stop every node first", strings.Join(running, ", "))
	case len(unclear) > 0 && !u.AssumeStopped:
		return fmt.Errorf("nothing was changed, since these nodes may still be running:%s\n"+
			"Make sure that they have ended, and won't start with the earlier release. Then add --assume-stopped", strings.Join(unclear, ""))
	}
	return nil
}
