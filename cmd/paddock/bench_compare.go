package main

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/compare"
	"paddock/internal/lab/bench/postgres"
	"paddock/internal/lab/ledger"
)

func addPostgresFlags(cmd *cobra.Command, config *postgres.Config) {
	cmd.Flags().StringVar(&config.Bin, "postgres-bin", "", "the `folder` that holds initdb and postgres (default the PATH)")
	cmd.Flags().IntVar(&config.WALMB, "postgres-wal-mb", 3072, "the size of the log of each of PostgreSQL's three servers")
}

func addSchemaFlag(cmd *cobra.Command, layout *ledger.Layout) {
	cmd.Flags().Var(layout, "schema", "plain: the ledger's 3 tables; pristine: 60; migrated: the same after 20 migrations, with statistics and FTS5; "+
		"custom: and with columns of each tenant's own")
}

func (b *benchFlags) compare() *cobra.Command {
	config := compare.Config{Layout: ledger.Migrated}
	var plot string
	cmd := &cobra.Command{
		Use:   "compare",
		Short: "Run the posting on PostgreSQL and on Paddock, in turn",
		Long: `Run the posting on PostgreSQL, with two standbys of which one is synchronous, and on Paddock.
They take turns on the same cores, each from empty disks, and both sets of books are audited.`,
		Example: "  paddock bench compare --cores 8 --postgres-bin /usr/lib/postgresql/18/bin --plot latency.svg",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			lab, err := b.lab(cmd)
			if err != nil {
				return err
			}
			runs, err := compare.Compare(cmd.Context(), lab, config)
			if len(runs) == 0 {
				return err
			}
			if plot != "" {
				err = errors.Join(err, os.WriteFile(plot, compare.Plot(runs), 0o644))
			}
			return errors.Join(err, b.print(cmd, runs, func(w io.Writer) { compare.Print(w, runs) }))
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Systems, "systems", []string{compare.Postgres, "any", "writer"}, "postgres, and Paddock's ways as in 'paddock bench --via'")
	flags.IntVar(&config.Runs, "runs", 3, "how many times to run each system")
	flags.IntVar(&config.Tenants, "tenants", bench.Posting.Tenants, "how many tenants")
	addSchemaFlag(cmd, &config.Layout)
	flags.IntVar(&config.Clients, "clients", 512, "Paddock's clients at peak; PostgreSQL has 192, its best")
	flags.DurationVar(&config.Settle, "settle", 90*time.Second, "load Paddock for this long first, so that its timed checkpoints have begun")
	flags.DurationVar(&config.Peak, "peak", 4*time.Minute, "measure the peak for this long")
	flags.DurationVar(&config.Step, "step", 10*time.Second, "make each other measurement for this long, and prove the highest rate for five times as long")
	flags.DurationVar(&config.Soak, "soak", 0, "also run at half of the peak for this long")
	flags.Int64Var(&config.History, "postgres-history", 200, "past entries in each of PostgreSQL's tenants; Paddock's have 5554")
	flags.StringVar(&plot, "plot", "", "draw latency against load in this SVG `file`")
	addPostgresFlags(cmd, &config.Postgres)
	return cmd
}
