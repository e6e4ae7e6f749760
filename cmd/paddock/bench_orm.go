package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/orm"
	"paddock/internal/lab/bench/postgres"
)

// An ormBench is `paddock bench orm`.
type ormBench struct {
	*benchFlags
	orm.Config
	via         *bench.Via
	postgres    postgres.Config
	postgresURL string
}

func (b *benchFlags) orm() *cobra.Command {
	o := &ormBench{benchFlags: b}
	cmd := &cobra.Command{
		Use:   "orm",
		Short: "Time transactions of five round trips on one tenant, beside PostgreSQL",
		Example: `  paddock bench orm --cores 8 --delay 2ms
  paddock bench orm --url http://10.0.0.5:7400 --modes concurrent,postgres --postgres-url postgres://bench@10.0.0.6/postgres`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	modes := flags.StringSlice("modes", orm.Modes, "how transactions begin, and where")
	flags.IntVar(&o.Clients, "clients", 20, "in the closed loop, how many clients each wait for their transaction")
	flags.Float64Var(&o.Rate, "rate", 500, "transactions a second in the open loop, for the modes that can make so many")
	flags.DurationVar(&o.Duration, "duration", 10*time.Second, "how long to measure each load")
	flags.DurationVar(&o.Delay, "delay", 0, "make each of a client's round trips so much longer")
	flags.StringVar(&o.postgresURL, "postgres-url", "", "a running PostgreSQL, in which to leave a schema for each mode (default one of its own)")
	o.via = addViaFlag(cmd, bench.ViaAny)
	addPostgresFlags(cmd, &o.postgres)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if i := slices.IndexFunc(*modes, func(mode string) bool { return !slices.Contains(orm.Modes, mode) }); i >= 0 {
			return fmt.Errorf("there is no mode %q: choose among %v", (*modes)[i], orm.Modes)
		}
		var rows []orm.Row
		for _, mode := range *modes {
			err = o.withDatabase(cmd, mode, func(db orm.Database) error {
				more, err := orm.Run(cmd.Context(), db, mode, o.Config)
				rows = append(rows, more...)
				return err
			})
			if err != nil {
				break
			}
		}
		if len(rows) == 0 {
			return err
		}
		return errors.Join(err, b.print(cmd, rows, func(w io.Writer) {
			orm.Print(w, rows)
			fmt.Fprintf(w, "books=%s\n", bench.Verdict(err))
		}))
	}
	return cmd
}

func (o *ormBench) withDatabase(cmd *cobra.Command, mode string, fn func(orm.Database) error) error {
	ctx := cmd.Context()
	if mode != orm.Postgres && mode != orm.Committed {
		return o.withSite(cmd, func(site *bench.Site) error {
			db, err := orm.OnPaddock(ctx, site, mode, *o.via)
			if err != nil {
				return err
			}
			return fn(db)
		})
	}
	at := func(url string) error {
		db, done, err := orm.OnPostgres(ctx, url, mode)
		if err != nil {
			return err
		}
		defer done()
		return fn(db)
	}
	if o.postgresURL != "" {
		return at(o.postgresURL)
	}
	lab, err := o.lab(cmd)
	if err = errors.Join(err, o.postgres.Check()); err != nil {
		return err
	}
	return o.postgres.With(ctx, lab, func(c *postgres.Cluster) error { return at(c.URL()) })
}
