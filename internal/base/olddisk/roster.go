package olddisk

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A Roster is S4: the directory on which each store of a group last caught up. Every store keeps a copy,
// and merges its peers'. Its methods return new rosters.
type Roster map[string]Seat

// A Seat is one store's entry.
type Seat struct {
	Version   uint64 `json:"version"`
	Directory uint64 `json:"directory"`
	// Accepted means that it hasn't caught up yet, but that the operator has let it go on.
	Accepted bool `json:"accepted,omitempty"`
	// Loss is the directory with which the operator last did so, if ever.
	Loss uint64 `json:"loss,omitempty"`
}

// Directories says which directory each store of a group runs on now.
type Directories map[string]uint64

// Merge takes the later seat of each store.
func (r Roster) Merge(other Roster) Roster {
	merged := Roster{}
	maps.Copy(merged, r)
	for store, theirs := range other {
		ours := merged[store]
		if cmp.Or(cmp.Compare(theirs.Version, ours.Version), cmp.Compare(theirs.Directory, ours.Directory)) > 0 {
			merged[store] = theirs
		}
	}
	return merged
}

// Found seats the stores that have never had a seat.
func (r Roster) Found(now Directories) Roster {
	founded := r.Merge(nil)
	for store, directory := range now {
		if _, seated := r[store]; !seated {
			founded[store] = Seat{Version: 1, Directory: directory}
		}
	}
	return founded
}

// Behind says whether a store's directory may lack what the store has confirmed.
func (r Roster) Behind(store string, directory uint64) bool {
	seat, seated := r[store]
	return seated && (seat.Directory != directory || seat.Accepted)
}

// Lost returns the stores for whose directories the group must wait: none, or at least two.
func (r Roster) Lost(now Directories) []string {
	var behind []string
	accepted := true
	for _, store := range slices.Sorted(maps.Keys(now)) {
		if r.Behind(store, now[store]) {
			behind, accepted = append(behind, store), accepted && r[store].Directory == now[store]
		}
	}
	if len(behind) < 2 || accepted {
		return nil
	}
	return behind
}

// LossCode names the loss for which the group waits, so that consent to it covers no other.
func (r Roster) LossCode(now Directories) string {
	digest := xxhash.New()
	for _, store := range r.Lost(now) {
		fmt.Fprintln(digest, store, r[store].Version, now[store])
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

// Accept lets the group go on with these very directories, and so covers no later loss.
func (r Roster) Accept(now Directories) Roster {
	accepted := Roster{}
	for _, store := range r.Lost(now) {
		accepted[store] = Seat{r[store].Version + 1, now[store], true, now[store]}
	}
	return r.Merge(accepted)
}

// Losses is 0 until a loss is accepted, and changes with each.
func (r Roster) Losses() (sum uint64) {
	for _, seat := range r {
		sum += seat.Loss
	}
	return sum
}

// CaughtUp records that a store's directory has all that both its peers had.
func (r Roster) CaughtUp(store string, directory uint64) Roster {
	if !r.Behind(store, directory) {
		return r
	}
	return r.Merge(Roster{store: {Version: r[store].Version + 1, Directory: directory, Loss: r[store].Loss}})
}
