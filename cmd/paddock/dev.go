package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"paddock/internal/deploy/devcluster"
)

func init() { root.AddCommand(newDevCommand()) }

func newDevCommand() *cobra.Command {
	var config devcluster.Config
	cmd := &cobra.Command{
		Use:   "dev [-- WORKER-FLAGS]",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine, each node a process of its own, until Ctrl-C.

Run again on the same directory, it comes back with its data and its tokens. A node that dies is not
restarted, so that you can try failures: DIR/cluster.json has each node's pid, and the argv that
starts it again.`,
		Example: `  paddock dev
  paddock dev --dir /tmp/books --workers 5 --port 0
  paddock dev -- --standbys 1`,
		// The environment is not read: there, PADDOCK_STORES and the like are a node's settings.
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return refuseEmpty(cmd.Flags()) },
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: flags for the workers go after --", args[0])
			}
			if min(config.Workers, config.Stores, config.Coordinators) < 1 {
				return errors.New("--workers, --stores and --coordinators must each be at least 1")
			}
			config.WorkerArgs = args
			config.Exited = func(n *devcluster.Node, how string) {
				cmd.PrintErrf("%s has ended (%s). Its log is %s\n", n.Name, how, n.Log)
			}
			if !cmd.Flags().Changed("stores") {
				config.Stores = max(config.Stores, config.GroupSize)
			}
			c, err := devcluster.Start(cmd.Context(), config)
			if err != nil {
				return err
			}
			printWelcome(cmd.OutOrStdout(), c)
			<-cmd.Context().Done()
			cmd.PrintErrln("Stopping.")
			return c.Stop()
		},
	}
	f := cmd.Flags()
	f.StringVar(&config.Dir, "dir", devcluster.DefaultDir, "the directory for all data, keys and logs")
	f.IntVar(&config.Workers, "workers", 3, "how many workers")
	f.IntVar(&config.Stores, "stores", 3, "how many stores, in whole groups; one group if only --group-size is given")
	f.IntVar(&config.GroupSize, "group-size", 3, groupSizeHelp)
	f.IntVar(&config.CommitDisks, "commit-disks", 0, commitDisksHelp)
	f.IntVar(&config.Coordinators, "coordinators", 3, "how many coordinators")
	f.IntVar(&config.Port, "port", 7400, "the first worker's port, which all others follow; 0 picks free ones")
	f.DurationVar(&config.IdleAfter, "idle-after", devcluster.DefaultIdleAfter, "how long a tenant goes unused before it goes cold")
	f.StringVar(&config.Storage, "storage", "", "an s3://BUCKET/PREFIX URL to use in place of stores")
	return cmd
}

func printWelcome(w io.Writer, c *devcluster.Cluster) {
	fmt.Fprintf(w, `Paddock is running. Ctrl-C stops it.

  URL          %[1]s
  Dashboard    %[1]s/dashboard/
  Admin token  %[2]s
  Nodes        %[3]s

Create a tenant, and query it:

  curl -X PUT %[1]s/v1/tenants/demo -H 'Authorization: Bearer %[2]s'
  curl %[1]s/db/demo/v2/pipeline -H 'Authorization: Bearer %[2]s' \
      -d '{"requests": [{"type": "execute", "stmt": {"sql": "SELECT 6 * 7"}}, {"type": "close"}]}'

`, c.URLs()[0], c.AdminToken, filepath.Join(c.Dir, devcluster.ManifestFile))
}
