// Package devcluster runs a cluster of real processes on this machine, and can kill, pause, wipe and
// restart each of them. It is behind `paddock dev`, the benchmarks, the fault tests and the
// end-to-end tests.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"paddock/internal/base/parallel"
	"paddock/internal/deploy/process"
)

// A Cluster is a set of nodes that share a directory.
type Cluster struct {
	Dir         string
	AdminToken  string
	ProxyToken  string
	GroupSize   int     // of its stores
	CommitDisks int     // as in [Config]
	Nodes       []*Node // workers, stores, coordinators

	layout *layout
	lock   *flock.Flock
	key    []byte // that its tokens are derived from
}

// Start starts every node, and returns once the cluster serves. A directory that has been used before
// keeps its data and its tokens.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(config.checkReuse(), os.MkdirAll(filepath.Join(config.Dir, "logs"), 0o700)); err != nil {
		return nil, err
	}
	c := &Cluster{GroupSize: config.GroupSize, CommitDisks: config.CommitDisks, Dir: config.Dir, layout: &layout{Config: config}, lock: flock.New(filepath.Join(config.Dir, "lock"))}
	if locked, err := c.lock.TryLock(); !locked {
		return nil, errors.Join(err, fmt.Errorf("a cluster is already running in %s: stop it, or use another directory", c.Dir))
	}
	if err := c.start(ctx); err != nil {
		c.Kill()
		return nil, errors.Join(err, c.lock.Unlock())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.Nodes, err = c.layout.nodes(); err != nil {
		return err
	}
	return c.launch(ctx)
}

// StartAfresh empties every node's directory, and starts a new cluster of the same nodes, with the same secret.
func (c *Cluster) StartAfresh(ctx context.Context) error {
	c.Kill()
	if err := process.Each(c.Nodes, (*Node).Wipe); err != nil {
		return err
	}
	return c.launch(ctx)
}

func (c *Cluster) launch(ctx context.Context) error {
	if err := c.keepTokens(ctx); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(c.Dir, ManifestFile)); err != nil {
		return err
	}
	others := slices.Concat(c.Role("coordinator"), c.Role("store"))
	if err := process.Each(others, (*Node).Start); err != nil {
		return err
	}
	if err := c.found(ctx, others); err != nil { // before the workers start, which would complain of empty storage
		return err
	}
	if err := process.Each(c.Role("worker"), (*Node).Start); err != nil {
		return err
	}
	if err := c.await(ctx, c.Nodes); err != nil {
		return err
	}
	if err := c.SetCommitDisks(ctx, c.CommitDisks); err != nil {
		return err
	}
	if err := c.encrypt(ctx, c.layout.KMS); err != nil {
		return err
	}
	if !c.layout.UnusedStores {
		if err := c.AddStoreGroups(ctx); err != nil {
			return err
		}
	}
	return c.writeManifest()
}

// AddWorker starts one more worker, and returns once it serves. Nothing else may use the cluster's
// list of nodes meanwhile.
func (c *Cluster) AddWorker(ctx context.Context) (*Node, error) {
	n := c.layout.worker(len(c.Role("worker")), c.layout.port())
	c.Nodes = append(c.Nodes, n)
	if err := n.Start(); err != nil {
		return nil, err
	}
	if err := c.WaitReady(ctx); err != nil {
		return nil, err
	}
	return n, c.writeManifest()
}

// SpareAddr returns an address from the cluster's own ports that no node has, and that nothing else will take.
func (c *Cluster) SpareAddr() string { return c.layout.port() }

// Node returns the node of that name, or nil.
func (c *Cluster) Node(name string) *Node {
	if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return c.Nodes[i]
	}
	return nil
}

// Role returns the nodes that have the role: "worker", "store" or "coordinator".
func (c *Cluster) Role(role string) []*Node { return withRole(c.Nodes, role) }

func withRole(nodes []*Node, role string) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Role != role })
}

// URLs returns the workers' URLs.
func (c *Cluster) URLs() (urls []string) {
	for _, n := range c.Role("worker") {
		urls = append(urls, n.URL)
	}
	return urls
}

// CPU returns the processor time that all nodes have used.
func (c *Cluster) CPU() (total time.Duration) {
	for _, n := range c.Nodes {
		total += n.CPU()
	}
	return total
}

// Stop ends all nodes cleanly, and gives up the directory.
func (c *Cluster) Stop() error {
	defer c.layout.release()
	return errors.Join(StopInOrder(c.Nodes), c.lock.Unlock())
}

// StopInOrder ends nodes cleanly, each role before those that it needs.
func StopInOrder(nodes []*Node) (err error) {
	for _, role := range []string{"worker", "store", "coordinator"} {
		err = errors.Join(err, process.Each(withRole(nodes, role), (*Node).Stop))
	}
	return err
}

// Kill ends all nodes at once, as a crash would. They can be started again.
func (c *Cluster) Kill() {
	parallel.Do(c.Nodes, (*Node).Kill)
}

// Restart starts the nodes that aren't running, and returns once the cluster serves.
func (c *Cluster) Restart(ctx context.Context) error {
	if err := process.Each(c.Nodes, (*Node).Start); err != nil {
		return err
	}
	return errors.Join(c.await(ctx, c.Nodes), c.writeManifest())
}
