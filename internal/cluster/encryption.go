package cluster

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/level"
)

// Encryption is the order to encrypt one group's tenants, and how far that has come. It stays if the group is deleted,
// since backups may need its deleted tenants' keys.
type Encryption struct {
	KMS   string    `json:"kms"`
	Since time.Time `json:"since"`
	// Round is the time of the latest order, so it also rises past those that an old copy of the record lacks.
	// Wrapped is the last round that every key was found to have. Rotated says that there has been more than one.
	Rotated bool   `json:"rotated,omitempty"`
	Round   uint64 `json:"round"`
	Wrapped uint64 `json:"wrapped,omitempty"`
	// Earlier has the group's other master keys that some key may still be under. Needing has the first few tenants
	// of other groups that have one of those as their own, as the last rotation found them.
	Earlier []string `json:"earlier,omitempty"`
	Needing []string `json:"needing,omitempty"`

	// Left is what the last pass over the tenants found, if Swept.
	Left     api.EncryptionLeft `json:"left,omitzero"`
	Swept    bool               `json:"swept,omitempty"`
	HadPlain bool               `json:"had_plain,omitempty"`
	// ClearAt is from when no disk of the cluster has a plain copy. It is zero while storage has any.
	ClearAt time.Time `json:"clear_at,omitzero"`
	// Confirmed says that a late pass has found none either, so that no more are made.
	Confirmed bool `json:"confirmed,omitempty"`
}

// Equal compares all fields.
func (e Encryption) Equal(other Encryption) bool { return reflect.DeepEqual(e, other) }

// Rotating says whether some of the group's keys may have yet to be wrapped again.
func (e Encryption) Rotating() bool { return e.Rotated && e.Wrapped != e.Round }

// Unswept returns the order as it is before any pass, since tenants and keys may have gone back.
func (e Encryption) Unswept() Encryption {
	return Encryption{KMS: e.KMS, Since: e.Since, Round: e.Round, Rotated: e.Rotated, Earlier: e.Earlier, HadPlain: e.HadPlain}
}

// NextRound returns the round of an order that is given now.
func (e Encryption) NextRound(now time.Time) uint64 {
	return max(e.Round+1, uint64(max(now.Unix(), 0)))
}

// Under returns the order for another master key, or for the same again.
func (e Encryption) Under(master string, round uint64) Encryption {
	if e.Rotated = e.KMS != ""; e.Rotated {
		e.Earlier = append(slices.Clone(e.Earlier), e.KMS)
		e.Earlier = slices.DeleteFunc(e.Earlier, func(earlier string) bool { return earlier == master })
	}
	e.KMS, e.Round, e.Needing = master, round, nil
	return e
}

// An EarlierKey is a master key that some key has left, and the count of those that still need it. Package keys has the rules.
type EarlierKey struct {
	KMS string `json:"kms"`
	// By is what really wrapped those keys. Unless Whole is set only that is meant, and the URL stays in use.
	By    string `json:"by"`
	Whole bool   `json:"whole,omitempty"`
	// Groups have had it as theirs.
	Groups []string  `json:"groups,omitempty"`
	Since  time.Time `json:"since"`

	KeyCount `json:"count,omitzero"`
}

// A KeyCount is how far the count for an [EarlierKey] has come. The zero value has it begin again.
type KeyCount struct {
	// Left is what the last count found, if Counted.
	Left    api.KeysLeft `json:"left,omitzero"`
	Counted bool         `json:"counted,omitempty"`
	// Mark is that of a count that is under way, and may release it.
	Mark uint64 `json:"mark,omitempty"`
	// Released says that no key in storage needs it, and that none may be put under it. A backup of the keys
	// doesn't need it either, once it has so many [KeyChanges].
	Released bool   `json:"released,omitempty"`
	Changes  uint64 `json:"changes,omitempty"`
}

// KeyChanges tells workers and backups which wrapped keys to read again. A new key is no change.
type KeyChanges struct {
	Count uint64 `json:"count,omitempty"`
	// Names has the tenant of each of the latest changes, or "" for one that may be of any.
	Names []string `json:"names,omitempty"`
}

const maxKeyChanges = 128

// Note follows a change.
func (c *KeyChanges) Note(tenant string) {
	c.Count++
	c.Names = append(slices.Clone(c.Names[max(len(c.Names)-maxKeyChanges+1, 0):]), tenant)
}

// Since returns the tenants whose keys have changed since the count was as given, unless any may have.
func (c KeyChanges) Since(count uint64) (tenants []string, known bool) {
	if count > c.Count || c.Count-count > uint64(len(c.Names)) {
		return nil, false
	}
	tenants = c.Names[len(c.Names)-int(c.Count-count):]
	return tenants, !slices.Contains(tenants, "")
}

// KeyNews is [KeyChanges], with a mark that changes whenever storage may have gone back. A count means nothing under another mark.
type KeyNews struct {
	KeyChanges
	Era uint32 `json:"era,omitempty"`
}

// KeyNews returns what those who have copies of wrapped keys go by.
func (r *Record) KeyNews() KeyNews { return KeyNews{r.KeyChanges, r.Losses[""]} }

// InheritKeyBackups takes on another cluster's places of keys, which still have them. This cluster's backups don't go there,
// and their counts say nothing of its changes.
func (r *Record) InheritKeyBackups(from *Record) {
	var places []api.KeyBackup
	for _, b := range from.KeyBackups {
		places = append(places, api.KeyBackup{Where: b.Where})
	}
	r.KeyBackups = places
}

// sweepAfresh follows whatever may have taken tenants and keys back.
func (r *Record) sweepAfresh() {
	r.Encryption = maps.Clone(r.Encryption)
	for group, e := range r.Encryption {
		r.Encryption[group] = e.Unswept()
	}
	r.EarlierKeys, r.Untouched = slices.Clone(r.EarlierKeys), nil
	for i := range r.EarlierKeys {
		r.EarlierKeys[i].KeyCount = KeyCount{}
	}
}

// NoteNewGroup comes with a group's creation. Once any has been deleted, disks may have rows of an earlier one of that name.
func (r *Record) NoteNewGroup(group string) {
	if level.Has(level.Fifth) && r.SpentRevision == 0 {
		r.Untouched = append(r.Untouched, group)
	}
}

// Touch comes before a group's first tenant is stored.
func (r *Record) Touch(group string) {
	r.Untouched = slices.DeleteFunc(slices.Clone(r.Untouched), func(other string) bool { return other == group })
}

// MayHaveHadTenants says whether any disk may have rows of a group's.
func (r *Record) MayHaveHadTenants(group string) bool {
	return !r.Blank() && !slices.Contains(r.Untouched, group)
}

// Encrypts says whether any tenant may have a key. A change is noted before the first is made.
func (r *Record) Encrypts() bool { return r.KeyChanges.Count > 0 }
