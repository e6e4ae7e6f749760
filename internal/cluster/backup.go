package cluster

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/api"
	"paddock/internal/base/fault"
)

// A Backup is the latest that has finished.
type Backup struct {
	Time time.Time     `json:"time"`          // when it began
	Due  time.Duration `json:"due,omitempty"` // the age by which the next should have finished; 0 if none is planned
	// Where is the location of a series' place.
	Where string `json:"where,omitempty"`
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

const replacedSeriesLife = 90 * 24 * time.Hour

// NoteBackup takes the note of one that has finished. A new series takes over from any other in its location, which counts again from its next backup.
func (r *Record) NoteBackup(note api.BackupNote, now time.Time) {
	noted := Backup{Time: note.Time, Due: time.Duration(note.DueS) * time.Second, Where: note.Where}
	series := map[uint64]Backup{}
	last, known := r.Series[note.Place]
	for place, other := range r.Series {
		if !known && noted.Due != 0 && mayBeSame(other.Where, noted.Where) {
			other.Due = 0 // it stays known, or it would take over in turn
		}
		if endsAll := note.Place == 0 && note.Unfollowed; !endsAll && (other.Due != 0 || now.Sub(other.Time) < replacedSeriesLife) {
			series[place] = other
		}
	}
	if series[note.Place] = last.With(noted, now); note.Place == 0 || series[note.Place].Due == 0 {
		delete(series, note.Place)
	}
	if noted.Followers = r.Backup.Followers; note.Place != 0 {
		noted.Due, noted.Where = 0, "" // its series has those
	}
	r.Backup, r.Series = r.Backup.With(noted, now), series
}

// MostUrgentBackup returns the latest of the series that is due first, or the latest of all if there is no series.
func (r *Record) MostUrgentBackup() Backup {
	urgent := r.Backup
	for _, b := range r.Series {
		if b.Due != 0 && (urgent.Due == 0 || b.Time.Add(b.Due).Before(urgent.Time.Add(urgent.Due))) {
			urgent = b
		}
	}
	return urgent
}

func (r *Records) reportBackups(registry prometheus.Registerer) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_backup_age_seconds", Help: "Since the start of the latest backup that finished, in the place where one is due first; +Inf if there is none.",
	}, func() float64 {
		if last := r.Current().MostUrgentBackup().Time; !last.IsZero() {
			return fault.Now().Sub(last).Seconds()
		}
		return math.Inf(1)
	})
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_backup_due_seconds", Help: "The age at which that backup is overdue; 0 if none runs with --every.",
	}, func() float64 { return r.Current().MostUrgentBackup().Due.Seconds() })
}
