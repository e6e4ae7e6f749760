package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/timing"
	"paddock/internal/base/voting"
	"paddock/internal/store/disk"
)

// A report is a store's account of itself.
type report struct {
	First      []string            `json:"first"`
	Group      []string            `json:"group"`
	Voters     []string            `json:"voters"`            // Group, and any stores that only vote
	Able       bool                `json:"able"`              // it has the peers that it needs to answer a call
	Leads      bool                `json:"leads"`             // it is fit to move slots, and gets on with that
	Current    bool                `json:"current,omitempty"` // it knows that its group is no old copy
	Rebuilding bool                `json:"rebuilding,omitempty"`
	Trouble    string              `json:"trouble,omitempty"` // why it would be unwise to lose another store now
	Remedy     string              `json:"remedy,omitempty"`  // if waiting is none
	Offer      offer               `json:"offer"`             // Missed is only for a peer
	Former     map[string][]uint64 `json:"former,omitempty"`  // for a peer: the former starts of the other stores

	// Log is the end of its log of changes, if it keeps one. It is zero until the store has its seat.
	Log     *disk.Position           `json:"log,omitempty"`
	Cursors map[string]disk.Position `json:"cursors,omitempty"` // by peer: the store needs no earlier entry of its log

	// LostOwn names lost files of the audit log or of templates. Nobody can purge those, so they are no trouble.
	LostOwn       string   `json:"lost_own,omitempty"`
	LostTemplates []string `json:"lost_templates,omitempty"`

	Vacated bool  `json:"vacated,omitempty"` // its group is drained, and it has erased all that it had
	Used    int64 `json:"used,omitempty"`    // bytes, by its files
	Free    int64 `json:"free,omitempty"`

	Emptied     bool   `json:"emptied,omitempty"`     // its whole group has lost its slots
	Prompt      bool   `json:"prompt,omitempty"`      // its disk finishes fsyncs in time
	Unwitnessed string `json:"unwitnessed,omitempty"` // why a crash would leave it with no proof of its disk

	Changes reading `json:"changes,omitzero"`

	olddisk.Card
}

// An offer changes whenever a store may have something that the peer who asks has not been sent.
type offer struct {
	Start  uint64 `json:"start"`
	Missed uint64 `json:"missed"`
}

// encodeReport saves a peer's start, and takes its card if it has sent one, before it answers that peer.
func (n *node) encodeReport(to string, card []byte) ([]byte, error) {
	for _, l := range n.links {
		if l.name != to {
			continue
		}
		if err := n.saveStart(l); err != nil {
			return nil, err
		}
		if err := n.hearCard(l, card); err != nil {
			return nil, err
		}
	}
	return json.Marshal(n.report(to))
}

// able says whether the store has the peers that it needs to answer a call.
func (n *node) able() bool {
	heard := 1
	for _, l := range n.links {
		if l.report() != nil {
			heard++
		}
	}
	return heard == len(n.voters) && n.seated.Load() || heard >= voting.Quorum(len(n.voters)) && n.heads.merged.Load()
}

// fit says whether the store could move slots.
func (n *node) fit() bool {
	room, _ := n.disk.Room()
	return n.holdsFiles() && n.able() && room && !n.disk.Stalled()
}

func (n *node) report(to string) report {
	r := report{
		First: n.First, Group: n.Group, Voters: n.voters, Rebuilding: n.rebuilding && !n.caughtUp.Load(),
		Card: *n.card.Load(), Prompt: !n.disk.Stalled(),
	}
	if n.unwitnessed != nil && !voting.OutvotesOldDisk(len(n.voters)) {
		r.Unwitnessed = n.unwitnessed.Error()
	}
	r.Storage = uint64(n.calls.storage())
	r.Emptied = r.Storage == 0 && n.emptied.Load()
	r.Offer.Start, r.Cursors = n.heads.start, map[string]disk.Position{}
	r.Changes.Start = n.heads.start
	r.Changes.Uptime, r.Changes.Remembers = n.disk.Remembers()
	for _, l := range n.links {
		r.Cursors[l.name] = *l.cursor.Load()
		if l.name == to {
			r.Offer.Missed = n.heads.missed[l.index].Load() + l.missed.Load()
			r.Former = n.formerStarts(to)
		}
	}
	r.Log = n.logEnd() // after the offer, so that it covers what that counts as missed
	r.Used, r.Free = n.disk.Usage()
	r.Vacated = !n.heads.table.strays.Load() && n.vacated.Load()
	r.Trouble, r.Remedy = n.trouble()
	r.LostOwn, r.LostTemplates = n.lostFiles(true), n.files.damage.lostTemplates()
	r.Able, r.Leads, r.Current = n.able(), n.fit() && n.mover.getsOn(), n.mover.age.Doubt() == nil
	return r
}

// DiskFull is the [NodeStatus.Detail] of a store that has no room for files.
const DiskFull = "its disk is full"

// trouble says why the store doesn't count as a whole copy of its group's data, if it doesn't.
func (n *node) trouble() (what, remedy string) {
	if n.disk.Stalled() {
		return "its disk doesn't finish fsyncs in time", "Look at its disk. If that has failed, replace the store."
	}
	if room, _ := n.disk.Room(); !room {
		return DiskFull, "Free space, purge tenants, or add a group of stores."
	}
	doubt := n.mover.age.Doubt()
	if errors.Is(doubt, olddisk.ErrOldCopy) {
		return doubt.Error(), "Put back the group's latest directories. If those are gone for good, `paddock accept-loss --stores` goes on without what it lacks."
	}
	if n.mover.ahead.Load() {
		return errAhead.Error(), remedyWhenAhead(n.mover.traded.Load())
	}
	if place := n.heads.table.place.Load(); place.sealedFor() > timing.Hold {
		return fmt.Sprintf("%d slots stay sealed on their way to its group, so their tenants can't open", len(place.Arriving(place.group))),
			"Read the logs of its group's stores, and check that they reach the other groups."
	}
	for _, l := range n.links {
		if l.differs.Load() {
			return "store " + l.name + " was started with another list of the group", "Start all the stores of the group with the same list. In one of six, the same three must come first."
		}
	}
	for _, l := range n.files.links {
		if l.report() == nil && !n.holdersDecide() && !n.hasAllFiles() {
			return "can't list files, for purges and the expiry of history, until it reaches store " + l.name, ""
		}
	}
	for _, l := range n.links {
		if l.report() == nil {
			return "can't reach store " + l.name, ""
		}
	}
	for _, l := range n.links {
		if !l.inStep() {
			return "copying from store " + l.name, ""
		}
	}
	if card := n.card.Load(); !n.caughtUp.Load() || !card.Sure || card.Roster.Behind(n.Peers.Name(), card.Directory) {
		return "catching up", ""
	}
	if doubt != nil {
		return doubt.Error(), ""
	}
	if _, inDoubt := n.files.damage.doubt(); inDoubt {
		return "checking and repairing its files", ""
	}
	if lost := n.lostFiles(false); lost != "" {
		return lost, "Its log names each. Bring back a store's packs, or purge those tenants and restore them from a backup."
	}
	if cramped := n.mover.cramped.Load(); cramped != nil {
		return cramped.Error(), "Free space on that store, lower its group's weight, or add a group of stores."
	}
	return "", ""
}

// logTroubles notes each trouble that won't pass by itself, as it begins and ends.
func (n *node) logTroubles() {
	var logged, loggedRemedy string
	for ctxtime.Sleep(n.ctx, time.Second) {
		what, remedy := n.trouble()
		switch {
		case remedy == loggedRemedy:
			continue
		case remedy != "":
			n.Logger.Warn("its group can't count on this store: "+what, "remedy", remedy)
		default:
			n.Logger.Info("no longer so: " + logged)
		}
		logged, loggedRemedy = what, remedy
	}
}

// lostFiles describes the files with no sound copy, if there are any: Paddock's own, or else the tenants'.
func (n *node) lostFiles(own bool) string {
	files, first := n.files.damage.lost(own)
	if files == 0 {
		return ""
	}
	name, file := disk.SplitFileKey(first)
	return fmt.Sprintf("no store has a sound copy of %d of its files, such as %s of %s", files, file, name)
}

func askReport(ctx context.Context, peers *caller, store string) (*report, error) {
	return tradeCard(ctx, peers, store, nil)
}

// tradeCard returns the report that a store gives once it has taken the card, if there is one.
func tradeCard(ctx context.Context, peers *caller, store string, card *olddisk.Card) (*report, error) {
	body, err := json.Marshal(card)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reply, err := ask(ctx, peers, store, &request{op: opStatus, data: body})
	if err != nil {
		return nil, err
	}
	r := new(report)
	if err := json.Unmarshal(reply, r); err != nil {
		return nil, err
	}
	return r, nil
}

func remedyWhenAhead(tradedWithFirst bool) string {
	const putBack, empty = "Put back the first group's latest directories, or copies of all groups from one moment. ",
		"If this group has no slots, stop its three stores and start them on empty directories."
	if tradedWithFirst {
		return putBack + "Slots have left or joined the first group since its copy, so their tenants lack all later commits, and repeating that change won't help. " +
			"If you have no such directories, restore a backup into a new cluster. " + empty
	}
	return putBack + "If groups have been added, weighed or drained since that copy, do the same again, in the same order. " + empty
}
