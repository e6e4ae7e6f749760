package cluster

import (
	"time"

	"paddock/internal/base/lease"
)

// recordName is the name in storage whose head's settings are the record.
const recordName = ".cluster"

// A Record holds the operator's decisions about the whole cluster. It lives in storage, so it outlasts
// the coordinators. One that has been shared is never changed.
type Record struct {
	// Version rises with every change. It is 0 until the first.
	Version uint64 `json:"version"`

	Removed    []string      `json:"removed,omitempty"`    // nodes that never rejoin
	Draining   []string      `json:"draining,omitempty"`   // nodes that are to have no work
	Retention  time.Duration `json:"retention,omitempty"`  // of tenants' history; 0 for the default
	Lowerings  uint64        `json:"lowerings,omitempty"`  // of the retention, so far
	Keys       []byte        `json:"keys,omitempty"`       // encoded by package token
	Migrations []byte        `json:"migrations,omitempty"` // encoded by package migrate

	Backup    Backup `json:"backup,omitzero"`
	Restoring string `json:"restoring,omitempty"` // the snapshot that is being restored into this cluster
	Restored  string `json:"restored,omitempty"`  // the one whose restore has finished
}

// Adopt takes on all of another cluster's record, apart from what concerns that cluster's own nodes and backups.
func (r *Record) Adopt(from Record) {
	from.Version, from.Removed, from.Draining = r.Version, r.Removed, r.Draining
	from.Backup, from.Restoring, from.Restored = r.Backup, r.Restoring, r.Restored
	*r = from
}

// Portable returns the part of the record that another cluster would adopt.
func (r *Record) Portable() (portable Record) {
	portable.Adopt(*r)
	return portable
}

func readRecord(head lease.Head) (*Record, error) {
	record := &Record{}
	if head.Lease == 0 {
		return record, nil
	}
	return record, decode("the cluster record", head.Settings, record)
}
