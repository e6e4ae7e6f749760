package borrower

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
	"paddock/internal/base/txn"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/standby"
)

const tenant = "acme"

// A rig has a borrower with a copy of an empty tenant, and in place of its router that tenant's writer.
type rig struct {
	*testing.T
	borrower *Borrower
	peers    *peer.Transport // the writer's
	id       lease.TenantID
	pages    *pages.DB
	sql      *engine.Database

	fenced, revoked atomic.Bool
	tamper          func(*loan.Loan) // before the borrower gets it

	forwarded int
	rider     loan.Rider // of the last
	baton     any
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newEngine(t *testing.T) *engine.Engine {
	e, err := engine.New(engine.Config{BatonKey: []byte("key"), TempDir: t.TempDir()})
	check(t, err)
	t.Cleanup(e.Close)
	return e
}

func newRig(t *testing.T) *rig {
	if readlease.ThisMachine() == 0 {
		t.Skip("this machine has no boot id, and so borrows nothing")
	}
	network, stored, standbys, quiet := peertest.New(t), memory.New(), newEngine(t), slog.New(slog.DiscardHandler)
	r := &rig{T: t, peers: network.Start("writer"), id: lease.NewTenantID(), pages: pagestest.New(t)}
	r.sql = newEngine(t).Open(tenant, r.id, r.pages, engine.Limits{})
	t.Cleanup(r.sql.Close)
	_, err := storage.Update(t.Context(), stored, tenant, func(lease.Number, lease.Head) (lease.Head, error) {
		return lease.Head{Tenant: r.id, Members: []lease.Member{{Node: "writer"}, {Node: "standby"}}}, nil
	})
	check(t, err)
	copies := standby.New(standby.Config{
		Log: emptyLog{}, Storage: stored, Pages: pagestest.NewCache(t, stored), HeapBytes: 1 << 30, Logger: quiet,
		OpenSQL: func(name string, id lease.TenantID, db *pages.DB) *engine.Database {
			return standbys.Open(name, id, db, engine.Limits{})
		},
	})
	go copies.Run(t.Context())
	r.borrower = New(Config{
		Router: r, Peers: network.Start("standby"), Copies: copies, Logger: quiet,
		Vouch: func(_ lease.Condition, verdict func(bool)) { verdict(!r.fenced.Load()) },
		Recheck: func(call.Source) error {
			if r.revoked.Load() {
				return errors.New("the token has ended")
			}
			return nil
		},
	})
	return r
}

// An emptyLog is a standby's, and the writer's for requests that commit nothing.
type emptyLog struct{}

func (emptyLog) News(news []replication.Standing) []replication.Standing {
	return append(news, replication.Standing{Tenant: tenant, Held: true, Rank: 2})
}

func (emptyLog) Tail(_ string, from lease.Pos, upTo lease.TXID) (replication.Tail, error) {
	if upTo != 0 && upTo != replication.AllOfIt {
		return replication.Tail{}, replication.ErrNotYet
	}
	return replication.Tail{End: from}, nil
}

func (l emptyLog) AwaitTail(_ context.Context, name string, from lease.Pos, upTo lease.TXID) (replication.Tail, error) {
	return l.Tail(name, from, upTo)
}

func (emptyLog) OnRecord(string, lease.Pos, func()) {}

func (emptyLog) Recall(context.Context) ([]byte, lease.TXID, bool, error)   { return nil, 0, false, nil }
func (emptyLog) Begin()                                                     {}
func (emptyLog) Running()                                                   {}
func (emptyLog) Busy()                                                      {}
func (emptyLog) ClearNotes(context.Context, txn.Switch) (lease.TXID, error) { return 0, nil }

func (emptyLog) Commit(_ context.Context, w *pages.Writer, _ []byte, _ lease.TXID) (lease.TXID, error) {
	w.Discard()
	return 0, nil
}

// Start implements [call.Starter]. The writer never recalls a loan by itself.
func (r *rig) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	go func() {
		r.forwarded++
		r.rider, _ = loan.ReadRider(req.Loan) // there may be none
		if r.rider.Return.Name != 0 {
			if err := r.sql.TakeBack(r.rider.Return, func() {}); err != nil {
				r.Error(err)
			}
		}
		sql := &engine.Request{Body: req.Body, Log: emptyLog{}, Deadline: time.Now().Add(time.Minute)}
		if r.rider.Offer.Ready {
			sql.Borrower = r.rider.Offer.Node
		}
		body, _, err := r.sql.Serve(ctx, sql, nil)
		answer := call.Answer{Body: body}
		if l, lent := r.sql.Lend(sql, func(loan.Name, <-chan struct{}) {}); lent {
			l.Tenant, l.MaxBody = r.id, loan.MaxBody
			if l.Sum, _ = r.pages.Version(); r.tamper != nil {
				r.tamper(&l)
			}
			answer.Loan = l.Append(nil)
		}
		done(answer, err)
	}()
}

// send runs a statement in the present transaction, and says whether the borrower has answered it by itself.
func (r *rig) send(sql string, changes ...func(*call.Request)) (here bool) {
	r.Helper()
	body, _ := json.Marshal(map[string]any{"baton": r.baton, "requests": []any{map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}}}})
	req := &call.Request{
		Tenant: tenant, Op: call.PipelineV3, Body: body, SQL: hrana.ReadHeader(body), Borrow: true,
		Clock: readlease.Reading{Clock: readlease.Clock{Machine: readlease.ThisMachine() ^ 2, Process: 1}},
	}
	for _, change := range changes {
		change(req)
	}
	before := r.forwarded
	answer, err := call.Wait(r.Context(), r.borrower, req)
	check(r.T, err)
	var decoded struct{ Baton any }
	check(r.T, json.Unmarshal(answer.Body, &decoded))
	r.baton = decoded.Baton
	return r.forwarded == before
}

// borrow leaves a transaction open of which the borrower has answered one statement. That takes a copy, and a moment with no stall.
func (r *rig) borrow() loan.ID {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if r.send("BEGIN IMMEDIATE"); r.send("SELECT random()") {
			body, _ := json.Marshal(map[string]any{"baton": r.baton})
			return loan.ID{Tenant: tenant, Name: loan.Name(hrana.ReadHeader(body).Loan)}
		}
		r.send("ROLLBACK")
	}
}

func TestWhatTheBorrowerMayNotAnswerGoesToTheWriterWithAllThatItHas(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for name, c := range map[string]struct {
		sql    string
		change func(*call.Request)
	}{
		"a COMMIT":             {sql: "COMMIT"},
		"DDL":                  {sql: "CREATE TABLE t (n)"},
		"a failure":            {sql: "SELECT * FROM missing"},
		"another token":        {change: func(req *call.Request) { req.Grant.Epoch++ }},
		"no clock":             {change: func(req *call.Request) { req.Clock = readlease.Reading{} }},
		"another clock":        {change: func(req *call.Request) { req.Clock.Process++ }},
		"this machine's clock": {change: func(req *call.Request) { req.Clock.Machine = readlease.ThisMachine() }},
		"a late reading":       {change: func(req *call.Request) { req.Clock.Millis += uint64(timing.ReadLease.Milliseconds()) }},
		"a fence":              {change: func(*call.Request) { r.fenced.Store(true) }},
		"a revocation":         {change: func(*call.Request) { r.revoked.Store(true) }},
	} {
		id := r.borrow()
		if c.sql != "" {
			c.change = func(*call.Request) {}
		} else {
			c.sql = "SELECT 2"
		}
		if r.send(c.sql, c.change) || r.rider.Return.Name != id.Name || len(r.rider.Return.Steps) != 1 {
			t.Errorf("at %s, the writer got %+v", name, r.rider)
		}
		r.fenced.Store(false)
		r.revoked.Store(false)
		if r.send("SELECT 3") {
			t.Errorf("after %s, the borrower answers again", name)
		}
		r.send("ROLLBACK")
	}
}

func TestARecalledLoanAnswersNoMore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	id := r.borrow()
	for range 2 { // the first reply may be lost
		if returned, err := Recall(t.Context(), r.peers, "standby", id); err != nil || returned.Name != id.Name || len(returned.Steps) != 1 {
			t.Fatalf("the recall got %+v (%v)", returned, err)
		}
	}
	if r.send("SELECT 2") || len(r.rider.Return.Steps) != 1 {
		t.Errorf("the next request brought the writer %+v", r.rider)
	}
}

func TestALoanThatCantBeUsedIsReturnedEmpty(t *testing.T) {
	t.Parallel()
	for name, tamper := range map[string]func(*rig, *loan.Loan){
		"it was recalled before it arrived": func(r *rig, l *loan.Loan) {
			if _, err := Recall(r.Context(), r.peers, "standby", loan.ID{Tenant: tenant, Name: l.Name}); err != nil {
				r.Error(err)
			}
		},
		"the log has yet to arrive":  func(_ *rig, l *loan.Loan) { l.Pos.TXID++ },
		"the pages differ":           func(_ *rig, l *loan.Loan) { l.Sum++ },
		"the name is another tenant": func(_ *rig, l *loan.Loan) { l.Tenant = lease.NewTenantID() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.borrow()
			r.send("ROLLBACK")
			r.tamper = func(l *loan.Loan) { tamper(r, l) }
			if r.send("BEGIN IMMEDIATE"); r.send("SELECT 1") || r.rider.Return.Name == 0 || len(r.rider.Return.Steps) != 0 {
				t.Errorf("the writer got %+v", r.rider)
			}
		})
	}
}

func TestOnlyAWritingCallerWithAClockOfItsOwnIsOfferedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for name, change := range map[string]func(*call.Request){
		"doesn't ask":         func(req *call.Request) { req.Borrow = false },
		"may only read":       func(req *call.Request) { req.Grant.ReadOnly = true },
		"has no clock":        func(req *call.Request) { req.Clock = readlease.Reading{} },
		"shares this machine": func(req *call.Request) { req.Clock.Machine = readlease.ThisMachine() },
	} {
		if r.send("SELECT 1", change); r.rider.Offer.Node != "" {
			t.Errorf("a caller that %s got the offer %+v", name, r.rider.Offer)
		}
	}
	if r.send("SELECT 1"); r.rider.Offer.Node != "standby" || r.rider.Offer.Ready {
		t.Errorf("with no copy, the offer is %+v", r.rider.Offer)
	}
}

func TestAStandbyWhoseLoansAreAllRecalledStopsOffering(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.borrow()
	r.send("ROLLBACK")
	r.tamper = func(l *loan.Loan) {
		if _, err := Recall(r.Context(), r.peers, "standby", loan.ID{Tenant: tenant, Name: l.Name}); err != nil {
			r.Error(err)
		}
	}
	for range 1000 {
		r.send("BEGIN IMMEDIATE")
		if offered := r.rider.Offer.Node != ""; !offered {
			return
		}
		r.send("ROLLBACK")
	}
	t.Error("it still offers")
}
