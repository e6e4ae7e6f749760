package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

func init() { root.AddCommand(newMigrateCommand()) }

const migrationsPath = "/v1/migrations"

// A migrator builds the subcommands of `paddock migrate`.
type migrator struct{ *connection }

func newMigrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "migrate",
		Short: "Change the schema of every tenant",
		Long: `Change the schema of every tenant.

A migration is a named SQL script. Each tenant takes it once, whole or not at all, after those added
before it. Open tenants take it now, and cold ones before their next request. A tenant on which it
fails stays as it was and keeps serving, but takes no later migration until that is resolved.`,
		Example: `  paddock migrate dry-run 0007_due_dates.sql
  paddock migrate add migrations/*.sql
  paddock migrate status`,
	}
	m := migrator{addConnectFlags(cmd)}
	return group(cmd, m.add(), m.dryRun(), m.status(), m.sweep(), m.amend(), m.skip(),
		m.signal("pause", "Keep a migration, and all after it, from the tenants that haven't taken it"),
		m.signal("resume", "Go on with a paused migration"),
		m.signal("retry", "Have the tenants on which a migration failed try again"))
}

func (m migrator) add() *cobra.Command {
	var name string
	var paused bool
	cmd := m.command(&cobra.Command{
		Use:   "add FILE...",
		Short: "Add migrations, and roll them out",
		Long: `Add migrations in the order given, and roll them out. Each is named after its file, without ".sql".
One that exists with the same SQL is left alone, so a deploy script can add a whole folder each time.`,
		Example: `  paddock migrate add migrations/*.sql
  echo 'ALTER TABLE entries ADD COLUMN due INTEGER' | paddock migrate add - --name due-dates`,
	}, func(cmd *cobra.Command, c *client.Client, files []string) error {
		if name != "" && len(files) > 1 {
			return errors.New("--name goes with one file")
		}
		migrations := make([]api.Migration, len(files))
		for i, file := range files {
			sql, err := readScript(cmd, file)
			if err != nil {
				return err
			}
			migrations[i] = api.Migration{Name: cmp.Or(name, strings.TrimSuffix(filepath.Base(file), ".sql")), SQL: sql, Paused: paused}
			if migrations[i].Name == "-" {
				return errors.New("a migration from standard input needs --name")
			}
		}
		var heldBy string
		for _, migration := range migrations {
			var rollout api.Rollout
			if err := c.Call(cmd.Context(), http.MethodPost, migrationsPath, migration, &rollout); err != nil {
				return err
			}
			heldBy = cmp.Or(heldBy, rollout.HeldBy)
		}
		if err := m.follow(cmd, c); err != nil || heldBy == "" || paused {
			return err
		}
		return fmt.Errorf("%s is paused, so no tenant takes it or any later migration until `paddock migrate resume %[1]s`", heldBy)
	})
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.Flags().StringVar(&name, "name", "", "the migration's `name`, instead of its file's")
	cmd.Flags().BoolVar(&paused, "paused", false, "hold it until 'paddock migrate resume'")
	return cmd
}

func (m migrator) amend() *cobra.Command {
	return m.command(&cobra.Command{
		Use:   "amend NAME FILE",
		Short: "Replace a migration's SQL for the tenants that haven't taken it",
		Long: `Replace a migration's SQL for the tenants that haven't taken it, and retry those on which it failed.
An empty file withdraws the migration. Tenants that have taken it stay as they are.`,
		Example: "  paddock migrate amend 0007_due_dates 0007_due_dates.sql",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		sql, err := readScript(cmd, args[1])
		if err != nil {
			return err
		}
		return m.change(cmd, c, http.MethodPut, url.PathEscape(args[0]), api.Migration{SQL: sql})
	})
}

func (m migrator) signal(verb, short string) *cobra.Command {
	return m.command(&cobra.Command{Use: verb + " NAME", Short: short, Example: "  paddock migrate " + verb + " 0007_due_dates"},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return m.change(cmd, c, http.MethodPost, url.PathEscape(args[0])+"/"+verb, nil)
		})
}

func (m migrator) skip() *cobra.Command {
	return m.command(&cobra.Command{
		Use:     "skip NAME TENANT",
		Short:   "Count a migration as taken by a tenant that you changed by hand",
		Example: "  paddock migrate skip 0007_due_dates acme",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		return m.change(cmd, c, http.MethodPost, url.PathEscape(args[0])+"/skip", api.SkipMigration{Tenant: args[1]})
	})
}

func (m migrator) sweep() *cobra.Command {
	var sweep api.Sweep
	cmd := m.command(&cobra.Command{
		Use:     "sweep",
		Short:   "Wake the cold tenants that are behind, a few at a time, and migrate them",
		Example: "  paddock migrate sweep --rate 200\n  paddock migrate sweep --rate 0     # stop",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		return m.change(cmd, c, http.MethodPost, "sweep", sweep)
	})
	cmd.Flags().Float64Var(&sweep.PerS, "rate", 50, "tenants a second; 0 stops the sweep")
	return cmd
}

func (m migrator) dryRun() *cobra.Command {
	var run api.DryRun
	cmd := m.command(&cobra.Command{
		Use:   "dry-run FILE",
		Short: "Try SQL on some tenants, and keep nothing",
		Long: `Try SQL on some tenants, and keep nothing. It wakes them, so they first take the migrations that
they are due. Their writes wait while it runs, as they would for the migration itself.`,
		Example: "  paddock migrate dry-run 0007_due_dates.sql --sample 100",
	}, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		if run.SQL, err = readScript(cmd, args[0]); err != nil {
			return err
		}
		var report api.DryRunReport
		if err := c.Call(cmd.Context(), http.MethodPost, migrationsPath+"/dry-run", run, &report); err != nil {
			return err
		}
		failed := 0
		for _, r := range report.Results {
			if r.Error != "" {
				failed++
			}
		}
		err = m.print(cmd, report, func(w io.Writer) {
			fmt.Fprintln(w, "TENANT\tTIME\tRESULT")
			for _, r := range report.Results {
				if r.Migration != "" {
					r.Error = "stuck at " + r.Migration + ": " + r.Error
				}
				fmt.Fprintf(w, "%s\t%.1f ms\t%s\n", r.Tenant, r.MS, cmp.Or(printable(r.Error), "ok"))
			}
		})
		if err == nil && failed > 0 {
			return fmt.Errorf("it would fail on %d of %d tenants", failed, len(report.Results))
		}
		return err
	})
	cmd.Flags().IntVar(&run.Sample, "sample", 10, "how many tenants to pick at random")
	cmd.Flags().StringSliceVar(&run.Tenants, "tenant", nil, "use these `tenants` instead of a sample")
	return cmd
}

func (m migrator) status() *cobra.Command {
	return m.command(&cobra.Command{Use: "status", Short: "Show how far each migration has come, and where it failed", Example: "  paddock migrate status --json"},
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			s, err := migrationStatus(cmd.Context(), c)
			if err != nil {
				return err
			}
			return m.report(cmd, s)
		})
}

func (m migrator) change(cmd *cobra.Command, c *client.Client, method, path string, body any) error {
	if err := c.Call(cmd.Context(), method, migrationsPath+"/"+path, body, nil); err != nil {
		return err
	}
	return m.follow(cmd, c)
}

// follow waits until the open tenants have had their turn, and reports. It fails if one is stuck.
func (m migrator) follow(cmd *cobra.Command, c *client.Client) error {
	for {
		var s api.MigrationStatus
		// No name comes after "~", so this lists no tenants.
		err := c.Call(cmd.Context(), http.MethodGet, migrationsPath+"?after=~", nil, &s)
		if err == nil && s.OpenWaiting == 0 {
			s, err = migrationStatus(cmd.Context(), c) // a worker that was silent may now have some waiting
		}
		if err != nil {
			return err
		}
		if s.OpenWaiting > 0 {
			cmd.PrintErrf("%d open tenants to go (Ctrl-C stops only this waiting)\n", s.OpenWaiting)
			time.Sleep(time.Second)
			continue
		}
		if err = m.report(cmd, s); err == nil && len(s.Failures) > 0 && slices.Contains([]string{"add", "amend", "retry", "resume"}, cmd.Name()) {
			return errors.New("a migration has failed on some tenants")
		}
		return err
	}
}

func (m migrator) report(cmd *cobra.Command, s api.MigrationStatus) error {
	return m.print(cmd, s, func(w io.Writer) { printMigrations(w, s) })
}

// migrationStatus adds up the pages of a large fleet's status.
func migrationStatus(ctx context.Context, c *client.Client) (total api.MigrationStatus, err error) {
	err = c.Call(ctx, http.MethodGet, migrationsPath, nil, &total)
	for err == nil && total.Next != "" {
		var page api.MigrationStatus
		err = c.Call(ctx, http.MethodGet, migrationsPath+"?after="+url.QueryEscape(total.Next), nil, &page)
		total.Tenants, total.Next, total.Failures = total.Tenants+page.Tenants, page.Next, append(total.Failures, page.Failures...)
		for i := range min(len(page.Migrations), len(total.Migrations)) {
			total.Migrations[i].Applied += page.Migrations[i].Applied
			total.Migrations[i].Failed += page.Migrations[i].Failed
		}
	}
	return total, err
}

func printMigrations(w io.Writer, s api.MigrationStatus) {
	const shown = 20
	if len(s.Migrations) == 0 {
		fmt.Fprintln(w, "There are no migrations. `paddock migrate add FILE` adds one.")
		return
	}
	fmt.Fprintln(w, "MIGRATION\tAPPLIED\tFAILED\tPENDING\tADDED")
	for _, m := range s.Migrations {
		if m.Paused {
			m.Name += " (paused)"
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%s\n", m.Name, m.Applied, m.Failed, s.Tenants-m.Applied-m.Failed, m.Added.Local().Format(time.DateTime))
	}
	switch last := s.Migrations[len(s.Migrations)-1]; {
	case s.SweepPerS > 0:
		fmt.Fprintf(w, "\nA sweep is waking up to %g cold tenants a second.\n", s.SweepPerS)
	case last.Applied+len(s.Failures) < s.Tenants && !last.Paused:
		fmt.Fprintln(w, "\nCold tenants migrate before their next request. `paddock migrate sweep` wakes them sooner.")
	}
	if len(s.Silent) > 0 {
		fmt.Fprintf(w, "\nThese workers didn't answer, so their tenants' schemas and counts may be old: %s\n", strings.Join(s.Silent, ", "))
	}
	if len(s.Failures) == 0 {
		return
	}
	fmt.Fprintln(w, "\nTENANT\tFAILED AT\tERROR")
	for _, f := range s.Failures[:min(len(s.Failures), shown)] {
		fmt.Fprintf(w, "%s\t%s\t%s\n", f.Tenant, f.Migration, printable(f.Error))
	}
	if len(s.Failures) > shown {
		fmt.Fprintln(w, "... --json lists more")
	}
	fmt.Fprintf(w, `
These tenants are unchanged and serving, and take no later migration until you do one of these:
  fix their data, then       paddock migrate retry %[1]s
  fix the SQL, then          paddock migrate amend %[1]s FILE
  change one by hand, then   paddock migrate skip %[1]s %[2]s
`, s.Failures[0].Migration, s.Failures[0].Tenant)
}

// printable keeps a tenant's text, which its triggers can put in an error, from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

// readScript reads a file of SQL, or standard input for "-".
func readScript(cmd *cobra.Command, file string) (string, error) {
	var sql []byte
	var err error
	if file == "-" {
		sql, err = io.ReadAll(cmd.InOrStdin())
	} else {
		sql, err = os.ReadFile(file)
	}
	if err == nil && (!utf8.Valid(sql) || bytes.IndexByte(sql, 0) >= 0) {
		err = fmt.Errorf("%s isn't UTF-8 text, or has a NUL byte; save it as UTF-8", file)
	}
	return string(sql), err
}
