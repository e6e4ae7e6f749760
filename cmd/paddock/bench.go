package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/base/fsutil"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// benchFlags are the flags that all benchmarks share.
type benchFlags struct {
	*connection
	own   bench.Lab
	cores int
}

// The command line and the last line of output are compared between releases. Only add to them.
func init() {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure commits a second, latency and CPU, then audit the books",
		Long: `Post to many ledgers, check every answer, and then audit the books.

Without --url or --cluster, it starts a cluster of its own and removes it afterwards.
Otherwise it leaves its tenants, named bench-0 and so on, for the next run.
The last line is always of this form:

  commits/s=N p50_ms=N p99_ms=N max_ms=N cpu_us_per_commit=N errors=N books=ok`,
		Example: `  paddock bench --cores 8                    # peak, with the servers on 8 cores
  paddock bench --cores 8 --rate 5000        # latency at a fixed rate
  paddock bench --cores 8 --schema migrated  # 60 tables, after 20 migrations
  paddock bench --tenants 1 --via writer     # one tenant, with the Go client
  paddock bench --cluster .paddock           # the cluster of 'paddock dev'`,
		Args: cobra.NoArgs,
	}
	b := addBenchFlags(cmd)
	var l bench.Load
	flags := cmd.Flags()
	flags.IntVar(&l.Tenants, "tenants", bench.Posting.Tenants, "how many tenants, of about 1 MB each")
	flags.IntVar(&l.Hot, "hot", bench.Posting.Hot, "how many of them are hot")
	flags.Float64Var(&l.HotShare, "hot-share", bench.Posting.HotShare, "the share of postings that go to the hot ones")
	flags.Float64Var(&l.Rate, "rate", 0, "send so many postings a second, in an open loop (default a closed loop)")
	flags.IntVar(&l.Clients, "clients", 192, "in a closed loop, how many clients each wait for an answer")
	flags.DurationVar(&l.Warmup, "warmup", 5*time.Second, "post for this long before measuring")
	flags.DurationVar(&l.Duration, "duration", 30*time.Second, "measure for this long")
	via, layout := addViaFlag(cmd, bench.ViaAny), ledger.Plain
	addSchemaFlag(cmd, &layout)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := l.Validate(); err != nil {
			return err
		}
		return b.withSite(cmd, func(site *bench.Site) error { return b.runPosting(cmd, site, *via, layout, l) })
	}
	cmd.AddCommand(b.app(), b.compare(), b.office(), b.fleet(), newRelayCommand())
	cmd.AddCommand(b.scenarios()...)
	root.AddCommand(cmd)
}

func addBenchFlags(cmd *cobra.Command) *benchFlags {
	b := &benchFlags{connection: addConnectFlags(cmd)}
	b.own.Cluster.IdleAfter = time.Hour // no tenant goes cold unless a benchmark wants it to
	flags := cmd.PersistentFlags()
	flags.IntVar(&b.cores, "cores", 0, "own cluster: run the servers on so many cores, and the generator on the others")
	flags.IntVar(&b.own.Cluster.Workers, "workers", 0, "own cluster: how many workers (default 3, or 4 where one fails)")
	flags.IntVar(&b.own.Cluster.CommitDisks, "commit-disks", 0, "own cluster: "+commitDisksHelp)
	flags.StringVar(&b.own.Cluster.KMS, "kms", "", "own cluster: encrypt its tenants under the master key at this `URL`")
	flags.StringArrayVar(&b.own.Cluster.WorkerArgs, "worker-arg", nil, "own cluster: a `flag` for every worker, such as --standbys=1; may be repeated")
	flags.StringVar(&b.own.Cluster.Binary, "binary", "", "own cluster: run this `program` (default this one)")
	flags.StringVar(&b.own.Dir, "dir", "", "own cluster: keep its data under this `folder` (default the temporary one)")
	flags.BoolVar(&b.own.Keep, "keep", false, "own cluster: leave its data and logs behind")
	return b
}

func addViaFlag(cmd *cobra.Command, via bench.Via) *bench.Via {
	cmd.Flags().Var(&via, "via", "any: a random worker, as @libsql/client sends; keyed: the same with retries; plain: and no stamp; "+
		"proxy: the same through paddock proxy; writer: the Go client")
	return &via
}

func addSchemaFlag(cmd *cobra.Command, layout *ledger.Layout) {
	cmd.Flags().Var(layout, "schema", "plain: the ledger's 3 tables; pristine: 60; migrated: the same after 20 migrations, with statistics and FTS5; "+
		"custom: and with columns of each tenant's own")
}

// ballast keeps a generator's small heap from being collected many times a second. It is never touched.
var ballast []byte

// becomeGenerator prepares this process to make load, and returns the log for its progress.
func becomeGenerator(cmd *cobra.Command) *log.Logger {
	debug.SetGCPercent(400) // its collections delay requests, which counts against the cluster
	ballast = slices.Grow(ballast, 32<<20)
	fsutil.GrowFileTable()
	return log.New(cmd.ErrOrStderr(), "", log.Ltime)
}

func (b *benchFlags) joins() bool { return len(b.urls) > 0 || b.dir != "" }

// lab returns the way to start clusters, for a benchmark that can't use one that is running.
func (b *benchFlags) lab(cmd *cobra.Command) (lab bench.Lab, err error) {
	if b.joins() {
		return lab, fmt.Errorf("`%s` starts clusters of its own: leave out --url, PADDOCK_URL and --cluster", cmd.CommandPath())
	}
	lab = b.own
	lab.Log = becomeGenerator(cmd)
	if b.cores != 0 {
		lab.Pin, err = bench.ReserveCores(b.cores)
	}
	return lab, err
}

func (b *benchFlags) join(cmd *cobra.Command, conns int) (*bench.Site, error) {
	config, err := b.config()
	if err != nil {
		return nil, err
	}
	config.RetryFor, config.MaxConns = 0, conns
	site, err := bench.Join(config, becomeGenerator(cmd))
	site.ProxyToken = b.proxyToken
	return site, err
}

// withSite runs fn on the cluster that the flags name, or else on a new one.
func (b *benchFlags) withSite(cmd *cobra.Command, fn func(*bench.Site) error) error {
	if !b.joins() {
		lab, err := b.lab(cmd)
		if err != nil {
			return err
		}
		return lab.With(cmd.Context(), fn)
	}
	site, err := b.join(cmd, 0)
	if err != nil {
		return err
	}
	return withFix(errors.Join(fn(site), site.Close()))
}

func (b *benchFlags) runPosting(cmd *cobra.Command, site *bench.Site, via bench.Via, layout ledger.Layout, l bench.Load) error {
	ctx := cmd.Context()
	system, err := site.System(ctx, via, layout, l.Tenants)
	if err != nil {
		return err
	}
	site.Log.Printf("posting for %s, after a warm-up of %s", l.Duration, l.Warmup)
	figures, err := bench.Measure(ctx, system, l)
	if err != nil {
		return err
	}
	audit := system.Audit(ctx)
	report := struct {
		bench.Figures
		Books string `json:"books"`
	}{figures, bench.Verdict(audit)}
	return errors.Join(audit, b.print(cmd, report, func(w io.Writer) {
		bench.PrintErrors(w, figures.Errors)
		fmt.Fprintf(w, "%s books=%s\n", figures, report.Books)
	}))
}
