package fleet

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/process"
)

// ownProgram is the program that is running, even after another release was installed in its place.
// A crash must not upgrade one node.
const ownProgram = "/proc/self/exe"

// RunOptions say how to run one host's nodes.
type RunOptions struct {
	ConfigDir string // the host's directory from [Write]
	DataDir   string // gets a directory for each node, and a manifest with their pids
	// A node that has ended is started again after between one and two times this long. 0 means never.
	RestartAfter time.Duration
}

// Run starts a host's nodes, and stops them in order when ctx ends.
func Run(ctx context.Context, o RunOptions) error {
	h, err := newHost(o)
	if err != nil {
		return err
	}
	return errors.Join(h.supervise(ctx, o.RestartAfter), devcluster.StopInOrder(h.nodes))
}

type host struct {
	dataDir string
	nodes   []*devcluster.Node
}

func newHost(o RunOptions) (*host, error) {
	c, configErr := readConfig(o.ConfigDir)
	secret, secretErr := filepath.Abs(filepath.Join(o.ConfigDir, secretFile))
	dataDir, dirErr := filepath.Abs(o.DataDir)
	if err := errors.Join(configErr, secretErr, dirErr); err != nil {
		return nil, err
	}
	h := &host{dataDir: dataDir}
	for _, spec := range c.Nodes {
		n := &devcluster.Node{Role: string(spec.Role), URL: spec.URL, Dir: filepath.Join(dataDir, spec.Name)}
		n.Name, n.Path = spec.Name, ownProgram
		n.Argv = slices.Concat([]string{os.Args[0], n.Role, "--name", n.Name, "--dir", n.Dir, "--secret-file", secret}, c.Args, spec.Args)
		n.Exited = func(how string) { slog.Error("a node has ended", "node", n.Name, "how", how) }
		h.nodes = append(h.nodes, n)
	}
	return h, os.MkdirAll(dataDir, 0o700)
}

func (h *host) supervise(ctx context.Context, restartAfter time.Duration) error {
	for due := h.nodes; ; {
		if len(due) > 0 {
			if err := process.Each(due, (*devcluster.Node).Start); err != nil {
				return err
			}
			if err := devcluster.Describe(h.nodes).Write(h.dataDir); err != nil {
				slog.Warn("can't list the nodes' pids", "error", err) // a full disk mustn't stop them all
			}
		}
		due = slices.DeleteFunc(slices.Clone(h.nodes), (*devcluster.Node).Running)
		var next <-chan time.Time
		if restartAfter > 0 {
			next = time.After(restartAfter)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-next:
		}
	}
}
