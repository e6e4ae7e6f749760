package main

import (
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/scenario"
	"paddock/internal/lab/ledger"
)

func (b *benchFlags) scenarios() []*cobra.Command {
	var (
		stampede = scenario.Stampede{Via: bench.ViaAny}
		wakes    = scenario.Wakes{Via: bench.ViaAny}
		moves    scenario.Moves
		balance  scenario.Balance
		restart  scenario.Restart
		cold     scenario.Cold
		noisy    scenario.Noisy
		overload scenario.Overload
		soak     scenario.Soak
		migrate  scenario.Migrate
		slow     = scenario.Slow{Via: bench.ViaWriter}
		crowd    scenario.Crowd
		large    = scenario.Large{Keys: ledger.UUID4}
	)
	const (
		tenantsHelp = "how many tenants"
		rateHelp    = "commits a second"
		viaHelp     = "how requests reach tenants: any, keyed, proxy or writer"
		delayHelp   = "make every call to storage take so much longer; S3 takes about 30ms"
	)
	return []*cobra.Command{
		b.scenario("stampede", "Fail a worker with 8,000 open tenants, which all send a request at once", &stampede, func(f *pflag.FlagSet) {
			f.StringVar(&stampede.Fault, "fault", "kill", "kill, pause or partition the worker; maroon, to cut it off from the stores; or cold, for tenants that all wake")
			f.IntVar(&stampede.Tenants, "tenants", 8000, "how many quiet tenants the worker writes")
			f.Int64Var(&stampede.LargeMB, "large-mb", 1000, "the size of the large hot tenant")
			f.Float64Var(&stampede.Rate, "rate", scenario.HotRate, rateHelp+" of each of the three hot tenants")
			f.Float64Var(&stampede.OfficeRate, "office-rate", 0, "also send the other workers so many requests a second of the office's mix")
			f.Float64Var(&stampede.AppRate, "app-rate", 0, "also send them an application's traffic through a proxy, at so many "+rateHelp)
			f.DurationVar(&stampede.Calm, "calm", 30*time.Second, "how long the load runs before the failure, at least 5s")
			f.Var(&stampede.Via, "via", viaHelp)
			f.DurationVar(&stampede.StorageDelay, "storage-delay", 0, delayHelp)
		}),
		b.scenario("wakes", "Wake cold tenants in bursts, each a migration behind, beside others that keep working", &wakes, func(f *pflag.FlagSet) {
			f.IntVar(&wakes.Cold, "tenants", 8000, "how many tenants wake")
			f.Float64Var(&wakes.Rate, "rate", 400, "wakes a second, on average")
			f.IntVar(&wakes.Burst, "burst", 1000, "how many wake together")
			f.DurationVar(&wakes.Spread, "spread", time.Second, "the time over which a burst arrives")
			f.Var(&wakes.Via, "via", viaHelp)
			f.IntVar(&wakes.Open, "open", 600, "how many tenants keep working")
			f.Float64Var(&wakes.OpenRate, "open-rate", 2000, "their "+rateHelp)
			f.DurationVar(&wakes.IdleAfter, "idle-after", 10*time.Second, "how long an unused tenant stays open")
		}),
		b.scenario("moves", "Move a tenant back and forth while it commits 500 times a second", &moves, func(f *pflag.FlagSet) {
			f.Int64Var(&moves.SizeMB, "size-mb", 1, "the tenant's size")
			f.Float64Var(&moves.Rate, "rate", scenario.HotRate, rateHelp)
			f.IntVar(&moves.Moves, "moves", 20, "how many moves")
		}),
		b.scenario("large", "Open a large tenant with random keys into load, and then fail and move its writer", &large, func(f *pflag.FlagSet) {
			f.Int64Var(&large.SizeMB, "size-mb", 600, "the tenant's size")
			f.Float64Var(&large.Rate, "rate", scenario.HotRate, rateHelp)
			f.Var(&large.Keys, "keys", "the ids in four of its six indexes: uuid4, blob or uuid7")
			f.StringSliceVar(&large.Events, "events", scenario.LargeEvents, "what befalls its writer, in order")
			f.DurationVar(&large.Steady, "steady", 15*time.Second, "how long to measure before the first event")
			f.DurationVar(&large.Gap, "gap", 10*time.Second, "how long the cluster is whole between events")
			f.DurationVar(&large.StorageDelay, "storage-delay", 0, delayHelp)
			f.StringVar(&large.Files, "files", "", "keep the tenant's first content in this `folder`, for later runs")
		}),
		b.scenario("slow", "Make one worker of ten slow, and compare p99 with the healthy cluster's", &slow, func(f *pflag.FlagSet) {
			f.StringVar(&slow.Fault, "fault", "delay", "delay (20 ms), far (400 ms), loss (3%), cpu (half), none, or disk (10 ms an fsync; needs a build with -tags faults)")
			f.IntVar(&slow.Tenants, "tenants", 2000, tenantsHelp)
			f.Float64Var(&slow.Rate, "rate", 2000, rateHelp)
			f.Var(&slow.Via, "via", "how requests reach tenants: any, keyed or writer")
			f.IntVar(&slow.Seconds, "seconds", 20, "how long to measure each p99")
			f.BoolVar(&slow.Return, "return", true, "then heal the worker, and wait until it has its share back")
		}),
		b.scenario("balance", "Add a worker under load, and then make 500 moves in a minute", &balance, func(f *pflag.FlagSet) {
			f.IntVar(&balance.Tenants, "tenants", 2000, tenantsHelp)
			f.Float64Var(&balance.Rate, "rate", 5000, rateHelp)
		}),
		b.scenario("restart", "Restart every node in turn, under load", &restart, func(f *pflag.FlagSet) {
			f.IntVar(&restart.Tenants, "tenants", 8000, tenantsHelp)
			f.Float64Var(&restart.Rate, "rate", 5000, rateHelp)
		}),
		b.scenario("cold", "Time cold tenants' first commits and scans, with empty caches", &cold, func(f *pflag.FlagSet) {
			f.Int64Var(&cold.LargeMB, "large-mb", 5000, "the size of the large tenant")
			f.Int64Var(&cold.Commits, "commits", 1_000_000, "commits in the history of the old tenant")
			f.IntVar(&cold.Rounds, "rounds", 20, "how often to empty the workers")
			f.DurationVar(&cold.StorageDelay, "storage-delay", 0, delayHelp)
		}),
		b.scenario("noisy", "Let one tenant misbehave beside another", &noisy, func(f *pflag.FlagSet) {
			f.DurationVar(&noisy.Duration, "duration", 40*time.Second, "how long it misbehaves")
		}),
		b.scenario("overload", "Offer several times the peak, and watch goodput, waits and failovers", &overload, func(f *pflag.FlagSet) {
			f.IntVar(&overload.Tenants, "tenants", bench.Posting.Tenants, tenantsHelp)
			f.DurationVar(&overload.Duration, "duration", 5*time.Minute, "how long to overload it")
			f.Float64Var(&overload.Times, "times", 2, "offer so many times the peak")
			f.Float64Var(&overload.Peak, "peak", 0, "the peak, in commits a second (default measured first)")
			f.BoolVar(&overload.Kill, "kill", false, "kill one of four workers half-way through")
			f.BoolVar(&overload.Pause, "pause", false, "pause one of four workers from half-way through")
			f.Float64Var(&overload.Mbit, "mbit", 0, "cap what each worker sends to other nodes, in Mbit/s")
			overload.Via = bench.ViaWriter
			f.Var(&overload.Via, "via", "writer: the Go client, in an open loop; any: stock clients; proxy: the same through paddock proxy")
			f.IntVar(&overload.Conns, "conns", 8192, "the most connections that stock clients open in all; further requests are sent late")
		}),
		b.monthEnd(),
		b.sick(),
		b.zone(),
		b.scenario("migrate", "Change the schema of 8,000 open tenants, under load", &migrate, func(f *pflag.FlagSet) {
			f.IntVar(&migrate.Tenants, "tenants", 8000, tenantsHelp)
			f.Float64Var(&migrate.Rate, "rate", 5000, rateHelp)
			f.StringVar(&migrate.SQL, "sql", "ALTER TABLE entries ADD COLUMN due INTEGER; CREATE INDEX entries_by_time ON entries(posted_at)", "the migration")
		}),
		b.scenario("crowd", "Keep 8,000 tenants open on one worker, and watch its memory", &crowd, func(f *pflag.FlagSet) {
			f.IntVar(&crowd.Tenants, "tenants", 8000, tenantsHelp)
			f.Float64Var(&crowd.Rate, "rate", 2000, rateHelp)
			f.DurationVar(&crowd.Duration, "duration", 6*time.Minute, "how long to post")
		}),
		b.scenario("soak", "Post at half of the peak, and watch for stalls and growth", &soak, func(f *pflag.FlagSet) {
			f.IntVar(&soak.Tenants, "tenants", bench.Posting.Tenants, tenantsHelp)
			f.Float64Var(&soak.Rate, "rate", 0, rateHelp+" (default half of the peak)")
			f.DurationVar(&soak.Duration, "duration", 10*time.Minute, "how long to post")
		}),
	}
}

func (b *benchFlags) scenario(name, short string, s scenario.Scenario, addFlags func(*pflag.FlagSet)) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Example: "  paddock bench " + name + " --cores 8", Args: cobra.NoArgs}
	runs := cmd.Flags().Int("runs", 3, "how many runs, each on a new cluster")
	addFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		lab, err := b.lab(cmd)
		if err != nil {
			return err
		}
		reports, err := scenario.Repeat(cmd.Context(), lab, s, max(*runs, 1))
		if len(reports) == 0 {
			return err
		}
		return errors.Join(err, b.print(cmd, reports, func(w io.Writer) { scenario.Print(w, reports) }))
	}
	return cmd
}
