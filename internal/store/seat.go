package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"paddock/internal/base/olddisk"
	"paddock/internal/base/witness"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

// hearOutFor is how long a store that has heard enough peers waits for the others, which may know better.
const hearOutFor = 250 * time.Millisecond

// stopTogether is how long a store that stops gives its peers to show that they are stopping too. A ticket with one of those may never come back.
const stopTogether = 100 * time.Millisecond

// seating runs an [olddisk.Seating] on a real disk, network and clock.
type seating struct {
	began       time.Time
	witness     *witness.File
	unwitnessed error                        // why there is none
	card        atomic.Pointer[olddisk.Card] // a copy of the seat's, so that a report never waits for the disk

	deciding   *semaphore.Weighted // for the rest. Its holder may wait for the disk
	seat       *olddisk.Seating
	loggedLoss string // its code
}

// A seatDisk is the seat's view of the disk.
type seatDisk struct{ *node }

func (d seatDisk) Storage() uint64     { return uint64(d.calls.storage()) }
func (d seatDisk) Join(id uint64) bool { return d.join(storage.ID(id)) }

func (d seatDisk) Witness(stamp olddisk.Stamp) error { return d.disk.Witness(d.ctx, stamp, d.witness) }

func (d seatDisk) Save(m olddisk.Minutes) error {
	notes := map[disk.Note]any{disk.IncarnationsNote: m.Incarnations, disk.TicketsNote: m.Tickets}
	if len(m.Roster) > 0 { // an empty one says more than none: see [node.loadSeat]
		notes[disk.RosterNote] = m.Roster
	}
	return d.disk.SetNotes(notes)
}

func (n *node) loadSeat() (err error) {
	var m olddisk.Minutes
	self, directory := n.Peers.Name(), n.disk.Directory()
	n.disk.Note(disk.IncarnationsNote, &m.Incarnations)
	if others := m.FormerStores(n.voters); len(others) > 0 {
		return fmt.Errorf("the group of %s also has the stores %q, and can't give them up: list all six, with the three that hold files first", n.Dir, others)
	}
	n.disk.Note(disk.TicketsNote, &m.Tickets)
	switch {
	case n.disk.Note(disk.RosterNote, &m.Roster) || directory != disk.EarlierDirectory:
	case !slices.Equal(n.Group, n.First) && n.disk.Storage() == 0 && n.disk.State(storage.SlotMapName).Head.Lease == 0:
		// A later group gets the identity and the map before any data, so a directory with neither says nothing of its
		// peers'. Once it has them, only the note can tell so.
		err = n.disk.SetNote(disk.RosterNote, m.Roster)
	default:
		for _, store := range n.Group {
			m.Roster = m.Roster.Found(olddisk.Directories{store: disk.EarlierDirectory})
		}
	}
	if n.witness, n.unwitnessed = witness.Open(self, directory^uint64(n.Cluster)); n.unwitnessed != nil {
		n.Logger.Warn(witness.Lacking, "error", n.unwitnessed)
	}
	n.began, n.deciding = time.Now(), semaphore.NewWeighted(1)
	n.seat = olddisk.NewSeating(olddisk.SeatingConfig{
		Name: self, Group: n.voters, Start: rand.Uint64() | 1, Directory: directory,
		Minutes: m, Stamp: n.disk.Stamp(), Witness: n.witness.Found(), Disk: seatDisk{n},
	})
	n.card.Store(new(n.seat.Card()))
	n.seated.Store(n.seat.Seated())
	return err
}

// decide gives the seat an input, and acts on what comes of it.
func (n *node) decide(ctx context.Context, input func() error) error {
	if err := n.deciding.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: it is waiting for its disk", errUnavailable)
	}
	defer n.deciding.Release(1)
	if err := input(); err != nil {
		n.stop(err)
		return err
	}
	n.card.Store(new(n.seat.Card()))
	if !n.seat.Seated() || n.seated.Load() {
		return nil
	}
	if err := n.recallProgress(n.seat.Unbroken()); err != nil {
		n.stop(err)
		return err
	}
	n.seated.Store(true)
	n.Peers.SetOrdinal(n.seat.Incarnation())
	n.heads.with((*quorum.Store).AskAgain)
	if n.seat.VotesAtOnce() {
		n.heads.with((*quorum.Store).Trust)
	}
	if n.seat.Proved() {
		n.count("proved that its disk is current, and serves at once")
	}
	return nil
}

// reviewRoster acts on the peers' latest reports. It returns the stores whose loss it has accepted.
func (n *node) reviewRoster(acceptLoss bool) (accepted []string) {
	_ = n.decide(n.ctx, func() error { // a failure stops the node
		var reports []*report
		for _, l := range n.links {
			reports = append(reports, l.report())
		}
		if !n.seated.Load() {
			if reports = n.learnStarts(reports); slices.Contains(reports, nil) && time.Since(n.began) < hearOutFor {
				return nil
			}
		}
		view := olddisk.View{
			Cards: make([]*olddisk.Card, len(reports)), CaughtUp: n.heads.caughtUp.Load(),
			Consents: func(code string) bool { return acceptLoss || n.AcceptLoss == code },
		}
		for i, r := range reports {
			view.CaughtUp = view.CaughtUp && n.links[i].tookAll(r)
			if r != nil {
				view.Cards[i] = &r.Card
			}
		}
		loss, err := n.seat.Review(view)
		switch {
		case loss.Accepted:
			accepted = loss.Stores
			n.Logger.Warn("going on without the former directories, as the operator has asked", "stores", accepted)
		case len(loss.Stores) > 0 && loss.Code != n.loggedLoss:
			n.loggedLoss = loss.Code
			n.Logger.Error("serving nothing, since two stores of the group are on new directories, and may lack confirmed writes. "+
				"Start them on their own. If those are gone for good, run `paddock accept-loss --stores`, "+
				"or restart one store of the group with --accept-loss="+loss.Code, "stores", loss.Stores)
		}
		return err
	})
	return accepted
}

// greet asks a peer for its report. A store that has no seat yet hands it its own card first.
// A store that counts other quorums is no peer (V7).
func (n *node) greet(l *link) (*report, error) {
	var card *olddisk.Card
	if !n.seated.Load() {
		card = n.card.Load()
	}
	r, err := tradeCard(n.ctx, n.calls, l.name, card)
	differs := err == nil && !slices.Equal(r.Voters, n.voters)
	if known := l.differs.Swap(differs); differs && !known {
		n.Logger.Warn("ignoring a store that was started with another list of the group", "peer", l.name, "its", r.Voters, "own", n.voters)
	}
	if differs {
		return nil, errUnavailable
	}
	return r, err
}

func (n *node) hearCard(from *link, body []byte) error {
	var card *olddisk.Card
	if err := json.Unmarshal(body, &card); err != nil || card == nil {
		return err
	}
	if card.Stops {
		earlier := from.ticketDue.Swap(int64(n.Peers.Now() + reportTimeout)) // first, so that a stop either sees it or is seen
		err := n.ctx.Err()
		if err != nil {
			from.ticketDue.Store(earlier)
		}
		return err
	}
	defer from.ticketDue.Store(0)
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	return n.decide(ctx, func() error { return n.seat.Hear(from.name, *card) })
}

// awaitTickets keeps a store that stops from leaving a peer, which has erased its witness on its word, with no proof.
func (n *node) awaitTickets() {
	for slices.ContainsFunc(n.links, func(l *link) bool { return int64(n.Peers.Now()) < l.ticketDue.Load() }) {
		time.Sleep(followEvery)
	}
}

// leave is P7, for a store that has stopped serving. Its host may reboot next, so it trades its witness for a ticket, if a peer is there to hold one.
func (n *node) leave() {
	if !n.seat.Takes(n.seat.Card()) { // then no peer would
		return
	}
	time.Sleep(stopTogether)
	for _, l := range n.links {
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout/2)
		holder, err := tradeCard(ctx, n.calls, l.name, &olddisk.Card{Stops: true})
		cancel()
		if err != nil || !holder.Prompt || !n.seat.Takes(holder.Card) {
			continue
		}
		last, err := n.disk.Unwitness()
		if err == nil {
			_, err = tradeCard(context.Background(), n.calls, l.name, new(n.seat.Leave(last, holder.Card)))
		}
		if err != nil {
			n.Logger.Warn("may have left no ticket with a peer, and would then need both peers at its next start", "error", err)
		}
		return
	}
}

// keepRoster reviews it after each report. That may wait for the disk, which the links must not.
func (n *node) keepRoster() {
	for {
		select {
		case <-n.heard:
			n.reviewRoster(false)
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *node) acceptLoss() ([]byte, error) {
	if errors.Is(n.mover.age.Doubt(), olddisk.ErrOldCopy) {
		if err := n.mover.acceptOldCopy(n.ctx); err != nil {
			return nil, err
		}
		return json.Marshal(n.Group)
	}
	return json.Marshal(n.reviewRoster(true))
}

// AcceptLoss lets each group that waits for two directories, or is an old copy, go on with what is left, and returns the
// stores whose former directories it has given up. One store's consent reaches the others in its roster.
func (c *Client) AcceptLoss(ctx context.Context) (accepted []string, err error) {
	all, err := c.statusWithin(ctx, 2*reportTimeout) // or a store that is only slow would pass for one that doesn't wait
	done := map[int]bool{}
	for _, s := range all {
		if len(s.Awaited) == 0 && s.Detail != olddisk.ErrOldCopy.Error() || done[s.Group] {
			continue
		}
		done[s.Group] = true
		var stores []string
		reply, failure := ask(ctx, c.stores.peers, s.Name, &request{op: opAcceptLoss})
		if failure = cmp.Or(failure, json.Unmarshal(reply, &stores)); failure == nil && len(stores) == 0 {
			failure = fmt.Errorf("store %s can't hear its peers, or no longer waits", s.Name)
		}
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("accepting the loss of %q: %w", s.Awaited, failure))
		}
		accepted = append(accepted, stores...)
	}
	slices.Sort(accepted)
	return accepted, err
}
