package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/backup"
	"paddock/internal/base/ctxtime"
)

const defaultKeepDays = 7

func init() {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Back up the whole cluster, check a backup, and restore from one",
		Long:  "PLACE is a directory that exists, or s3://BUCKET/PREFIX. It holds the backups of one cluster.",
		Example: `  paddock backup run /mnt/backups --every 15m
  paddock backup check /mnt/backups
  paddock backup restore /mnt/backups acme --as acme-rescued`,
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.backupRun(), conn.backupList(), conn.backupCheck(), conn.backupPrune(),
		conn.backupExport(), conn.backupRestore(), conn.backupRestoreCluster()))
}

// placeCommand completes a command whose first argument is a backup's place. It may need no cluster.
func (conn *connection) placeCommand(cmd *cobra.Command, run func(*cobra.Command, backup.Place, []string) error) *cobra.Command {
	conn.command(cmd, nil)
	cmd.ValidArgsFunction = nil
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		place, err := backup.OpenPlace(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return withFix(run(cmd, place, args[1:]))
	}
	return cmd
}

func (conn *connection) backupCluster() (*backup.Cluster, error) {
	config, err := conn.config()
	if err != nil {
		return nil, err
	}
	return backup.Connect(config)
}

func addKeepFlag(cmd *cobra.Command) *uint16 {
	return cmd.Flags().Uint16("keep-days", defaultKeepDays, "beside the latest snapshot, keep the last of each of so many earlier days")
}

func (conn *connection) backupRun() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run PLACE",
		Short: "Copy what has changed, once or continuously",
		Long: `Add a snapshot that has every commit acknowledged before the command began, with the tenants' history.
It copies only what the place lacks, and wakes no tenant. It also prunes the snapshots of earlier days.`,
		Example: `  paddock backup run /mnt/backups
  paddock backup run s3://backups/books --every 15m`,
	}
	every := cmd.Flags().Duration("every", 0, "start a snapshot this often, until stopped; the status warns if one is overdue")
	days := addKeepFlag(cmd)
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		if *every < 0 {
			return errors.New("--every can't be negative")
		}
		cluster, err := conn.backupCluster()
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, log := cmd.Context(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		once := func() error {
			r, err := backup.Run(ctx, cluster, place, *every, log)
			if r.Snapshot == "" {
				return err
			}
			if err == nil {
				err = conn.printLine(cmd, r, "Snapshot %s has %d tenants. It read %d, and copied %s in %.1f s.", r.Snapshot, r.Tenants, r.Changed, bytesText(r.CopiedBytes), r.Seconds)
			}
			return errors.Join(err, backup.PruneIfDue(ctx, place, int(*days)))
		}
		if *every == 0 {
			return once()
		}
		for wait := time.Duration(0); ctxtime.Sleep(ctx, wait); {
			next := time.Now().Add(*every)
			if err := once(); err != nil && ctx.Err() == nil {
				log.Error("the backup failed, and will be tried again", "error", withFix(err))
			}
			wait = time.Until(next)
		}
		return nil
	})
}

func (conn *connection) backupPrune() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "prune PLACE",
		Short:   "Delete old snapshots now, and the files that only they need",
		Example: "  paddock backup prune /mnt/backups --keep-days 0   # after a snapshot, to erase a deleted tenant",
	}
	days := addKeepFlag(cmd)
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		deleted, err := backup.Prune(cmd.Context(), place, int(*days))
		if err != nil {
			return err
		}
		return conn.printLine(cmd, map[string]int{"deleted": deleted}, "Deleted %d objects.", deleted)
	})
}

func (conn *connection) backupList() *cobra.Command {
	cmd := &cobra.Command{Use: "list PLACE", Short: "List the snapshots, the oldest first", Example: "  paddock backup list /mnt/backups"}
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		type listed struct {
			ID      string   `json:"id"`
			Tenants int      `json:"tenants"`
			Bytes   int64    `json:"bytes"`
			Missed  []string `json:"missed,omitempty"`
		}
		ids, err := backup.IDs(cmd.Context(), place)
		if err != nil {
			return err
		}
		list := []listed{}
		for _, id := range ids {
			s, err := backup.Load(cmd.Context(), place, id)
			if err != nil {
				return err
			}
			tenants, bytes := s.Size()
			list = append(list, listed{id, tenants, bytes, s.Missed})
		}
		return conn.print(cmd, list, func(w io.Writer) {
			fmt.Fprintln(w, "SNAPSHOT\tTENANTS\tSIZE\tMISSED")
			for _, s := range list {
				fmt.Fprintf(w, "%s\t%d\t%s\t%d\n", s.ID, s.Tenants, bytesText(s.Bytes), len(s.Missed))
			}
		})
	})
}
