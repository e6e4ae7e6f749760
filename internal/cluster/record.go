package cluster

import (
	"context"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/cluster/token"
	"paddock/internal/storage"
)

// A Record holds the operator's decisions about the whole cluster. It lives in storage, so it outlasts
// the coordinators. One that has been shared is never changed.
type Record struct {
	// Version rises with every change. It is 0 until the first.
	Version uint64 `json:"version"`
	// Level only rises. A cluster from before there were levels has none, which stands for the first.
	Level level.Stamp `json:"level,omitzero"`

	Removed    []string      `json:"removed,omitempty"`    // nodes that never rejoin
	Draining   []string      `json:"draining,omitempty"`   // nodes that are to have no work
	Retention  time.Duration `json:"retention,omitempty"`  // of tenants' history; 0 for the default
	Lowerings  uint64        `json:"lowerings,omitempty"`  // of a retention, and other changes that may call the janitor sooner
	Concurrent bool          `json:"concurrent,omitempty"` // transactions, where neither a tenant nor its group says otherwise
	// FullHeads lets tenants go on after a power cut that leaves a worker off. It is off by default, since it lengthens
	// commits, most of all under faults. Turn it on where no operator is at hand. See journal/three-disks.md.
	FullHeads  bool   `json:"full_heads,omitempty"` // commits wait for all three members' disks
	Keys       []byte `json:"keys,omitempty"`       // encoded by package token
	Migrations []byte `json:"migrations,omitempty"` // of the default group; encoded by package migrate
	// Groups has the like for each other group of tenants.
	Groups map[string][]byte `json:"groups,omitempty"`
	// SpentRevision is the highest that a deleted group's plan had. Workers would ignore a later namesake that began below it.
	SpentRevision uint64 `json:"spent_revision,omitempty"`
	// Deleting has a random mark for each group whose deletion has begun, until that ends or the group gets a tenant.
	Deleting map[string]uint64 `json:"deleting,omitempty"`
	// Retired has the latest deleted groups, oldest first, in case one gets a tenant whose creation was under way.
	Retired []RetiredGroup `json:"retired,omitempty"`
	// Ended has what the latest changes of Keys have ended. See endings.go.
	Ended []token.Ending `json:"ended,omitempty"`

	// These say what tenants keep: see keeping.go. They count only from level 4, and go by the stored names of groups.
	Retentions map[string]time.Duration `json:"retentions,omitempty"`
	// WholeSince has the time before which a group's history may have expired under a shorter retention, or stayed in a backup.
	WholeSince map[string]time.Time      `json:"whole_since,omitempty"`
	Tags       map[string][]GroupTag     `json:"tags,omitempty"`
	EndedTags  []TagID                   `json:"ended_tags,omitempty"`
	LegalHolds map[string]*api.LegalHold `json:"legal_holds,omitempty"` // by tenant
	LostTags   []LostTag                 `json:"lost_tags,omitempty"`
	// SparedTags has, for a name under a legal hold, the groups' tags that ended while nobody could tell whether it had sealed them.
	SparedTags map[string]map[string][]GroupTag `json:"spared_tags,omitempty"`
	// TenantOrders has the latest, and Undone those that storage has lost by going back. One with no tenant stands for any earlier ones.
	TenantOrders map[OrderKind][]TenantOrder `json:"tenant_orders,omitempty"`
	Undone       []TenantOrder               `json:"undone,omitempty"`
	// LaterEnds has the ends that tenants' own tags were given, and that their tables have lost.
	LaterEnds map[TagID]time.Time `json:"later_ends,omitempty"`

	// These count only from level 4: see encryption.go.
	Encryption map[string]Encryption `json:"encryption,omitempty"` // by the stored names of groups
	KeyChanges KeyChanges            `json:"key_changes,omitzero"`
	KeyBackups []api.KeyBackup       `json:"key_backups,omitempty"`
	// Untouched has the groups that have never had a tenant, from level 5.
	Untouched []string `json:"untouched_groups,omitempty"`
	// EarlierKeys has the latest last. Release 0.6.0 passes it on, but doesn't heed it.
	EarlierKeys []EarlierKey `json:"earlier_keys,omitempty"`

	Clients ClientRules `json:"clients,omitempty"`

	Backup    Backup `json:"backup,omitzero"`
	Restoring string `json:"restoring,omitempty"` // the snapshot that is being restored into this cluster
	Restored  string `json:"restored,omitempty"`  // the one whose restore has finished
	// Past is that of the cluster whose backup was restored. Release 0.4.0 noted none. See [Record.Young].
	Past Past `json:"past,omitempty"`
	// Series has the latest backup of each place, by its id, in which another is due.
	Series map[uint64]Backup `json:"series,omitempty"`
	// Restore says where that snapshot is.
	Restore *Restore `json:"restore,omitempty"`
	// TagsLeftBefore is the time of a restore from an earlier snapshot, whose tenants had later tags in the place.
	TagsLeftBefore time.Time `json:"tags_left_before,omitzero"`
	// AwaitedKeys goes by tenants' names: see [Record.AwaitKey].
	AwaitedKeys map[string]OwnKey `json:"awaited_keys,omitempty"`
	// Used says that a creation has begun, so that no restore can (B1).
	Used bool `json:"used,omitempty"`

	// Losses has a random mark of the last that was accepted for a tenant, or under "" for all. See [Record.Era].
	Losses map[string]uint32 `json:"losses,omitempty"`
	// PastEras are the latest that have ended for all tenants. Those in GivenUp had ended by the last `accept-loss --all`.
	PastEras []string `json:"past_eras,omitempty"`
	GivenUp  []string `json:"given_up,omitempty"`
	// StoreLosses have all ended an era.
	StoreLosses StoreLosses `json:"store_losses,omitzero"`
	// Rewound is a random mark of the last time that this record may have gone back, and Confirmed is the mark at which
	// the operator last said that it is current. See [Record.Unconfirmed].
	Rewound   uint32 `json:"rewound,omitempty"`
	Confirmed uint32 `json:"confirmed,omitempty"`
	// HaltedAt is one more than Confirmed was when writes were last stopped. See [Record.Halted].
	HaltedAt uint64 `json:"halted_at,omitempty"`

	later map[string]json.RawMessage // the fields of a later release, which this one passes on
}

// knownFields has the fields of a Record, and none of its methods.
type knownFields Record

// UnmarshalJSON keeps the fields that this release doesn't know.
func (r *Record) UnmarshalJSON(text []byte) error {
	if err := json.Unmarshal(text, &r.later); err != nil {
		return err
	}
	for field := range reflect.TypeFor[knownFields]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		delete(r.later, name)
	}
	if len(r.later) == 0 {
		r.later = nil
	}
	return json.Unmarshal(text, (*knownFields)(r))
}

// MarshalJSON puts them back.
func (r Record) MarshalJSON() ([]byte, error) {
	text, err := json.Marshal(knownFields(r))
	if err != nil || r.later == nil {
		return text, err
	}
	all := maps.Clone(r.later)
	if err := json.Unmarshal(text, &all); err != nil {
		return nil, err
	}
	return json.Marshal(all)
}

// A RetiredGroup is a deleted group, with its entry of [Record.Groups].
type RetiredGroup struct {
	Name string `json:"name"`
	Plan []byte `json:"plan"`
}

// Found gives a new cluster's record the newest level. It leaves a level that is there already.
func Found(ctx context.Context, s storage.Storage) error {
	return raiseRecord(ctx, s, level.Own.Newest.Stamp(), level.First, StoreLosses{})
}

// HasRun says whether any worker has enrolled in the storage.
func HasRun(ctx context.Context, s storage.Storage) (bool, error) {
	for _, err := range storage.Scan(ctx, s, storage.EnrolmentPrefix) {
		return err == nil, err
	}
	return false, nil
}

// Adopt takes on all of another cluster's record, apart from what concerns that cluster's own nodes and backups.
// It keeps its level, which must be no lower.
func (r *Record) Adopt(from Record) {
	from.Version, from.Level, from.Removed, from.Draining = r.Version, r.Level, r.Removed, r.Draining
	from.Backup, from.Restoring, from.Restored, from.Restore, from.Used = r.Backup, r.Restoring, r.Restored, r.Restore, r.Used
	from.Series, from.PastEras, from.GivenUp, from.Ended = r.Series, r.PastEras, r.GivenUp, r.Ended
	from.StoreLosses, from.Rewound, from.Confirmed, from.HaltedAt = r.StoreLosses, r.Rewound, r.Confirmed, r.HaltedAt
	from.sweepAfresh()
	from.KeyBackups = slices.Clone(from.KeyBackups)
	for i := range from.KeyBackups { // they still have the keys, and this cluster's backups don't go there
		from.KeyBackups[i].EveryS, from.KeyBackups[i].Lost = 0, api.LostKeys{}
	}
	*r = from
}

// Portable returns the part of the record that another cluster would adopt, and the level that it needs.
func (r *Record) Portable() (portable Record) {
	portable.Level = r.Level
	portable.Adopt(*r)
	if r.Past == "" && r.FromBackup() {
		portable.Past = oldPast
	}
	return portable
}

func readRecord(head lease.Head) (*Record, error) {
	record := &Record{}
	if head.Lease == 0 {
		return record, nil
	}
	return record, decode("the cluster record", head.Settings, record)
}
