package client

import (
	"context"
	"errors"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/hrana"
)

var (
	errSessionClosed = errors.New("the session or transaction has ended")
	errSessionBroken = errors.New("an earlier statement's outcome is unknown, so the session or transaction can't go on")
)

// A Session is like one SQLite connection: PRAGMAs, temporary tables and transactions last from
// one statement to the next. It is not safe for concurrent use.
type Session struct {
	runner
	db      *DB
	baton   string
	ended   error
	unbegun bool // see runner.lazy
}

// Session starts a session. It sends nothing until the first statement.
func (db *DB) Session() *Session {
	s := &Session{db: db}
	s.run = func(ctx context.Context, request []byte) (*hrana.Reply, uint64, error) {
		return s.send(WithKey(ctx, ""), request) // a caller's key can't stand for several statements
	}
	return s
}

func (s *Session) send(ctx context.Context, requests ...[]byte) (*hrana.Reply, uint64, error) {
	if s.ended != nil {
		return nil, 0, s.ended
	}
	answer, txid, err := s.db.send(ctx, s.baton, requests...)
	if err != nil {
		if errors.Is(err, ErrOutcomeUnknown) {
			s.ended = errSessionBroken
		}
		return nil, 0, err
	}
	if s.baton = answer.Baton; s.baton == "" {
		s.ended = errSessionClosed // going on without a baton would leave the transaction
	}
	return firstResult(answer, txid)
}

// Run runs statements in one round trip, until one fails. It returns the results of those before it.
func (s *Session) Run(ctx context.Context, statements ...Statement) ([]Result, error) {
	results, _, err := s.chain(ctx, statements, true)
	return results, err
}

// InTransaction reports whether a transaction is open.
func (s *Session) InTransaction(ctx context.Context) (bool, error) {
	answer, _, err := s.run(ctx, autocommitRequest)
	return err == nil && !answer.Autocommit, err
}

// Close ends the session, and rolls back any open transaction. Closing it again does nothing.
func (s *Session) Close(ctx context.Context) (err error) {
	if s.baton != "" {
		_, _, err = s.db.send(WithKey(ctx, ""), s.baton, closeRequest)
	}
	s.baton, s.ended = "", errSessionClosed
	return err
}

// A Tx is an interactive transaction. Other writers of the tenant wait for it, so keep it short:
// after 5 seconds of silence it may be rolled back. It is not safe for concurrent use.
type Tx struct {
	runner
	session *Session
}

// Begin starts a transaction that may write. End it with Commit or Rollback. Most callers want
// [DB.Batch] or [DB.Transact] instead.
func (db *DB) Begin(ctx context.Context) (*Tx, error) {
	s := db.Session()
	tx := &Tx{runner: s.runner, session: s}
	if _, err := s.Exec(ctx, "BEGIN IMMEDIATE"); err != nil {
		tx.abandon(ctx)
		return nil, err
	}
	return tx, nil
}

// Commit commits the transaction.
func (tx *Tx) Commit(ctx context.Context) error {
	if tx.mustBegin() && tx.session.ended == nil {
		return tx.Rollback(ctx) // nothing has run
	}
	_, _, err := tx.session.send(ctx, commitRequest, closeRequest)
	return err
}

// Rollback undoes the transaction. After Commit it does nothing, so it can be deferred.
func (tx *Tx) Rollback(ctx context.Context) error { return tx.session.Close(ctx) }

// abandon rolls back briefly, even if ctx has ended. If that fails, the writer's timeout does it.
func (tx *Tx) abandon(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = tx.Rollback(ctx)
}

// Transact runs fn in a transaction, and commits it unless fn fails. If the transaction is lost to
// a failover or a move, it runs fn again, so fn must have no other effects. The transaction
// begins with fn's first statement, which saves a round trip.
func (db *DB) Transact(ctx context.Context, fn func(*Tx) error) error {
	ctx = WithKey(ctx, "")
	deadline := time.Now().Add(db.client.retryFor)
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := db.transactOnce(ctx, fn)
		if Code(err) != TransactionLost || time.Now().After(deadline) || !ctxtime.Sleep(ctx, backoff) {
			return err
		}
	}
}

func (db *DB) transactOnce(ctx context.Context, fn func(*Tx) error) error {
	s := db.Session()
	s.unbegun = true
	tx := &Tx{runner: runner{run: s.run, lazy: s}, session: s}
	defer tx.abandon(ctx)
	if err := fn(tx); err != nil {
		return err
	}
	return tx.Commit(ctx)
}
