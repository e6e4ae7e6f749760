// Package timing derives the times of a failover from the promise that a request waits at most ten seconds.
// None of them keeps data safe: a wrong one costs only time. But all workers of a cluster must agree on those of a read lease.
package timing

import "time"

const (
	// Promise is the longest that a failover or a move may delay a request.
	Promise = 10 * time.Second
	// Hold is how long a request waits for a writer. The rest is for its last attempt's way back.
	Hold = Promise * 9 / 10
	// DeadLink is how long SQL that can be sent again, or its answer, may go unacknowledged. The link may drop
	// it while health checks pass. The rest of the promise is for the resend.
	DeadLink = Promise / 2

	// Silence is how long a worker goes unheard before it is taken for down.
	Silence = Promise / 10
	// Heartbeat is short enough that one or two late ones accuse nobody.
	Heartbeat = Silence / 4
	// StormSilence stands in for Silence while many workers are late at once.
	StormSilence = Promise / 2
	// Probe is how long a healthy node may take to answer one.
	Probe = Silence / 8
	// GiveUp is how long a probe goes unanswered before calls to the node fail. By then its tenants have new writers.
	GiveUp = Silence * 5 / 4

	// Recovery is how long after a failure its backlog of requests goes ahead of all that can wait.
	Recovery = Promise

	// SecondTurn is the second standby's wait for the first to take over.
	SecondTurn = Silence / 2
	// ReluctantTurn is added for a worker that is draining or slow.
	ReluctantTurn = Silence
	// OutsiderTurn is any other worker's wait for both standbys.
	OutsiderTurn = 3 * Silence
	// RivalTurn is how long someone else's claim is given to publish.
	RivalTurn = Silence * 3 / 4
	// StorageCall bounds one call about a head, so that a worker cut off from storage lets another try.
	StorageCall = 3 * Silence

	// Attach is how long a new lease waits for its first standby, before it asks others.
	Attach = Silence
	// Fence is how long a takeover waits for the old members' answers, and for each fetch.
	Fence = 2 * Silence
	// Install is how long it waits for the new members to attach, and for the head to settle.
	Install = Promise / 2

	// DiskStall is how long a disk finishes no fsync before it counts as broken.
	DiskStall = 2 * Silence
	// WitnessRound is how long a call to storage may take before other workers are asked to try it, and
	// how often they are. Three rounds isolate a worker.
	WitnessRound = Silence / 2
	// Locate is how long a waiting request gives another worker to say who writes.
	Locate = Silence / 2
	// Deposed is how often SQL that waits for a live worker asks whether that is still the writer.
	Deposed = 2 * Silence
)

// The times of a read lease (H1, H4). To lengthen one takes a new level.
const (
	// ReadLease is how long one lasts, from when it was asked for.
	ReadLease = 300 * time.Millisecond
	// ReadLeaseWait is how long it binds its grantor, whose clock may run a sixteenth faster than the holder's.
	ReadLeaseWait = 320 * time.Millisecond
	// ReadLeaseRenewal is the age at which its holder asks again.
	ReadLeaseRenewal = ReadLease / 3

	_ = uint64(ReadLeaseWait - ReadLease*17/16)
)

// Reruns counts a request's failed attempts whose SQL had run for long. That time was no wait, so the request
// gets it back, but only twice: SQL that brings its writers down must not go through them all.
type Reruns int

// Refund returns what an attempt that failed after running so long adds to its request's time.
func (r *Reruns) Refund(ran time.Duration) time.Duration {
	if ran == 0 || *r == 2 {
		return 0
	}
	*r++
	return ran
}

// These don't compile unless a request outlasts a failover in a storm, and one by an outsider, each
// with a rival's claim in the way, and with one call to storage that hangs where there is no storm.
const (
	_ = uint64(Hold - (StormSilence + SecondTurn + ReluctantTurn + RivalTurn))
	_ = uint64(Hold - (Silence + OutsiderTurn + ReluctantTurn + RivalTurn + StorageCall))
)

// Nor unless it outlasts a failover from a stalled disk, and one from an isolated worker, each with one
// takeover that is given up.
const (
	_ = uint64(Hold - (DiskStall + Silence + SecondTurn + Fence + RivalTurn + Attach))
	_ = uint64(Hold - (4*WitnessRound + Silence + SecondTurn + Fence + RivalTurn + Attach))
)
