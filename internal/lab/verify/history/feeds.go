package history

import (
	"maps"
	"slices"
)

// A Feed is what a follower of one lasting tenant's rows got, from when its book was empty until after that was read.
type Feed struct {
	Tenant  string      `json:"tenant"`
	Commits []FedCommit `json:"commits"`         // those that changed the book
	Error   string      `json:"error,omitempty"` // why it couldn't go on
}

// A FedCommit is one commit, as a feed gave it.
type FedCommit struct {
	TXID   uint64 `json:"txid"`
	Marks  []Mark `json:"marks"` // that it inserted
	Before Sight  `json:"before"`
	After  Sight  `json:"after"`
}

// Notices are what the consumers of the feed of all tenants got, about the run's own.
type Notices struct {
	Got   []Notice `json:"got"`
	Final []Notice `json:"final"` // each tenant that existed at the end, as it was then shown
	Error string   `json:"error,omitempty"`
}

// A Notice is a state of one tenant.
type Notice struct {
	Tenant  string `json:"tenant"`
	ID      string `json:"id"`
	TXID    uint64 `json:"txid"`
	Deleted bool   `json:"deleted,omitempty"`
	Part    int    `json:"part,omitempty"` // of the consumer that got it
}

// Missed returns the final states that no notice told of, and the deletion of each name that was told of and is gone.
func (n *Notices) Missed() (missed []Notice) {
	told, gone := map[Notice]bool{}, map[string]bool{}
	for _, got := range n.Got {
		if got.Part, gone[got.Tenant] = 0, true; got.Deleted {
			got.ID = ""
		}
		told[got] = true
	}
	want := slices.Clone(n.Final)
	for _, final := range n.Final {
		delete(gone, final.Tenant)
	}
	for _, name := range slices.Sorted(maps.Keys(gone)) {
		want = append(want, Notice{Tenant: name, Deleted: true})
	}
	return slices.DeleteFunc(want, func(state Notice) bool { return told[state] })
}
