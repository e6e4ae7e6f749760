package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/pflag"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
	"paddock/internal/cluster/founding"
)

// keyFlags give a cluster's secret and its id.
type keyFlags struct{ secret, secretFile, id string }

func (k *keyFlags) add(f *pflag.FlagSet) {
	f.StringVar(&k.secretFile, "secret-file", "", "a file that holds the cluster's secret, the same on every node")
	f.StringVar(&k.secret, "secret", "", "the secret itself, in place of --secret-file; pass it as PADDOCK_SECRET, since others can see a command line")
	f.StringVar(&k.id, "cluster-id", "", "the id that 'paddock init' drew (default: from the file SECRET-FILE.id)")
}

func (k *keyFlags) readSecret() (secret []byte, err error) {
	if (k.secret == "") == (k.secretFile == "") {
		return nil, errors.New("give the cluster's secret once, by --secret-file or PADDOCK_SECRET: `paddock init` makes one")
	}
	secret = []byte(k.secret)
	if k.secretFile != "" {
		if secret, err = os.ReadFile(k.secretFile); err != nil {
			return nil, fmt.Errorf("--secret-file: %w", err)
		}
	}
	secret = cluster.TrimSecret(secret)
	return secret, peer.CheckSecret(secret) // tokens come from it, even if certificates don't
}

// givenID fails with [fs.ErrNotExist] if neither the flag nor the file has one.
func (k *keyFlags) givenID() (clusterid.ID, error) {
	switch {
	case k.id != "":
		return clusterid.Parse(string(cluster.TrimSecret([]byte(k.id))))
	case k.secretFile != "":
		return founding.Files(k.secretFile).ID()
	}
	return clusterid.ID{}, fs.ErrNotExist
}

// place says where the id belongs.
func (k *keyFlags) place() string {
	if k.secretFile == "" {
		return "PADDOCK_CLUSTER_ID"
	}
	return founding.Files(k.secretFile).IDFile()
}

// nodeID returns the id of a node's cluster. A node that was given none, as after an upgrade from before `paddock init`,
// takes its directory's. It saves that beside the secret if it can, for a later start on an empty directory.
func (k *keyFlags) nodeID(ctx context.Context, c cluster.Config) (clusterid.ID, error) {
	id, err := k.givenID()
	if !errors.Is(err, fs.ErrNotExist) {
		return id, err
	}
	if id, err = c.OwnCluster(); err != nil {
		return id, fmt.Errorf("this node needs its cluster's id in %s. For a new cluster, run `paddock init`. "+
			"A running cluster's nodes log theirs when they start. %s doesn't tell: %w", k.place(), c.Dir, err)
	}
	if k.secretFile != "" {
		if saved, err := founding.Files(k.secretFile).Adopt(ctx, id); err == nil {
			return saved, nil
		}
	}
	c.Logger.Warn("taking the cluster's id from this node's directory: put it in "+k.place()+", or the node can't start on an empty one", "id", id)
	return id, nil
}
