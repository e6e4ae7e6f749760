package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/internal/deploy/fleet"
)

func init() {
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // or `top` would call the nodes of `fleet run` "exe"
	cmd := &cobra.Command{Use: "fleet", Short: "Configure and run a cluster on many hosts"}
	root.AddCommand(group(cmd, newFleetPlanCommand(), newFleetRunCommand()))
}

func newFleetPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan HOSTS-FILE [-- WORKER-FLAGS]",
		Short: "Make each host's configuration and keys from a list of hosts",
		Long: `Make each host's configuration and keys from a list of hosts, one to a line:

  ADDRESS [coordinator] [store] [workers=N] [domain=PATH]

A domain such as zone-a/host-7 puts the host in a zone. If no host is marked as a coordinator, or as a store,
the first three that are farthest apart are. Marked stores are put in groups that span the zones.
With --group-size 6 each group has two stores in each zone, and serves after a power cut even if a store stays off.
Planning again into the same directory keeps the cluster's secret and id, and the hosts of its stores and coordinators.
It also keeps --storage, --group-size, --workers and each of the workers' flags, unless it is given again.`,
		Example: `  paddock fleet plan hosts.txt --out fleet --workers 4
  paddock fleet plan hosts.txt --storage s3://books/paddock -- --idle-after 10m`,
	}
	var options fleet.Options
	out := cmd.Flags().String("out", "fleet", "the directory to write; it holds the cluster's secret")
	workers := cmd.Flags().Int("workers", 1, "workers on each host that doesn't say")
	cmd.Flags().StringVar(&options.Storage, "storage", "", "an s3://BUCKET/PREFIX URL to use in place of stores")
	cmd.Flags().IntVar(&options.GroupSize, "group-size", 0, groupSizeHelp+" (default 3)")
	removed := cmd.Flags().StringSlice("removed-group", nil, "a `STORE` of a group that store-group remove has taken out of the cluster; the plan leaves that group out")
	unset := cmd.Flags().StringSlice("unset", nil, "workers' flags of the earlier plan to drop, such as idle-after")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if dash := cmd.ArgsLenAtDash(); dash != 1 && (dash != -1 || len(args) != 1) {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		earlier, err := fleet.ReadPlan(*out)
		if err != nil {
			return err
		}
		if options.WorkerArgs, err = mergeWorkerFlags(earlier.WorkerArgs, args[1:], *unset); err != nil {
			return err
		}
		if options.Removed, err = earlier.Without(*removed); err != nil {
			return fmt.Errorf("--removed-group: %w", err)
		}
		options.Storage, options.GroupSize = cmp.Or(options.Storage, earlier.Storage), cmp.Or(options.GroupSize, earlier.GroupSize)
		if options.Storage != "" && !strings.HasPrefix(options.Storage, "s3://") {
			return fmt.Errorf("--storage %q should be s3://BUCKET/PREFIX", options.Storage)
		}
		text, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		if !cmd.Flags().Changed("workers") {
			*workers = earlier.WorkersFor(string(text))
		}
		options.Workers = workers
		hosts, err := fleet.ParseHosts(string(text), *workers)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		configs, err := earlier.Plan(hosts, options)
		if err != nil {
			return err
		}
		if err := fleet.Write(cmd.Context(), *out, configs, options); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), `Planned %d hosts. The workers' flags: %[3]s

Copy %[2]s/hosts/HOST to each, and run there:
  sudo install -m 640 -g paddock -t /etc/paddock HOST/*
  sudo systemctl enable --now paddock     # or, without the package: paddock fleet run --config HOST --dir DATA
Then run here:
  paddock init --plan %[2]s    # founds the cluster the first time, and changes nothing afterwards
  paddock status --cluster %[2]s --wait 1m
`, len(configs), *out, cmp.Or(strings.Join(options.WorkerArgs, " "), "none"))
		return err
	}
	return cmd
}

// mergeWorkerFlags returns the given flags, and those earlier ones that are neither given again nor unset.
func mergeWorkerFlags(earlier, given, unset []string) ([]string, error) {
	kept, _, err := parseWorkerFlags(earlier)
	if err != nil {
		return nil, fmt.Errorf("the earlier plan's workers' flags: %w", err)
	}
	added, flags, err := parseWorkerFlags(given)
	if err = cmp.Or(err, refuseEmpty(flags)); err != nil {
		return nil, fmt.Errorf("after --: %w (see `paddock worker --help`)", err)
	}
	for _, name := range unset {
		name = strings.TrimLeft(name, "-")
		if flags.Lookup(name) == nil {
			return nil, fmt.Errorf("--unset: workers have no flag %q", name)
		}
		delete(kept, name)
	}
	maps.Copy(kept, added)
	var merged []string
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		merged = append(merged, kept[name]...)
	}
	return merged, checkWorkerFlags(merged)
}

// plannedFlags say who a worker is, and in which cluster. Workers' flags come after the plan's own, and would override them.
var plannedFlags = []string{
	"name", "dir", "domain", "url", "peer-advertise", "secret", "secret-file", "cluster-id", "coordinators", "etcd", "stores", "storage",
}

// checkWorkerFlags refuses flags with which no worker of a plan should start.
func checkWorkerFlags(args []string) error {
	cmd, check := newWorkerCommand()
	if err := cmd.Flags().Parse(args); err != nil {
		return err
	}
	for _, name := range plannedFlags {
		if cmd.Flags().Changed(name) {
			return fmt.Errorf("--%s can't be among the workers' flags, since the plan decides that. If an earlier plan has it, add --unset %[1]s", name)
		}
	}
	if err := check(); err != nil {
		return fmt.Errorf("the workers' flags: %w", err)
	}
	return nil
}

// parseWorkerFlags finds a mistake in flags that workers will be given only later, on other hosts.
// It returns each flag's uses as --name=value, by name.
func parseWorkerFlags(args []string) (map[string][]string, *pflag.FlagSet, error) {
	cmd, _ := newWorkerCommand()
	flags, uses := cmd.Flags(), map[string][]string{}
	err := flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		uses[flag.Name] = append(uses[flag.Name], "--"+flag.Name+"="+value)
		return flags.Set(flag.Name, value)
	})
	if err == nil && flags.NArg() > 0 {
		err = fmt.Errorf("%q is not a flag", flags.Arg(0))
	}
	return uses, flags, err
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
