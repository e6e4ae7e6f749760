package api

import (
	"encoding/json"
	"time"
)

// The calls under /v1/backup give and take storage's content as it is stored. `paddock backup` uses them.

// A Stored is a tenant or a template as storage holds it.
type Stored struct {
	Name  string       `json:"name"`
	Head  []byte       `json:"head"`            // in the format of docs/internals/formats.md
	Files []StoredFile `json:"files,omitempty"` // left out of a list
	// Unsure says that a store which is down may have more files.
	Unsure bool `json:"unsure,omitempty"`
	// A list that was asked for tags has one for each head, if storage gives any. It changes whenever the head does. Unread says that only it is known.
	Tag    uint64 `json:"tag,omitempty,string"`
	Unread bool   `json:"unread,omitempty"`
	// These are only set for a deleted tenant that is kept for its tags or for a legal hold.
	DeletedAt time.Time `json:"deleted_at,omitzero"`
	OnlyTags  bool      `json:"only_tags,omitempty"`
	Revived   bool      `json:"revived,omitempty"` // it has been brought back, and so keeps its tags that have no end
}

// A Fate says what has become of the tenants that have had a name, and so what a backup may give up of them.
type Fate struct {
	// Tenants has the id of each that storage can account for. One whose record it has lost isn't among them.
	Tenants map[string]string `json:"tenants"`
	// MayHaveLost says that some of those may have gone back. Otherwise all that they lack was removed by right.
	MayHaveLost bool `json:"may_have_lost,omitempty"`
	// Waivers is empty under a legal hold.
	Waivers Waivers `json:"waivers,omitzero"`
}

// The values of [Fate.Tenants].
const (
	FateAlive   = "alive"
	FateDeleted = "deleted" // and can still be brought back
	FateEnded   = "ended"   // purged, or deleted for longer than the retention
	FateRevived = "revived" // deleted, and then brought back as a new tenant
)

// Waivers says which tags of a name the operator has given up. Each time covers those that were made before it.
type Waivers struct {
	Removed []RemovedTag         `json:"removed,omitempty"` // one by one, the latest last
	Tags    map[string]time.Time `json:"tags,omitempty"`    // by their names, which a purge of the tenant gave
	Endless time.Time            `json:"endless,omitzero"`  // those with no end, by a purge
	All     time.Time            `json:"all,omitzero"`      // every tag, and the keys
}

// A RemovedTag is a tenant's own that the operator has deleted. Only a purge covers a copy of it that is still to be kept.
type RemovedTag struct {
	ID     uint64 `json:"id,string"`
	Purged bool   `json:"purged,omitempty"`
}

// A StoredFile is one of the immutable files beneath a name.
type StoredFile struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	Hash uint64 `json:"hash,omitempty,string"` // XXH3-64, in a backup
}

// A StoredList is a page of names, in order, with those of deleted tenants among them. The page after the last is empty.
type StoredList struct {
	Names []Stored `json:"names"`
}

// MaxStoredNames is the most names in a [StoredNames].
const MaxStoredNames = 256

// A StoredNames asks for a [StoredList] of some tenants, or of those among some records of deleted tenants that are kept.
type StoredNames struct {
	Names []string `json:"names"`
}

// A StoredChanges says what may differ from a snapshot.
type StoredChanges struct {
	// Complete says that Tenants has, in order, every one that is open or whose head has changed.
	Complete bool     `json:"complete"`
	Tenants  []string `json:"tenants,omitempty"`
	// AllDeleted says that of the deleted tenants, only those with these records can have come to be kept.
	AllDeleted bool     `json:"all_deleted"`
	Deleted    []string `json:"deleted,omitempty"`
	// Cursor is for the snapshot that is made from now on.
	Cursor []byte `json:"cursor,omitempty"`
}

// A BackupCursor tells the cluster that a place has a whole snapshot, which was begun with that cursor.
type BackupCursor struct {
	Place    uint64 `json:"place,string"`
	Snapshot string `json:"snapshot"`
	Cursor   []byte `json:"cursor"`
}

// A StoredCluster is what a cluster keeps beside its tenants and templates.
type StoredCluster struct {
	Storage string          `json:"storage"`           // its identity
	Record  json.RawMessage `json:"record"`            // keys, migrations and settings; no secret
	Time    time.Time       `json:"time,omitzero"`     // by the cluster's clock, when it was asked
	Version uint64          `json:"version,omitempty"` // of the record
	// Unconfirmed says that the record may have gone back, and so may lack a legal hold. Nothing is pruned meanwhile.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// A BackupNote tells the cluster of a backup that has finished, for its status.
type BackupNote struct {
	// Time is when it began. It has every commit that was acknowledged by then.
	Time time.Time `json:"time"`
	// DueS is how many seconds after Time the next should have finished, or 0 if none is planned.
	DueS int64 `json:"due_s,omitempty"`
	// Unfollowed says that it has taken over from any continuous backup to its place, whose lag no longer counts.
	Unfollowed bool `json:"unfollowed,omitempty"`
	// Place is the id of its place, from level 3 on. Without one it speaks for all places.
	Place uint64 `json:"place,omitempty,string"`
	Where string `json:"where,omitempty"` // as in a [BackupMark]
}
