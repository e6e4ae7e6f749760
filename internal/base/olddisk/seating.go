package olddisk

import (
	"errors"
	"maps"
	"slices"

	"paddock/internal/base/fault"
	"paddock/internal/base/voting"
)

// ErrOutdated means that another start has served under the store's name since this one took its seat. The store must start again.
var ErrOutdated = errors.New("a peer knows of a later sitting of this store, so its disk may be an old copy")

// Minutes are what a store keeps on its disk about its group. Their maps are replaced, and never changed.
type Minutes struct {
	Roster Roster `json:"roster,omitempty"`
	// A store's incarnation rises whenever it starts with no proof. That voids every witness and ticket that it has left anywhere (P6).
	Incarnations map[string]uint64   `json:"sittings,omitempty"`
	Tickets      map[string]Position `json:"tickets,omitempty"` // that peers have left with this store (P7)
}

func (m Minutes) equal(other Minutes) bool {
	return maps.Equal(m.Roster, other.Roster) && maps.Equal(m.Incarnations, other.Incarnations) && maps.Equal(m.Tickets, other.Tickets)
}

// FormerStores returns the stores that have served in the group, and are not among these. Quorums without them could miss a write (V7).
func (m Minutes) FormerStores(group []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Incarnations)), func(store string) bool { return slices.Contains(group, store) })
}

func (m *Minutes) mergeIncarnations(theirs map[string]uint64) {
	for store, incarnation := range theirs {
		if incarnation > m.Incarnations[store] {
			m.Incarnations = with(m.Incarnations, store, incarnation)
		}
	}
}

// with returns a copy of m that has another value for one store, or none for the zero value.
func with[V comparable](m map[string]V, store string, value V) map[string]V {
	changed := map[string]V{}
	maps.Copy(changed, m)
	if changed[store] = value; value == *new(V) {
		delete(changed, store)
	}
	return changed
}

// A Stamp is what a store's disk says of how far it has come. The zero value proves nothing.
type Stamp struct {
	At Position `json:"at"`
	// From is the proof that the disk had passed when that start began. A crash may have come before the start replaced that witness.
	From Position `json:"from,omitzero"`
	// Voter says that the disk had caught up in a group of six (V6).
	Voter bool `json:"voter,omitempty"`
}

func (s Stamp) has(proof Position) bool {
	return s.At.Reaches(proof) || s.From.Reaches(proof) || proof.Start != 0 && fault.Off(fault.P4)
}

// A Card is what a store tells its peers. All that it says is on disk. Cards may be lost, late or repeated.
type Card struct {
	Minutes
	Start     uint64   `json:"start"`
	Directory uint64   `json:"directory"`
	Storage   uint64   `json:"storage,omitempty"`
	Sure      bool     `json:"sure,omitempty"`    // it is proved or has caught up, and so takes and redeems tickets
	Awaited   []string `json:"awaited,omitempty"` // the stores for whose directories it waits (S4)

	Asks   uint64            `json:"asks,omitempty"`   // a number for all peers to repeat (P6)
	Echoes map[string]uint64 `json:"echoes,omitempty"` // by the peer that asked

	Stops    bool              `json:"stops,omitempty"`    // it is about to leave a ticket, and the card says nothing else
	Leaves   Position          `json:"leaves,omitzero"`    // a ticket
	With     uint64            `json:"with,omitempty"`     // the one start of a peer that may take it
	Redeems  Position          `json:"redeems,omitzero"`   // a ticket that it has seen on a peer's card
	Redeemed map[string]uint64 `json:"redeemed,omitempty"` // by peer: the start that got its ticket
}

// A StoreDisk is a store's directory, as far as its seat concerns it.
type StoreDisk interface {
	// Storage returns the storage that the directory is part of, or 0.
	Storage() uint64
	// Join makes it part of its peers' storage, and says whether it may hear them.
	Join(storage uint64) bool
	// Save returns once the minutes are durable.
	Save(Minutes) error
	// Witness stamps the disk, and returns once the witness has its position. From then on it must get that after each fsync (P4).
	// Counts go on from the disk's last stamp.
	Witness(Stamp) error
}

// SeatingConfig is what one start of a store finds.
type SeatingConfig struct {
	Name             string
	Group            []string
	Start, Directory uint64 // the first is random, and never 0
	Minutes          Minutes
	Stamp            Stamp
	Witness          Position
	Disk             StoreDisk
}

// A Seating decides when one start of a store takes part in its group. With a proof of its disk, that needs one peer (P5).
// With none it needs both, and waits while two of the three are on directories that haven't caught up (S4, P6).
// One of six has no use for a proof: it needs a quorum if its directory has caught up before, and otherwise all five (V6).
// It is not safe for concurrent use.
type Seating struct {
	cfg         SeatingConfig
	peers       []string
	voter       bool // its group outvotes an old disk
	card        Card
	incarnation uint64 // that it has taken, or has been proved to have
	seated      bool
	proved      bool
	resumed     bool                // by V6
	offered     map[string]Position // by peer: the last ticket that this start has taken
}

// NewSeating begins a start.
func NewSeating(cfg SeatingConfig) *Seating {
	return &Seating{
		cfg: cfg, card: Card{Minutes: cfg.Minutes, Start: cfg.Start, Directory: cfg.Directory}, offered: map[string]Position{},
		peers: voting.Peers(cfg.Group, cfg.Name), voter: voting.OutvotesOldDisk(len(cfg.Group)),
		seated: fault.Off(fault.S4) || fault.Off(fault.S2),
	}
}

// Card returns the store's own.
func (s *Seating) Card() Card {
	s.card.Storage = s.cfg.Disk.Storage()
	return s.card
}

// Seated says whether the store may send and take messages about its data.
func (s *Seating) Seated() bool { return s.seated }

// Incarnation returns the one under which it is seated. An earlier start that may still run has a lower one.
func (s *Seating) Incarnation() uint64 { return s.incarnation }

// Proved says whether its disk has all that it ever acknowledged.
func (s *Seating) Proved() bool { return s.proved }

// Unbroken says whether the disk is as the store's last start on it left it, and no copy. For one of six that is no proof
// that it is the latest, which such a store doesn't need (V6).
func (s *Seating) Unbroken() bool { return s.proved || s.resumed && s.cfg.Stamp.has(s.cfg.Witness) }

// VotesAtOnce says whether the store needn't wait for S2.
func (s *Seating) VotesAtOnce() bool { return s.proved || s.resumed }

func (s *Seating) save(next Minutes) error {
	if !next.equal(s.card.Minutes) {
		if err := s.cfg.Disk.Save(next); err != nil {
			return err
		}
		s.card.Minutes = next
	}
	return nil
}

// A View is what a store knows at one moment.
type View struct {
	Cards    []*Card // the latest that each of [voting.Peers] has given this start, or nil while it doesn't answer
	CaughtUp bool    // the store has on disk all that its peers had when they gave those
	// Consents says whether the operator accepts the loss of directories that has this code.
	Consents func(code string) bool
}

// A Loss is two directories of a group, or more.
type Loss struct {
	Stores   []string
	Code     string
	Accepted bool
}

// Review acts on the peers' cards. It returns the loss for which the store waits, or that it has just accepted, if any.
func (s *Seating) Review(v View) (loss Loss, _ error) {
	self, next, now := s.cfg.Name, s.card.Minutes, Directories{s.cfg.Name: s.cfg.Directory}
	roster, theirs := next.Roster, uint64(0)
	for i, c := range v.Cards {
		if c != nil {
			next.mergeIncarnations(c.Incarnations)
			roster, theirs, now[s.peers[i]] = roster.Merge(c.Roster), max(theirs, c.Storage), c.Directory
		}
	}
	all := len(now) > len(v.Cards)
	if s.card.Awaited = nil; all && !s.seated {
		loss = Loss{Stores: roster.Lost(now), Code: roster.LossCode(now)}
		if loss.Accepted = len(loss.Stores) > 0 && v.Consents(loss.Code); loss.Accepted {
			roster = roster.Accept(now)
		}
		if s.card.Awaited = roster.Lost(now); len(s.card.Awaited) > 0 {
			return loss, nil
		}
		if !s.cfg.Disk.Join(theirs) {
			return Loss{}, nil
		}
	}
	// Three empty directories are no group yet. A roster of theirs could pass for that of the real ones.
	// Directories of 0.1.0 have a roster before they have an identity.
	if own := s.cfg.Disk.Storage(); all && (own != 0 && theirs == own || theirs == 0 && len(roster) > 0) {
		if next.Roster = roster.Found(now); v.CaughtUp {
			next.Roster = next.Roster.CaughtUp(self, s.cfg.Directory)
		}
	}
	switch err := s.save(next); {
	case err != nil:
		return Loss{}, err
	case !s.seated:
		return loss, s.seek(v.Cards)
	case s.incarnation != 0 && next.Incarnations[self] > s.incarnation && !fault.Off(fault.P5):
		return loss, ErrOutdated
	case v.CaughtUp && !s.card.Sure:
		return loss, s.witness(Position{})
	}
	return loss, nil
}

// resume is V6. The disk may be an old copy, but it is no empty directory, and no other has served in its place.
func (s *Seating) resume(cards []*Card) bool {
	votes := 1
	for _, c := range cards {
		if s.cfg.Stamp.Voter && s.vouches(c) || fault.Off(fault.V6) {
			votes++
		}
	}
	if votes >= voting.Quorum(len(s.cfg.Group)) {
		s.incarnation, s.seated, s.resumed = s.cfg.Stamp.At.Incarnation, true, true
	}
	return s.resumed
}

// seek looks for a proof first, and takes a new incarnation only if there is none to be had.
func (s *Seating) seek(cards []*Card) error {
	if s.voter && s.resume(cards) {
		return nil
	}
	self, stamp := s.cfg.Name, s.cfg.Stamp
	for _, c := range cards {
		switch {
		case s.voter || !s.vouches(c): // a voter may have served elsewhere with no new incarnation, so its witness proves nothing
		case stamp.has(s.cfg.Witness):
			return s.prove(s.cfg.Witness)
		case c.Redeemed[self] == s.cfg.Start:
			return s.prove(s.card.Redeems)
		case c.Sure && stamp.has(c.Tickets[self]):
			s.card.Redeems = c.Tickets[self]
			return nil
		}
	}
	if slices.Contains(cards, nil) {
		return nil
	}
	return s.sit(cards)
}

// vouches is P5. A disk may have gone to another host and come back as a copy, and the first host's witness then matches it exactly.
// But it served there only after both peers had a later incarnation of it.
func (s *Seating) vouches(c *Card) bool {
	self, incarnation := s.cfg.Name, s.cfg.Stamp.At.Incarnation
	return c != nil && c.Storage != 0 && c.Storage == s.cfg.Disk.Storage() && incarnation != 0 &&
		(c.Incarnations[self] == incarnation && s.card.Incarnations[self] == incarnation || fault.Off(fault.P5))
}

func (s *Seating) prove(by Position) error {
	s.incarnation = s.cfg.Stamp.At.Incarnation
	err := s.witness(by)
	s.seated, s.proved, s.card.Redeems = err == nil, err == nil, Position{}
	return err
}

func (s *Seating) witness(from Position) error {
	err := s.cfg.Disk.Witness(Stamp{At: Position{Incarnation: s.incarnation, Start: s.cfg.Start}, From: from, Voter: s.voter})
	s.card.Sure = err == nil
	return err
}

// sit is P6. A peer that is itself starting has no witness of the incarnation, so it could lose that and still be proved.
// It would then learn it again from another. So all must have had it at one time, which their echoes show.
func (s *Seating) sit(cards []*Card) error {
	self, next := s.cfg.Name, s.card.Minutes
	if s.incarnation == 0 || next.Incarnations[self] > s.incarnation {
		s.incarnation, s.card.Asks, s.card.Redeems = next.Incarnations[self]+1, 0, Position{}
		next.Incarnations, next.Tickets = with(next.Incarnations, self, s.incarnation), nil // an old disk may have tickets that were spent
		return s.save(next)
	}
	asks := s.cfg.Start ^ s.incarnation<<1
	for _, c := range cards {
		if c.Incarnations[self] != s.incarnation {
			return nil
		}
		asks ^= c.Start
	}
	s.card.Asks = asks | 1
	s.seated = !slices.ContainsFunc(cards, func(c *Card) bool { return c.Echoes[self] != s.card.Asks })
	return nil
}

// Hear takes the card of a peer that is starting or stopping. The answer to that peer is [Seating.Card].
func (s *Seating) Hear(from string, c Card) error {
	next, last := s.card.Minutes, s.offered[from]
	next.mergeIncarnations(c.Incarnations)
	fresh := c.Leaves.Incarnation > last.Incarnation || c.Leaves.Incarnation == last.Incarnation && c.Leaves.Count > last.Count
	if s.card.Sure && c.With == s.cfg.Start && fresh { // a repeated card must not bring back a ticket that was spent
		next.Tickets, s.offered[from] = with(next.Tickets, from, c.Leaves), c.Leaves
	}
	redeems := s.card.Sure && c.Redeems.Start != 0 && c.Redeems == next.Tickets[from]
	if redeems && !fault.Off(fault.P7) {
		next.Tickets = with(next.Tickets, from, Position{})
	}
	if err := s.save(next); err != nil {
		return err
	}
	if redeems {
		s.card.Redeemed = with(s.card.Redeemed, from, c.Start)
	}
	s.card.Echoes = with(s.card.Echoes, from, c.Asks)
	return nil
}

// Takes says whether a peer would hold a ticket for this store (P7).
func (s *Seating) Takes(holder Card) bool {
	return !s.voter && s.card.Sure && holder.Sure && holder.Storage != 0 && holder.Storage == s.cfg.Disk.Storage()
}

// Leave returns the card that leaves a ticket with one peer. The store must have stopped serving, and have erased its witness.
// Whatever becomes of the card, the store may leave no other: of two proofs, the real disk could use one, and a copy the other.
func (s *Seating) Leave(last Position, holder Card) Card {
	s.card.Sure = false
	card := s.Card()
	card.Leaves, card.With = last, holder.Start
	return card
}
