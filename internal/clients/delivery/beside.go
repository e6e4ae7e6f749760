package delivery

import (
	"context"
	"errors"
	"net/http"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/mux"
)

// A Sender with a proxy's token asks a standby for the lease's confirmation while the writer runs the request (R3).
// Every answer that comes on a shared connection passes [Sender.confirm], so none leaves this package unconfirmed.

// muchNearer is how much a standby must save on the round trip to the writer, to be worth a second question.
const muchNearer = 400 * time.Microsecond

var errUnconfirmed = errors.New("the writer's lease could not be confirmed")

// Standbys say where a tenant's lease can be confirmed. They are only a hint, and the zero value knows of none.
type Standbys [2]struct {
	way     *way
	replica lease.ReplicaID
}

// A Proof says how the lease behind an answer was confirmed.
type Proof byte

// The proofs.
const (
	ByWriter   Proof = iota // or by the request's own commit
	Beside                  // by a standby, while the request ran
	Afterwards              // by the writer, since that standby was late or had closed its replica
)

// askBeside puts the question to the standby that should answer soonest, which is one in this zone if there is any.
// A commit proves the lease by itself, and so does a read lease. So where one is likely, the standby is chosen, but not yet asked.
func (s *Sender) askBeside(to *way, r *Request, f *flight) (offer lease.Offer) {
	var nearest *mux.Client
	var least time.Duration
	for _, standby := range r.Standbys {
		if standby.way == nil || standby.replica == 0 {
			continue
		}
		if conn := s.sharedTo(standby.way, r.Token, 0); conn != nil {
			if distance, worth := conn.Distance(f.times.Sent); worth && (nearest == nil || distance < least) {
				nearest, least, offer.Replica = conn, distance, standby.replica
			}
		}
	}
	if nearest != nil {
		leased := r.SQL.HasTurn() && !to.shared.unleased.Load()
		if f.standby, f.question = nearest, nil; !leased && !hrana.LikelyCommits(r.Body) {
			f.question = nearest.Ask(lease.Condition{Replica: offer.Replica, Open: true}, f.times.Sent)
		}
		writer, _ := f.conn.Distance(f.times.Sent)
		offer.Near = isNearer(least, writer) || fault.Near()
	}
	return offer
}

// questionFor returns the one that an answer with a condition must wait for, or nil if no standby was offered.
// The standby is asked now if it hasn't been, or if the condition names a record (R5).
func (f *flight) questionFor(c lease.Condition) *mux.Question {
	if f.standby != nil && (f.question == nil || c.Stored.TXID != 0) {
		f.standby, f.question = nil, f.standby.Ask(c, time.Now())
	}
	return f.question
}

func (s *Sender) learnStandbys(r *Request, answer *mux.Answer) {
	if answer.Standbys[0].Replica == 0 {
		return
	}
	r.Standbys = Standbys{}
	for i, standby := range answer.Standbys {
		if s.workers.Permits(standby.URL) {
			r.Standbys[i].way, r.Standbys[i].replica = &s.waysTo(s.workers.Worker(standby.URL)).direct, standby.Replica
		}
	}
}

// confirm returns once an answer may be shown. After an error it never may, and its request is in doubt.
func (s *Sender) confirm(ctx context.Context, to *way, r *Request, f *flight, answer *mux.Answer) error {
	s.learnStandbys(r, answer)
	if r.SQL.HasTurn() && r.SQL.Loan == 0 && hrana.ReadHeader(answer.Body).HasTurn() && to.shared.unleased.Load() != answer.Condition.Open {
		to.shared.unleased.Store(answer.Condition.Open)
	}
	switch {
	case answer.Condition == lease.Condition{}:
		r.Proof = ByWriter
	case f.questionFor(answer.Condition) != nil && vouched(f.question):
		r.Proof = Beside
	case s.stillWrites(ctx, to, r, answer.Tenure):
		r.Proof = Afterwards
	default:
		return errUnconfirmed
	}
	answer.Condition = lease.Condition{}
	return nil
}

func vouched(question *mux.Question) bool {
	if question.Open() {
		return true
	}
	verdict := make(chan bool, 1)
	question.Then(func(open bool) { verdict <- open })
	return <-verdict
}

// stillWrites has the writer confirm its own lease, with a pipeline that runs nothing. Sending r again would cost more,
// and a transaction can't repeat a long answer.
func (s *Sender) stillWrites(ctx context.Context, to *way, r *Request, tenure uint64) bool {
	empty := &Request{
		Kind: Pipeline, Method: http.MethodPost, Tenant: r.Tenant, Token: r.Token, Writer: r.Writer,
		Body: noStatements, Patience: r.Patience, began: r.began.Add(r.ran),
	}
	reply, failed := s.attempt(ctx, to, empty)
	return failed == nil && reply.Tenure == tenure
}
