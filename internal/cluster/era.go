package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"paddock/internal/base/level"
)

const (
	maxLosses   = 256 // the most tenants that the record names
	maxPastEras = 32
)

// Era returns a text that changes whenever a tenant may have lost acknowledged commits, and so may use their txids again.
// Embedded replicas store a hash of it, so its form must stay.
func (r *Record) Era(tenant string) string {
	return fmt.Sprintf("%s/%d/%d", cmp.Or(r.Restoring, r.Restored), r.Losses[""], r.Losses[tenant])
}

// NoteLoss starts a new era for some tenants, or with none for all. The mark is random, since the record may itself have gone back.
func (r *Record) NoteLoss(tenants ...string) {
	losses := map[string]uint32{}
	if len(tenants) == 0 || len(r.Losses)+len(tenants) > maxLosses {
		tenants = []string{""}
		r.sweepAfresh()
		r.PastEras = slices.Concat(r.PastEras[max(0, len(r.PastEras)+1-maxPastEras):], []string{r.Era("")})
	} else {
		maps.Copy(losses, r.Losses)
	}
	for _, tenant := range tenants {
		losses[tenant] = rand.Uint32()
	}
	r.Losses = losses
}

// MayHaveLost says whether a tenant of that name may ever have gone back.
func (r *Record) MayHaveLost(tenant string) bool {
	_, all := r.Losses[""]
	_, own := r.Losses[tenant]
	return all || own
}

// AcceptLoss is [Record.NoteLoss] on the operator's word. For all tenants, that gives up whatever storage lacks of the eras so far.
func (r *Record) AcceptLoss(tenants ...string) {
	if r.NoteLoss(tenants...); len(tenants) == 0 {
		r.GivenUp = r.PastEras
		r.noteRewound()
	}
}

// NoteOldCopy starts a new era for all tenants, in storage that may have lost changes of this record too.
func (r *Record) NoteOldCopy() {
	r.NoteLoss()
	r.noteRewound()
}

func (r *Record) noteRewound() { r.Rewound, r.HaltedAt = rand.Uint32()|1, uint64(r.Confirmed)+1 }

// findRewound is [Record.noteRewound] for a doubt that a worker has come upon. Below level 5 that may be months old, since release 0.6.0
// looked only once a migration was due, and took writes either way. So it halts nothing there, or a roll could stop a serving cluster.
func (r *Record) findRewound() {
	before := r.HaltedAt
	if r.noteRewound(); r.Level.Level < level.Fifth {
		r.HaltedAt = before
	}
}

// Halted says whether groups with migrations also take no writes while the record is [Record.Unconfirmed]. A doubt that release 0.6.0
// has noted stops none. A confirmation by either release ends it.
func (r *Record) Halted() bool { return r.HaltedAt == uint64(r.Confirmed)+1 }

// Unconfirmed says whether the record may have gone back since the operator last said that it is current. Its migrations may
// then lack an amendment, a rollback or a pause, and it may lack an order to keep. So no tenant takes a migration, and nothing expires.
func (r *Record) Unconfirmed() bool { return r.Rewound != r.Confirmed }

// Confirm takes the operator's word that the record is current, and calls the janitor to all that has waited.
// The undone shreds can only be repeated afterwards, so it takes a second confirmation to forget those.
func (r *Record) Confirm() {
	r.Undone = slices.DeleteFunc(slices.Clone(r.Undone), func(o TenantOrder) bool { return o.Kind != Shred || !r.Unconfirmed() })
	if r.Unconfirmed() {
		r.Confirmed, r.LostTags = r.Rewound, nil
		r.Lowerings++
	}
}

// StoreLosses are those that groups of stores have accepted.
type StoreLosses struct {
	Map     uint64         `json:"map,omitempty"`    // the version of the map of slots at which all were last asked
	ByGroup map[int]uint64 `json:"groups,omitempty"` // a number that changes with each loss, or 0
}

// Covers says whether there is nothing to note.
func (s StoreLosses) Covers(now StoreLosses) bool { return now.Map <= s.Map && !s.lacksAny(now) }

func (s StoreLosses) lacksAny(now StoreLosses) bool {
	for group, losses := range now.ByGroup {
		if s.ByGroup[group] != losses {
			return true
		}
	}
	return false
}

// NoteStoreLosses starts a new era for all tenants, if any of the losses is new. The record itself lives in the first group.
func (r *Record) NoteStoreLosses(now StoreLosses) {
	noted := &r.StoreLosses
	if own, asked := now.ByGroup[0]; asked && own != noted.ByGroup[0] {
		r.findRewound()
	}
	if noted.Map = max(noted.Map, now.Map); noted.lacksAny(now) {
		noted.ByGroup = maps.Collect(maps.All(noted.ByGroup))
		maps.Copy(noted.ByGroup, now.ByGroup)
		r.NoteLoss()
	}
}
