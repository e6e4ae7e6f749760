package peer

// A Kind names the service that a message or call is for, and picks its lane. Kinds travel on the
// wire, so new ones go at the end.
type Kind byte

// The kinds.
const (
	Heartbeat Kind = iota
	Replication
	ReplicationBulk
	Forward
	ForwardBulk
	Store
	StoreBulk
	StorePeer
	StorePeerBulk
	Admin
	Balance
	Load
	Coordinate
	Handover
	Migrate
	Witness
	Time
	Mark
	padding // has no receiver
	Introduce
	Progress
	Nonce
	Query
	AwaitRecord
	Notices
	Outbox
	Endings
	Recall
	Chore
	Keys

	kindCount
)

// A lane is a connection of its own to a peer, so that nothing in it waits behind another lane.
type lane byte

const (
	heartbeatLane lane = iota
	mainLane
	bulkLane

	laneCount
)

func (k Kind) lane() lane {
	switch k {
	case Heartbeat:
		return heartbeatLane
	case ReplicationBulk, ForwardBulk, StoreBulk, StorePeerBulk, Query, Notices, Outbox:
		return bulkLane
	default:
		return mainLane
	}
}

// window is how many bytes of one reply may be on their way, or waiting to be read.
func (l lane) window() int {
	if l == bulkLane {
		return 4 << 20
	}
	return 4 * chunkSize
}
