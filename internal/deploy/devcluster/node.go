package devcluster

import (
	"errors"
	"io/fs"
	"os"

	"paddock/internal/base/readlease"
	"paddock/internal/deploy/process"
)

// A Node is one member of the cluster, running or not.
type Node struct {
	process.Process
	Role       string
	URL        string // a worker's
	MetricsURL string // a worker's or a store's
	Dir        string // its data

	addr string // for other nodes
}

// SimulateMachine has the node pass for a machine of its own, so that its callers' clocks count as a second one, and
// transactions get read leases. That is off in `paddock dev`, since one frozen machine would stop both clocks.
// It is for benchmarks and fault tests (journal/read-leases.md).
func (n *Node) SimulateMachine() { n.Env = append(n.Env, readlease.SimulatedMachine+"="+n.Name) }

func (n *Node) hasData() bool {
	entries, err := os.ReadDir(n.Dir)
	return len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// Wipe kills the node and empties its directory.
func (n *Node) Wipe() error {
	n.Kill()
	return errors.Join(os.RemoveAll(n.Dir), os.Mkdir(n.Dir, 0o700))
}

// Unmount kills the node and sets its directory aside, so that it next starts on an empty one.
func (n *Node) Unmount() error {
	n.Kill()
	return os.Rename(n.Dir, n.Dir+".unmounted")
}

// Remount kills the node and gives it back the directory that [Node.Unmount] set aside.
func (n *Node) Remount() error {
	n.Kill()
	return errors.Join(os.RemoveAll(n.Dir), os.Rename(n.Dir+".unmounted", n.Dir))
}
