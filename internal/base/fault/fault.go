// Package fault lets tests break a running node on purpose. It does something only in programs
// built with the tag "faults"; in every other build its calls compile to nothing.
package fault

import "time"

// A Rule is one safeguard that a test can switch off, to show that the checkers notice.
type Rule string

// The rules, named as in docs/internals/protocol.md.
const (
	StandbyFence Rule = "standby-fence" // a fenced replica takes no record and confirms no read
	StoreFence   Rule = "store-fence"   // storage refuses older lease numbers
	C4           Rule = "c4"            // answers wait for the commit
	C5           Rule = "c5"            // reads wait for a standby's confirmation
	C8           Rule = "c8"            // a standby holds a delegated answer until its condition is met
	R1Round      Rule = "r1-round"      // a round confirms only the reads that arrived before it was asked
	R1Repeat     Rule = "r1-repeat"     // a standby reports a closed replica until the writer says that it knows
	R1Roll       Rule = "r1-roll"       // a round confirms only the replicas on the roll that answers it
	R2Delegated  Rule = "r2-delegated"  // a read sees all that was delegated
	R2Recovered  Rule = "r2-recovered"  // and all that its lease took over
	R3           Rule = "r3"            // a standby vouches to a proxy only for a replica that is open
	R4           Rule = "r4"            // a writer leaves the confirmation to a proxy only if that has asked about a replica in its head
	R4Closing    Rule = "r4-closing"    // and only until it sends a cold head or a tombstone
	T2Intact     Rule = "t2-intact"     // only intact members can end a takeover's fencing early
	T2Lost       Rule = "t2-lost"       // a lease that has lost two members waits
	T2Note       Rule = "t2-note"       // a log counts as lost until its note in storage has been read
	T2Idle       Rule = "t2-idle"       // the note of an idle worker moves too
	P2Offset     Rule = "p2-offset"     // a log is proved only if it reaches its witness's offset
	P2Start      Rule = "p2-start"      // a witness proves only the replicas of its own start
	P3           Rule = "p3"            // a replica that is only whole doesn't end a takeover's fencing alone
	P4           Rule = "p4"            // a store is proved only if its disk reaches its witness or its ticket
	P5           Rule = "p5"            // and only if a peer knows no later incarnation of it
	P7           Rule = "p7"            // a ticket is redeemed only once
	W1           Rule = "w1"            // a head is marked full only once all three members have every commit
	W2           Rule = "w2"            // commits wait for all three until a head without the mark is settled
	W2Delegated  Rule = "w2-delegated"  // and none is delegated meanwhile
	W3           Rule = "w3"            // two restarted members end a takeover's fencing only if the head is full
	W4           Rule = "w4"            // under a full head, a read needs the word of both standbys
	Term         Rule = "term"          // a worker whose term has ended answers and confirms nothing
	MissingHead  Rule = "missing-head"  // a missing head frees no replica
	T7           Rule = "t7"            // a cold open in one write is conditional on the head that was read
	T8           Rule = "t8"            // a head says how far the log went that its lease took over
	S2           Rule = "s2"            // a store merges from both peers after every start
	S4           Rule = "s4"            // a store that starts waits to hear from both peers; off with S2 too
	V1           Rule = "v1"            // a call needs four of six voters, and not three
	V3           Rule = "v3"            // a voter that has caught up ends the calls that may count its earlier answers
	V6           Rule = "v6"            // only a directory that has caught up before votes at once
	Marks        Rule = "marks"         // workers refuse storage that they have seen in a later state
	Receipts     Rule = "receipts"      // a repeated key is answered, not run
	E4           Rule = "e4"            // after an attempt that may commit, no refusal says "not applied"
	Conflicts    Rule = "conflicts"     // a transaction that catches up must get the answers that it got before
	Timeouts     Rule = "timeouts"      // not a safeguard: with it off, a writer never doubts itself
)

// The rules of read leases, named as in docs/internals/protocol.md.
const (
	H1          Rule = "h1"           // a read lease runs out
	H1Inherited Rule = "h1-inherited" // and is for one transaction
	H2Own       Rule = "h2-own"       // the holder's own clock must be within it
	H2Caller    Rule = "h2-caller"    // and so must the caller's
	H3          Rule = "h3"           // it ends when the holder's replica closes, and before a cold head or a tombstone
	H4          Rule = "h4"           // the writer lets a borrower's run out before it overtakes that
	H5          Rule = "h5"           // and so does a takeover
)

// The rules of a tenant's life, named as in docs/internals/architecture.md.
const (
	J1Hold       Rule = "j1-hold"       // a drain holds the tenant's writes
	J1Append     Rule = "j1-append"     // and the records that take no write turn
	J2           Rule = "j2"            // one job at a time stores or publishes
	J3Count      Rule = "j3-count"      // a tenant isn't idle while a request is counted
	J3Admission  Rule = "j3-admission"  // no operation begins once it has been found idle
	J4Answers    Rule = "j4-answers"    // a drain waits for the answers of transactions
	J4Delegation Rule = "j4-delegation" // and leaves no answer's wait to others
	J5           Rule = "j5"            // a drain that fails resumes the writes
	J6           Rule = "j6"            // the data is freed only when nothing needs it
)

// The rules of loans, named as in docs/internals/protocol.md.
const (
	N2        Rule = "n2"         // a borrower runs only on the pages of the loan's position
	N3Loan    Rule = "n3-loan"    // only the return of the loan that stands ends it
	N3Answers Rule = "n3-answers" // the writer must get the answers that the borrower gave
	N4        Rule = "n4"         // the writer calls no transaction lost while its loan stands
	H3Return  Rule = "h3-return"  // a borrower answers nothing once it has returned the loan
)

// A Step is a point in a loan's life, just before or after one of its messages.
type Step string

// The steps. All but two are the borrower's.
const (
	Offering   Step = "offering"    // it forwards a request with an offer
	Lending    Step = "lending"     // the writer has granted the loan, and is about to answer
	Accepted   Step = "accepted"    // the loan has arrived, and the caller has yet to get its first answer
	Opened     Step = "opened"      // it has run what the writer ran
	Ran        Step = "ran"         // it has run a request, which isn't yet in the transcript
	Answering  Step = "answering"   // it is about to answer that
	Returning  Step = "returning"   // it forwards a request with the return
	TakingBack Step = "taking-back" // the writer has a return, and has yet to run it
	Returned   Step = "returned"    // the writer has answered the request that had the return
	Recalled   Step = "recalled"    // a recall has arrived
	Replied    Step = "replied"     // it has answered that
)

// Steps lists them.
var Steps = []Step{Offering, Lending, Accepted, Opened, Ran, Answering, Returning, TakingBack, Returned, Recalled, Replied}

// A Trap stops the process once, when it comes to a step, or a moment later.
type Trap struct {
	Step  Step          `json:"step"`
	After time.Duration `json:"after"`
	Until time.Time     `json:"until"`
}

// A DiskOp is a step at which a disk can fail or stall.
type DiskOp string

// The disk steps.
const (
	Read  DiskOp = "read"
	Write DiskOp = "write"
	Sync  DiskOp = "sync"

	WritePages DiskOp = "write-pages" // a Write to a worker's disk cache or spill file
)

// A Plan is the set of faults in force. A node reads it, as JSON, from the file that
// PADDOCK_FAULT_FILE names: at its start, and then every 20 ms.
type Plan struct {
	Off        []Rule        `json:"off"`
	SyncDelay  time.Duration `json:"sync_delay"`
	ReadDelay  time.Duration `json:"read_delay"`  // of a worker's log and cached files, and of a store's files
	WriteDelay time.Duration `json:"write_delay"` // of WritePages. That of a log is part of its SyncDelay
	ReplyDelay time.Duration `json:"reply_delay"` // of storage, once it has taken a tenant's head
	SyncFails  bool          `json:"sync_fails"`
	DiskFull   bool          `json:"disk_full"`
	FreeDisk   int64         `json:"free_disk"` // the bytes that a worker finds free, unless it is 0
	ClockSkew  time.Duration `json:"clock_skew"`
	Near       float64       `json:"near"` // the share of a proxy's requests that act as if a standby were in its zone

	Trap         Trap `json:"trap"`
	FreezesClock bool `json:"freezes_clock"` // the monotonic clocks of read leases and terms stand still while the process is paused
}
