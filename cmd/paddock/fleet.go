package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/deploy/fleet"
)

func init() {
	cmd := &cobra.Command{Use: "fleet", Short: "Configure and run a cluster on many hosts"}
	root.AddCommand(group(cmd, newFleetPlanCommand(), newFleetRunCommand()))
}

func newFleetPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan HOSTS-FILE [-- WORKER-FLAGS]",
		Short: "Make each host's configuration and keys from a list of hosts",
		Long: `Make each host's configuration and keys from a list of hosts, one to a line:

  ADDRESS [coordinator] [store] [workers=N] [domain=NAME]

If no host is marked as a coordinator, or as a store, the first three are. Both are numbered in the
order of the list, so add hosts at its end, and put a replacement on the line of the host it replaces.
Planning again into the same directory keeps the cluster's secret.`,
		Example: `  paddock fleet plan hosts.txt --out fleet --workers 4
  paddock fleet plan hosts.txt --storage s3://books/paddock -- --idle-after 10m`,
	}
	var options fleet.Options
	out := cmd.Flags().String("out", "fleet", "the directory to write; it holds the cluster's secret")
	workers := cmd.Flags().Int("workers", 1, "workers on each host that doesn't say")
	cmd.Flags().StringVar(&options.Storage, "storage", "", "an s3://BUCKET/PREFIX URL to use in place of stores")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if dash := cmd.ArgsLenAtDash(); dash != 1 && (dash != -1 || len(args) != 1) {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		options.WorkerArgs = args[1:]
		if err := checkWorkerFlags(options.WorkerArgs); err != nil {
			return err
		}
		if options.Storage != "" && !strings.HasPrefix(options.Storage, "s3://") {
			return fmt.Errorf("--storage %q should be s3://BUCKET/PREFIX", options.Storage)
		}
		configs, err := planFleet(args[0], *workers, options)
		if err != nil {
			return err
		}
		if err := fleet.Write(*out, configs); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), `Planned %d hosts.

Copy %[2]s/hosts/HOST to each, and run there:
  sudo install -m 640 -g paddock -t /etc/paddock HOST/*
  sudo systemctl enable --now paddock     # or, without the package: paddock fleet run --config HOST --dir DATA
Then run here:
  paddock status --cluster %[2]s --wait 1m
`, len(configs), *out)
		return err
	}
	return cmd
}

func planFleet(path string, workers int, options fleet.Options) ([]fleet.Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	hosts, err := fleet.ParseHosts(string(text), workers)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return fleet.Plan(hosts, options)
}

func newFleetRunCommand() *cobra.Command {
	var options fleet.RunOptions
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run all of this host's nodes",
		Long: `Run all of this host's nodes, each a process of its own, and start again any that ends.
On SIGTERM the workers hand their tenants over first. DIR/cluster.json lists the nodes' pids.`,
		Example: "  paddock fleet run --config /etc/paddock --dir /var/lib/paddock",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return fleet.Run(cmd.Context(), options) },
	}
	f := cmd.Flags()
	f.StringVar(&options.ConfigDir, "config", "/etc/paddock", "this host's directory, as made by fleet plan")
	f.StringVar(&options.DataDir, "dir", "/var/lib/paddock", "the directory for the nodes' data")
	f.DurationVar(&options.RestartAfter, "restart-after", time.Second, "how long a node that has ended stays down, at least; 0 leaves it down")
	return cmd
}
