package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/fsutil"
	"paddock/internal/clients/dbfile"
	"paddock/internal/worker/pages/sqlitefile"
)

// upload passes send a file, or standard input for "-", and shows the progress.
func upload[T any](cmd *cobra.Command, path string, send func(io.Reader) (T, error)) (answer T, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return answer, err
		}
		defer file.Close()
	}
	info, err := file.Stat()
	if err != nil {
		return answer, err
	}
	err = dbfile.Send(file, func(content io.Reader) (err error) {
		source, size := bufio.NewReader(content), info.Size()
		if _, err := filepath.EvalSymlinks(file.Name()); err != nil || !info.Mode().IsRegular() {
			if header := sqlitefile.PeekHeader(source); header.InWAL() {
				return errors.New("this database is in WAL mode, and through a pipe it can't be seen whether its -wal file has more commits: " +
					"name the file, or pipe a whole copy from `sqlite3 FILE \"VACUUM INTO 'copy.db'\"`" + header.CopyAdvice())
			}
			size = 0
		}
		metered, stop := showReading(cmd, "Uploading", source, size)
		defer stop()
		answer, err = send(metered)
		return err
	})
	if errors.Is(err, dbfile.ErrInUse) {
		header := sqlitefile.PeekHeader(bufio.NewReader(io.NewSectionReader(file, 0, info.Size())))
		err = fmt.Errorf("%w%s", err, header.CopyAdvice())
	}
	return answer, err
}

func (conn *connection) tenantImport() *cobra.Command {
	var how api.Import
	cmd := conn.command(&cobra.Command{
		Use:   "import NAME FILE",
		Short: "Create a tenant from an SQLite file or an SQL dump",
		Long: `Create a tenant from an SQLite file or an SQL dump, gzipped or not, or from standard input if FILE is -.
The tenant appears only once all of it is loaded and checked.`,
		Example: `  paddock tenant import acme acme.db
  paddock tenant import acme acme.sql.gz --has 0007_due_dates
  turso db shell acme .dump | paddock tenant import acme - --float-digits 15`,
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		t, err := upload(cmd, args[1], func(file io.Reader) (api.Tenant, error) {
			return c.ImportTenantWith(cmd.Context(), args[0], how, file)
		})
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "Created %s, of %s.%s%s", t.Name, bytesText(t.SizeBytes), heldNote(t), conn.toolsNote(cmd, c, t))
	})
	addHasFlag(cmd, &how.Has)
	cmd.Flags().StringVar(&how.Group, "group", "", groupHelp)
	cmd.Flags().BoolVar(&how.Branch, "branch", false, "make a branch, which takes no migrations")
	addImportFlags(cmd, &how)
	return cmd
}

// addImportFlags adds those that tenants and templates share.
func addImportFlags(cmd *cobra.Command, how *api.Import) {
	cmd.Flags().IntVar(&how.FloatDigits, "float-digits", 0, "turn floats into text with 15 digits, as libSQL does, or with 17 (default as the file's writer did, and 17 for a dump)")
	cmd.Flags().BoolVar(&how.AllowMissing, "allow-missing", false, "take it even if its defaults, triggers, views or virtual tables need what Paddock lacks, and let Django's functions stand in for its own of those names")
}

func (conn *connection) tenantExport() *cobra.Command {
	var force bool
	var point func(*client.Client) (api.Point, error)
	cmd := conn.command(&cobra.Command{
		Use:   "export TENANT FILE",
		Short: "Write a tenant to an SQLite file, while it serves",
		Long:  "Write a tenant to an SQLite file, or to standard output if FILE is -. The file appears only once it is whole.",
		Example: `  paddock tenant export acme acme.db
  paddock tenant export acme december.db --at-time 2026-12-31T23:59:59Z
  paddock tenant export acme@2026-12 december.db
  paddock tenant export acme - | gzip > acme.db.gz`,
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		path := args[1]
		if err := checkExportTarget(path, force); err != nil {
			return err
		}
		name, at, err := pointIn(args[0], point, c)
		if err != nil {
			return err
		}
		if api.IsPast(args[0]) {
			name, at = at.Name(name), api.Point{}
		}
		ctx, release := untilHangUp(cmd.Context())
		defer release()
		export, err := c.ExportTenantAt(ctx, name, at)
		if err != nil {
			return err
		}
		defer export.Close()
		return conn.writeExport(cmd, export, path)
	})
	point = addPointFlags(cmd)
	cmd.Flags().BoolVar(&force, "force", false, "replace FILE if it exists")
	return cmd
}

// writeExport writes an SQLite file to path, or to standard output for "-".
func (conn *connection) writeExport(cmd *cobra.Command, export io.Reader, path string) error {
	metered, stop := showReading(cmd, "Exporting", export, 0)
	defer stop()
	if path == "-" {
		_, err := io.Copy(cmd.OutOrStdout(), metered)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("the export broke off, so don't use what was written: its worker failed, or its reader stood still for a minute (%w)", err)
		}
		return err
	}
	if err := fsutil.Replace(path, metered); err != nil {
		return fmt.Errorf("%s was not written: %w", path, err)
	}
	stop()
	return conn.printDone(cmd, "Wrote %s, of %s.", path, bytesText(metered.read.Load()))
}

// untilHangUp lets a command clean up when its terminal closes. Under nohup it goes on.
func untilHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

func checkExportTarget(path string, force bool) error {
	if path == "-" {
		return nil
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file: name one, or - for standard output", path)
	} else if err == nil && !force {
		return fmt.Errorf("%s exists: add --force to replace it", path)
	}
	for _, suffix := range []string{"-wal", "-journal"} {
		if _, err := os.Lstat(path + suffix); err == nil {
			return fmt.Errorf("SQLite would apply %s to the export, and damage it: choose another name", path+suffix)
		}
	}
	return nil
}

// addPointFlags adds the flags that name a moment in history, and returns a way to read them.
func addPointFlags(cmd *cobra.Command) func(*client.Client) (api.Point, error) {
	txid := cmd.Flags().Uint64("at-txid", 0, "as of this commit")
	when := cmd.Flags().String("at-time", "", "as of this `time`, such as 2027-01-05T09:30:00Z, or this long ago, such as 90m")
	cmd.MarkFlagsMutuallyExclusive("at-txid", "at-time")
	return func(c *client.Client) (api.Point, error) {
		if cmd.Flag("at-txid").Changed {
			return api.Point{AtTXID: txid}, nil
		}
		if !cmd.Flag("at-time").Changed {
			return api.Point{}, nil
		}
		at, err := parseTime("--at-time", *when, func() (time.Time, error) {
			now, err := clusterTime(cmd.Context(), c)
			if err == nil && now.InDoubt {
				err = errors.New("no two machines agree on the time, so say when, and not how long ago")
			}
			return now.Time, err
		})
		return api.Point{AtTime: &at}, err
	}
}

// clusterTime returns this machine's time if there is no cluster.
func clusterTime(ctx context.Context, c *client.Client) (now api.Time, err error) {
	if c == nil {
		return api.Time{Time: time.Now()}, nil
	}
	err = c.Call(ctx, http.MethodGet, "/v1/time", nil, &now)
	return now, err
}

// parseTime takes a time, or how long ago it was.
func parseTime(flag, text string, now func() (time.Time, error)) (time.Time, error) {
	if ago, err := parseDuration(text); err == nil {
		from, err := now()
		return from.Add(-ago.Abs()), err
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("%s %q is neither a time with a zone, like 2027-01-05T09:30:00Z, nor a duration, like 90m or 7d", flag, text)
	}
	return at, nil
}

func (conn *connection) tenantFork() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fork TENANT NAME",
		Short: "Create a tenant as a copy of another, as it is or as it was",
		Long: `Create a tenant as a copy of another, as it is or as it was. The copy is in the same group.

With --branch it takes no migrations, so you can change its schema with any tool, and it never fails a deploy.`,
		Example: `  paddock tenant fork acme acme-test
  paddock tenant fork acme acme-yesterday --at-time 24h
  paddock tenant fork acme@2026-12 acme-december
  paddock tenant fork acme pr-142 --branch --expires-in 7d`,
	}
	branch := cmd.Flags().Bool("branch", false, "make a branch, which takes no migrations")
	lifetime := addExpiryFlag(cmd, "delete the branch")
	point := addPointFlags(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		name, at, err := pointIn(args[0], point, c)
		if err != nil {
			return err
		}
		fork := api.Fork{Name: args[1], Point: at, Branch: *branch}
		if fork.ExpiresInS, err = lifetime(); err != nil {
			return err
		}
		stop := showWaiting(cmd, "Forking")
		t, err := c.ForkTenant(cmd.Context(), name, fork)
		stop()
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "Created %s from %s.%s", t.Name, args[0], heldNote(t))
	})
}
