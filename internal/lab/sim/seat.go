package sim

import (
	"errors"
	"slices"
	"time"

	"paddock/internal/base/olddisk"
	"paddock/internal/store/quorum/quorumtest"
)

// This file runs a store's [olddisk.Seating]. Cards go as any other messages do, also from a start that has ended, which S5 would refuse.

const (
	greetEvery = 200 * time.Millisecond // once a store is sure of its disk
	cardLife   = 2 * time.Second
)

type seating struct {
	seat      *olddisk.Seating
	cards     []*olddisk.Card
	heardAt   []time.Duration
	greetedAt time.Duration
	stamping  bool

	aged   bool              // it has got an old disk, and has neither caught up nor been proved since
	relied *quorumtest.Table // what its disk had when the last start that served ended; nil while one serves
}

// A seatDisk is the seat's view of the disk.
type seatDisk struct{ *store }

func (seatDisk) Storage() uint64  { return 1 }
func (seatDisk) Join(uint64) bool { return true }

var errCrashed = errors.New("the store has crashed")

func (d seatDisk) Save(m olddisk.Minutes) error {
	if d.disk.minutes = m; d.mayCrash(0.01) {
		return errCrashed
	}
	d.fsync()
	return nil
}

func (d seatDisk) Witness(stamp olddisk.Stamp) error {
	stamp.At.Count = d.disk.stamp.At.Count + 1
	if d.disk.stamp = stamp; d.mayCrash(0.02) {
		return errCrashed
	}
	d.stamping, d.aged = true, false
	d.fsync()
	return nil
}

func (s *store) seekSeat() {
	s.cards, s.heardAt, s.stamping = make([]*olddisk.Card, len(s.peers)), make([]time.Duration, len(s.peers)), false
	s.seat = olddisk.NewSeating(olddisk.SeatingConfig{
		Name: s.name, Group: s.world.group(), Start: s.world.rand.Uint64() | 1, Directory: s.disk.directory,
		Minutes: s.disk.minutes, Stamp: s.disk.stamp, Witness: s.machine[s.disk.directory], Disk: seatDisk{s},
	})
}

// greet asks the peers for their cards, if that is due.
func (s *store) greet() {
	w, life, seated, own := s.world, s.life, s.seat.Seated(), s.seat.Card()
	if own.Sure && w.now-s.greetedAt < greetEvery {
		return
	}
	s.greetedAt = w.now
	for i := range s.cards {
		peer := s.peer(i)
		w.send(s.name, peer.name, nil, func() {
			if !seated && peer.seat.Hear(s.name, own) != nil {
				return
			}
			theirs := peer.seat.Card()
			w.send(peer.name, s.name, nil, func() {
				if s.life == life {
					s.cards[i], s.heardAt[i] = &theirs, w.now
					s.reviewSeat()
				}
			})
		})
	}
}

func (s *store) reviewSeat() {
	w, seated := s.world, s.seat.Seated()
	for i, at := range s.heardAt {
		if w.now-at > cardLife {
			s.cards[i] = nil
		}
	}
	_, err := s.seat.Review(olddisk.View{Cards: s.cards, CaughtUp: seated && s.core.CaughtUp() && !slices.Contains(s.cards, nil), Consents: func(string) bool { return w.consents }})
	if err != nil {
		w.logf("%s: %v", s.name, err)
		w.restartAfter(&s.process, 0)
	}
	if err != nil || seated || !s.seat.Seated() {
		return
	}
	w.logf("%s takes its seat; proved: %v", s.name, s.seat.Proved())
	if s.core.AskAgain(); s.seat.Proved() {
		s.checkProof()
	}
	if s.seat.VotesAtOnce() {
		s.core.Trust()
		s.sync()
	}
	s.relied = nil
}

// checkProof holds a proved disk to all that the store may have acknowledged.
func (s *store) checkProof() {
	s.world.result.Proofs++
	for name, had := range s.relied.Scan("") {
		if has := s.disk.table.Get(name); has.Promised < had.Promised || has.Head.Compare(had.Head.Version) < 0 {
			s.world.fail("%w: %s is proved with promise %d and head %v of %s, and had %d and %v", ErrWrong, s.name, has.Promised, has.Head.Version, name, had.Promised, had.Head.Version)
		}
	}
}

func (s *store) leave() {
	for i, card := range s.cards {
		if peer := s.peer(i); card != nil && peer.up && !peer.paused && s.seat.Takes(peer.seat.Card()) {
			delete(s.machine, s.disk.directory)
			ticket := s.seat.Leave(s.disk.stamp.At, peer.seat.Card())
			s.world.send(s.name, peer.name, nil, func() { _ = peer.seat.Hear(s.name, ticket) })
			return
		}
	}
}
