package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/internal/backup"
)

func (conn *connection) backupRestoreCluster() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore-cluster PLACE",
		Short: "Have a new, empty cluster serve a backup, and copy it",
		Long: `Have a new, empty cluster serve a backup's tenants, templates, migrations and settings, while its workers copy them.
Every worker must be able to read the place. The old cluster can no longer back up to it.
The command prints a new admin token, and from then on every tenant is served. Every other token ends, since the backup can't
know which were revoked after it. The command then waits for the copying. If it is interrupted, the copying goes on: run it
again with the new token to see the end.`,
		Example: "  paddock backup restore-cluster s3://backups/books",
	}
	var o backup.RestoreOptions
	cmd.Flags().StringVar(&o.Snapshot, "snapshot", "", "restore only this snapshot, by its `id` from 'paddock backup list' (default all that the place has)")
	keep := cmd.Flags().Bool("keep-tokens", false, "with the old secret, keep the tenants' and monitors' tokens as in the backup, even those revoked since")
	cmd.Flags().StringArrayVar(&o.Without, "without", nil, "finish without a `name` that can't be restored; may be repeated")
	cmd.Flags().BoolVar(&o.LendKeys, "lend-keys", false, "send this command's keys for the bucket to the workers, which keep them, encrypted, until all is copied")
	cmd.Flags().BoolVar(&o.NoFence, "no-fence", false, "let the old cluster go on backing up to the place: for a rehearsal, or a place that is read-only")
	addKeysFlag(cmd)
	cmd.PreRun = func(cmd *cobra.Command, args []string) {
		if o.Location = args[0]; cmd.Flag("keep-tokens").Changed {
			o.KeepTokens = keep
		}
	}
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		cluster, err := conn.backupCluster()
		if err != nil {
			return err
		}
		defer cluster.Close()
		r, err := backup.BeginRestore(cmd.Context(), cluster, place, o)
		if err != nil {
			return err
		}
		cmd.PrintErrln("The admin token is now:")
		if err := conn.printToken(cmd, r.Admin.Token); err != nil {
			return err
		}
		reportServing(cmd, r, o)
		encrypted, err := r.Encrypt(cmd.Context())
		if len(encrypted) > 0 && err == nil {
			cmd.PrintErrf("These tenants got master keys of their own after the snapshot, and have them again: %s.\n", someOf(encrypted, len(encrypted)))
		}
		if failure := awaitCopying(cmd, r); failure != nil {
			return errors.Join(err, failure)
		}
		for _, p := range r.Unsound {
			err = errors.Join(err, fmt.Errorf("%s was damaged when it was backed up, so purge it, and restore it from an earlier snapshot: %s", p.Name, p.What))
		}
		for _, name := range r.Snapshot.Missed {
			err = errors.Join(err, warnIfStale(cmd, place, r.Snapshot, name))
		}
		return err
	})
}

func reportServing(cmd *cobra.Command, r *backup.Restore, o backup.RestoreOptions) {
	except := ""
	if missed := r.Snapshot.Missed; len(missed) > 0 {
		except = ", except of those that the backup couldn't read: " + someOf(missed, len(missed))
	}
	cmd.PrintErrf("Tenants are served from now on. The backup has every commit that was acknowledged before %s%s.\n", r.Cut.Until.UTC().Format(time.RFC3339Nano), except)
	for _, d := range r.Dropped {
		who, as := d.Name, ""
		if d.Replaced {
			who, as = "An earlier tenant called "+d.Name, " --as NEW-NAME"
		}
		cmd.PrintErrf("%s is left out, though its deletion may have come after that. If it was renamed, bring it back with `paddock backup restore PLACE %s --snapshot %s%s`.\n", who, d.Name, d.Aside, as)
	}
	if unkept := r.Snapshot.Unkept; len(unkept) > 0 {
		cmd.PrintErrf("Warning: the backup couldn't read these deleted tenants, so only an earlier snapshot in this place may have their tags: %s.\n", someOf(unkept, len(unkept)))
	}
	if r.Unsure != nil {
		cmd.PrintErrf("Warning: can't tell which tenants were deleted after that, and are left out: %v.\n", r.Unsure)
	}
	if n := r.LeftBehind; n > 0 {
		cmd.PrintErrf("The tags of %d deleted tenants stay only in this place, so keep it. `paddock backup export PLACE TENANT@TAG FILE` reads them.\n", n)
	}
	if r.Earlier {
		cmd.PrintErrln("Whatever came after that snapshot stays only in this place, with any later tags, so keep it.")
	}
	if r.Migrations && !r.Repeated {
		cmd.PrintErrln(unconfirmedNote)
	}
	if !r.Repeated {
		cmd.PrintErrln(keepingNote)
	}
	if r.Rival != "" {
		cmd.PrintErrf("Warning: the cluster %s was restored from this place before. If it has served anyone, its commits are not here, but in its own backups.\n", r.Rival)
	} else if r.Fenced {
		cmd.PrintErrln("The old cluster can no longer back up to this place. If this is only a rehearsal, delete the place's object \"fence\" now.")
	}
	if !*cmp.Or(o.KeepTokens, &r.Repeated) {
		cmd.PrintErrln("Every earlier token has ended: make new ones with `paddock tenant token` and `paddock token create`.")
	}
	if len(r.Admin.Untold) > 0 {
		cmd.PrintErrf("Warning: these workers didn't answer, and any of them that is running may take the ended tokens until it reaches storage: %s.\n",
			strings.Join(r.Admin.Untold, ", "))
	}
	if r.Unheld != nil {
		cmd.PrintErrf("Warning: the place can't be told of this restore, so let nothing prune it until all is copied: %v.\n", r.Unheld)
	}
}

func awaitCopying(cmd *cobra.Command, r *backup.Restore) error {
	tenants, bytes := r.Snapshot.Size()
	var latest atomic.Pointer[api.RestoreProgress]
	latest.Store(new(api.RestoreProgress))
	stop := showProgress(cmd, func() string {
		p := latest.Load()
		line := fmt.Sprintf("Copied %d of about %d tenants, and %s of %s", p.Tenants, tenants, bytesText(p.Bytes), bytesText(bytes))
		if p.Trouble != "" {
			line += ". Waiting for " + p.Trouble
		}
		return line
	})
	p, err := r.Await(cmd.Context(), func(p api.RestoreProgress) { latest.Store(&p) })
	stop()
	if err != nil {
		return err
	}
	cmd.PrintErrf("Restored %d tenants from snapshot %s. Back this cluster up to a new place.\n", p.Tenants, p.Snapshot)
	if p.LeftOut > 0 {
		cmd.PrintErrf("Left out: %s.\n", someOf(p.SomeLeftOut, p.LeftOut))
	}
	if len(p.SomeKept) > 0 {
		cmd.PrintErrf("Tenants that had been copied or asked for stay, with the files that could be read. Purge any that you don't want, such as: %s.\n", someOf(p.SomeKept, 0))
	}
	return nil
}

// someOf lists a few names, of so many in all.
func someOf(names []string, all int) string {
	names = slices.Sorted(slices.Values(names[:min(len(names), 20)]))
	if all > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), all-len(names))
	}
	return strings.Join(names, ", ")
}

func (conn *connection) backupMissing() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "missing PLACE",
		Short: "List what the old cluster has, and its restored backup lacks",
		Long: `Run this against the old cluster, if that comes back after its backup was restored into a new one. It lists each tenant
that was changed, created, deleted or replaced after the backup, or has diverged from it, or was left out of the restore.
For a changed one it gives a cursor, from which
'paddock changes TENANT --after CURSOR' prints the commits that only the old cluster has.`,
		Example: "  paddock backup missing s3://backups/books",
	}
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		old, err := conn.backupCluster()
		if err != nil {
			return err
		}
		defer old.Close()
		none := true
		err = backup.Missing(cmd.Context(), old, place, func(d backup.Difference) error {
			none = false
			return conn.printLine(cmd, d, "%s", strings.TrimSpace(d.Tenant+" "+d.What+" "+d.After))
		})
		if err == nil && none {
			cmd.PrintErrln("Everything that this cluster's tenants have was restored.")
		}
		return err
	})
}
