package cluster

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/fault"
)

// A Backup is the latest that has finished.
type Backup struct {
	Time time.Time     `json:"time"`          // when it began
	Due  time.Duration `json:"due,omitempty"` // the age by which the next should have finished; 0 if none is planned
	// Followers is how many parts a continuous backup has, or 0 if there is none.
	Followers int `json:"followers,omitempty"`
}

// With returns the later of two backups, since a resent note may arrive after the next. A time that is yet to come was a wrong clock's.
func (b Backup) With(noted Backup, now time.Time) Backup {
	if noted.Time.Before(b.Time) && !b.Time.After(now) {
		return b
	}
	return noted
}

func (r *Records) reportBackups(registry prometheus.Registerer) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_backup_age_seconds", Help: "Since the start of the latest backup that finished; +Inf if there is none.",
	}, func() float64 {
		if last := r.Current().Backup.Time; !last.IsZero() {
			return fault.Now().Sub(last).Seconds()
		}
		return math.Inf(1)
	})
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_backup_due_seconds", Help: "The age at which a continuous backup is overdue; 0 if none runs.",
	}, func() float64 { return r.Current().Backup.Due.Seconds() })
}
