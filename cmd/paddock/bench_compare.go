package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"paddock/internal/lab/bench/compare"
	"paddock/internal/lab/bench/postgres"
)

func addPostgresFlags(cmd *cobra.Command, config *postgres.Config) {
	cmd.Flags().StringVar(&config.Bin, "postgres-bin", "", "the `folder` that holds initdb and postgres (default the PATH)")
	cmd.Flags().IntVar(&config.WALMB, "postgres-wal-mb", 3072, "how much log each of PostgreSQL's three servers writes beforehand")
}

func (b *benchFlags) compare() *cobra.Command {
	var config compare.Config
	cmd := &cobra.Command{
		Use:   "compare [LOAD...]",
		Short: "Run an application's traffic on PostgreSQL and on Paddock, in turn",
		Long: `Run the loads of 'paddock bench app' on PostgreSQL, with two standbys of which one is synchronous, on the same
behind PgBouncer, on Paddock through its proxies, and on Paddock directly. They take turns on the same cores, each from empty
disks, and all books are audited.

` + loadsHelp,
		Example: `  paddock bench compare --cores 8 --postgres-bin /usr/lib/postgresql/18/bin mix mix@800 point posting
  paddock bench compare --cores 8 --systems ./paddock-0.3.0,paddock --zones 1ms`,
		RunE: func(cmd *cobra.Command, loads []string) error {
			if err := completePlan(&config.Plan, loads); err != nil {
				return err
			}
			lab, err := b.lab(cmd)
			if err != nil {
				return err
			}
			runs, err := compare.Compare(cmd.Context(), lab, config)
			if len(runs) == 0 {
				return err
			}
			return errors.Join(err, b.print(cmd, runs, func(w io.Writer) { compare.Print(w, runs) }))
		},
	}
	addPlanFlags(cmd, &config.Plan)
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Systems, "systems", []string{compare.Postgres, compare.Pooled, compare.Paddock, compare.Direct}, "postgres, pgbouncer, paddock, direct, or paths of other builds of Paddock")
	flags.IntVar(&config.Runs, "runs", 3, "how many times to run each system")
	flags.IntVar(&config.PostgresConns, "postgres-conns", 192, "connections to PostgreSQL, from all zones together")
	addPostgresFlags(cmd, &config.Postgres)
	return cmd
}
