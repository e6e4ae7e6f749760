package cluster

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

func lockDir(dir string) (*flock.Flock, error) {
	if err := os.MkdirAll(filepath.Join(dir, "cluster"), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "cluster", "lock"))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = fmt.Errorf("another process is using %s: stop it, or give this node a directory of its own", dir)
	}
	return lock, err
}

func (n *Node) cache(name string) cache {
	return cache{filepath.Join(n.config.Dir, "cluster", name), n.config.Logger}
}

// ownDir keeps a worker off another's directory. It would drop the log that it found there, so disks
// attached to the wrong hosts after a power cut would lose every copy of the latest commits.
func (n *Node) ownDir() error {
	if n.config.Role != Worker {
		return nil // a store checks its own index, and a coordinator keeps nothing
	}
	var owner string
	if file := n.cache("worker"); !file.load(&owner) {
		file.save(n.config.Name)
	} else if owner != n.config.Name {
		return fmt.Errorf("%s is the directory of the worker %s, and may hold its commits: run it under that name, or give %s a directory of its own",
			n.config.Dir, owner, n.config.Name)
	}
	return nil
}
