package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"paddock/internal/backup"
	"paddock/internal/base/ctxtime"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/front/audit"
)

// followedEvery is how often a continuous backup keeps a snapshot, unless it is told.
const followedEvery = time.Hour

func init() {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Back up the whole cluster, check a backup, and restore from one",
		Long:  "PLACE is a directory that exists, or s3://BUCKET/PREFIX. It holds the backups of one cluster.",
		Example: `  paddock backup run /mnt/backups --follow
  paddock backup check /mnt/backups
  paddock backup restore /mnt/backups acme --as acme-rescued`,
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.backupRun(), conn.backupList(), conn.backupCheck(), conn.backupTags(), conn.backupPrune(), conn.backupAudit(),
		conn.backupExport(), conn.backupRestore(), conn.backupRestoreCluster(), conn.backupMissing(), conn.backupForgetKeys()))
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
		keys, _ := cmd.Flags().GetString("keys") // not all have that
		return withFix(run(cmd, backup.WithKeys(place, keys), args[1:]))
	}
	return cmd
}

func addKeysFlag(cmd *cobra.Command) {
	cmd.Flags().String("keys", "", "the `place` of encrypted tenants' wrapped keys (default the one that PLACE remembers)")
}

func (conn *connection) backupCluster() (*backup.Cluster, error) {
	config, err := conn.config()
	if err != nil {
		return nil, err
	}
	return backup.Connect(config)
}

// addKeepFlag returns a function that gives the flag's value, or nil if it wasn't set.
func addKeepFlag(cmd *cobra.Command, lasts string) func() *int {
	days := cmd.Flags().Uint16("keep-days", 0, fmt.Sprintf("beside the latest snapshot, keep the last of each of so many earlier days, %s (default what the place remembers, or %d)", lasts, backup.DefaultDays))
	return func() *int {
		if !cmd.Flag("keep-days").Changed {
			return nil
		}
		return new(int(*days))
	}
}

// keptDays returns the number that was given, or else the place's.
func keptDays(ctx context.Context, place backup.Place, given *int, justMade string) (int, error) {
	if given != nil {
		return *given, nil
	}
	return backup.KeptDays(ctx, place, justMade)
}

func (conn *connection) backupRun() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run PLACE",
		Short: "Copy what has changed, once or continuously",
		Long: `Add a snapshot that has every commit acknowledged before the command began, with the tenants' history.
It copies only what the place lacks, and wakes no tenant. It also prunes the snapshots of earlier days.

Each run tries every object in the place, and copies again what is lost, archived or refused. A full pass also looks at every tenant.
In a place of over 10,000 objects and tenants, only about one run a day makes one, and the others look only at the tenants that have changed.

With --follow it keeps the place within seconds of the cluster, until it is stopped, and adds a snapshot every hour.`,
		Example: `  paddock backup run /mnt/backups
  paddock backup run s3://backups/books --every 15m
  paddock backup run s3://backups/books --follow
  paddock backup run s3://backups/books --follow --part 2/8`,
	}
	every := addLongDuration(cmd, "every", "start a snapshot this often, until stopped; the status warns if one is overdue")
	follow := cmd.Flags().Bool("follow", false, "copy each commit within seconds, and the audit log; the status gives the lag")
	part := cmd.Flags().String("part", "1/1", "with --follow, copy one `share` of the tenants, such as 2/8 for the second of eight")
	full := cmd.Flags().Bool("full", false, "begin with a full pass, however recent the last was")
	days := addKeepFlag(cmd, "from now on")
	cmd.Flags().String("keys", "", "copy encrypted tenants' wrapped keys to this other `place`, from now on")
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		share, err := parseShare(*part)
		switch {
		case err != nil:
			return err
		case *every < 0:
			return errors.New("--every can't be negative")
		case share.Parts > 1 && !*follow:
			return errors.New("--part divides a continuous backup, so it goes with --follow")
		}
		cluster, err := conn.backupCluster()
		if err != nil {
			return err
		}
		defer cluster.Close()
		if place, err = backup.RememberKeys(cmd.Context(), cluster, place); err != nil {
			return err
		}
		if *full {
			if err := backup.AskForFullPass(cmd.Context(), place); err != nil {
				return err
			}
		}
		job := backupJob{conn, cmd, cluster, place, days(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
		run := func(ctx context.Context) (backup.Result, error) {
			return backup.Run(ctx, cluster, place, *every, job.log)
		}
		switch {
		case *follow:
			return job.follow(share, cmp.Or(*every, followedEvery))
		case *every == 0:
			return job.once(cmd.Context(), run)
		}
		return job.repeat(cmd.Context(), *every, run)
	})
}

func parseShare(text string) (share backup.Share, _ error) {
	_, _ = fmt.Sscanf(text, "%d/%d", &share.Part, &share.Parts) // it is spelled out again below
	if share.Part--; !share.Valid() || share.String() != text {
		return share, fmt.Errorf("--part %q must be like 2/8, for the second of eight, with at most %d parts", text, outbox.MaxParts)
	}
	return share, nil
}

type backupJob struct {
	conn    *connection
	cmd     *cobra.Command
	cluster *backup.Cluster
	place   backup.Place
	days    *int // if they were given
	log     *slog.Logger
}

type snapshotter func(context.Context) (backup.Result, error)

func (j backupJob) once(ctx context.Context, snapshot snapshotter) error {
	r, err := snapshot(ctx)
	if r.Snapshot == "" {
		return err
	}
	if err == nil && r.Followed {
		err = j.conn.printLine(j.cmd, r, "Snapshot %s has %d tenants, as the continuous backup had copied them.", r.Snapshot, r.Tenants)
	} else if err == nil {
		lastFull := ""
		if !r.LastFull.IsZero() {
			lastFull = fmt.Sprintf(" The last full pass, which looks at every tenant, was at %s.", r.LastFull.Format(time.RFC3339))
		}
		err = j.conn.printLine(j.cmd, r, "Snapshot %s has %d tenants. It read %d, and copied %s in %.1f s.%s", r.Snapshot, r.Tenants, r.Changed, bytesText(r.CopiedBytes), r.Seconds, lastFull)
	}
	return errors.Join(err, j.prune(ctx, r.Snapshot))
}

func (j backupJob) prune(ctx context.Context, justMade string) error {
	days, err := keptDays(ctx, j.place, j.days, justMade)
	if err == nil {
		err = backup.RememberDays(ctx, j.place, days)
	}
	if err != nil {
		return err
	}
	pruned, err := backup.PruneIfDue(ctx, j.cluster, j.place, days)
	if pruned.Waiting != "" {
		j.log.Warn(pruned.Waiting)
	}
	if pruned.Deleted > 0 {
		j.log.Info(prunedText(pruned), "keep_days", days)
	}
	return err
}

func prunedText(p backup.Pruned) string {
	said := fmt.Sprintf("Deleted %d objects.", p.Deleted)
	if n := len(p.Snapshots); n > 0 {
		said += fmt.Sprintf(" Among them were %d snapshots, from %s to %s.", n, slices.Min(p.Snapshots), slices.Max(p.Snapshots))
	}
	if p.Asides > 0 {
		said += fmt.Sprintf(" The copies in %d snapshots that had been set aside are gone.", p.Asides)
	}
	return said
}

func (j backupJob) repeat(ctx context.Context, every time.Duration, snapshot snapshotter) error {
	for wait := time.Duration(0); ctxtime.Sleep(ctx, wait); {
		next := time.Now().Add(every)
		if err := j.once(ctx, snapshot); errors.Is(err, backup.ErrRelease) {
			return err
		} else if err != nil && ctx.Err() == nil {
			j.log.Error("the backup failed, and will be tried again", "error", withFix(err))
		}
		wait = time.Until(next)
	}
	return nil
}

// follow leaves the snapshots, the pruning and the audit log to the first part.
func (j backupJob) follow(share backup.Share, every time.Duration) error {
	ctx, cancel := context.WithCancel(j.cmd.Context())
	var chores sync.WaitGroup
	defer chores.Wait()
	defer cancel()
	return backup.Follow(ctx, j.cluster, j.place, share, j.log, sync.OnceFunc(func() {
		if j.days != nil {
			if err := backup.RememberDays(ctx, j.place, *j.days); err != nil && ctx.Err() == nil {
				j.log.Error("the place can't be told of --keep-days", "error", err)
			}
		}
		if share.Part == 0 {
			chores.Go(func() { backup.FollowEvents(ctx, j.cluster, j.place, j.log) })
			chores.Go(func() {
				// What ends the snapshots ends the follower too.
				_ = j.repeat(ctx, every, func(ctx context.Context) (backup.Result, error) { return backup.Keep(ctx, j.cluster, j.place, j.log) })
			})
		}
	}))
}

func (conn *connection) backupAudit() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "audit PLACE",
		Short:   "Show the audit log that a continuous backup has copied, with no cluster",
		Example: "  paddock backup audit /mnt/backups --tenant acme --since 30d",
	}
	query := addAuditFlags(cmd)
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		q, err := query(func() (time.Time, error) { return time.Now(), nil })
		if err != nil {
			return err
		}
		return conn.printEvents(cmd, backup.Events(cmd.Context(), place, audit.Query{Since: q.Since, Until: q.Until, Tenant: q.Tenant, Token: q.Token}))
	})
}

func (conn *connection) backupPrune() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "prune PLACE",
		Short:   "Delete old snapshots now, and the files that only they need",
		Example: "  paddock backup prune /mnt/backups --keep-days 0   # after a snapshot, to erase a deleted tenant",
	}
	days := addKeepFlag(cmd, "this once")
	gone := cmd.Flags().Bool("cluster-is-gone", false, "ask no cluster for its legal holds, and go by the last that the place knows")
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		days, err := keptDays(cmd.Context(), place, days(), "")
		if err != nil {
			return err
		}
		pruned, err := conn.prune(cmd.Context(), place, days, *gone)
		if errors.Is(err, backup.ErrHoldsUnknown) {
			return fmt.Errorf("%w. If the cluster is gone for good, add --cluster-is-gone", err)
		}
		if err != nil && pruned.Deleted == 0 {
			return err
		}
		said := prunedText(pruned)
		if pruned.Spared > 0 {
			said += fmt.Sprintf("\nKept %d more, since the continuous backup is still copying a tenant. To erase them, prune again later.", pruned.Spared)
		}
		if len(pruned.Holds) > 0 {
			said += "\nKept all that restores or commands hold. If those have ended, delete these objects and prune again: " + strings.Join(pruned.Holds, ", ")
		}
		var last []string
		for key, tag := range pruned.LastTags {
			last = append(last, fmt.Sprintf("%s (%s)", key, tag))
		}
		if slices.Sort(last); len(last) > 0 {
			said += "\nKept the last copies of tags that storage may have lost. To give those up, delete these objects and prune again: " + strings.Join(last, ", ")
		}
		return errors.Join(conn.printLine(cmd, pruned, "%s", said), err)
	})
}

func (conn *connection) prune(ctx context.Context, place backup.Place, days int, clusterIsGone bool) (backup.Pruned, error) {
	if clusterIsGone {
		return backup.Prune(ctx, nil, place, days)
	}
	cluster, err := conn.backupCluster()
	if err != nil {
		return backup.Pruned{}, fmt.Errorf("%w: %w", backup.ErrHoldsUnknown, err)
	}
	defer cluster.Close()
	return backup.Prune(ctx, cluster, place, days)
}

func (conn *connection) backupList() *cobra.Command {
	cmd := &cobra.Command{Use: "list PLACE", Short: "List the snapshots, the oldest first", Example: "  paddock backup list /mnt/backups"}
	return conn.placeCommand(cmd, func(cmd *cobra.Command, place backup.Place, _ []string) error {
		type listed struct {
			ID      string    `json:"id"`
			Tenants int       `json:"tenants"`
			Bytes   int64     `json:"bytes"`
			Missed  []string  `json:"missed,omitempty"`
			Until   time.Time `json:"until"`
			Aside   []string  `json:"aside,omitempty"`
		}
		ids, err := backup.IDs(cmd.Context(), place)
		if err != nil {
			return err
		}
		list := []listed{}
		asides, unread := backup.Asides(cmd.Context(), place)
		for _, s := range asides {
			tenants, bytes := s.Size()
			list = append(list, listed{s.ID, tenants, bytes, nil, s.Time, s.Aside})
		}
		for _, id := range append(ids, backup.Newest) {
			s, err := backup.Load(cmd.Context(), place, id)
			if id == backup.Newest && (errors.Is(err, backup.ErrEmpty) || err == nil && slices.Contains(ids, s.ID)) {
				break
			}
			if err != nil { // the others are needed most then
				unread = errors.Join(unread, fmt.Errorf("can't read snapshot %s: %w", id, err))
				continue
			}
			tenants, bytes := s.Size()
			list = append(list, listed{id, tenants, bytes, s.Lacking(), s.Time, nil})
		}
		return errors.Join(unread, conn.print(cmd, list, func(w io.Writer) {
			if len(asides) > 0 {
				fmt.Fprintln(w, "SET ASIDE\tTENANTS\tSIZE\tNAMES")
				for _, s := range list[:len(asides)] {
					fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", s.ID, s.Tenants, bytesText(s.Bytes), someOf(s.Aside, len(s.Aside)))
				}
				fmt.Fprintln(w)
			}
			fmt.Fprintln(w, "SNAPSHOT\tTENANTS\tSIZE\tMISSED\tHAS ALL BEFORE")
			for _, s := range list[len(asides):] {
				fmt.Fprintf(w, "%s\t%d\t%s\t%d\t%s\n", s.ID, s.Tenants, bytesText(s.Bytes), len(s.Missed), s.Until.Format(time.RFC3339))
			}
		}))
	})
}
