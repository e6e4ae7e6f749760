package mux

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/trace"
	"paddock/internal/base/wire"
)

// headRoom holds all of a usual message but its body.
const headRoom = 512

// A Request stands for a POST to /db/{tenant}/v3/pipeline, and its headers. A worker reads it in
// place, as bytes.
type Request[Text string | []byte] struct {
	Tenant, Token Text
	Key, Stamp    Text
	User          Text          // stands for the header Paddock-User. It needs [Client.Timed]
	Patience      time.Duration // in whole milliseconds; 0 for the usual
	Body          []byte
	Cursor        bool // it stands for a POST to v3/cursor, which no shared connection carries
	Offer         lease.Offer
	Tag           trace.Tag
	Clock         readlease.Reading
	Borrow        bool

	// These are for a POST. A shared connection asks for them once, as it opens.
	Throttled bool
	Report    func(ran time.Duration) // nil unless its client follows long SQL
}

// Clone returns a request that is still valid after its handler has returned.
func Clone(r Request[[]byte]) Request[[]byte] {
	r.Tenant, r.Token, r.Key, r.Stamp, r.Body = bytes.Clone(r.Tenant), bytes.Clone(r.Token), bytes.Clone(r.Key), bytes.Clone(r.Stamp), bytes.Clone(r.Body)
	r.User = bytes.Clone(r.User)
	return r
}

func (r *Request[Text]) appendHead(b []byte) (kind, []byte) {
	k, flags := kindRequest, kind(0)
	if r.Tag.ID != 0 {
		flags, b = tagged, r.Tag.Append(b)
	}
	if r.Clock.Known() {
		flags, b = flags|timed, r.Clock.Append(b)
	}
	if len(r.User) > 0 {
		flags, b = flags|named, wire.Bytes(b, r.User)
	}
	if r.Borrow {
		flags |= borrows
	}
	if r.Offer.Replica != 0 {
		k, b = kindBeside, wire.Uint(wire.Bool(wire.Fixed(b, r.Offer.Replica), r.Offer.Near), uint64(r.Patience.Milliseconds()))
	} else if r.Patience != 0 {
		k, b = kindUrgent, wire.Uint(b, uint64(r.Patience.Milliseconds()))
	}
	return k | flags, wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(b, r.Tenant), r.Token), r.Key), r.Stamp)
}

func readRequest(f frame) (q Request[[]byte], _ error) {
	r := wire.NewReader(f.payload)
	if f.flags&tagged != 0 {
		q.Tag = trace.Read(r)
	}
	if f.flags&timed != 0 {
		q.Clock = readlease.Read(r)
	}
	if f.flags&named != 0 {
		q.User = r.Bytes()
	}
	q.Borrow = f.flags&borrows != 0
	if f.kind == kindBeside {
		q.Offer = lease.Offer{Replica: lease.ReplicaID(r.Fixed()), Near: r.Bool()}
	}
	if f.kind == kindUrgent || f.kind == kindBeside {
		q.Patience = time.Duration(min(r.Uint(), math.MaxInt32)) * time.Millisecond
	} else if f.kind != kindRequest {
		return q, errProtocol
	}
	q.Tenant, q.Token, q.Key, q.Stamp, q.Body = r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes(), r.Rest()
	return q, r.Close()
}

// An Answer stands for the response to that POST.
type Answer struct {
	Status            int
	Stamp             int64
	TXID, Lease       uint64
	Writer, WriterURL string
	StandbyURLs       string // only if the request has Borrow
	Body              []byte
	ID                trace.ID      // the request's. A shared connection leaves it out, since its client chose it
	Ran               time.Duration // its SQL, as far as that was reported. It doesn't travel
	LeaseInfo
}

// A LeaseInfo is what only a trusted proxy is told about an answer's lease.
type LeaseInfo struct {
	// Condition, if set, is what the offered replica must vouch for before any client may see the answer (R4, R5).
	Condition lease.Condition
	Tenure    uint64     // the first lease of the writer's tenure; 0 if it isn't known
	Standbys  [2]Standby // left out if the request has asked about one of them
}

// A Standby is where to ask about a replica.
type Standby struct {
	URL     string
	Replica lease.ReplicaID
}

func (s *LeaseInfo) append(b []byte) []byte {
	b = wire.Uint(appendCondition(b, s.Condition), s.Tenure)
	for _, standby := range s.Standbys {
		b = wire.Uint(wire.Bytes(b, standby.URL), standby.Replica)
	}
	return b
}

func (s *LeaseInfo) read(r *wire.Reader) {
	s.Condition, s.Tenure = readCondition(r), r.Uint()
	for i := range s.Standbys {
		s.Standbys[i] = Standby{r.Text(), lease.ReplicaID(r.Uint())}
	}
}

func (a *Answer) appendHead(b []byte, borrows, trusted bool) []byte {
	b = wire.Uint(wire.Uint(wire.Int(wire.Int(b, a.Status), a.Stamp), a.TXID), a.Lease)
	if b = wire.Bytes(wire.Bytes(b, a.Writer), a.WriterURL); borrows {
		b = wire.Bytes(b, a.StandbyURLs)
	}
	if trusted {
		b = a.append(b)
	}
	return b
}

// readAnswer takes the writer's name and URL from the last answer if they are the same, as they nearly always are.
func readAnswer(b []byte, last *Answer, borrows, trusted bool) (Answer, error) {
	r := wire.NewReader(b)
	a := Answer{
		Status: int(r.Int()), Stamp: r.Int(), TXID: r.Uint(), Lease: r.Uint(),
		Writer: reuse(&last.Writer, r.Bytes()), WriterURL: reuse(&last.WriterURL, r.Bytes()),
	}
	if borrows {
		a.StandbyURLs = reuse(&last.StandbyURLs, r.Bytes())
	}
	if trusted {
		a.read(r)
	}
	a.Body = r.Rest()
	return a, r.Close()
}

func reuse(last *string, text []byte) string {
	if *last != string(text) {
		*last = string(text)
	}
	return *last
}

// MaxCopied is the largest body that [Answerer.Answer] is sure to copy.
const MaxCopied = 16 << 10

// An Answerer is where the answer to a Request goes, whichever way that has come. It takes one answer.
type Answerer interface {
	// Answer never blocks.
	Answer(a Answer)
	// AnswerFrom reads the body as the client takes it, and returns once that is done. If it can't be read,
	// the client gets no whole answer. Only a cursor's length may be unknown, and is then negative.
	AnswerFrom(a Answer, body io.Reader, length int64)
}

// Refuse returns the answer for a refusal. clock is the tenant's, which goes with a key that has expired.
func Refuse(refusal *api.Error, clock int64) Answer {
	body, _ := json.Marshal(refusal) // package api's types always encode
	if refusal.Code != api.KeyExpired {
		clock = 0
	}
	return Answer{Status: refusal.Code.Status(), Stamp: clock, Body: body}
}

func appendCondition(b []byte, c lease.Condition) []byte {
	return wire.Bool(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, c.Replica), c.Lease), c.Stored.TXID), c.Stored.Sum), c.Open)
}

func readCondition(r *wire.Reader) lease.Condition {
	return lease.Condition{
		Replica: lease.ReplicaID(r.Uint()), Lease: lease.Number(r.Uint()), Stored: lease.Pos{TXID: lease.TXID(r.Uint()), Sum: r.Uint()}, Open: r.Bool(),
	}
}

// WholeUpTo is the size of an answer that our clients read whole even if it could stream, so that one which is
// cut short can be asked for again.
const WholeUpTo = 1 << 20
