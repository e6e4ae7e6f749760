package history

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
