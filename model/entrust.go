package main

// A proxy holds a commit's answer until it has heard of the second fsync (R5). One record, its writer and two standbys.
//
// Any member may lose its power at any time, and one may come back with an old disk. A takeover may begin at any time. If it
// doesn't find the record, its lease gives that txid to another. The proxy may ask either standby, or turn to whoever writes.
//
// It takes from delegate.go that a writer which takes over from itself (T6) keeps what it has delegated.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type entrustModel struct {
	firstVerdict      bool // R5 off: the proxy goes by the verdict that it got beside the request (R3)
	beforeWriterSync  bool // R5 off: the writer answers before its own fsync
	beforeStandbySync bool // R5 off: the standby vouches once it has taken the record
	byTXID            bool // R5, naive: the standby vouches for any record with that txid
	anyTenure         bool // R5, naive: as a last resort, a confirmed answer from any writer will do
	onlyConfirmed     bool // R5, naive: that answer needs C5, but may be from before the record
}

// As sets of members, of which the writer is the first.
const (
	theWriter   = 0b001
	theStandbys = 0b110
)

type entrustState struct {
	took, synced, acked uint8 // the members that have the record, have it on disk, and have ever said so
	closed, restarted   uint8
	aged                bool

	heard, intact    uint8 // by the takeover
	found, succeeded bool
	forked           bool // the standbys have the successor's own record on disk

	vouched, answered, shown bool // the first is R3's verdict
}

func (m *entrustModel) initial() []entrustState { return []entrustState{{took: theWriter}} }

func (m *entrustModel) next(s *entrustState, emit func(step, *entrustState)) {
	t := *s
	do := func(text string, member uint8) {
		emit(step{text: text, a: member}, &t)
		t = *s
	}
	for w := range uint8(3) {
		s.memberSteps(&t, w, do)
	}
	if s.intact&theWriter != 0 || s.intact == theStandbys || s.heard == theWriter|theStandbys {
		t.succeeded = true
		do("the successor gets past T2, and serves", 0)
	}
	if s.succeeded && !s.found {
		t.forked = true
		do("the successor commits another record with the same txid", 0)
	}
	m.proxySteps(s, &t, do)
}

func (s *entrustState) memberSteps(t *entrustState, w uint8, do func(string, uint8)) {
	member := uint8(1) << w
	if !has(s.closed, w) {
		t.took |= member
		do("member %d takes the record", w)
	}
	if has(s.took&^s.restarted, w) {
		t.synced, t.acked = s.synced|member, s.acked|member
		do("member %d fsyncs", w)
	}
	restart := func(synced uint8) {
		t.synced, t.took = synced, s.took&^member|synced
		t.closed, t.restarted = s.closed|member, s.restarted|member
	}
	restart(s.synced)
	do("member %d loses its power", w)
	if !s.aged {
		restart(s.synced &^ member)
		t.aged = true
		do("member %d restarts with an old disk", w)
	}
	if !s.succeeded && !has(s.heard, w) {
		t.closed, t.heard, t.intact = s.closed|member, s.heard|member, s.intact|member&^s.restarted
		t.found = s.found || has(s.took, w)
		do("a takeover fences member %d", w)
	}
}

func (m *entrustModel) proxySteps(s, t *entrustState, do func(string, uint8)) {
	writes, confirms := s.closed&theWriter == 0, theStandbys&^s.closed != 0
	if confirms {
		t.vouched = true
		do("a standby says that its replica is open", 0)
	}
	if !s.answered {
		if writes && (s.synced&theWriter != 0 || m.beforeWriterSync) {
			t.answered = true
			do("the writer answers, with a condition", 0)
		}
		return
	}
	showIf := func(may bool, why string) {
		if may {
			t.shown = true
			do(why+", and the proxy shows the answer", 0)
		}
	}
	stored := s.synced
	if m.beforeStandbySync {
		stored = s.took
	}
	showIf(stored&theStandbys&^s.restarted != 0 || m.byTXID && s.forked, "a standby meets the condition")
	showIf(writes && confirms && (count(s.acked) >= 2 || m.onlyConfirmed), "the writer gives a later answer")
	showIf(m.anyTenure && s.succeeded, "the successor gives a later answer")
	showIf(m.firstVerdict && s.vouched, "the first verdict has come")
}

func (m *entrustModel) broken(s *entrustState) string {
	if s.shown && s.succeeded && !s.found {
		return "an acknowledged commit is lost"
	}
	return ""
}

func entrustCases() []testCase {
	entrust := func(name string, m entrustModel) testCase { return caseOf("entrust/"+name, 18, &m) }
	return []testCase{
		entrust("ok", entrustModel{}),
		entrust("off/R5-first-verdict", entrustModel{firstVerdict: true}),
		entrust("off/R5-writer-fsync", entrustModel{beforeWriterSync: true}),
		entrust("off/R5-standby-fsync", entrustModel{beforeStandbySync: true}),
		entrust("naive/R5-by-txid", entrustModel{byTXID: true}),
		entrust("naive/R5-any-tenure", entrustModel{anyTenure: true}),
		entrust("naive/R5-only-confirmed", entrustModel{onlyConfirmed: true}),
	}
}
