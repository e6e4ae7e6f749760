package quorum

import (
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

const messageFormat = 1

// Each kind of question is followed by its reply.
type kind byte

const (
	forward kind = iota
	forwardReply
	askName
	nameReply
	askPage
	pageReply
	askSeat
	seatReply
	kinds
)

func (k kind) isReply() bool { return k%2 == 1 }

// A message passes between two stores of a group. A reply repeats its question's start and id.
type message struct {
	kind      kind
	start, id uint64
	request   Request       // forward
	answer    Answer        // forwardReply
	name      string        // the name asked for, or the one before the page
	mapState  storage.State // nameReply and pageReply
	entries   []entry       // nameReply and pageReply
	last      bool          // pageReply
}

func (m message) encode() []byte {
	b := append(make([]byte, 0, 256), messageFormat, byte(m.kind))
	b = wire.Uint(wire.Fixed(b, m.start), m.id)
	switch m.kind {
	case forward:
		return m.request.Append(b)
	case forwardReply:
		return m.answer.Append(b)
	case askSeat, seatReply:
		return b
	case askName, askPage:
		return wire.Bytes(b, m.name)
	default:
		b = wire.Bool(wire.Bytes(b, m.name), m.last)
		return appendEntries(m.mapState.Append(b), m.entries)
	}
}

func decode(b []byte) (m message, err error) {
	r := wire.NewReader(b)
	r.Version("a message between stores", messageFormat)
	m.kind, m.start, m.id = readBelow(r, kinds), r.Fixed(), r.Uint()
	switch m.kind {
	case forward:
		m.request = ReadRequest(r)
	case forwardReply:
		m.answer = ReadAnswer(r)
	case askSeat, seatReply:
	case askName, askPage:
		m.name = r.Text()
	default:
		m.name, m.last = r.Text(), r.Bool()
		m.mapState, m.entries = storage.ReadState(r), readEntries(r)
	}
	return m, r.Close()
}

// Append encodes the request onto b.
func (q Request) Append(b []byte) []byte {
	b = q.State.Append(wire.Bool(wire.Uint(wire.Bytes(append(b, byte(q.Op)), q.Name), q.Claimant), q.Unhurried))
	if q.Under != 0 || q.stay != 0 {
		b = wire.Uint(wire.Uint(b, q.Under), q.stay)
	}
	return b
}

// ReadRequest decodes what [Request.Append] wrote, which must end its message.
func ReadRequest(r *wire.Reader) Request {
	q := Request{Op: readBelow(r, ops), Name: r.Text(), Claimant: r.Uint(), Unhurried: r.Bool(), State: storage.ReadState(r)}
	if r.More() {
		q.Under, q.stay = lease.Number(r.Uint()), uint16(r.Uint())
	}
	return q
}

// Append encodes the answer onto b.
func (a Answer) Append(b []byte) []byte { return a.State.Append(append(b, byte(a.Result))) }

// ReadAnswer decodes what [Answer.Append] wrote.
func ReadAnswer(r *wire.Reader) Answer { return Answer{readBelow(r, results), storage.ReadState(r)} }

func appendEntries(b []byte, entries []entry) []byte {
	b = wire.Len(b, len(entries))
	for _, e := range entries {
		b = e.State.Append(wire.Bytes(b, e.Name))
	}
	return b
}

func readEntries(r *wire.Reader) []entry {
	n := r.Len()
	entries := make([]entry, 0, min(n, pageNames))
	for ; n > 0 && r.Err() == nil; n-- {
		entries = append(entries, entry{r.Text(), storage.ReadState(r)})
	}
	return entries
}

// ClaimOf returns the request that claims n.
func ClaimOf(name string, n lease.Number, claimant uint64) Request {
	return Request{Op: Claim, Name: name, State: storage.State{Promised: n}, Claimant: claimant}
}

// PublishOf returns the request that publishes head.
func PublishOf(name string, head lease.Head) Request {
	return Request{Op: Publish, Name: name, State: storage.State{Head: head}}
}

func readBelow[T ~byte](r *wire.Reader, limit T) T {
	v := T(r.Byte())
	if v >= limit {
		r.Fail(wire.ErrMalformed)
		return 0
	}
	return v
}
