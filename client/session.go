package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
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
	noted bool   // a writer of 0.5.0 may remember one of its PRAGMAs

	pooled bool // package sql may replace it unnoticed
}

// Session starts a session. It sends nothing until the first statement.
func (db *DB) Session() *Session {
	s := &Session{db: db}
	s.run = func(ctx context.Context, request []byte) (*hrana.Reply, uint64, error) {
		if keyOf(ctx) != "" {
			return nil, 0, errSessionKey
		}
		if !hasPragma(request) {
			return s.send(ctx, ordinary, request)
		}
		start := pinned
		if s.pooled {
			start = ordinary
		}
		// By the question, a writer of 0.5.0 knows a client that keeps its stream.
		s.noted = s.noted || notedPragma.Match(keysOn.ReplaceAll(request, nil))
		return s.send(ctx, start, request, autocommitRequest)
	}
	return s
}

func hasPragma(text []byte) bool { return bytes.Contains(bytes.ToLower(text), []byte("pragma")) }

func (s *Session) send(ctx context.Context, start opening, requests ...[]byte) (*hrana.Reply, uint64, error) {
	if s.ended != nil {
		return nil, 0, s.ended
	}
	answer, txid, err := s.db.send(ctx, start, s.baton, requests...)
	if err != nil {
		switch {
		case errors.Is(err, ErrOutcomeUnknown):
			s.ended = errSessionBroken
		case Code(err) == api.BadRequest && s.baton != "": // the rest of the request is of our own making
			s.ended = fmt.Errorf("the session can't go on, so start a new one: %w", err)
		case !s.autocommits() && !bytes.Equal(requests[0], commitRequest): // or the rest would commit without this
			s.ended = fmt.Errorf("the transaction can't go on, since one of its statements couldn't be sent: %w", err)
		}
		return nil, 0, err
	}
	s.baton = answer.Baton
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

// While a stream has changed one of these PRAGMAs, a writer of 0.5.0 refuses other streams what would do harm without it.
var notedPragma = regexp.MustCompile(`(?i)foreign_keys|legacy_alter_table`)

// Many programs send this on each connection, and it leaves no note.
var keysOn = regexp.MustCompile(`(?i)foreign_keys *= *(on|1|true)\b`)

// resetRequest sets each before it puts it back, so that it ends no other client's note.
var resetRequest = []byte(`{"type":"sequence","sql":"PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON; PRAGMA legacy_alter_table=ON; PRAGMA legacy_alter_table=OFF"}`)

// Close ends the session, and rolls back any open transaction. Closing it again does nothing.
func (s *Session) Close(ctx context.Context) error {
	if !s.noted || s.baton == "" {
		return s.drop(ctx)
	}
	requests := [][]byte{resetRequest, closeRequest}
	if !s.autocommits() {
		requests = slices.Insert(requests, 0, rollbackRequest)
	}
	_, _, err := s.db.send(WithKey(ctx, ""), ordinary, s.baton, requests...)
	s.baton, s.ended = "", errSessionClosed
	return err
}

// drop ends the session for a caller who may still count on its PRAGMAs, as the user of a pool does.
func (s *Session) drop(ctx context.Context) (err error) {
	if hrana.Held([]byte(s.baton)) {
		_, _, err = s.db.send(WithKey(ctx, ""), ordinary, s.baton, closeRequest)
	}
	s.baton, s.ended = "", errSessionClosed
	return err
}

// abandon drops the session briefly, even if ctx has ended. If that fails, the writer's timeout does it.
func (s *Session) abandon(ctx context.Context) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	_ = s.drop(ctx)
}

func briefly(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), time.Second)
}
