package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"time"

	"paddock/internal/base/clusterid"
	"paddock/internal/cluster"
	"paddock/internal/cluster/founding"
)

// keepID returns the id of the cluster that the directory or the bucket holds, or else draws one.
func (c *Cluster) keepID(ctx context.Context, secret []byte) (id clusterid.ID, _ error) {
	files := founding.Files(c.layout.secretFile())
	// With no worker's or store's data left, this is a new cluster. An id is founded only once.
	keepers := slices.Concat(c.Role("worker"), c.Role("store"))
	if !slices.ContainsFunc(keepers, (*Node).hasData) {
		if err := os.RemoveAll(files.IDFile()); err != nil {
			return id, err
		}
	}
	if id, err := files.ID(); !errors.Is(err, fs.ErrNotExist) {
		return id, err
	}
	for _, n := range keepers {
		if id, err := cluster.IDInDir(n.Dir, secret); err == nil {
			return files.Adopt(ctx, id)
		}
	}
	if c.layout.Storage == "" {
		return files.Draw(ctx)
	}
	if err := c.runInit(ctx, nil, "--adopt"); err != nil { // as on an empty bucket, the only kind that the next one takes
		if failure := c.runInit(ctx, nil); failure != nil {
			return id, errors.Join(err, failure)
		}
	}
	return files.ID()
}

// found finishes the founding, if that is due. It gives up if one of the running nodes ends.
func (c *Cluster) found(ctx context.Context, running []*Node) error {
	if unfounded, err := founding.Files(c.layout.secretFile()).Unfounded(); !unfounded {
		return err
	}
	return c.runInit(ctx, running)
}

// runInit runs `paddock init` in the workers' environment, which has the keys of a bucket.
func (c *Cluster) runInit(ctx context.Context, running []*Node, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	args = slices.Concat([]string{"init", "--secret-file", c.layout.secretFile()}, c.layout.storage, c.layout.InitArgs, args)
	cmd := exec.CommandContext(ctx, c.layout.Binary, args...)
	cmd.Env = append(os.Environ(), c.Nodes[0].Env...)
	done := make(chan error, 1)
	go func() {
		out, err := cmd.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("paddock init: %w\n%s", err, out)
		}
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(probeEvery):
			if err := checkRunning(running); err != nil {
				return err
			}
		}
	}
}
