package main

import (
	"errors"
	"runtime/debug"

	"github.com/spf13/cobra"

	"paddock/internal/base/threads"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/store"
)

const (
	storeGCPercent = 300
	storeHeap      = 1 << 30
)

const (
	firstGroupHelp = "the three or six stores of the first group, as NAME=HOST:PORT,...; the first three hold its files"
	groupSizeHelp  = "how many stores make a group: 3, or 6 of which three hold no files"
)

func init() { root.AddCommand(newStoreCommand()) }

func newStoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run a store, one of a group that holds a share of all tenants",
		Long: `Run a store. Stores come in groups of three, in different failure domains, and each holds all of its
group's heads and files. A cluster on S3 has none.

A group may have three more stores, which keep only heads. It then serves after a power cut even if a
store stays off. List those last, and give all six the same list.

To replace one, start another with the same name and an empty directory, anywhere. It copies the
data from the others before it answers.`,
		Example: `  paddock store --name s1 --dir /var/lib/paddock/s1 --secret-file /etc/paddock/secret \
      --coordinators c1=10.0.0.1:7200,c2=10.0.0.2:7200,c3=10.0.0.3:7200 \
      --stores s1=10.0.0.1:7300,s2=10.0.0.2:7300,s3=10.0.0.3:7300 --peer-listen 10.0.0.1:7300`,
		Args: cobra.NoArgs,
	}
	flags, metrics := addNodeFlags(cmd, cluster.Store), addMetricsFlag(cmd)
	group := cmd.Flags().StringSlice("group", nil, "the three or six stores of this one's group, listed as for --stores (default: --stores)")
	acceptLoss := cmd.Flags().String("accept-loss", "", "go on without two lost directories of the group, and perhaps confirmed writes; the `CODE` is in the log, and covers no later loss")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := flags.config(cmd.Context())
		if err != nil {
			return err
		}
		names, err := parseNodes("--group", *group, c.Seeds)
		if err := errors.Join(err, metrics.serve(c.Metrics, c.Logger)); err != nil {
			return err
		}
		// A store's live heap is small, and every file passes through it.
		debug.SetGCPercent(storeGCPercent)
		debug.SetMemoryLimit(storeHeap)
		threads.FollowLoad(cmd.Context(), threads.Cores())
		node, err := cluster.Join(c)
		if err != nil {
			return err
		}
		err = store.Run(cmd.Context(), store.Config{
			Cluster:    storage.ID(c.Cluster.Number),
			First:      c.Stores,
			Group:      names,
			AcceptLoss: *acceptLoss,
			Dir:        c.Dir,
			CaughtUp:   func() { node.SetState(cluster.Up) },
			Peers:      node.Peers(),
			Metrics:    c.Metrics,
			Logger:     c.Logger,
		})
		return errors.Join(err, node.Close())
	}
	return cmd
}
