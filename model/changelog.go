package main

// Catching up from a peer's log of changes (K1 to K4). One store follows one peer, which takes two items: heads or files.
//
// The peer crashes, trims its log, and changes between its directory and a copy of that, any number of times. Here it never
// empties its log for want of a proof, so nothing below relies on one. The follower's cursor and its data are on one disk, so
// any copy of that is an earlier state of this model, and only its crashes are spelt out.
//
// The invariants:
//   - A pass during which the peer hasn't restarted brings all that the peer had at its beginning. So it can stand for
//     the merge of S2 and V2, which store.go and voters.go check.
//   - A crash of the peer never costs a full pass.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type changeLogModel struct {
	unlogged      bool // K1 off: a release that keeps no log may run on the directory
	numberOnly    bool // K2, naive: a position doesn't name the start that wrote it
	unsynced      bool // K2 off: the peer gives its log before that is on disk
	cursorFirst   bool // K3, naive: the cursor is saved with each page, before its files have come
	positionAfter bool // K3, naive: a full pass takes the peer's position at its end
	acrossStarts  bool // K3 off: the cursor is saved though the peer has restarted during the pass
}

const (
	logItems  = 2
	logStarts = 3
)

type logPosition struct{ start, number uint8 }

// A loggedDisk's first entry is about no item.
type loggedDisk struct {
	has         uint8
	starts      [logItems + 1]uint8
	items       [logItems + 1]uint8
	first, last uint8
}

func (d loggedDisk) position() logPosition { return logPosition{d.starts[d.last], d.last} }

// A pass's next step.
const (
	passIdle = iota
	passScans
	passReads
	passFetches
)

type logPass struct {
	step      uint8
	at, until logPosition
	left      uint8 // the items that it has yet to scan, or to fetch
	wanted    uint8
	restarted bool
}

type changeLogState struct {
	peer, synced, other loggedDisk
	start               uint8
	wentBack            bool

	has    uint8
	cursor logPosition
	pass   logPass
	lacks  bool
}

func (*changeLogModel) initial() []changeLogState {
	d := loggedDisk{starts: [logItems + 1]uint8{1}}
	return []changeLogState{{peer: d, synced: d, other: d, start: 1}}
}

func (m *changeLogModel) knows(d loggedDisk, p logPosition) bool {
	return p.start != 0 && d.first <= p.number && p.number <= d.last && (m.numberOnly || d.starts[p.number] == p.start)
}

func (m *changeLogModel) next(s *changeLogState, emit func(step, *changeLogState)) {
	t := *s
	do := func(text string, item uint8) {
		emit(step{text: text, a: item}, &t)
		t = *s
	}
	m.peerSteps(s, &t, do)
	m.followerSteps(s, &t, do)
}

func (m *changeLogModel) peerSteps(s, t *changeLogState, do func(string, uint8)) {
	for item := range uint8(logItems) {
		if has(s.peer.has, item) {
			continue
		}
		d := &t.peer
		d.has, d.last = d.has|1<<item, d.last+1
		d.starts[d.last], d.items[d.last] = s.start, 1<<item
		do("the peer takes item %d", item)
		if m.unlogged {
			t.peer.has |= 1 << item
			do("the peer takes item %d, and doesn't log it", item)
		}
	}
	t.synced = s.peer
	do("the peer fsyncs", 0)
	t.other = s.synced
	do("the operator copies the peer's directory", 0)
	if s.peer.first < s.peer.last {
		t.peer.first, t.wentBack = s.peer.first+1, true
		do("the peer trims its log", 0)
	}
	if s.start < logStarts {
		t.start, t.peer, t.pass.restarted = s.start+1, s.synced, s.pass.step != passIdle
		do("the peer crashes", 0)
		t.start, t.peer, t.synced, t.other = s.start+1, s.other, s.other, s.synced
		t.wentBack, t.pass.restarted = true, s.pass.step != passIdle
		do("the peer restarts on its other directory", 0)
	}
}

func (m *changeLogModel) followerSteps(s, t *changeLogState, do func(string, uint8)) {
	t.pass = logPass{}
	do("the follower crashes", 0)
	p := &t.pass
	switch s.pass.step {
	case passIdle:
		*p = logPass{step: passReads, at: s.cursor, until: s.peer.position(), wanted: s.peer.has}
		if !m.knows(s.peer, s.cursor) {
			p.step, p.at, p.left = passScans, p.until, 1<<logItems-1
		}
		do("the follower begins a pass", 0)
	case passScans, passFetches:
		item := p.left & -p.left
		if t.has, p.left = s.has|s.peer.has&item, p.left&^item; p.left == 0 {
			if p.step == passScans && m.positionAfter {
				p.at, p.until = s.peer.position(), s.peer.position()
			}
			p.step = passReads
		}
		do("the follower takes the items %02b, if the peer has them", item)
	case passReads:
		m.readLog(s, t, do)
	}
}

func (m *changeLogModel) readLog(s, t *changeLogState, do func(string, uint8)) {
	p := &t.pass
	if !m.unsynced {
		t.synced = s.peer
	}
	switch n := p.at.number + 1; {
	case !m.knows(s.peer, p.at):
		*p = logPass{}
		do("the peer's log lacks the follower's position", 0)
	case n <= min(p.until.number, s.peer.last):
		if p.step, p.at, p.left = passFetches, (logPosition{s.peer.starts[n], n}), s.peer.items[n]; m.cursorFirst {
			t.cursor = p.at
		}
		do("the follower reads entry %d", n)
	default:
		if !p.restarted || m.acrossStarts {
			t.cursor = p.until
		}
		t.lacks = !p.restarted && p.wanted&^s.has != 0
		*p = logPass{}
		do("the pass ends", 0)
	}
}

func (m *changeLogModel) broken(s *changeLogState) string {
	switch {
	case s.lacks:
		return "a store has caught up, and lacks something that its peer had"
	case !s.wentBack && s.cursor.start != 0 && !m.knows(s.peer, s.cursor):
		return "a crash costs a full pass"
	}
	return ""
}

func changeLogCases() []testCase {
	c := func(name string, m changeLogModel) testCase { return caseOf("changelog/"+name, 22, &m) }
	return []testCase{
		c("ok", changeLogModel{}),
		c("off/K1-unlogged", changeLogModel{unlogged: true}),
		c("naive/K2-number-only", changeLogModel{numberOnly: true}),
		c("off/K2-unsynced", changeLogModel{unsynced: true}),
		c("naive/K3-cursor-first", changeLogModel{cursorFirst: true}),
		c("naive/K3-position-after", changeLogModel{positionAfter: true}),
		c("off/K3-across-starts", changeLogModel{acrossStarts: true}),
	}
}
