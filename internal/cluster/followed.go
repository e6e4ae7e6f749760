package cluster

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Each part of a continuous backup has a head under this prefix, whose settings are its mark. Marks change every
// few seconds, so they aren't in the record, which every worker follows.
const markPrefix = ".followed."

const lagWait = 2 * time.Second

// NoteMark stores a part's mark, unless it has a later one for that place, as it may after a restart. A time that is yet to come was a wrong clock's.
func (r *Records) NoteMark(ctx context.Context, mark api.BackupMark, now time.Time) error {
	_, err := storage.Update(ctx, r.storage, fmt.Sprint(markPrefix, mark.Part), func(_ lease.Number, head lease.Head) (lease.Head, error) {
		var was api.BackupMark
		if decode("a backup's mark", head.Settings, &was) == nil && was.Parts == mark.Parts && was.Place == mark.Place &&
			was.Until.After(mark.Until) && !was.Until.After(now) {
			mark.Until = was.Until
		}
		head.Settings = encode(mark)
		return head, nil
	})
	return err
}

// Marks returns the mark of each part of the continuous backup, if there is one.
func (r *Records) Marks(ctx context.Context) ([]api.BackupMark, error) {
	marks := make([]api.BackupMark, r.Current().Backup.Followers)
	if len(marks) == 0 {
		return nil, nil
	}
	for i := range marks {
		marks[i].Part, marks[i].Parts = i+1, len(marks)
	}
	for entry, err := range storage.Scan(ctx, r.storage, markPrefix) {
		var mark api.BackupMark
		if err == nil {
			err = decode("a backup's mark", entry.Head.Settings, &mark)
		}
		if err != nil {
			return nil, err
		}
		if mark.Parts == len(marks) {
			marks[mark.Part-1] = mark
		}
	}
	return marks, nil
}

// Lag returns that of the part which is furthest behind, or nil if there are no marks. now must not be before this moment.
// If it is unknown, or a mark lies well beyond it, nobody can tell how old that mark is.
func Lag(marks []api.BackupMark, now time.Time) (worst *api.BackupLag) {
	for _, mark := range marks {
		lag := &api.BackupLag{BackupMark: mark, Astray: mark.Place != marks[0].Place && min(mark.Place, marks[0].Place) != 0}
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
