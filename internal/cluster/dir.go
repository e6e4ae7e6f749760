package cluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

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
	if owner := n.cache("worker").first(n.config.Name); owner != n.config.Name {
		return fmt.Errorf("%s is the directory of the worker %s, and may hold its commits: run it under that name, or give %s a directory of its own",
			n.config.Dir, owner, n.config.Name)
	}
	return nil
}

// UseStorage keeps a worker to the storage that its directory began with: an S3 URL, or "" for stores.
// Under a mistyped prefix it would find no head for its tenants, and drop their logs.
func (n *Node) UseStorage(location string) error {
	location, _, _ = strings.Cut(location, "?") // the endpoint may change
	location = cmp.Or(strings.TrimSuffix(location, "/"), "stores")
	file := n.cache("storage")
	if earlier := file.first(location); earlier != location {
		return fmt.Errorf("%s may hold commits that belong in %s, not in %s: correct --storage or --stores, or if the data has moved, delete %s",
			n.config.Dir, earlier, location, file.path)
	}
	return nil
}

// first returns the value that was offered first.
func (c cache) first(offered string) (value string) {
	if c.load(&value) {
		return value
	}
	c.save(offered)
	return offered
}
