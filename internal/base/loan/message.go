package loan

import (
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A Name is the id of the transaction's stream, which is random. No stream is lent twice.
type Name uint64

const (
	// MaxBody is the largest request that a transcript takes.
	MaxBody = 32 << 10
	// maxTranscript bounds the bytes of a transcript, and so the time for which the writer repeats it.
	maxTranscript = 256 << 10
)

// A Step is one request, with all that could otherwise differ between two runs of it on the same pages.
type Step struct {
	Body   []byte
	Cursor bool
	Times  []int64  // the 'now' of each statement, in Unix nanoseconds
	Plans  []uint64 // of the statements for which the planner has a choice
	Answer [2]uint64
}

// A Transcript is some consecutive requests of a transaction.
type Transcript struct {
	Steps []Step
	Bytes int
}

// size is about what the step takes, in memory or in a message.
func (s *Step) size() int {
	const overhead = 128
	return len(s.Body) + 8*(len(s.Times)+len(s.Plans)) + overhead
}

// Add appends a step, if there is room for it.
func (t *Transcript) Add(s Step) bool {
	size := s.size()
	if len(s.Body) > MaxBody || t.Bytes+size > maxTranscript {
		return false
	}
	t.Steps, t.Bytes = append(t.Steps, s), t.Bytes+size
	return true
}

// A Rider is what a standby adds to a request that it forwards. It has one of the two.
type Rider struct {
	Offer  Offer
	Return Return
}

// An Offer says that the transaction's next request will come to the same standby.
type Offer struct {
	Node  string
	Build string // only the same program is sure to give the same answers
	Ready bool   // it has the tenant's pages
}

// A Return ends a loan.
type Return struct {
	Name  Name
	Steps []Step // all that the borrower has answered
}

// A Loan is what a writer adds to its answer to an offer.
type Loan struct {
	// Contended says that others wait for the write turn, so that the tenant's pages are worth a standby's memory.
	Contended bool
	// Name is 0 if nothing is lent, and so is all the rest.
	Name Name

	// The pages, on which the borrower must run (N2).
	Tenant lease.TenantID
	Pos    lease.Pos
	Sum    uint64

	Replica lease.ReplicaID // the borrower's, with which the read lease ends (H3)
	Queued  time.Duration   // how long the writer had the request before it granted that (H1)

	MaxBody int    // by the tenant's limits
	Terms   []byte // under which the engine runs the requests
	Steps   []Step // all that the writer has answered
}

const (
	offerForm = iota + 1
	returnForm
	loanForm
	recallForm
)

// Append encodes the offer as a [Rider].
func (o Offer) Append(b []byte) []byte {
	return wire.Bool(wire.Bytes(wire.Bytes(append(b, offerForm), o.Node), o.Build), o.Ready)
}

// Append encodes the return as a [Rider].
func (r Return) Append(b []byte) []byte {
	return appendSteps(wire.Fixed(append(b, returnForm), r.Name), r.Steps)
}

// ReadRider decodes one. Its steps' bodies point into b.
func ReadRider(b []byte) (rider Rider, _ error) {
	r := wire.NewReader(b)
	if r.Skip([]byte{offerForm}) {
		rider.Offer = Offer{r.Text(), r.Text(), r.Bool()}
	} else {
		r.Version("the return of a loan", returnForm)
		rider.Return = Return{Name(r.Fixed()), readSteps(r)}
	}
	return rider, r.Close()
}

// Append encodes the loan onto b.
func (l *Loan) Append(b []byte) []byte {
	b = append(wire.Fixed(wire.Bool(append(b, loanForm), l.Contended), l.Name), l.Tenant[:]...)
	b = wire.Fixed(wire.Fixed(wire.Uint(b, l.Pos.TXID), l.Pos.Sum), l.Sum)
	b = wire.Int(wire.Int(wire.Fixed(b, l.Replica), l.Queued), l.MaxBody)
	return appendSteps(wire.Bytes(b, l.Terms), l.Steps)
}

// ReadLoan decodes one, which points into b.
func ReadLoan(b []byte) (l Loan, _ error) {
	r := wire.NewReader(b)
	r.Version("a loan", loanForm)
	l.Contended, l.Name = r.Bool(), Name(r.Fixed())
	copy(l.Tenant[:], r.Take(len(l.Tenant)))
	l.Pos, l.Sum = lease.Pos{TXID: lease.TXID(r.Uint()), Sum: r.Fixed()}, r.Fixed()
	l.Replica, l.Queued, l.MaxBody = lease.ReplicaID(r.Fixed()), time.Duration(r.Int()), int(r.Int())
	l.Terms, l.Steps = r.Bytes(), readSteps(r)
	return l, r.Close()
}

// Append encodes the id onto b, as a recall.
func (id ID) Append(b []byte) []byte {
	return wire.Fixed(wire.Bytes(append(b, recallForm), id.Tenant), id.Name)
}

// ReadID decodes one.
func ReadID(b []byte) (ID, error) {
	r := wire.NewReader(b)
	r.Version("the recall of a loan", recallForm)
	return ID{r.Text(), Name(r.Fixed())}, r.Close()
}

func appendSteps(b []byte, steps []Step) []byte {
	size := 0
	for i := range steps {
		size += steps[i].size()
	}
	b = slices.Grow(b, size)
	for i := range steps {
		s := &steps[i]
		b = wire.Len(wire.Bool(wire.Bytes(b, s.Body), s.Cursor), len(s.Times))
		for _, at := range s.Times {
			b = wire.Int(b, at)
		}
		b = wire.Len(b, len(s.Plans))
		for _, plan := range s.Plans {
			b = wire.Fixed(b, plan)
		}
		b = wire.Fixed(wire.Fixed(b, s.Answer[0]), s.Answer[1])
	}
	return b
}

// readSteps reads to the message's end.
func readSteps(r *wire.Reader) (steps []Step) {
	for r.More() && r.Err() == nil {
		s := Step{Body: r.Bytes(), Cursor: r.Bool()}
		for range r.Len() {
			s.Times = append(s.Times, r.Int())
		}
		for range r.Len() {
			s.Plans = append(s.Plans, r.Fixed())
		}
		s.Answer = [2]uint64{r.Fixed(), r.Fixed()}
		steps = append(steps, s)
	}
	return steps
}
