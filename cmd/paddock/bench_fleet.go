package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/fleet"
	"paddock/internal/lab/ledger"
)

func (b *benchFlags) fleet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Load a large cluster from many machines",
		Long: `Load a running cluster as a bookkeeping service with two million customers would.
Each machine runs one shard with the same flags. Numbers are for all shards together.`,
		Example: `  paddock bench fleet create --shard 0/8
  paddock bench fleet run --shard 0/8 --start 1799150400 --out shard-0.json.gz
  paddock bench fleet merge shard-*.json.gz --every 10 --fault kill:120:30:worker-7`,
	}
	return group(cmd, b.fleetCreate(), b.fleetRun(), b.fleetApp(), b.fleetWakes(), b.fleetMerge())
}

// shardCommand completes cmd with the work of one shard.
func (b *benchFlags) shardCommand(cmd *cobra.Command, run func(*bench.Site, fleet.Shard) error) *cobra.Command {
	shard := fleet.Shard{Count: 1}
	cmd.Flags().Var(&shard, "shard", "which generator this is, and how many there are")
	conns := cmd.Flags().Int("conns", 32, "at most so many connections to each worker, and 14,000 in all; requests wait for one")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		site, err := b.join(cmd, *conns)
		if err != nil {
			return err
		}
		return withFix(errors.Join(run(site, shard), site.Close()))
	}
	return cmd
}

func (b *benchFlags) fleetCreate() *cobra.Command {
	p := fleet.Population{Layout: ledger.Plain}
	cmd := &cobra.Command{Use: "create", Short: "Create this shard's tenants, named tally-0 and so on"}
	cmd.Flags().IntVar(&p.Tenants, "tenants", 2_000_000, "how many to create from a 1 MB template")
	cmd.Flags().IntVar(&p.Grown, "grown", 100_000, "how many of them get data of their own")
	cmd.Flags().IntVar(&p.MeanEntries, "mean-entries", 300, "the mean of that data, in entries of about 180 bytes")
	cmd.Flags().Int64Var(&p.LargestMB, "largest-mb", 500, "the first tenant gets this much, the second half of it, the third a third, and so on")
	addSchemaFlag(cmd, &p.Layout)
	cmd.Flags().IntVar(&p.RandomKeys, "random-keys", 0, "one in `n` of the grown also gets a table of that size with six indexes on UUIDs and the like, and two rows of it with each posting")
	return b.shardCommand(cmd, func(site *bench.Site, shard fleet.Shard) error {
		created, err := fleet.Create(cmd.Context(), site, shard, p)
		if err != nil {
			return err
		}
		return b.print(cmd, created, func(w io.Writer) {
			fmt.Fprintf(w, "tenants=%d created/s=%.0f grown=%d grown_entries=%d\n", created.Tenants, created.PerSecond, created.Grown, created.GrownEntries)
		})
	})
}

func (b *benchFlags) fleetRun() *cobra.Command {
	var p fleet.Profile
	cmd := &cobra.Command{Use: "run", Short: "Make this shard's traffic, audit its books, and save its result"}
	flags := cmd.Flags()
	flags.IntVar(&p.Active, "active", 40_000, "tenants that get traffic at any time")
	flags.Float64Var(&p.Churn, "churn", 100, "tenants that wake each second, and as many that fall idle")
	flags.IntVar(&p.Hot, "hot", 36, "hot tenants")
	flags.Float64Var(&p.HotRate, "hot-rate", 500, "commits a second of each hot tenant")
	flags.Float64Var(&p.Commits, "commits", 60_000, "commits a second in all")
	flags.Float64Var(&p.Reads, "reads", 20_000, "reads a second in all")
	flags.DurationVar(&p.Duration, "duration", 10*time.Minute, "how long to run")
	flags.DurationVar(&p.Ramp, "ramp", 0, "raise the traffic over this first part of the run")
	flags.StringVar(&p.Crowd, "crowd", "", "before the start, move many more tenants to this `worker`")
	flags.IntVar(&p.CrowdSize, "crowd-size", 8000, "how many")
	flags.Float64Var(&p.CrowdRate, "crowd-rate", 1000, "their commits a second, in all")
	via := addViaFlag(cmd, bench.ViaKeyed)
	run := addRunFlags(cmd)
	return b.shardCommand(cmd, func(site *bench.Site, shard fleet.Shard) error {
		start, err := run.start(shard)
		if err != nil {
			return err
		}
		p.Via = *via
		result, err := fleet.Run(cmd.Context(), site, shard, p, start, run.save)
		return errors.Join(err, b.printShard(cmd, result))
	})
}

func (b *benchFlags) fleetApp() *cobra.Command {
	var a fleet.App
	cmd := &cobra.Command{Use: "app", Short: "Send this shard's part of an application's traffic through proxies on this machine, and save its result"}
	addAppFlags(cmd, &a.Population, &a.Habits, 400_000)
	flags := cmd.Flags()
	flags.Float64Var(&a.Commits, "commits", 150_000, "commits a second in all, each with seven reads")
	flags.DurationVar(&a.Duration, "duration", 10*time.Minute, "how long to run")
	flags.DurationVar(&a.Ramp, "ramp", 0, "raise the traffic over this first part of the run")
	create := flags.Bool("create", false, "only create the tenants, so that a later run is ready soon")
	run := addRunFlags(cmd)
	return b.shardCommand(cmd, func(site *bench.Site, shard fleet.Shard) error {
		if err := a.Validate(shard); err != nil {
			return err
		}
		return site.Deploy(cmd.Context(), b.own.Cluster.Binary, func(d *bench.Deployment) error {
			if *create {
				_, _, err := a.Create(cmd.Context(), d, shard)
				return err
			}
			start, err := run.start(shard)
			if err != nil {
				return err
			}
			result, err := a.Run(cmd.Context(), d, shard, start, run.save)
			return errors.Join(err, b.printShard(cmd, result))
		})
	})
}

func (b *benchFlags) fleetWakes() *cobra.Command {
	var w fleet.Wakes
	cmd := &cobra.Command{Use: "wakes", Short: "Wake this shard's idle tenants, each a migration behind, and save the waits of their first answers"}
	flags := cmd.Flags()
	flags.IntVar(&w.Tenants, "tenants", 50_000, "how many wake")
	flags.Float64Var(&w.Rate, "rate", 2000, "wakes a second")
	flags.DurationVar(&w.After, "after", 0, "how long after the start the first one wakes")
	flags.DurationVar(&w.Duration, "duration", 10*time.Minute, "how long after the start the audit begins, which wakes them all again")
	create := flags.Bool("create", false, "only create the tenants and put them to sleep, which each run needs first")
	via := addViaFlag(cmd, bench.ViaProxy)
	run := addRunFlags(cmd)
	return b.shardCommand(cmd, func(site *bench.Site, shard fleet.Shard) error {
		if *create {
			return w.Create(cmd.Context(), site, shard)
		}
		start, err := run.start(shard)
		if err != nil {
			return err
		}
		w.Via = *via
		result, err := w.Run(cmd.Context(), site, shard, start, run.save)
		return errors.Join(err, b.printShard(cmd, result))
	})
}

// runFlags say when a shard starts, and where its result goes.
type runFlags struct {
	unix int64
	out  string
}

func addRunFlags(cmd *cobra.Command) *runFlags {
	r := &runFlags{}
	cmd.Flags().Int64Var(&r.unix, "start", 0, "the Unix `time` at which all shards start; leave them time to open their tenants (default when ready)")
	cmd.Flags().StringVar(&r.out, "out", "", "save the result in this `file`, for merge")
	return r
}

func (r *runFlags) start(shard fleet.Shard) (start time.Time, err error) {
	if r.unix != 0 {
		start = time.Unix(r.unix, 0)
	} else if shard.Count > 1 {
		err = errors.New("several shards need a common --start, such as $(($(date +%s) + 60))")
	}
	return start, err
}

func (r *runFlags) save(result fleet.Result) error {
	if r.out == "" {
		return nil
	}
	return result.WriteFile(r.out)
}

func (b *benchFlags) printShard(cmd *cobra.Command, result fleet.Result) error {
	if result.Recording == nil {
		return nil
	}
	report := result.Report(fleet.View{})
	return b.print(cmd, report, report.Print)
}

func (b *benchFlags) fleetMerge() *cobra.Command {
	var view fleet.View
	var faults []string
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the shards' results",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			for _, text := range faults {
				fault, err := fleet.ParseFault(text)
				if err != nil {
					return err
				}
				view.Faults = append(view.Faults, fault)
			}
			result, err := fleet.Merge(paths)
			if err != nil {
				return err
			}
			report := result.Report(view)
			if report.Books != bench.Verdict(nil) {
				err = errors.New("a shard's audit failed or didn't finish: see its output")
			}
			return errors.Join(err, b.print(cmd, report, report.Print))
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&view.From, "from", 0, "report from this `second` of the run")
	flags.IntVar(&view.To, "to", 0, "report up to this `second` (default the end)")
	flags.IntVar(&view.Every, "every", 0, "print a timeline, with so many `seconds` in a line")
	flags.StringArrayVar(&faults, "fault", nil, "`NAME:AT:SECONDS:WORKERS` tells the tenants that a fault hit from the others; AT is a second of the run or a Unix time; may be repeated")
	return cmd
}
