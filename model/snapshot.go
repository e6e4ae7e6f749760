package main

// A transaction's snapshot (C4, C5): one interactive transaction at a writer that may have been
// superseded. It takes from worker.go that a takeover keeps all that the standby took, and that a fenced
// standby takes and confirms nothing.
//
// The client sends BEGIN and then reads twice. Other requests commit meanwhile, here or under the next
// lease, and every message may be delayed for ever.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type snapshotModel struct {
	immediate bool // BEGIN takes the snapshot, as BEGIN IMMEDIATE does. Otherwise the first read does.

	provedOnce      bool // C5, naive: only the requests up to the one that takes the snapshot need proof
	nextRecordProof bool // C5, naive: any record above the last that the request saw on arrival is proof
	laterNeverWait  bool // C4 off: answers after BEGIN don't wait for the snapshot to commit
}

const (
	maxSnapshotRecords = 3
	lastRequest        = 2
)

// Where the client's current request is.
const (
	unsent = iota
	arrived
	ran
)

type snapshotState struct {
	appended, noted uint8 // the writer's log, and how much of it other threads see: one record may be between
	held, committed uint8 // what the standby has taken, and what the writer knows of that
	fenced          bool
	overtaken       bool // a later lease has acknowledged a write

	request, stage uint8
	lastOnArrival  uint8
	asked, heard   bool // a confirmation for this request
	missed         bool // the writer was overtaken before the request arrived
	snapshot       uint8

	stale, unstable bool
}

func (m *snapshotModel) initial() []snapshotState { return []snapshotState{{}} }

// taker is the request that takes the snapshot.
func (m *snapshotModel) taker() uint8 {
	if m.immediate {
		return 0
	}
	return 1
}

func (m *snapshotModel) next(s *snapshotState, emit func(step, *snapshotState)) {
	t := *s
	do := func(text string, n uint8) {
		emit(step{text: text, a: n}, &t)
		t = *s
	}
	if s.appended == s.noted && s.appended < maxSnapshotRecords {
		t.appended++
		do("the writer appends txid %d", t.appended)
	}
	t.noted = s.appended
	do("the writer notes txid %d as its last", t.noted)
	if !s.fenced && s.held < s.appended {
		t.held++
		do("the standby takes txid %d", t.held)
	}
	t.committed = s.held
	do("the writer learns that txid %d is committed", t.committed)
	t.fenced = true
	do("the standby is fenced", 0)
	t.overtaken = s.fenced
	do("the next lease acknowledges a write", 0)
	t.heard = s.heard || s.asked && !s.fenced
	do("the standby confirms the lease", 0)

	switch {
	case s.request > lastRequest:
	case s.stage == unsent:
		t.stage, t.lastOnArrival = arrived, s.noted
		t.missed = s.overtaken
		do("request %d arrives", s.request)
	case s.stage == arrived:
		t.stage, t.asked = ran, true
		if s.request == m.taker() {
			t.snapshot = s.noted
		}
		do("request %d runs", s.request)
	case m.mayAnswer(s):
		t.stale, t.unstable = s.missed, s.request > 0 && s.snapshot > s.held // BEGIN doesn't show the snapshot
		t.request, t.stage, t.lastOnArrival, t.asked, t.heard = s.request+1, unsent, 0, false, false
		do("request %d is answered", s.request)
	}
}

func (m *snapshotModel) mayAnswer(s *snapshotState) bool {
	proved := s.heard || s.committed > s.lastOnArrival+1 || m.nextRecordProof && s.committed > s.lastOnArrival
	if s.request == 0 { // BEGIN shows nothing
		return proved && s.committed >= s.lastOnArrival
	}
	return (proved || m.provedOnce && s.request > m.taker()) && (s.committed >= s.snapshot || m.laterNeverWait)
}

func (m *snapshotModel) broken(s *snapshotState) string {
	switch {
	case s.stale:
		return "a superseded writer answers a later request"
	case s.unstable:
		return "a read shows a commit that a takeover may drop"
	}
	return ""
}
