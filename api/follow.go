package api

import "time"

// These are the calls by which `paddock backup run --follow` keeps up with a cluster.

// A Roster names every worker that can have acknowledged anything before its time.
type Roster struct {
	Time    time.Time `json:"time"`   // by the cluster's clock, at the earliest
	Latest  time.Time `json:"latest"` // and at the latest
	Workers []string  `json:"workers"`
	Removed int       `json:"removed,omitempty"` // how many others there once were
}

// A StoredTail is a tenant with every commit that was acknowledged before it was asked for.
type StoredTail struct {
	Stored
	// Continues says that the log passes through the position that the call named. Log then follows that, and there are no files.
	Continues bool     `json:"continues,omitempty"`
	Log       [][]byte `json:"log,omitempty"` // committed records, which otherwise follow the head's checkpoint
}

// A BackupMark says how far one part of a continuous backup has come.
type BackupMark struct {
	Part  int `json:"part"` // from 1
	Parts int `json:"parts"`
	// Place is the id of the place that it copies to.
	Place uint64 `json:"place,omitempty,string"`
	// Where is that place's bucket, or its host and directory, from level 3 on.
	Where string `json:"where,omitempty"`
	// Until is a moment before which every commit that was acknowledged to its tenants is in the place. It is zero while there is none.
	Until time.Time `json:"until,omitzero"`
	// Missed is a tenant that can't be copied, and so holds Until back.
	Missed string `json:"missed,omitempty"`
	// NewestLevel is the highest at which its release can follow a cluster.
	NewestLevel int `json:"newest_level,omitempty"`
}

// A BackupLag says how far a continuous backup is behind.
type BackupLag struct {
	BackupMark         // of the part that is furthest behind
	Seconds    float64 `json:"seconds,omitempty"` // since Until, if there is one
	// Astray says that this part copies to another place than the first does, so that neither has every tenant.
	Astray bool `json:"astray,omitempty"`
}
