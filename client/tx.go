package client

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/hrana"
)

var retries = backoff.Policy{First: 10 * time.Millisecond, Last: 500 * time.Millisecond}

var (
	errTxEnded           = errors.New("an earlier COMMIT or ROLLBACK statement ended the transaction, so this one didn't run")
	errLeavesTx          = errors.New("the script goes on after a COMMIT or ROLLBACK, so none of it ran: run it outside the transaction")
	errCommitsInTransact = errors.New("nothing was committed, since Transact does that itself: return nil in place of calling Commit")
	errCommitsWithoutKey = errors.New("a COMMIT statement wouldn't carry the transaction's key, so nothing of this call ran: let Transact or Commit do that")
	errOtherKey          = errors.New("a key stands for a whole transaction, so this call did nothing: give the same one to Transact, or to Commit and to any statement that has one")
)

// A Tx is an interactive transaction. Other writers of the tenant wait for it, so keep it short:
// after 5 seconds of silence it may be rolled back. It is not safe for concurrent use.
type Tx struct {
	runner
	session *Session
	managed bool   // by [DB.Transact]
	key     string // from [WithKey], if any of its calls has had one. It commits with no other
	doubt   error  // that of a COMMIT whose outcome is unknown
}

// takeKey refuses a statement's key unless the transaction's COMMIT can carry it.
func (tx *Tx) takeKey(key string) error {
	switch {
	case key == "" || key == tx.key:
		return nil
	case tx.session.pooled:
		return errSessionKey
	case tx.managed || tx.key != "":
		return errOtherKey
	}
	tx.key = key
	return nil
}

// TransactionConflict is the code of a transaction that applied nothing because another got in its way.
// [DB.Transact] runs such a transaction again.
const TransactionConflict api.Code = "SQLITE_BUSY"

const beginWrite = "BEGIN IMMEDIATE"

// tx returns the session's transaction. Its statements don't carry the caller's key, which is for its COMMIT.
func (s *Session) tx() *Tx {
	tx := &Tx{session: s}
	run := func(ctx context.Context, request []byte) (*hrana.Reply, uint64, error) {
		if s.left {
			return nil, 0, errTxEnded
		}
		inside, start := !s.autocommits(), ordinary
		if tx.managed && tx.key == "" {
			start = s.db.client.transacts
		}
		reply, txid, err := s.send(WithKey(ctx, ""), start, request)
		s.left = inside && s.autocommits()
		return reply, txid, err
	}
	s.left, tx.runner = false, runner{run: run, tx: tx}
	return tx
}

// lazyTx returns a transaction that sends begin along with its first statement.
func (s *Session) lazyTx(begin string) *Tx {
	tx := s.tx()
	s.begin, tx.lazy = begin, s
	return tx
}

// Begin starts a transaction that may write. End it with Commit or Rollback. Most callers want
// [DB.Batch] or [DB.Transact] instead.
func (db *DB) Begin(ctx context.Context) (*Tx, error) {
	tx := db.Session().tx()
	if _, err := tx.Exec(ctx, beginWrite); err != nil {
		tx.session.abandon(ctx)
		return nil, err
	}
	return tx, nil
}

// Commit commits the transaction. A key from [WithKey] stands for the whole transaction: if an earlier one has
// reached its COMMIT with that key, this one is rolled back, and Commit returns what that COMMIT did.
// If Begin or a statement had a key, Commit must have the same.
// Inside [DB.Transact] it fails, and commits nothing.
func (tx *Tx) Commit(ctx context.Context) error {
	if tx.managed {
		return errCommitsInTransact
	}
	if tx.key != "" && keyOf(ctx) != tx.key {
		return errOtherKey
	}
	if tx.mustBegin() && tx.session.ended == nil {
		return tx.Rollback(ctx) // nothing has run
	}
	if keyOf(ctx) == "" {
		return tx.commit(ctx, ordinary)
	}
	before := *tx.session
	defer before.abandon(ctx) // an earlier COMMIT's answer leaves this transaction open
	return tx.commit(ctx, keyedTransaction)
}

func (tx *Tx) commit(ctx context.Context, start opening) error {
	if tx.session.left { // the loss of its stream would pass for that of the transaction, which may have committed
		tx.session.abandon(ctx)
		return errTxEnded
	}
	if tx.doubt != nil { // any other error would say that nothing was applied
		return tx.doubt
	}
	_, _, err := tx.session.send(ctx, start, commitRequest, closeRequest)
	if errors.Is(err, ErrOutcomeUnknown) {
		tx.doubt = err
	}
	return err
}

// Rollback undoes the transaction. After Commit it does nothing, so it can be deferred.
func (tx *Tx) Rollback(ctx context.Context) error { return tx.session.Close(ctx) }

// Transact runs fn in a transaction, and commits it unless fn fails. If the transaction is lost to
// a failover or a move, or on a concurrent tenant meets a conflict, it runs fn again, so fn must have no
// other effects. The transaction begins with fn's first statement, which saves a round trip.
//
// A key from [WithKey] stands for the whole transaction. Once a Transact with that key has reached
// its COMMIT, a later one doesn't call fn, and returns what that COMMIT did.
func (db *DB) Transact(ctx context.Context, fn func(*Tx) error) error {
	deadline := time.Now().Add(db.client.retryFor)
	once := db.transactOnce
	if keyOf(ctx) != "" {
		once = db.transactWithKey
	}
	for failures := 1; ; failures++ {
		err := once(ctx, fn)
		if !worthRepeating(err) || time.Now().After(deadline) || !ctxtime.Sleep(ctx, retries.Pause(failures)) {
			return err
		}
	}
}

// worthRepeating says whether a transaction applied nothing, and may succeed if it is run again.
func worthRepeating(err error) bool {
	lost := Code(err) == TransactionLost && !hrana.LostToRefusal(err.Error(), api.TooLarge, api.Conflict)
	return (lost || Code(err) == TransactionConflict) && !errors.Is(err, ErrOutcomeUnknown)
}

func (db *DB) transactOnce(ctx context.Context, fn func(*Tx) error) error {
	tx := db.Session().lazyTx(beginWrite)
	defer tx.session.abandon(ctx)
	if err := tx.manage(fn); err != nil {
		return err
	}
	return tx.Commit(ctx)
}

func (tx *Tx) manage(fn func(*Tx) error) error {
	tx.managed = true
	defer func() { tx.managed = false }()
	return fn(tx)
}

// transactWithKey sends the key with both BEGIN and COMMIT. The writer looks for its receipt once
// BEGIN has the write turn, so no other call with the key can commit between that and our COMMIT.
func (db *DB) transactWithKey(ctx context.Context, fn func(*Tx) error) error {
	s := db.Session()
	defer s.abandon(ctx)
	// Without the random text, the writer would take another call's BEGIN for this one sent again.
	begin := []byte(`{"type":"execute","stmt":{"sql":"BEGIN IMMEDIATE"},"call":"` + rand.Text() + `"}`)
	_, _, err := s.send(ctx, keyedTransaction, begin, autocommitRequest)
	if replayedCommit := s.baton == ""; err != nil || replayedCommit {
		return err
	}
	tx := s.tx()
	tx.key = keyOf(ctx)
	if err := tx.manage(fn); err != nil {
		return err
	}
	return tx.commit(ctx, keyedTransaction)
}
