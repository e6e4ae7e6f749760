package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/backup"
)

// snapshotCommand completes a command that reads one snapshot of a place.
func (conn *connection) snapshotCommand(cmd *cobra.Command, run func(*cobra.Command, backup.Place, *backup.Snapshot, []string) error) *cobra.Command {
	id := cmd.Flags().String("snapshot", "", "the snapshot's `id`, from 'paddock backup list' (default the latest)")
	addKeysFlag(cmd)
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, args []string) error {
		s, release, err := backup.Hold(cmd.Context(), place, *id)
		if err != nil {
			return err
		}
		defer release()
		return run(cmd, place, s, args)
	})
}

// copyCommand completes a command that takes one tenant, its second argument, out of a snapshot.
func (conn *connection) copyCommand(cmd *cobra.Command, hasCluster bool, run func(*cobra.Command, backup.Copy, []string) error) *cobra.Command {
	point := addPointFlags(cmd)
	id := cmd.Flags().String("id", "", "take the name's tenant with this `id`, which may be a deleted one that a legal hold or a tag keeps")
	return conn.snapshotCommand(cmd, func(cmd *cobra.Command, place backup.Place, s *backup.Snapshot, args []string) (err error) {
		var c *client.Client
		if hasCluster {
			if c, err = conn.client(); err != nil {
				return err
			}
			defer c.Close()
		}
		var at api.Point
		if args[0], at, err = pointIn(args[0], point, c); err != nil {
			return err
		}
		if err := warnIfStale(cmd, place, s, args[0]); err != nil {
			return err
		}
		r, err := backup.NewReader(cmd.Context(), place, s)
		if err != nil {
			return err
		}
		use := func(c backup.Copy) error { return run(cmd, c, args) }
		if *id != "" {
			return errors.Join(r.ReadByID(cmd.Context(), args[0], *id, at, use), r.Close())
		}
		return errors.Join(r.Read(cmd.Context(), args[0], at, use), r.Close())
	})
}

// warnIfStale says if the snapshot has only an older copy of a name, and fails if its run left it with none.
func warnIfStale(cmd *cobra.Command, place backup.Place, s *backup.Snapshot, name string) error {
	warning, err := s.Stale(cmd.Context(), place, name)
	if err == nil && warning != "" {
		cmd.PrintErrf("Warning: %s.\n", warning)
	}
	return err
}

func (conn *connection) backupCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "check PLACE",
		Short:   "Read a snapshot's every file, with no cluster",
		Example: "  paddock backup check /mnt/backups --pages",
	}
	pages := cmd.Flags().Bool("pages", false, "also put together every page of every tenant, which takes time in proportion to their full sizes")
	return conn.snapshotCommand(cmd, func(cmd *cobra.Command, place backup.Place, s *backup.Snapshot, _ []string) error {
		r, err := backup.NewReader(cmd.Context(), place, s)
		if err != nil {
			return err
		}
		stop := showWaiting(cmd, "Checking")
		problems, err := r.Check(cmd.Context(), *pages)
		var events error
		if err == nil && !cmd.Flag("snapshot").Changed { // the audit log is no part of one
			events = backup.CheckEvents(cmd.Context(), place)
		}
		stop()
		if err := errors.Join(err, r.Close()); err != nil {
			return err
		}
		problems = append(problems, s.Unread()...)
		all := append([]backup.Problem{}, problems...)
		if events != nil {
			all = append(all, backup.Problem{Name: "the audit log", What: events.Error()})
		}
		tenants, bytes := s.Size()
		err = conn.print(cmd, map[string]any{"snapshot": s.ID, "tenants": tenants, "bytes": bytes, "problems": all}, func(w io.Writer) {
			for _, p := range problems {
				fmt.Fprintf(w, "%s\t%s\n", p.Name, p.What)
			}
			if len(problems) == 0 {
				fmt.Fprintf(w, "Snapshot %s is sound: %d tenants, %s.\n", s.ID, tenants, bytesText(bytes))
			}
		})
		if len(problems) > 0 {
			err = fmt.Errorf("snapshot %s can't bring back %d of its names whole: back up to a new, empty place", s.ID, len(problems))
		}
		if events != nil {
			err = errors.Join(err, fmt.Errorf("the audit log: %w", events))
		}
		return err
	})
}

func (conn *connection) backupExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export PLACE TENANT FILE",
		Short:   "Write one tenant of a snapshot to an SQLite file, with no cluster",
		Example: "  paddock backup export /mnt/backups acme acme.db --at-time 24h",
	}
	force := cmd.Flags().Bool("force", false, "replace FILE if it exists")
	return conn.copyCommand(cmd, false, func(cmd *cobra.Command, tenant backup.Copy, args []string) error {
		if err := checkExportTarget(args[1], *force); err != nil {
			return err
		}
		return conn.writeExport(cmd, tenant, args[1])
	})
}

func (conn *connection) backupRestore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore PLACE TENANT",
		Short: "Create one tenant from a snapshot",
		Long: `Create one tenant from a snapshot, in this or any other cluster, with its content, group and limits. It is a new
tenant, as after an import: it needs new tokens, and its history starts again. Under its old name, it still runs no request again that it had under an idempotency key.`,
		Example: `  paddock backup restore /mnt/backups acme
  paddock backup restore /mnt/backups acme --as acme-monday --at-time 2027-01-04T18:00:00Z`,
	}
	as := cmd.Flags().String("as", "", "the new tenant's `name` (default its old one, which must be free)")
	into := cmd.Flags().String("group", "", "put it in this `group`, which needs --has (default its old one, which must exist)")
	var has string
	addHasFlag(cmd, &has)
	return conn.copyCommand(cmd, true, func(cmd *cobra.Command, tenant backup.Copy, args []string) error {
		c, err := conn.client()
		if err != nil {
			return err
		}
		defer c.Close()
		cluster, err := conn.backupCluster()
		if err != nil {
			return err
		}
		defer cluster.Close()
		if has == "" {
			if err := tenant.CheckAmendments(cmd.Context(), cluster); err != nil {
				return err
			}
		}
		if tenant.Key, err = tenant.KeyNow(cmd.Context(), cluster); err != nil {
			return err
		}
		name := cmp.Or(*as, args[0])
		how := api.Import{Has: has, Hold: has == "" || tenant.Held, MaxBytes: tenant.Size, Limits: tenant.Limits, AllowMissing: true, FromBackup: true}
		var legacy func(context.Context) io.ReadCloser
		if name == args[0] {
			how.Revives = tenant.ID()
			if legacy, err = tenant.Legacy(); err != nil {
				return err
			}
		}
		metered, stop := showReading(cmd, "Restoring", tenant, tenant.Size)
		how.Group, how.Branch = cmp.Or(*into, tenant.Group), tenant.Branch && has == ""
		how.KMS, err = masterOfCopy(cmd.Context(), c, tenant, how.Group)
		upload := io.Reader(metered)
		if how.WithKeys = legacy != nil; how.WithKeys {
			keys := legacy(cmd.Context())
			defer keys.Close()
			upload = io.MultiReader(keys, metered)
		}
		var t api.Tenant
		if err == nil {
			t, err = c.ImportTenantWith(cmd.Context(), name, how, upload)
		}
		stop()
		if err != nil {
			return err
		}
		return conn.printLine(cmd, t, "Created %s, of %s.%s", t.Name, bytesText(t.SizeBytes), heldNote(t))
	})
}

// masterOfCopy returns the master key that a restored copy needs of its own, so that it stays encrypted, and its customer can still deny it.
func masterOfCopy(ctx context.Context, c *client.Client, tenant backup.Copy, group string) (string, error) {
	if tenant.Key.KMS == "" || tenant.Key.Own {
		return tenant.Key.KMS, nil
	}
	g, err := c.GroupEncryption(ctx, group)
	if g.KMS != "" {
		return "", err
	}
	return tenant.Key.KMS, err
}
