package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/txn"
)

var (
	errSessionClosed = errors.New("the session or transaction has ended")
	errSessionBroken = errors.New("an earlier statement's outcome is unknown, so the session or transaction can't go on")
	errSessionKey    = errors.New("a key can't stand for a session's statement, whose effect depends on those before it: use it with a DB's Batch or Transact")
)

// A Session is like one SQLite connection: PRAGMAs, temporary tables and transactions last from
// one statement to the next. It is not safe for concurrent use.
type Session struct {
	runner
	db    *DB
	baton string
	ended error
	begin string // the statement that a lazy transaction has yet to begin with
	left  bool   // a statement of the present [Tx] has ended its transaction

	noted txn.Switch // or several, which it has changed
	pool  *poolNotes // if it is a connection of one
}

// Session starts a session. It sends nothing until the first statement.
func (db *DB) Session() *Session {
	s := &Session{db: db}
	s.run = func(ctx context.Context, request []byte) (*hrana.Reply, uint64, error) {
		if keyOf(ctx) != "" {
			return nil, 0, errSessionKey
		}
		if hasPragma(request) {
			return s.sendPragma(ctx, request)
		}
		return s.send(ctx, ordinary, request)
	}
	return s
}

func hasPragma(request []byte) bool { return bytes.Contains(bytes.ToLower(request), []byte("pragma")) }

// sendPragma asks how the request leaves its stream. The writer otherwise takes a last PRAGMA for one that a pool will drop.
func (s *Session) sendPragma(ctx context.Context, request []byte) (*hrana.Reply, uint64, error) {
	usable := s.ended == nil
	reply, txid, err := s.send(ctx, ordinary, request, autocommitRequest)
	if usable && errors.Is(s.ended, errSessionBroken) {
		s.noted |= mayChange(request)
	}
	s.pool.set(s, s.noted)
	return reply, txid, err
}

func (s *Session) send(ctx context.Context, start opening, requests ...[]byte) (*hrana.Reply, uint64, error) {
	if s.ended != nil {
		return nil, 0, s.ended
	}
	notes := hrana.ClientNotes{Own: s.noted, Others: s.pool.others(s)}
	notes.Given = notes.Others != 0 || len(requests) > 1 && bytes.Equal(requests[1], autocommitRequest) && start == ordinary
	answer, txid, err := s.db.send(ctx, start, s.baton, notes, requests...)
	if err != nil {
		switch {
		case errors.Is(err, ErrOutcomeUnknown):
			s.ended = errSessionBroken
		case Code(err) == api.BadRequest && s.baton != "": // the rest of the request is of our own making
			s.ended = fmt.Errorf("the session can't go on, so start a new one: %w", err)
		}
		return nil, 0, err
	}
	s.baton = answer.Baton
	if last := answer.Results[len(requests)-1]; last != nil && last.Notes.Given {
		s.noted = last.Notes.Own
	}
	switch {
	case slices.ContainsFunc(answer.Results, leavesDoubt):
		s.ended = errSessionBroken
	case s.baton == "":
		s.ended = errSessionClosed // going on without a baton would leave the transaction
	}
	return firstResult(answer, txid)
}

// autocommits says whether the session's next statement would be a transaction of its own.
func (s *Session) autocommits() bool {
	mark, _ := hrana.CutMark([]byte(s.baton))
	return s.ended == nil && mark != hrana.Open && mark != hrana.Aborted
}

// Run runs statements in one round trip, until one fails. It returns the results of those before it.
func (s *Session) Run(ctx context.Context, statements ...Statement) ([]Result, error) {
	results, _, err := s.chain(ctx, statements, true)
	return results, err
}

// InTransaction reports whether a transaction is open.
func (s *Session) InTransaction(ctx context.Context) (bool, error) {
	if s.baton != "" && s.autocommits() { // as its last answer has said
		return false, nil
	}
	answer, _, err := s.run(ctx, autocommitRequest)
	return err == nil && !answer.Autocommit, err
}

// Close ends the session, and rolls back any open transaction. Closing it again does nothing.
func (s *Session) Close(ctx context.Context) (err error) {
	if hrana.Held([]byte(s.baton)) {
		_, _, err = s.db.send(WithKey(ctx, ""), ordinary, s.baton, hrana.ClientNotes{}, closeRequest)
	}
	s.baton, s.ended = "", errSessionClosed
	return err
}

// abandon closes the session briefly, even if ctx has ended. If that fails, the writer's timeout does it.
func (s *Session) abandon(ctx context.Context) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	_ = s.Close(ctx)
}

func briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), time.Second)
}
