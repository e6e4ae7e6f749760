package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"paddock/internal/base/fault"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

// seating carries out S4: a store that starts takes no part in its group until it has heard from both
// peers, nor while two of the three are on directories that haven't caught up.
type seating struct {
	directory uint64
	roster    atomic.Pointer[quorum.Roster]
	lost      atomic.Pointer[[]string] // the stores whose directories it waits for

	reviewing  sync.Mutex
	loggedLoss string // its code
}

func (n *node) loadRoster() (err error) {
	roster := quorum.Roster{}
	n.directory = n.disk.Directory()
	switch {
	case n.disk.Note(disk.RosterNote, &roster) || n.directory != disk.EarlierDirectory:
	case !slices.Equal(n.Group, n.First) && n.disk.Storage() == 0 && n.disk.State(quorum.MapName).Head.Lease == 0:
		// A later group gets the identity and the map before any data, so a directory with neither says nothing of its
		// peers'. Once it has them, only the note can tell so.
		err = n.disk.SetNote(disk.RosterNote, roster)
	default:
		for _, store := range n.Group {
			roster = roster.Found(quorum.Directories{store: disk.EarlierDirectory})
		}
	}
	n.roster.Store(&roster)
	n.lost.Store(new([]string))
	n.seated.Store(fault.Off(fault.S4) || fault.Off(fault.S2))
	return err
}

// reviewRoster acts on the peers' latest reports. It returns the stores whose loss it has accepted.
func (n *node) reviewRoster(acceptLoss bool) (accepted []string) {
	n.reviewing.Lock()
	defer n.reviewing.Unlock()
	a, b := n.links[0].report(), n.links[1].report()
	if a == nil || b == nil {
		n.lost.Store(new([]string))
		return nil
	}
	self, theirs := n.Peers.Name(), max(a.Storage, b.Storage)
	now := quorum.Directories{
		self:            n.directory,
		n.links[0].name: cmp.Or(a.Directory, disk.EarlierDirectory),
		n.links[1].name: cmp.Or(b.Directory, disk.EarlierDirectory),
	}
	roster := n.roster.Load().Merge(a.Roster).Merge(b.Roster)
	if !n.seated.Load() {
		if !n.learnStarts([2]*report{a, b}) {
			return nil
		}
		code := roster.LossCode(now)
		if acceptLoss || n.AcceptLoss == code {
			accepted, roster = roster.Lost(now), roster.Accept(now)
		}
		lost := roster.Lost(now)
		n.lost.Store(&lost)
		if len(lost) > 0 && code != n.loggedLoss {
			n.loggedLoss = code
			n.Logger.Error("serving nothing, since two stores of the group are on new directories, and may lack confirmed writes. "+
				"Start them on their own. If those are gone for good, run `paddock accept-loss --stores`, "+
				"or restart one store of the group with --accept-loss="+code, "stores", lost)
		}
		if len(lost) > 0 || !n.join(theirs) {
			return nil
		}
	}
	// Three empty directories are no group yet. A roster of theirs could pass for that of the real ones.
	// Directories of 0.1.0 have a roster before they have an identity.
	if own := n.calls.storage(); own != 0 && theirs == own || theirs == 0 && len(roster) > 0 {
		roster = roster.Found(now)
		if n.links[0].tookAll(a) && n.links[1].tookAll(b) {
			roster = roster.CaughtUp(self, n.directory)
		}
		if !maps.Equal(roster, *n.roster.Load()) {
			if n.disk.SetNote(disk.RosterNote, roster) != nil {
				return nil
			}
			n.roster.Store(&roster)
		}
	}
	if len(accepted) > 0 {
		n.Logger.Warn("going on without the former directories, as the operator has asked", "stores", accepted)
	}
	if !n.seated.Swap(true) {
		n.heads.with((*quorum.Store).AskAgain)
	}
	return accepted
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
	if errors.Is(n.mover.doubt(), errOldCopy) {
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
		if len(s.Awaited) == 0 && s.Detail != errOldCopy.Error() || done[s.Group] {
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
