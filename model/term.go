package main

import "math/bits"

// Terms (A1-A4): a worker that still runs on a lost directory, three coordinators, and an operator who accepts the loss.
//
// Time passes in ticks, at one rate for all, and any other step may be delayed for ever. A coordinator may restart or be
// wiped, which makes it forget everything. It may also be replaced, and live on where only the worker reaches it.
// The worker hears of each nonce at once, since to know fewer would only make it stop sooner.
// It must answer nothing once the loss is accepted. From then on all is as in worker.go.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type termModel struct {
	fromAnswer     bool // A1, naive: a term counts from the answer to its renewal
	anyNonce       bool // A2, naive: a coordinator renews unless it remembers a bar
	nonceAfter     bool // A2, naive: a nonce counts though the worker heard it only after it read storage
	oneCoordinator bool // A2 off: one is enough
	endlessPermit  bool // A2, naive: coordinators renew for as long as storage is away
	storageOnly    bool // A3 off: the coordinators aren't told
	noncesFirst    bool // A3, naive: the coordinators may be told before storage
	byName         bool // A3, naive: a coordinator's replacement speaks for it
	noWait         bool // A4 off
	noRebuild      bool // A4, stricter: the command refuses for as long as it can't tell the coordinators
}

const termTicks, permitTicks = 2, 5

const (
	notRenewing = iota
	asksStorage
	writesPermit
	asksCoordinators
)

type renewal struct {
	kind, age uint8
	nonces    uint8 // those heard before it began, or else the coordinators that have answered
	granted   bool  // by storage
}

// The sets are of coordinators.
type termState struct {
	term, permit uint8 // the ticks that the worker has left of each
	pinned       uint8 // whose present nonce it has heard before a read of storage
	renewal      renewal

	barred   bool
	date     uint8 // the ticks until the permit in storage has expired
	replaced uint8
	knowBar  uint8 // for anyNonce

	told, waited uint8 // by the operator's command
	accepted     bool
}

func (m *termModel) initial() []termState { return []termState{{}} }

func (s *termState) drawNonce(c uint8) {
	s.pinned &^= 1 << c
	if s.renewal.kind != asksCoordinators {
		s.renewal.nonces &^= 1 << c
	}
}

func (m *termModel) next(s *termState, emit func(step, *termState)) {
	t := *s
	do := func(text string, c uint8) {
		emit(step{text: text, a: c}, &t)
		t = *s
	}
	for _, left := range []*uint8{&t.term, &t.permit, &t.date} {
		*left -= min(*left, 1)
	}
	if s.renewal.kind != notRenewing && !m.fromAnswer {
		t.renewal.age = min(s.renewal.age+1, permitTicks)
	}
	if s.barred {
		t.waited = min(s.waited+1, termTicks)
	}
	do("a tick passes", 0)

	m.renewalSteps(s, &t, do)
	m.operatorSteps(s, &t, do)
	for c := range uint8(3) {
		t.drawNonce(c)
		t.knowBar &^= 1 << c
		do("coordinator %d restarts, or is wiped", c)
		t.replaced |= 1 << c
		do("coordinator %d is replaced, and lives on", c)
	}
}

func (m *termModel) renewalSteps(s, t *termState, do func(string, uint8)) {
	r := s.renewal
	left := func(ticks uint8) uint8 { return ticks - min(ticks, r.age) }
	switch {
	case r.kind == notRenewing:
		t.renewal = renewal{kind: asksStorage, nonces: 0b111}
		do("the worker begins to read its enrolment", 0)
		t.renewal = renewal{kind: writesPermit, nonces: 0b111}
		do("the worker begins to write its permit", 0)
		t.renewal = renewal{kind: asksCoordinators}
		do("the worker begins to ask the coordinators", 0)
		return
	case r.kind == asksCoordinators:
		m.coordinatorSteps(s, t, left(termTicks), do)
	case r.granted:
		t.renewal, t.term, t.pinned = renewal{}, max(s.term, left(termTicks)), r.nonces
		if m.nonceAfter {
			t.pinned = 0b111
		}
		if r.kind == writesPermit {
			t.permit = left(permitTicks)
		}
		do("the worker gets storage's answer", 0)
	case !s.barred:
		if t.renewal.granted = true; r.kind == writesPermit {
			t.date = left(permitTicks)
		}
		do("storage shows no bar", 0)
	}
	t.renewal = renewal{}
	do("the renewal fails", 0)
}

func (m *termModel) coordinatorSteps(s, t *termState, term uint8, do func(string, uint8)) {
	for c := range uint8(3) {
		if has(s.pinned, c) || m.anyNonce && !has(s.knowBar, c) {
			t.renewal.nonces |= 1 << c
			do("coordinator %d answers with a nonce that counts", c)
		}
	}
	if n := bits.OnesCount8(s.renewal.nonces); n >= 2 || n == 1 && m.oneCoordinator {
		if !m.endlessPermit {
			term = min(term, s.permit)
		}
		t.renewal, t.term = renewal{}, max(s.term, term)
		do("the coordinators renew the term", 0)
	}
}

func (m *termModel) operatorSteps(s, t *termState, do func(string, uint8)) {
	if !s.barred {
		t.barred = true
		do("the command bars the worker in storage", 0)
	}
	for c := range uint8(3) {
		switch {
		case !s.barred && !m.noncesFirst || has(s.told, c):
		case !has(s.replaced, c):
			t.drawNonce(c)
			if t.told, t.waited = s.told|1<<c, 0; m.anyNonce {
				t.knowBar |= 1 << c
			}
			do("the command has coordinator %d draw a new nonce", c)
		case m.byName:
			t.told, t.waited = s.told|1<<c, 0
			do("the command tells the replacement of coordinator %d", c)
		}
	}
	if s.barred && (s.waited == termTicks || m.noWait) && (bits.OnesCount8(s.told) >= 2 || s.date == 0 && !m.noRebuild || m.storageOnly) {
		t.accepted = true
		do("the loss is accepted", 0)
	}
}

func (m *termModel) broken(s *termState) string {
	if s.accepted && s.term > 0 {
		return "the old worker answers after the loss was accepted"
	}
	return ""
}
