package main

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/zones"
)

const loadsHelp = `Each load is measured in turn. Without any, they are mix and mix@50%.

  mix            all of the application's traffic, flat out: seven reads for each commit
  point          only reads of one row
  posting        only commits of one request
  orm            only an ORM's transactions
  mix@800        any of those in an open loop, at so many commits a second, or reads for point
  mix@50%        the same, at a share of what it made flat out
  node:point     point or orm, from @libsql/client in one Node.js process
  ws:point       the same, over WebSocket
  fetch:point    the same, with paddock-fetch
  drizzle:point  the same, from Drizzle`

func (b *benchFlags) app() *cobra.Command {
	var plan app.Plan
	var writerCores int
	cmd := &cobra.Command{
		Use:   "app [LOAD...]",
		Short: "Send what applications really send through proxies, and measure waits and CPU",
		Long: `Send a bookkeeping application's traffic through three proxies, check every answer, and audit the books.

` + loadsHelp,
		Example: `  paddock bench app --cores 8
  paddock bench app --cores 8 --zones 1ms mix@800
  paddock bench app --cores 8 --binary ./paddock-0.3.0 point posting node:orm
  paddock bench app --workers 6 --binary ./paddock-0.6.0 --upgrade-to ./paddock-0.7.0 mix@300
  paddock bench app --cluster .paddock --tenants 100`,
		RunE: func(cmd *cobra.Command, loads []string) error {
			if err := completePlan(&plan, loads); err != nil {
				return err
			}
			report, err := b.runApp(cmd, plan, writerCores)
			if len(report.Loads) == 0 {
				return err
			}
			return errors.Join(err, b.print(cmd, report, report.Print))
		},
	}
	addPlanFlags(cmd, &plan)
	cmd.Flags().IntVar(&writerCores, "writer-cores", 0, "as --one-writer, and give that worker so many cores of its own, apart from any --cores")
	cmd.Flags().BoolVar(&plan.Direct, "direct", false, "use no proxy: send with a Go client in each zone, and point Node.js at a worker")
	cmd.Flags().StringVar(&plan.Roll.To, "upgrade-to", "", "during the load, roll half-way to this `program`, back, and all the way")
	cmd.Flags().BoolVar(&plan.Roll.ByNode, "by-node", false, "with --upgrade-to, restart one node at a time, in place of one zone")
	cmd.Flags().BoolVar(&plan.Roll.Kill, "kill", false, "with --upgrade-to, kill a worker half-way")
	return cmd
}

func (b *benchFlags) runApp(cmd *cobra.Command, plan app.Plan, writerCores int) (report app.Report, err error) {
	plan.OneWriter = plan.OneWriter || writerCores != 0
	if !b.joins() {
		lab, err := b.lab(cmd)
		if err == nil && writerCores != 0 {
			lab.FirstWorkerPin, err = bench.ReserveCores(writerCores)
		}
		if err != nil {
			return report, err
		}
		return plan.RunIn(cmd.Context(), lab)
	}
	if plan.RoundTrip != 0 || plan.Roll.To != "" || plan.Local || plan.OneWriter {
		return report, errors.New("--zones, --local, --one-writer, --writer-cores and --upgrade-to need a cluster of the benchmark's own: leave out --url, PADDOCK_URL and --cluster")
	}
	err = b.withSite(cmd, func(site *bench.Site) error {
		return site.Deploy(cmd.Context(), b.own.Cluster.Binary, func(d *bench.Deployment) error {
			report, err = plan.RunOn(cmd.Context(), d, &bench.Network{})
			return err
		})
	})
	return report, err
}

func addAppFlags(cmd *cobra.Command, p *app.Population, h *app.Habits, tenants int) {
	flags := cmd.Flags()
	flags.IntVar(&p.Tenants, "tenants", tenants, "how many tenants, most of them under 1 MB")
	flags.Int64Var(&p.LargeMB, "large-mb", 50, "the size of the largest tenant; three more have a half, a third and a quarter of it")
	flags.Uint64Var(&p.Seed, "seed", 1, "decides the tenants' schemas and rows, and the traffic")
	flags.Float64Var(&h.Busiest, "busiest", app.UsualHabits.Busiest, "the share of traffic for one tenant, which is another every 5 s")
	flags.Float64Var(&h.Traced, "traced", app.UsualHabits.Traced, "the share of ORM transactions whose statements each carry another comment")
	flags.BoolVar(&h.Numbered, "numbered", false, "have each ORM transaction take the next of its tenant's gapless numbers, as an invoice does")
	flags.DurationVar(&h.Pause, "pause", 0, "how long an ORM takes between the statements of a transaction, such as 0.2ms")
}

func addPlanFlags(cmd *cobra.Command, plan *app.Plan) {
	addAppFlags(cmd, &plan.Population, &plan.Habits, 2000)
	flags := cmd.Flags()
	flags.IntVar(&plan.Clients, "clients", 256, "flat out, how many users each wait for their page or commit")
	flags.DurationVar(&plan.Warmup, "warmup", 10*time.Second, "send each load for this long before measuring")
	flags.DurationVar(&plan.Duration, "duration", 30*time.Second, "measure each load for this long")
	flags.DurationVar(&plan.RoundTrip, "zones", 0, "put the servers in three zones with this round trip between them, such as 1ms; needs root")
	flags.DurationVar(&plan.Stay, "stay", 0, "have nine in ten of each tenant's pages and commits come from one zone, which changes this often, such as 5m")
	flags.BoolVar(&plan.Local, "local", false, "send each page or commit from the zone of its tenant's writer, in place of any zone")
	flags.BoolVar(&plan.OneWriter, "one-writer", false, "have one large worker write all of Paddock's tenants, with the others as its standbys")
	flags.BoolVar(&plan.Concurrent, "concurrent", false, "give Paddock's tenants concurrent transactions, and run one again after a conflict")
	flags.StringVar(&plan.NodeDir, "node-dir", "clients/bench", "for loads from Node.js: that `folder` of the source, after npm ci")
}

func completePlan(plan *app.Plan, loads []string) (err error) {
	if len(loads) == 0 {
		loads = []string{"mix", "mix@50%"}
	}
	if plan.Loads, err = app.ParseLoads(loads); err != nil {
		return err
	}
	return plan.Validate()
}

func newRelayCommand() *cobra.Command {
	return &cobra.Command{
		Use: "relay PLAN", Short: "Delay the traffic between zones, for --zones", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var plan zones.Plan
			if err := json.Unmarshal([]byte(args[0]), &plan); err != nil {
				return err
			}
			becomeGenerator(cmd)
			return plan.Relay(cmd.Context())
		},
	}
}
