package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/base/fault"
	"paddock/internal/base/voting"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/nemesis"
	"paddock/internal/lab/verify/workload"
)

func init() { root.AddCommand(newVerifyCommand()) }

type verifyOptions struct {
	verify.Config
	traffic  workload.Traffic
	schedule nemesis.Schedule
	off, ops []string
	groups   int
	zones    bool
	json     bool
}

func newVerifyCommand() *cobra.Command {
	var o verifyOptions
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Test a cluster under faults, and check what its clients saw",
		Long: `Starts a cluster on this machine, keeps it busy with writes, reads, transactions,
moves and sleeps, and harms it with faults drawn from a seed. It saves all that the clients sent
and got, and checks that against each promise. With --url it joins a running cluster instead, and
works on tenants of its own.

The faults: ` + strings.Join(nemesis.Kinds(), ", ") + `.
Failing disks and clock jumps need a test build: go build -tags faults ./cmd/paddock`,
		Example: `  paddock verify
  paddock verify --seed 42 --duration 10m --faults kill,pause --roles worker
  paddock verify --workers 6 --faults silent-zone,flapping-zone
  paddock verify --url http://db1:7400 --token "$ADMIN_TOKEN" --faults external
  paddock verify check verify-42`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	f := cmd.Flags()
	f.Uint64Var(&o.Seed, "seed", 0, "decides the faults and the operations (default random)")
	f.DurationVar(&o.schedule.For, "duration", time.Minute, "how long to run")
	f.StringVar(&o.Dir, "dir", "", "where to save the history, the report and the nodes' logs (default verify-SEED)")
	f.StringSliceVar(&o.schedule.Kinds, "faults", nil, `the faults to draw from, "none", or "external" if you inject them yourself (default all)`)
	f.StringSliceVar(&o.schedule.Roles, "roles", nil, "the roles to harm (default all)")
	f.DurationVar(&o.schedule.Shortest, "shortest-fault", 0, "how long a single fault must last; only one of over 10s can break a bound of 10s")
	f.DurationVar(&o.schedule.Longest, "longest-fault", 20*time.Second, "how long one fault may last")
	f.StringSliceVar(&o.off, "off", nil, "safeguards to switch off in a test build, to see the checker notice")
	f.StringSliceVar(&o.ops, "ops", nil, "the kinds of operation to draw from, as the report names them (default all)")
	f.IntVar(&o.Tenants, "tenants", 24, "how many tenants to create")
	f.Int64Var(&o.LargeMB, "large-mb", 12, "give three of them up to so much of a table with six indexes on UUIDs and the like, which each write adds to")
	f.IntVar(&o.Episodes, "episodes", 4, "how many short-lived tenants at a time are restored, created again, undeleted, limited or have their tokens revoked; 0 also ends scans, listings and migrations")
	f.BoolVar(&o.Disposable, "disposable", false, "with --url: also add templates, and migrations that all the cluster's tenants take; neither can be taken back")
	f.BoolVar(&o.Concurrent, "concurrent", false, "give the tenants the setting that makes plain transactions concurrent")
	f.BoolVar(&o.Backups, "backups", false, "back up the whole cluster into the run's directory, over and over, and read tenants from each snapshot")
	f.BoolVar(&o.Follow, "follow", false, "like --backups, but have two processes of a continuous backup do the copying, and kill them now and then")
	f.BoolVar(&o.Proxy, "proxy", false, "send all SQL, and not only a quarter, through a paddock proxy, where no worker's fault excuses an error")
	f.IntVar(&o.traffic.Rate, "rate", 1000, "operations per second at most")
	f.IntVar(&o.traffic.Clients, "clients", 4, "clients per worker")
	f.IntVar(&o.Cluster.Workers, "workers", 4, "how many workers to start")
	f.BoolVar(&o.zones, "zones", false, "put the nodes in three zones, and draw the faults of a zone too; naming such a fault implies this")
	f.IntVar(&o.schedule.Removals, "remove-workers", 0, "how many further workers to start, and to remove for good between the faults")
	f.IntVar(&o.Cluster.GroupSize, "group-size", 3, groupSizeHelp)
	f.IntVar(&o.Cluster.CommitDisks, "commit-disks", 2, "how many disks a commit waits for: 2 or 3")
	f.StringVar(&o.Cluster.KMS, "kms", "", "encrypt the tenants under the master key at this `URL`")
	f.IntVar(&o.groups, "add-groups", 0, "how many further groups of stores to start, and to add during the faults")
	f.BoolVar(&o.schedule.Drains, "drain-groups", false, "keep draining and weighing the groups of stores during the faults, and remove the last at the end; implies --add-groups 1")
	f.StringArrayVar(&o.Cluster.WorkerArgs, "worker-arg", nil, "a flag for every worker, such as --worker-arg=--standbys=1")
	f.StringVar(&o.Cluster.Storage, "storage", "", "an s3:// URL to use in place of stores")
	f.StringVar(&o.URL, "url", "", "any worker of a cluster to join")
	f.StringVar(&o.AdminToken, "token", "", "that cluster's admin token")
	cmd.PersistentFlags().BoolVar(&o.json, "json", false, "print the report as JSON")

	cmd.AddCommand(o.newCheckCommand())
	return cmd
}

func (o *verifyOptions) newCheckCommand() *cobra.Command {
	var notes string
	cmd := &cobra.Command{
		Use:   "check DIR",
		Short: "Check a saved history again",
		Long: `Checks a saved history again. After a run with --faults external, a file that says what you did lets
it judge the bounds on time too. Give one JSON object for each fault, with times by the clients' clock:

  {"kind": "pause", "victims": ["w1"], "silences": true, "compound": false,
   "began": "2027-01-05T12:00:00Z", "healed": "2027-01-05T12:00:20Z", "redundant": "2027-01-05T12:00:23Z"}

"silences" says that the victims couldn't answer their clients, and "compound" that it was several faults.`,
		Example: `  paddock verify check verify-42
  paddock verify check verify-42 --noted faults.jsonl`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := verify.Check(filepath.Join(args[0], verify.HistoryFile), notes)
			if err != nil {
				return err
			}
			return o.print(cmd, report)
		},
	}
	cmd.Flags().StringVar(&notes, "noted", "", "a file of the faults that you injected")
	return cmd
}

func (o *verifyOptions) complete() error {
	if min(o.Tenants, o.traffic.Rate, o.traffic.Clients, o.Cluster.Workers) < 1 || o.schedule.Longest <= 0 {
		return errors.New("--tenants, --rate, --clients, --workers and --longest-fault must be positive")
	}
	if err := voting.CheckSize(o.Cluster.GroupSize); err != nil {
		return fmt.Errorf("--group-size: %w", err)
	}
	if o.schedule.Shortest < 0 || o.schedule.Shortest > o.schedule.Longest {
		return errors.New("--shortest-fault must be from 0 to --longest-fault")
	}
	if min(o.Episodes, o.schedule.Removals, o.groups) < 0 {
		return errors.New("--episodes, --remove-workers and --add-groups can't be negative")
	}
	if o.schedule.Drains {
		o.groups = max(o.groups, 1)
	}
	if o.schedule.Removals+o.groups > 0 && (o.URL != "" || o.faultsAre("none") || o.faultsAre("external")) || o.groups > 0 && o.Cluster.Storage != "" {
		return errors.New("--remove-workers and --add-groups need a cluster that verify starts and harms itself, and --add-groups one with stores")
	}
	o.URL, _, _ = strings.Cut(o.URL, ",") // PADDOCK_URL may list several, and any one names the others
	if o.URL != "" && len(o.schedule.Kinds) == 0 {
		o.schedule.Kinds = []string{"none"}
	}
	if o.URL != "" && !o.faultsAre("none") && !o.faultsAre("external") {
		return errors.New("verify harms only a cluster that it starts: inject the faults yourself, and pass --faults external")
	}
	if o.Seed == 0 {
		o.Seed = 1 + rand.Uint64N(1e9)
	}
	if o.Dir == "" {
		o.Dir = fmt.Sprint("verify-", o.Seed)
	}
	rules := []fault.Rule{fault.StandbyFence, fault.StoreFence, fault.C4, fault.C5, fault.C8, fault.R3, fault.R4Closing, fault.H1, fault.H1Inherited, fault.H2Own, fault.H2Caller, fault.H3, fault.H3Return, fault.H4, fault.H5, fault.N2, fault.N3Loan, fault.N3Answers, fault.N4, fault.T2Intact, fault.W3, fault.S2, fault.Marks, fault.Receipts, fault.Conflicts, fault.Timeouts}
	for _, rule := range o.off {
		if !slices.Contains(rules, fault.Rule(rule)) {
			return fmt.Errorf("there is no safeguard %q: choose from %v", rule, rules)
		}
		o.Off = append(o.Off, fault.Rule(rule))
	}
	for _, kind := range o.ops {
		if !slices.Contains(workload.Kinds(), workload.Kind(kind)) {
			return fmt.Errorf("there is no operation %q: choose from %v", kind, workload.Kinds())
		}
		o.traffic.Only = append(o.traffic.Only, workload.Kind(kind))
	}
	for _, role := range o.schedule.Roles {
		if !slices.Contains([]string{"worker", "store", "coordinator"}, role) || role == "store" && o.Cluster.Storage != "" {
			return fmt.Errorf("the cluster has no role %q", role)
		}
	}
	o.schedule.Seed, o.SomeProxy = o.Seed, o.URL == ""
	o.Cluster.Workers += o.schedule.Removals
	o.Cluster.Stores, o.Cluster.UnusedStores = o.Cluster.GroupSize*(1+o.groups), true
	if o.zones = o.zones || slices.ContainsFunc(o.schedule.Kinds, nemesis.Zonal) || slices.ContainsFunc(o.schedule.Kinds, nemesis.Limping); o.zones {
		if o.URL != "" || o.Cluster.Workers < 3*(1+o.schedule.Removals) {
			return errors.New("zones need a cluster that verify starts, with enough --workers to leave one in each of three")
		}
		o.Cluster = nemesis.InZones(o.Cluster)
	}
	o.Setup = fmt.Sprintf("%d workers %v, zones %t, %d added groups, %d stores to a group, %d disks to a commit, %d tenants of up to %d MB, %d episodes, disposable %t, proxy %t, concurrent %t, backups %t, follow %t, %+v, %+v, off %v",
		o.Cluster.Workers, o.Cluster.WorkerArgs, o.zones, o.groups, o.Cluster.GroupSize, o.Cluster.CommitDisks, o.Tenants, o.LargeMB, o.Episodes, o.Disposable, o.Proxy, o.Concurrent, o.Backups, o.Follow, o.traffic, o.schedule, o.Off)
	o.Cluster = verify.Restless(o.Cluster)
	return nil
}

func (o *verifyOptions) faultsAre(word string) bool {
	return slices.Equal(o.schedule.Kinds, []string{word})
}

func (o *verifyOptions) run(cmd *cobra.Command) error {
	if !cmd.Flags().Changed("disposable") {
		o.Disposable = o.URL == "" && o.Episodes > 0
	}
	if err := o.complete(); err != nil {
		return err
	}
	ctx := cmd.Context()
	cmd.PrintErrf("Seed %d, for %s, saved in %s. Ctrl-C ends the run early and checks it.\n", o.Seed, o.schedule.For, o.Dir)
	run, err := verify.Start(ctx, o.Config)
	if err != nil {
		return err
	}
	run.Start(o.traffic)
	switch {
	case o.faultsAre("none"):
		run.Pause(o.schedule.For)
	case o.faultsAre("external"):
		run.Suffer(o.schedule.For)
	default:
		err = run.Nemesis.Run(ctx, o.schedule)
	}
	report, finishErr := run.Finish(context.WithoutCancel(ctx))
	if report == nil || err != nil {
		return errors.Join(err, finishErr)
	}
	if report.OK() && run.Nemesis != nil { // otherwise the disks are evidence
		for _, node := range run.Nemesis.Nodes {
			finishErr = errors.Join(finishErr, os.RemoveAll(node.Dir))
		}
	}
	return errors.Join(o.print(cmd, report), finishErr)
}

func (o *verifyOptions) print(cmd *cobra.Command, report *check.Report) (err error) {
	if o.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), report)
	}
	if err == nil && !report.OK() {
		return errors.New("the cluster broke a promise")
	}
	return err
}
