package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/migrationfile"
)

func init() { root.AddCommand(newMigrateCommand()) }

func newMigrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "migrate",
		Short: "Change the schema of every tenant",
		Long: `Change the schema of every tenant.

A migration is a named SQL script. Each tenant takes it once, whole or not at all, after those added
before it. Open tenants take it now, and cold ones before their next request. A tenant on which it
fails stays as it was and answers reads. It takes no later migration, and none of its application's
writes, until that is resolved.

Each group of tenants has its own migrations. Without --group, a command is about the default group.`,
		Example: `  paddock migrate dry-run 0007_due_dates.sql
  paddock migrate add migrations
  paddock migrate status`,
	}
	m := migrator{addConnectFlags(cmd), new(string)}
	cmd.PersistentFlags().StringVar(m.group, "group", "", "the `group` of tenants whose migrations are meant (default \"default\")")
	_ = cmd.PersistentFlags().SetAnnotation("group", variable, []string{""}) // no variable sets it, since none would for a new tenant
	return group(cmd, m.add(), m.suggest(), m.dryRun(), m.status(), m.sweep(), m.amend(), m.skip(), m.release(),
		m.rollOut(), m.tenants(), m.rollBack(), m.releaseAll(), m.pause(), m.confirm(),
		m.signal("resume", "Go on with a paused migration"),
		m.signal("retry", "Have the tenants on which a migration failed try again"))
}

func (m migrator) add() *cobra.Command {
	var name string
	var paused bool
	var baseline api.Baseline
	var audience func() *api.Audience
	cmd := m.command(&cobra.Command{
		Use:   "add FOLDER|FILE...",
		Short: "Add migrations, and roll them out",
		Long: `Add migrations, and roll them out. Each is named after its file without ".sql", or after its own
folder. Numbered ones go in the order of their numbers, and others in the order given. One that exists
with the same SQL is left alone, so a deploy script can add a whole folder each time.

The layouts of Atlas, dbmate, diesel, Drizzle, Flyway, golang-migrate, goose, Prisma and sqlx work as
they are. Files and halves of files that undo a migration are left out. It adds all of the others, or none.

A group's first migrations are refused if a tenant has tables, and nothing says whether it has some of them
already. Then give --has or --hold, which concern only such tenants. If one of those tools has migrated them,
the refusal suggests a --has, and a tenant whose table contradicts that is held.`,
		Example: `  paddock migrate add migrations
  echo 'ALTER TABLE entries ADD COLUMN due INTEGER' | paddock migrate add - --name due-dates`,
	}, func(cmd *cobra.Command, c *client.Client, paths []string) error {
		files, err := readMigrations(cmd, paths, name)
		if err != nil {
			return err
		}
		all := make([]api.Migration, len(files))
		for i, file := range files {
			all[i] = api.Migration{Name: file.Name, SQL: file.SQL, Paused: paused, Only: audience()}
		}
		order := api.AddMigrations{Migration: all[0], Then: all[1:], Baseline: baseline}
		add := func() error { return m.call(cmd.Context(), c, http.MethodPost, "", order, nil) }
		if err := makingGroup(cmd, c, *m.group, add); api.CodeOf(err) == api.Conflict {
			return fmt.Errorf("%w%s", err, m.firstNote(cmd, c, files))
		} else if err != nil {
			return err
		}
		if err = m.follow(cmd, c); err == nil && !paused && audience() == nil {
			err = m.checkReleased(cmd, c, files)
		}
		if err != nil {
			cmd.PrintErrf("The migrations up to %s are stored, and every tenant that can take them does. Nothing is undone.\n", files[len(files)-1].Name)
		}
		return err
	})
	audience = addAudienceFlags(cmd)
	cmd.Flags().StringVar(&name, "name", "", "the migration's `name`, instead of its file's")
	cmd.Flags().BoolVar(&paused, "paused", false, "hold it until 'paddock migrate resume'")
	cmd.Flags().StringVar(&baseline.Has, "has", "", "the last `migration` that the tenants in doubt have already, or 'none'")
	cmd.Flags().BoolVar(&baseline.Hold, "hold", false, "hold each tenant in doubt until 'paddock migrate release'")
	cmd.MarkFlagsMutuallyExclusive("has", "hold")
	return cmd
}

// checkReleased fails if a pause or an audience keeps one of the files from some tenants.
func (m migrator) checkReleased(cmd *cobra.Command, c *client.Client, files []migrationfile.File) error {
	s, err := m.planStatus(cmd, c)
	var holder string
	for _, step := range s.Migrations {
		if step.Paused || step.Only != nil {
			holder = cmp.Or(holder, step.Name)
		}
		if holder != "" && slices.ContainsFunc(files, func(f migrationfile.File) bool { return f.Name == step.Name }) {
			return fmt.Errorf("%s is paused, or only for some tenants, so the others take neither it nor any later migration until "+
				"`paddock migrate resume %[1]s`, or `paddock migrate roll-out %[1]s --percent 100`", holder)
		}
	}
	return err
}

func (m migrator) amend() *cobra.Command {
	var keep bool
	cmd := m.command(&cobra.Command{
		Use:   "amend NAME FILE",
		Short: "Replace a migration's SQL for the tenants that haven't taken it",
		Long: `Replace a migration's SQL for the tenants that haven't taken it, and retry those on which it failed.
An empty file withdraws the migration. If some tenants have taken it, give --keep to leave them as they are,
or roll it back first.`,
		Example: "  paddock migrate amend 0007_due_dates 0007_due_dates.sql --keep",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		sql, err := readScript(cmd, args[1])
		if err != nil {
			return err
		}
		// The field is sent even if false, so that a worker which wouldn't look for tenants that took the migration refuses the call.
		err = m.change(cmd, c, http.MethodPut, url.PathEscape(args[0]), map[string]any{"sql": sql, "keep": keep})
		if api.CodeOf(err) == api.BadRequest && strings.Contains(err.Error(), `unknown field "keep"`) {
			return errors.New("nothing was amended, since that worker runs an earlier release: give --url a worker that has been upgraded")
		}
		return err
	})
	cmd.Flags().BoolVar(&keep, "keep", false, "what the earlier SQL did to the tenants that took it is right")
	return cmd
}

func (m migrator) signal(verb, short string) *cobra.Command {
	return m.command(&cobra.Command{Use: verb + " NAME", Short: short, Example: "  paddock migrate " + verb + " 0007_due_dates"},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return m.change(cmd, c, http.MethodPost, url.PathEscape(args[0])+"/"+verb, nil)
		})
}

func (m migrator) pause() *cobra.Command {
	var stay bool
	cmd := m.command(&cobra.Command{
		Use:   "pause NAME",
		Short: "Keep a migration, and all after it, from the tenants that haven't taken it",
		Long: `Keep a migration, and all after it, from the tenants that haven't taken it. If its rollout had ended, your
application may count on it already, so those tenants refuse writes. With --stay you say that the application
does without it, and they take writes again, even if they are stuck or held before it.`,
		Example: "  paddock migrate pause 0007_due_dates\n  paddock migrate pause 0007_due_dates --stay",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		verb := "/pause"
		if stay {
			verb = "/stay"
		}
		return m.change(cmd, c, http.MethodPost, url.PathEscape(args[0])+verb, nil)
	})
	cmd.Flags().BoolVar(&stay, "stay", false, "the application does without it, so tenants that lack it may write")
	return cmd
}

func (m migrator) skip() *cobra.Command {
	return m.command(&cobra.Command{
		Use:   "skip NAME TENANT",
		Short: "Count a migration as taken by a tenant that you changed by hand",
		Long: `Count a migration as taken by a tenant that has its change already. The tenant may have the next
one's too, so it is held there: skip that one as well, or go on with 'paddock migrate release'.`,
		Example: "  paddock migrate skip 0007_due_dates acme",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		return m.change(cmd, c, http.MethodPost, url.PathEscape(args[0])+"/skip", api.SkipMigration{Tenant: args[1]})
	})
}

func (m migrator) release() *cobra.Command {
	var release api.ReleaseMigrations
	cmd := m.command(&cobra.Command{
		Use:   "release TENANT",
		Short: "Have a held tenant take its migrations, or let a tenant stay behind",
		Long: `Have a held tenant take its migrations. A tenant is held when it is restored or forked to before a
migration, when it isn't clear which it has, and after a skip.

A tenant that is held or stuck refuses its application's writes. With --stay you say that its application
does without the migrations that it lacks now. It then takes writes, and no migration until you release it again.`,
		Example: "  paddock migrate release acme\n  paddock migrate release acme --has 0007_due_dates\n  paddock migrate release acme --stay",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		release.Tenant = args[0]
		var result api.MigrationResult
		if err := m.call(cmd.Context(), c, http.MethodPost, "/release", release, &result); err != nil {
			return err
		}
		if result.Error != "" {
			return fmt.Errorf("%s is no longer held, but %s failed on it: %s", result.Tenant, result.Migration, printable(result.Error))
		}
		if result.Held == api.HeldStay {
			return m.printLine(cmd, result, "%s stays before %s and takes writes, until `paddock migrate release %[1]s` or the next new migration.", result.Tenant, result.Migration)
		}
		if result.Held != "" {
			return fmt.Errorf("%s is held again, before %s: %s", result.Tenant, result.Migration, printable(cmp.Or(result.Why, string(result.Held))))
		}
		if result.RefusesWrites {
			return fmt.Errorf("%s is no longer held, but refuses writes until its next migration is resumed, rolled out to it or confirmed: "+
				"`paddock migrate status` says which", result.Tenant)
		}
		return m.printLine(cmd, result, "%s has taken its migrations.", result.Tenant)
	})
	addHasFlag(cmd, &release.Has)
	cmd.Flags().BoolVar(&release.Stay, "stay", false, "let it take writes as it is, without its migrations")
	return cmd
}

func addHasFlag(cmd *cobra.Command, has *string) {
	cmd.Flags().StringVar(has, "has", "", "the last `migration` that the database has already, or 'none'")
}

// heldNote returns what an operator must know of a tenant that was just restored, forked or imported.
func heldNote(t api.Tenant) string {
	if t.Branch {
		return branchNote(t)
	}
	switch t.Held {
	case "":
		return ""
	case api.HeldImport:
		return fmt.Sprintf("\nThe file doesn't say which migrations it has, or not clearly, so the tenant takes none, and no write, until you say: "+
			"`paddock migrate release %s --has NAME`, or --has none.", t.Name)
	case api.HeldUnclear:
		return fmt.Sprintf("\nIt isn't clear which migrations it has, and `paddock migrate status` says why. It takes none, and no write, until you say: "+
			"`paddock migrate release %s --has NAME`.", t.Name)
	case api.HeldOutdated:
		return "\nIt has a version of a migration that was rolled back and has been amended, was amended without --keep, or is unknown to its group. It takes no migration, nor its application's writes: " +
			"`paddock migrate status` says how to go on."
	case api.HeldStay:
		return fmt.Sprintf("\nIt stays before a migration, and takes none until `paddock migrate release %s`.", t.Name)
	}
	return fmt.Sprintf("\nIt is from before a migration, and takes none, nor its application's writes, until `paddock migrate release %s`. "+
		"To write to it as it is, add --stay.", t.Name)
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

func (m migrator) status() *cobra.Command {
	return m.command(&cobra.Command{Use: "status", Short: "Show how far each migration has come, and where it failed", Example: "  paddock migrate status --json"},
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			s, err := m.migrationStatus(cmd.Context(), c)
			if err != nil {
				return err
			}
			return m.report(cmd, s)
		})
}

func (m migrator) change(cmd *cobra.Command, c *client.Client, method, path string, body any) error {
	if err := m.call(cmd.Context(), c, method, "/"+path, body, nil); err != nil {
		return err
	}
	return m.follow(cmd, c)
}

// planStatus returns the migrations and how many open tenants wait, without counting any tenant.
func (m migrator) planStatus(cmd *cobra.Command, c *client.Client) (s api.MigrationStatus, err error) {
	err = m.call(cmd.Context(), c, http.MethodGet, "?after=~", nil, &s) // no name comes after "~"
	return s, err
}

// awaitOpenTenants returns once they have had their turn.
func (m migrator) awaitOpenTenants(cmd *cobra.Command, c *client.Client) error {
	for {
		s, err := m.planStatus(cmd, c)
		if err != nil || s.OpenWaiting == 0 {
			return err
		}
		pauseFor(cmd, s.OpenWaiting)
	}
}

func pauseFor(cmd *cobra.Command, openTenants int) {
	cmd.PrintErrf("%d open tenants to go (Ctrl-C stops only this waiting)\n", openTenants)
	time.Sleep(time.Second)
}

// silentWait is how long a worker that can reach storage may take to read a change that it wasn't told of.
const silentWait = 10 * time.Second

// follow waits until the open tenants have had their turn, and reports. After a command that runs migrations,
// it fails if a tenant is stuck, or may be served by a worker that hasn't heard.
func (m migrator) follow(cmd *cobra.Command, c *client.Client) error {
	runs := slices.Contains([]string{"add", "amend", "retry", "resume", "roll-out", "release-all"}, cmd.Name())
	for start := time.Now(); ; {
		late := time.Since(start) > silentWait
		if err := m.awaitOpenTenants(cmd, c); err != nil {
			return err
		}
		s, err := m.migrationStatus(cmd.Context(), c)
		if err != nil {
			return err
		}
		if s.OpenWaiting > 0 { // of a worker that was silent
			pauseFor(cmd, s.OpenWaiting)
			continue
		}
		if runs && len(s.Silent) > 0 && !late {
			cmd.PrintErrf("Waiting for %s to confirm, or to lose its tenants\n", strings.Join(s.Silent, ", "))
			time.Sleep(2 * time.Second)
			continue
		}
		switch err = m.report(cmd, s); {
		case err != nil || !runs:
			return err
		case s.FailedEverywhere != "":
			return fmt.Errorf("%s has failed on every tenant that tried it, so deploy nothing that needs it. Tenants go on taking writes "+
				"without it, until `paddock migrate amend %[1]s FILE` or `paddock migrate retry %[1]s`%s", s.FailedEverywhere, firstFailure(s.Failures))
		case s.Astray > 0:
			return fmt.Errorf("%d tenants have taken migrations that the group has lost, and may lack its new ones: add the whole folder again. "+
				"If you have, run `paddock migrate sweep`", s.Astray)
		case len(s.Failures) > 0:
			return errors.New("a migration has failed on some tenants" + firstFailure(s.Failures))
		case len(s.Silent) > 0 && s.Unknown > 0:
			return fmt.Errorf("the change is stored, but %d open tenants may still be served as before by %s: "+
				"mend or stop that, and run this again", s.Unknown, strings.Join(s.Silent, ", "))
		}
		return nil
	}
}

func (m migrator) report(cmd *cobra.Command, s api.MigrationStatus) error {
	return m.print(cmd, s, func(w io.Writer) { printMigrations(w, cmp.Or(*m.group, api.DefaultGroup), s) })
}

// migrationStatus adds up the pages of a large fleet's status.
func (m migrator) migrationStatus(ctx context.Context, c *client.Client) (total api.MigrationStatus, err error) {
	err = m.call(ctx, c, http.MethodGet, "", nil, &total)
	for err == nil && total.Next != "" {
		var page api.MigrationStatus
		err = m.call(ctx, c, http.MethodGet, "?after="+url.QueryEscape(total.Next), nil, &page)
		total.Tenants, total.Next, total.Failures = total.Tenants+page.Tenants, page.Next, append(total.Failures, page.Failures...)
		total.Held, total.Unknown = append(total.Held, page.Held...), total.Unknown+page.Unknown
		total.Unreadable = append(total.Unreadable, page.Unreadable...)
		total.OpenWaiting, total.Astray = max(total.OpenWaiting, page.OpenWaiting), total.Astray+page.Astray
		total.Silent = slices.Compact(slices.Sorted(slices.Values(append(total.Silent, page.Silent...))))
		for i := range min(len(page.Migrations), len(total.Migrations)) {
			total.Migrations[i].Applied += page.Migrations[i].Applied
			total.Migrations[i].Failed += page.Migrations[i].Failed
			total.Migrations[i].Held += page.Migrations[i].Held
			total.Migrations[i].RefusingWrites += page.Migrations[i].RefusingWrites
		}
	}
	return total, err
}

// readMigrations reads all that `migrate add` is given, so that it adds nothing if any of it is unclear.
func readMigrations(cmd *cobra.Command, paths []string, name string) ([]migrationfile.File, error) {
	switch {
	case name != "" && len(paths) > 1:
		return nil, errors.New("--name goes with one file")
	case name != "":
		sql, err := readScript(cmd, paths[0])
		return []migrationfile.File{{Name: name, SQL: sql}}, err
	case slices.Contains(paths, "-"):
		return nil, errors.New("a migration from standard input needs --name")
	}
	files, leftOut, err := migrationfile.Read(paths...)
	if err == nil && len(leftOut) > 0 {
		cmd.PrintErrf("Left out %d that undo a migration, such as %s.\n", len(leftOut), leftOut[0])
	}
	return files, err
}

// readScript returns the up half of a file, or of standard input for "-".
func readScript(cmd *cobra.Command, path string) (string, error) {
	if path != "-" {
		file, err := migrationfile.ReadFile(path)
		return file.SQL, err
	}
	text, err := io.ReadAll(cmd.InOrStdin())
	if err != nil {
		return "", err
	}
	return migrationfile.Up(string(text))
}
