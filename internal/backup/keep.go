package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
)

// A follower that has stored no tip for stoppedAfter is taken to have stopped.
const stoppedAfter = 20 * time.Second

var keepPolls = backoff.Policy{First: 20 * time.Millisecond, Last: batchEvery}

var (
	errUnfollowed = errors.New("no `paddock backup run --follow` is keeping that place up to date")
	errPartly     = errors.New("only some parts of `paddock backup run --follow` are running: start the others, or stop them all")
)

// Keep adds a snapshot of what followers have copied, once that has every commit that was acknowledged before the call.
// It waits for any that aren't running. It is for a follower's own frequent snapshots, so only the first of each day tries every object.
func Keep(ctx context.Context, cluster *Cluster, place Place, log *slog.Logger) (Result, error) {
	for {
		source, err := cluster.describe(ctx, "follow/cluster")
		if err != nil {
			return Result{}, err
		}
		result, err := keep(ctx, cluster, place, source, false, log)
		if !errors.Is(err, errUnfollowed) && !errors.Is(err, errPartly) || !ctxtime.Sleep(ctx, batchEvery) {
			return result, err
		}
	}
}

func keep(ctx context.Context, cluster *Cluster, place Place, source api.StoredCluster, thorough bool, log *slog.Logger) (Result, error) {
	start, said := time.Now(), time.Now()
	var wanted time.Time
	for range keepPolls.Tries(ctx) {
		found, err := surveyFor(ctx, place, source)
		if err == nil {
			err = found.followed(source.Time.Add(time.Since(start)))
		}
		if errors.Is(err, errPartly) && time.Since(start) < stoppedAfter+batchEvery { // the others may have stopped too, only later
			continue
		}
		if err == nil && wanted.IsZero() {
			wanted, err = askToTidy(ctx, cluster, place)
		}
		if err != nil {
			return Result{}, err
		}
		s := *found.newest
		if late := slices.IndexFunc(s.Tips, func(t *tip) bool { return t.Tidied.Before(wanted) || t.Unjudged > 0 || found.tipList.disowns(t) }); late >= 0 || s.Time.Before(wanted) {
			if late >= 0 && time.Since(said) > progressEvery {
				log.Warn("waiting for `paddock backup run --follow` to catch up, whose log says what holds it up", "part", s.Tips[late].Share, "until", s.Tips[late].Time)
				said = time.Now()
			}
			continue
		}
		if time.Since(start) < stoppedAfter && slices.ContainsFunc(s.Tips, func(t *tip) bool { return len(t.Kept) > 0 && t.KeptAt.Before(wanted) }) {
			continue // a prune would spare the deleted tenants that have been purged since
		}
		s.ID = idAfter(found.lastID(), s.Time)
		inspect := contents
		if !thorough && slices.ContainsFunc(found.ids, func(id string) bool { return dayOf(id) == dayOf(s.ID) }) {
			inspect = sampleContents
		}
		if err := copyKeptBeside(ctx, cluster, place, &s, inspect, log); err != nil {
			return Result{}, err
		}
		s.Format = formatNow()
		if err := save(ctx, place, snapshotKey(s.ID), s); err != nil {
			return Result{}, err
		}
		whole, err := isWhole(ctx, place, &s, found.newest.Cut(), inspect, log)
		if whole {
			return conclude(ctx, cluster, place, &s, Result{Followed: true, Gaps: s.followedGaps(), Seconds: time.Since(start).Seconds()}, api.BackupNote{Time: s.Time})
		}
		if err := cmp.Or(err, place.Delete(ctx, snapshotKey(s.ID))); err != nil {
			return Result{}, err
		}
	}
	return Result{}, ctx.Err()
}

func dayOf(id string) string {
	day, _, _ := strings.Cut(id, "T")
	return day
}

// An inspection is [contents] or [sampleContents].
type inspection = func(context.Context, Place, *slog.Logger) (holdings, error)

// isWhole says whether the place has all of a snapshot that was just made of a cut. If it has lost anything, followers copy that again.
func isWhole(ctx context.Context, place Place, s *Snapshot, of Cut, inspect inspection, log *slog.Logger) (bool, error) {
	_, err := of.load(ctx, place) // as for a hold
	var present holdings
	if err == nil {
		present, err = inspect(ctx, place, log)
	}
	var losses map[*tip]error
	if err == nil {
		losses, err = ruinedTips(ctx, place, s, present)
	}
	if err == nil { // a prune takes the snapshot before its files
		_, err = place.Probe(ctx, snapshotKey(s.ID))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	for t, loss := range losses {
		log.Error("the place has lost part of the backup, so earlier snapshots may not restore", "error", loss)
		err = cmp.Or(err, place.Delete(ctx, t.claim.key()))
	}
	return err == nil && len(losses) == 0, err
}

// askToTidy returns a time that is after the call, and asks the followers to merge all their layers once they have come that far.
func askToTidy(ctx context.Context, cluster *Cluster, place Place) (time.Time, error) {
	roster, err := get[api.Roster](ctx, cluster, "follow/workers")
	if err != nil {
		return time.Time{}, err
	}
	wanted := roster.Latest.UTC().Truncate(time.Millisecond).Add(time.Millisecond)
	return wanted, place.Put(ctx, withRun(wantedKey, wanted.Format(idLayout)), nil)
}

// followed fails unless every name has a follower that has lately written to the place.
func (v survey) followed(now time.Time) error {
	var running []*tip
	for _, l := range v.tipList.leads {
		last, _ := time.Parse(idLayout, tipList{leads: []lead{l}}.lastID())
		if l.Start > v.newest.pass() && now.Sub(last) < stoppedAfter {
			running = append(running, &tip{claim: l.claim})
		}
	}
	switch {
	case len(running) == 0:
		return errUnfollowed
	case weigh(running)[nil] > 0:
		return errPartly
	}
	return nil
}
