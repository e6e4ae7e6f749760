// Package compare runs the application's traffic on PostgreSQL and on builds of Paddock in turn, on the same
// cores and from the same generator. Only one of them runs at a time, so none pays for another's checkpoints.
package compare

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/bench/postgres"
	"paddock/internal/lab/zones"
)

// The names of systems. Any other is the path of a build of Paddock.
const (
	Postgres = "postgres"
	Pooled   = "pgbouncer" // PostgreSQL behind that
	Paddock  = "paddock"
	Direct   = "direct" // Paddock with no proxy
)

// Config says what to compare.
type Config struct {
	app.Plan
	Systems       []string
	Runs          int
	Postgres      postgres.Config
	PostgresConns int
}

func (c Config) validate() error {
	for _, system := range c.Systems {
		var err error
		switch {
		case system == Postgres || system == Pooled:
			err = c.postgresFor(system).Check()
		case strings.Contains(system, "/"):
			_, err = exec.LookPath(system)
		case system != Paddock && system != Direct:
			err = fmt.Errorf("there is no system %q: give %s, %s, %s, %s, or the path of a build, such as ./paddock-0.3.0", system, Postgres, Pooled, Paddock, Direct)
		}
		if err != nil {
			return err
		}
	}
	if c.Runs < 1 || len(c.Systems) == 0 || c.PostgresConns < zones.Count || c.PostgresConns > postgres.MaxConns {
		return fmt.Errorf("give at least one run and one system, and --postgres-conns from %d to %d", zones.Count, postgres.MaxConns)
	}
	return c.Validate()
}

// Compare makes the runs, alternating between the systems. After an error it returns those it made.
func Compare(ctx context.Context, lab bench.Lab, c Config) (runs []app.Report, err error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	for _, system := range slices.Repeat(c.Systems, c.Runs) {
		report, err := c.run(ctx, lab, system)
		if err != nil {
			return runs, errors.Join(fmt.Errorf("the run on %s failed", system), err)
		}
		report.System = system
		runs = append(runs, report)
	}
	return runs, nil
}

func (c Config) postgresFor(system string) postgres.Config {
	c.Postgres.Pooled = system == Pooled
	return c.Postgres
}

func (c Config) run(ctx context.Context, lab bench.Lab, system string) (app.Report, error) {
	if system == Postgres || system == Pooled {
		return c.postgresFor(system).Run(ctx, lab, c.Plan, c.PostgresConns)
	}
	if c.Direct = system == Direct; !c.Direct && system != Paddock {
		lab.Cluster.Binary = system
	}
	return c.RunIn(ctx, lab)
}
