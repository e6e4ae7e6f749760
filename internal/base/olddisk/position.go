// Package olddisk decides whether a disk may be an old copy of itself. No disk can vouch for itself, since a copy is what a
// power cut would have left. So each check holds it to something that is kept elsewhere.
//
//   - A worker's log is held to its witness and to its note in storage: see [LogCheck] and [Lineage].
//   - A store's directory is held to its witness or its ticket, and to what its peers remember: see [Seating] and [Roster].
//   - A later group of stores is held to the first group's map of slots: see [Age].
//   - Storage as a whole is held to the heads that workers have seen there: see package oldcopy.
//
// The package makes no I/O and reads no clock, and the simulation runs all of it but [Age]. The rules are named as in docs/internals/protocol.md.
package olddisk

// A Position says how far a disk has come. The zero value is none.
type Position struct {
	Incarnation uint64 `json:"sitting"` // a store's (P6); 0 for a worker
	Start       uint64 `json:"start"`   // the random id of the process that wrote so far
	Count       uint64 `json:"count"`   // an offset in a worker's log, or the number of a store's fsyncs
}

// Reaches says whether a disk at p has all that one at the other position had. Counts compare only within one
// start: a copy that another start has written to may be longer, and still lack something.
func (p Position) Reaches(other Position) bool {
	return other.Start != 0 && p.Incarnation == other.Incarnation && p.Start == other.Start && p.Count >= other.Count
}
