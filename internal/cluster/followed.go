package cluster

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Each part of a continuous backup has a head under [storage.FollowedPrefix], whose settings are its mark. Marks change every
// few seconds, so they aren't in the record, which every worker follows.

const lagWait = 2 * time.Second

// storedMarks are a head's settings. Release 0.4.0 knows only the first.
type storedMarks struct {
	placeMark
	Others placeMarks `json:"others,omitempty"`
}

func readMarks(head lease.Head) (placeMarks, error) {
	var stored storedMarks
	if err := decode("a backup's mark", head.Settings, &stored); err != nil {
		return nil, err
	}
	return append(placeMarks{stored.placeMark}, stored.Others...), nil
}

func (r *Records) changeMarks(ctx context.Context, part int, change func(placeMarks) placeMarks) error {
	_, err := storage.Update(ctx, r.storage, fmt.Sprint(storage.FollowedPrefix, part), func(_ lease.Number, head lease.Head) (lease.Head, error) {
		all, _ := readMarks(head) // the first report finds none, and the next ones replace any that are damaged
		if all = change(all); len(all) > 0 {
			head.Settings = encode(storedMarks{all[0], all[1:]})
		}
		return head, nil
	})
	return err
}

// NoteMark stores a part's mark, even if it had a later one: only the follower knows what its place has now.
func (r *Records) NoteMark(ctx context.Context, mark api.BackupMark, now time.Time) error {
	return r.changeMarks(ctx, mark.Part, func(all placeMarks) placeMarks { return all.with(mark, now) })
}

// Unfollow ends the marks of a place, or of all if that is 0. It returns how many parts another place has, or 0 if none counts.
func (r *Records) Unfollow(ctx context.Context, place uint64) (parts int, _ error) {
	ends := func(m placeMark) bool { return !m.Ended && (place == 0 || m.Place == place) }
	byPart, err := r.scanMarks(ctx)
	for part, all := range byPart {
		if err == nil && slices.ContainsFunc(all, ends) {
			err = r.changeMarks(ctx, part, func(all placeMarks) placeMarks {
				for i, m := range all {
					if ends(m) {
						all[i].Ended, all[i].Turns = true, 0
					}
				}
				return all
			})
		}
	}
	// Other parts' heads may be left from an earlier division, so they speak only if the first has never reported.
	for _, part := range slices.Sorted(maps.Keys(byPart))[:min(len(byPart), 1)] {
		if i := slices.IndexFunc(byPart[part], func(m placeMark) bool { return !m.Ended && !ends(m) }); i >= 0 {
			parts = byPart[part][i].Parts
		}
	}
	return parts, err
}

func (r *Records) scanMarks(ctx context.Context) (map[int]placeMarks, error) {
	byPart := map[int]placeMarks{}
	for entry, err := range storage.Scan(ctx, r.storage, storage.FollowedPrefix) {
		var all placeMarks
		if err == nil {
			all, err = readMarks(entry.Head)
		}
		if err != nil {
			return nil, err
		}
		byPart[all[0].Part] = all
	}
	return byPart, nil
}

// Marks returns the mark of each part of each continuous backup, place by place.
func (r *Records) Marks(ctx context.Context) ([]api.BackupMark, error) {
	parts := r.Current().Backup.Followers
	if parts == 0 {
		return nil, nil
	}
	byPart, err := r.scanMarks(ctx)
	if err != nil {
		return nil, err
	}
	return sets(byPart, parts, func(m placeMark) bool { return !m.Ended }), nil
}

// RunningMarks is [Records.Marks], with those of any other followers that may still run.
func (r *Records) RunningMarks(ctx context.Context, now time.Time) ([]api.BackupMark, error) {
	parts := r.Current().Backup.Followers
	byPart, err := r.scanMarks(ctx)
	if err != nil {
		return nil, err
	}
	return sets(byPart, parts, func(m placeMark) bool { return parts > 0 && !m.Ended || m.mayRun(now) }), nil
}

// Lag returns that of the part which is furthest behind, or nil if there are no marks. now must not be before this moment.
// If it is unknown, or a mark lies well beyond it, nobody can tell how old that mark is.
func Lag(marks []api.BackupMark, now time.Time) (worst *api.BackupLag) {
	var first api.BackupMark
	for _, mark := range marks {
		if mark.Part == 1 {
			first = mark
		}
		lag := &api.BackupLag{BackupMark: mark, Astray: mark.Place != first.Place && min(mark.Place, first.Place) != 0}
		if lag.Astray || mark.Until.IsZero() || mark.Until.Sub(now) > time.Second {
			lag.Until = time.Time{}
		} else {
			lag.Seconds = max(now.Sub(mark.Until), time.Millisecond).Seconds()
		}
		if worst == nil || lag.Until.Before(worst.Until) {
			worst = lag
		}
	}
	return worst
}

// ReportLag adds the metric of a continuous backup. While storage doesn't answer, it goes by the last marks that it read.
func (r *Records) ReportLag(registry prometheus.Registerer, c *clock.Clock) {
	var known atomic.Pointer[[]api.BackupMark]
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_backup_lag_seconds",
		Help: "Since the moment before which a continuous backup has every acknowledged commit; +Inf during its first copy, and 0 if none follows the cluster.",
	}, func() float64 {
		ctx, cancel := context.WithTimeout(context.Background(), lagWait)
		defer cancel()
		if marks, err := r.Marks(ctx); err == nil {
			known.Store(&marks)
		}
		marks := known.Load()
		if marks == nil {
			return math.Inf(1)
		}
		_, now := c.Between()
		switch lag := Lag(*marks, now); {
		case r.Current().Backup.Followers == 0:
			return 0
		case lag == nil || lag.Until.IsZero():
			return math.Inf(1)
		default:
			return lag.Seconds
		}
	})
}
