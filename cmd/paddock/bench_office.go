package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/lab/bench/office"
)

func (b *benchFlags) office() *cobra.Command {
	var config office.Config
	cmd := &cobra.Command{
		Use:   "office",
		Short: "Time reads, invoices, bank feeds and reports, beside PostgreSQL and SQLite",
		Example: `  paddock bench office --cores 8 --postgres-bin /usr/lib/postgresql/18/bin
  paddock bench office --engines sqlite,paddock --sizes-mb 1,100`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			lab, err := b.lab(cmd)
			if err != nil {
				return err
			}
			report, err := office.Run(cmd.Context(), lab, config)
			if len(report.Timings) == 0 {
				return err
			}
			return errors.Join(err, b.print(cmd, report, report.Print))
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Engines, "engines", []string{"sqlite", "postgres", "paddock"}, "what to measure")
	flags.Int64SliceVar(&config.SizesMB, "sizes-mb", []int64{1, 1000}, "the sizes of tenant")
	flags.IntVar(&config.Scale, "scale", 1, "make bank feeds, reports and the 100 MB transaction so many times as large")
	flags.DurationVar(&config.Each, "each", 2*time.Second, "repeat each kind of request for this long, or 200 times")
	addPostgresFlags(cmd, &config.Postgres)
	return cmd
}
