package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/migrationfile"
	"paddock/internal/worker/engine"
)

func (m migrator) dryRun() *cobra.Command {
	var run api.DryRun
	var stored bool
	cmd := m.command(&cobra.Command{
		Use:   "dry-run [FOLDER|FILE]",
		Short: "Try SQL on some tenants, and keep nothing",
		Long: `Try SQL on some tenants, and keep nothing. Of a folder, it tries the migrations that haven't been added yet.
It wakes the tenants, so they first take the migrations that they are due. Their writes wait while it runs,
as they would for the migration itself.

With --stored it touches no tenant. It runs the cluster's migrations here, on an empty database, and names
each word in double quotes that is no column, and so would fail them. If your tenants start from an import or a
template, give a FILE of SQL that makes the schema which they start with. This works before an upgrade too.`,
		Example: "  paddock migrate dry-run 0007_due_dates.sql --sample 100\n  paddock migrate dry-run migrations\n  paddock migrate dry-run --stored",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if stored {
			return m.checkStored(cmd, c, args)
		}
		if len(args) == 0 {
			return errors.New("give a FOLDER or a FILE to try, or --stored")
		}
		scripts, err := m.newScripts(cmd, c, args[0])
		if err != nil {
			return err
		}
		if len(scripts) == 0 {
			return m.printLine(cmd, api.DryRunReport{Results: []api.MigrationResult{}}, "All of its migrations have been added, so there is nothing to try.")
		}
		run.SQL, run.Then = scripts[0], scripts[1:]
		var report api.DryRunReport
		if err := m.call(cmd.Context(), c, http.MethodPost, "/dry-run", run, &report); err != nil {
			return err
		}
		return m.reportDryRun(cmd, report)
	})
	cmd.Flags().IntVar(&run.Sample, "sample", 10, "how many tenants to pick at random")
	cmd.Flags().StringSliceVar(&run.Tenants, "tenant", nil, "use these `tenants` instead of a sample")
	cmd.Flags().BoolVar(&stored, "stored", false, "check the double quotes in the migrations that the cluster has")
	cmd.MarkFlagsMutuallyExclusive("stored", "sample")
	cmd.MarkFlagsMutuallyExclusive("stored", "tenant")
	return cmd
}

// newScripts returns the SQL of a file, or of those migrations in a folder that the cluster lacks.
func (m migrator) newScripts(cmd *cobra.Command, c *client.Client, path string) (scripts []string, _ error) {
	if info, err := os.Stat(path); path == "-" || err != nil || !info.IsDir() {
		sql, err := readScript(cmd, path)
		return []string{sql}, err
	}
	files, _, err := migrationfile.Read(path)
	if err != nil {
		return nil, err
	}
	s, err := m.planStatus(cmd, c)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if !slices.ContainsFunc(s.Migrations, func(m api.MigrationProgress) bool { return m.Name == file.Name }) {
			cmd.PrintErrf("Trying %s\n", file.Name)
			scripts = append(scripts, file.SQL)
		}
	}
	return scripts, nil
}

func (m migrator) reportDryRun(cmd *cobra.Command, report api.DryRunReport) error {
	if len(report.Results) == 0 {
		return m.printLine(cmd, report, "The SQL wasn't run, because there is no tenant to try it on. Create one first if you want it checked.")
	}
	failed := 0
	for _, r := range report.Results {
		if r.Error != "" {
			failed++
		}
	}
	err := m.print(cmd, report, func(w io.Writer) {
		fmt.Fprintln(w, "TENANT\tTIME\tROWS CHANGED\tRESULT")
		for _, r := range report.Results {
			if r.Held != "" {
				r.Error = "not tried: held before " + r.Migration
			} else if r.Migration != "" {
				r.Error = "stuck at " + r.Migration + ": " + r.Error
			}
			fmt.Fprintf(w, "%s\t%.1f ms\t%d\t%s\n", r.Tenant, r.MS, r.Changes, cmp.Or(printable(r.Error), "ok"))
		}
	})
	if err == nil && failed > 0 {
		return fmt.Errorf("it would fail on %d of %d tenants", failed, len(report.Results))
	}
	return err
}

// A quotedIn is a stored migration that may need amending.
type quotedIn struct {
	Migration string `json:"migration"`
	engine.Quoted
}

// checkStored runs on this machine, so that it can judge a cluster of an earlier release.
func (m migrator) checkStored(cmd *cobra.Command, c *client.Client, args []string) (err error) {
	scripts := []string{""} // the schema that tenants start with
	if len(args) > 0 {
		if scripts[0], err = readScript(cmd, args[0]); err != nil {
			return err
		}
	}
	s, err := m.planStatus(cmd, c)
	if err != nil {
		return err
	}
	for _, migration := range s.Migrations {
		scripts = append(scripts, migration.SQL)
	}
	local, err := engine.New(engine.Config{BatonKey: []byte("it serves no stream"), TempDir: os.TempDir()})
	if err != nil {
		return err
	}
	defer local.Close()
	found, err := local.FindQuoted(cmd.Context(), scripts)
	if err != nil {
		return err
	}
	suspects := []quotedIn{}
	for i, quoted := range found[1:] {
		if len(quoted.Words) > 0 || quoted.Unchecked != "" {
			suspects = append(suspects, quotedIn{s.Migrations[i].Name, quoted})
		}
	}
	if len(suspects) == 0 {
		return m.printLine(cmd, suspects, "In all %d migrations, double quotes hold only names.", len(s.Migrations))
	}
	return cmp.Or(m.print(cmd, suspects, func(w io.Writer) { printQuoted(w, suspects) }), fmt.Errorf("%d migrations may fail on the tenants that have yet to take them. "+
		"Put each string in single quotes, correct each wrong name, and run `paddock migrate amend NAME FILE`", len(suspects)))
}

func printQuoted(w io.Writer, suspects []quotedIn) {
	fmt.Fprintln(w, "MIGRATION\tIN DOUBLE QUOTES")
	for _, s := range suspects {
		for _, word := range s.Words {
			fmt.Fprintf(w, "%s\t%q is no column\n", s.Migration, word)
		}
		if s.Unchecked != "" {
			fmt.Fprintf(w, "%s\tnot checked, since it fails without the schema that tenants start with, or for another reason: %s\n", s.Migration, printable(s.Unchecked))
		}
	}
}
