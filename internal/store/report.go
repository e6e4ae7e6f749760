package store

import (
	"context"
	"encoding/json"
	"fmt"

	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

// A report is a store's account of itself.
type report struct {
	First      []string `json:"first"`
	Group      []string `json:"group"`
	Able       bool     `json:"able"`  // it has the peers that it needs to answer a call
	Leads      bool     `json:"leads"` // it is fit to move slots
	Rebuilding bool     `json:"rebuilding,omitempty"`
	Trouble    string   `json:"trouble,omitempty"` // why it would be unwise to lose another store now
	Remedy     string   `json:"remedy,omitempty"`  // if waiting is none
	Offer      offer    `json:"offer"`             // only for a peer

	Storage storage.ID `json:"storage,omitempty"`
	Emptied bool       `json:"emptied,omitempty"` // its whole group has lost its slots

	Directory uint64        `json:"directory,omitempty"`
	Roster    quorum.Roster `json:"roster,omitempty"`
	Awaited   []string      `json:"awaited,omitempty"` // the stores for whose directories it waits (S4)
}

// An offer changes whenever a store may have something that the peer who asks has not been sent.
type offer struct {
	Start  uint64 `json:"start"`
	Missed uint64 `json:"missed"`
}

func (n *node) report(to string) report {
	r := report{
		First: n.First, Group: n.Group, Rebuilding: n.rebuilding && !n.caughtUp.Load(),
		Storage: n.calls.storage(), Emptied: n.emptied.Load(),
		Directory: n.directory, Roster: *n.roster.Load(), Awaited: *n.lost.Load(),
	}
	answering := 0
	for _, l := range n.links {
		if l.name == to {
			r.Offer = offer{n.heads.start, n.heads.missed[l.index].Load() + l.missed.Load()}
		}
		if l.report() != nil {
			answering++
		}
	}
	r.Trouble, r.Remedy = n.trouble()
	room, _ := n.disk.Room()
	r.Able = answering == 2 && n.seated.Load() || answering == 1 && n.heads.merged.Load()
	r.Leads = r.Able && room && !n.disk.Stalled()
	return r
}

// trouble says why the store doesn't count as a whole copy of its group's data, if it doesn't.
func (n *node) trouble() (what, remedy string) {
	if n.disk.Stalled() {
		return "its disk doesn't finish fsyncs in time", "Look at its disk. If that has failed, replace the store."
	}
	if room, _ := n.disk.Room(); !room {
		return "its disk is full", "Free space, purge tenants, or add a group of stores."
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
	if !n.caughtUp.Load() || n.roster.Load().Behind(n.Peers.Name(), n.directory) {
		return "catching up", ""
	}
	if _, inDoubt := n.files.damage.doubt(); inDoubt {
		return "checking and repairing its files", ""
	}
	if files, first := n.files.damage.lost(); files > 0 {
		name, file := disk.SplitFileKey(first)
		return fmt.Sprintf("no store has a sound copy of %d of its files, such as %s of %s", files, file, name),
			"Its log names each. Bring back a store's packs, or purge those tenants and restore them from a backup."
	}
	return "", ""
}

func askReport(ctx context.Context, peers *caller, store string) (*report, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reply, err := ask(ctx, peers, store, &request{op: opStatus})
	if err != nil {
		return nil, err
	}
	r := new(report)
	if err := json.Unmarshal(reply, r); err != nil {
		return nil, err
	}
	return r, nil
}
