package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/ctxtime"
	"paddock/internal/cluster"
	"paddock/internal/cluster/founding"
	"paddock/internal/cluster/token"
	"paddock/internal/deploy/process"
)

// Found has the program's own `paddock dev` make a cluster in the directory, and stops it again. So the program may be
// of another release. Of the config it uses Binary, Dir, Workers, IdleAfter and WorkerArgs, and pin goes before the command.
func Found(ctx context.Context, config Config, pin []string) (*Manifest, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	var storage []string
	if config.Storage != "" {
		storage = []string{"--storage", config.Storage}
	}
	dev := &process.Process{Name: "paddock dev", Log: filepath.Join(config.Dir, "dev.log"), Argv: slices.Concat(pin, []string{
		config.Binary, "dev", "--dir", config.Dir, "--port", "0", "--workers", strconv.Itoa(config.Workers),
		"--idle-after", config.IdleAfter.String(),
	}, storage, []string{"--"}, config.WorkerArgs)}
	if err := dev.Start(); err != nil {
		return nil, err
	}
	defer dev.Kill()
	for dev.Running() && ctxtime.Sleep(ctx, 20*time.Millisecond) {
		if manifest, err := ReadManifest(config.Dir); err == nil {
			return &manifest, dev.Stop()
		}
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("`%s dev` has ended:\n%s", config.Binary, dev.LogTail(20)))
}

// keepTokens sets the cluster's tokens, and first makes its secret and its id if it is new.
func (c *Cluster) keepTokens(ctx context.Context) error {
	if m := c.layout.Founded; m != nil {
		c.AdminToken, c.ProxyToken = m.AdminToken, m.ProxyToken
		return nil
	}
	secret, err := founding.Files(c.layout.secretFile()).KeepSecret(ctx)
	if err != nil {
		return err
	}
	id, err := c.keepID(ctx, secret)
	if err != nil {
		return err
	}
	c.key = id.Key(secret)
	c.AdminToken, c.ProxyToken = token.Admin(c.key), token.FirstProxy(c.key)
	return nil
}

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
	if c.layout.Founded != nil {
		return nil
	}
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
