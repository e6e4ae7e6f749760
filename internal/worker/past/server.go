package past

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/stack"
	"paddock/internal/base/stock"
	"paddock/internal/base/txn"
	"paddock/internal/storage"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/tenant"
	"paddock/internal/worker/tenant/settings"
)

const (
	// maxOpening moments are looked for at once, and maxRequests may wait or run.
	maxOpening, maxRequests = 16, 4096
	// recheckEvery is how often a long request's token is compared with its tenant's head.
	recheckEvery = time.Second
	reportEvery  = 500 * time.Millisecond
)

// Config is what a Server needs.
type Config struct {
	*Finder
	Next    call.Starter // for all other names
	Tokens  tenant.Tokens
	Clients stock.Policy
	Metrics prometheus.Registerer
}

// A Server is the [call.Starter] of SQL on read-only names. The router brings all of one name's requests to the same
// worker while that is up, so a transaction finds its stream. Whoever took a request has checked its right to the past.
type Server struct {
	Config
	views             views
	cursors           call.Renewals
	opening, underWay *semaphore.Weighted
	requests          prometheus.Counter
}

// NewServer registers the server's metrics.
func NewServer(cfg Config) *Server {
	s := &Server{Config: cfg, views: views{open: map[viewKey]*view{}}, opening: semaphore.NewWeighted(maxOpening), underWay: semaphore.NewWeighted(maxRequests)}
	metrics := promauto.With(cfg.Metrics)
	s.requests = metrics.NewCounter(prometheus.CounterOpts{Name: "paddock_past_requests_total", Help: "SQL requests for read-only names, such as acme@2026-12, that this worker has run."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "paddock_past_open_moments", Help: "Moments of tenants' past that this worker has open."},
		func() float64 { return float64(s.views.count()) })
	return s
}

// Run closes the moments that nobody uses, until ctx ends.
func (s *Server) Run(ctx context.Context) { s.views.run(ctx) }

// Start implements [call.Starter].
func (s *Server) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	switch {
	case !api.IsPast(req.Tenant):
		s.Next.Start(ctx, req, done)
	case !req.Op.SQL():
		done(call.Answer{}, call.Refuse(api.BadRequest, "%s is read-only", req.Tenant))
	case !s.underWay.TryAcquire(1):
		done(call.Answer{}, call.Refuse(api.Overloaded, "this worker has %d reads of the past under way", maxRequests))
	default:
		go func() {
			defer s.underWay.Release(1)
			stack.Grow()
			(&read{Server: s, Request: req, done: done, arrived: time.Now()}).serve(ctx)
		}()
	}
}

// A read is one request on its way through the server. It is that request's [engine.Log].
type read struct {
	*Server
	*call.Request // only until done is called
	done          func(call.Answer, error)

	name              string
	grant             call.Grant
	source            *atomic.Pointer[call.Source] // of a cursor's latest token, if that expires
	sql               *engine.Request
	arrived, reported time.Time
	checked           time.Time

	rest  io.Writer // of a cursor whose first part has left
	ended chan error
}

func (r *read) serve(ctx context.Context) {
	name, at, err := api.ParseName(r.Tenant)
	key := viewKey{r.Tenant, r.Grant.ID}
	r.name, r.grant = name, r.Grant
	var v *view
	if err == nil {
		v, err = r.view(ctx, key, at)
	}
	if err != nil {
		r.done(call.Answer{}, tenant.Refusal(unavailable(err)))
		return
	}
	r.requests.Inc()
	if r.Op == call.Cursor && r.grant.Source.Expires != 0 {
		var forget func()
		r.source, forget = r.cursors.Open(r.Request)
		defer forget()
	} else if r.SQL.Purpose == sqlcall.RenewCursor {
		r.cursors.Renew(r.Request)
	}
	var last []byte
	if err = v.pages.Key().Withdrawn(); err == nil { // SQLite may have the pages that it needs
		last, err = r.run(ctx, v)
	}
	r.views.leave(key, v, errors.Is(err, storage.ErrNoFile) || v.pages.Err() != nil)
	if err == nil {
		err = r.recheck(context.WithoutCancel(ctx)) // a cursor outlives its caller's context
	}
	switch {
	case r.rest == nil && err != nil:
		r.done(call.Answer{}, tenant.Refusal(err))
	case r.rest == nil:
		r.done(call.Answer{TXID: v.content.txid, Body: last}, nil)
	default:
		if err != nil {
			refusal := tenant.Refusal(err)
			last = engine.CursorFailure(string(refusal.Code), refusal.Error())
		}
		_, err = r.rest.Write(last)
		r.ended <- err
	}
}

// authorize returns the name's head. A revocation is in that before it is acknowledged, and so are a deletion and a tag's end.
func (r *read) authorize(ctx context.Context) (lease.Head, error) {
	state, err := r.Storage.Read(ctx, r.name)
	head := state.Head
	if r.checked = time.Now(); err != nil || r.grant.Admin {
		return head, err
	}
	if !head.Exists() {
		return head, noTenant(r.name)
	}
	stored, err := settings.Read(head.Settings)
	return head, cmp.Or(err, r.grant.Check(stored.Validity(head.Tenant)))
}

// view returns the open moment of a name, which the caller must leave.
func (r *read) view(ctx context.Context, key viewKey, at api.Point) (*view, error) {
	ctx, cancel := context.WithDeadline(ctx, r.arrived.Add(r.Patience))
	defer cancel()
	head, err := r.authorize(ctx)
	if err != nil {
		return nil, err
	}
	if at.AtTag != "" { // a group's tags are in the record, and this worker may have missed the news of one's end
		if _, err := r.Records.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	on := basis{head.Version, r.Records.Current(), time.Now()}
	if v := r.views.use(key, on); v != nil {
		return v, nil
	}
	if err := r.opening.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.opening.Release(1)
	if v := r.views.use(key, on); v != nil {
		return v, nil
	}
	m, err := r.Find(ctx, r.name, at, key.id)
	if err != nil {
		if api.CodeOf(unavailable(err)) != api.Unavailable {
			r.views.forget(key)
		}
		return nil, err
	}
	if m.Deleted { // its record may change while the name's head doesn't
		on.at = time.Time{}
	}
	found := content{m.Head.Tenant, m.Tag.ID, on.record.Era(r.name), m.TXID, m.From.Time.Earliest}
	if v := r.views.renew(key, found, on); v != nil {
		return v, nil
	}
	db, err := m.Open(ctx)
	if err != nil {
		return nil, err
	}
	sql := r.Converter.Engine.Open(shareOf(r.name), m.Head.Tenant, db, m.Settings.EngineLimits(r.Plan(m.Settings.Group).Limits))
	m.Records = nil
	return r.views.add(key, &view{tenant: r.name, content: found, pages: db, sql: sql, lister: lister{r.Finder, m}, basis: on})
}

// run returns the answer, or its last part if the first has left.
func (r *read) run(caller context.Context, v *view) (last []byte, _ error) {
	ctx, body, room, client, deadline := caller, r.Body, r.Room[:0], r.Client, r.arrived.Add(r.Patience)
	var flush func([]byte, engine.Basis) error
	var keep call.MemoryHolder
	if r.Op == call.Cursor {
		// Once a part has left, the client's going ends only the query. A cancel would take its transaction too.
		running, cancel := context.WithCancel(context.WithoutCancel(caller))
		defer cancel()
		detach := context.AfterFunc(caller, cancel)
		defer detach()
		ctx, body, room = running, bytes.Clone(body), nil
		flush = func(part []byte, _ engine.Basis) error {
			detach()
			r.sql.Reader = caller
			return r.flush(running, part)
		}
	} else if keep = r.MemoryHolder; keep != nil {
		keep.Keep(nil) // an earlier attempt's, which this one might otherwise wait for
	}
	err := runUnrepaired(ctx, r.Converter, v.sql, func() (err error) {
		req := &engine.Request{
			Body: body, Cursor: flush != nil, Flush: flush, Keep: keep, ReadOnly: true, Operator: r.grant.Source.Kind == call.AdminToken,
			Rights: r.grant.Rights, Subject: r.grant.Subject, Clients: r.Clients, Deadline: deadline, Client: client, Log: r, Lister: &v.lister,
		}
		r.sql = req
		last, _, err = v.sql.Serve(pages.WithWait(ctx, func(bool) { req.Stalled() }), req, room)
		return err
	})
	return last, err
}

// recheck comes before each part of an answer, since the request may have waited or run for minutes.
func (r *read) recheck(ctx context.Context) error {
	source := r.grant.Source
	if r.source != nil {
		source = *r.source.Load()
	}
	if err := r.Tokens.Recheck(source); err != nil || time.Since(r.checked) <= recheckEvery {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 4*recheckEvery)
	defer cancel()
	_, err := r.authorize(ctx)
	return unavailable(err)
}

func (r *read) flush(ctx context.Context, part []byte) error {
	if err := r.recheck(ctx); err != nil {
		return err
	}
	if r.rest != nil {
		if _, err := r.rest.Write(part); err != nil {
			return engine.ErrReaderLeft
		}
		return nil
	}
	writers := make(chan io.Writer)
	r.Request, r.ended = nil, make(chan error, 1)
	r.done(call.Answer{Body: bytes.Clone(part), Rest: func(w io.Writer) error {
		writers <- w
		return <-r.ended
	}}, nil)
	r.rest = <-writers
	return nil
}

var errReadOnly = errors.New("the past is read-only")

// Recall implements [engine.Log].
func (*read) Recall(context.Context) ([]byte, lease.TXID, bool, error) { return nil, 0, false, nil }

// Begin implements [engine.Log].
func (*read) Begin() {}

// Running implements [engine.Log]. The router would give up on a worker that says nothing for long.
func (r *read) Running() {
	if r.Request == nil || time.Since(r.arrived) < reportEvery || time.Since(r.reported) < reportEvery {
		return
	}
	if r.reported, r.Ran = time.Now(), time.Since(r.arrived); r.Report != nil {
		r.Report(r.Ran)
	}
}

// Busy implements [engine.Log].
func (r *read) Busy() { r.Running() }

// ClearNotes implements [engine.Log].
func (*read) ClearNotes(context.Context, txn.Switch) (lease.TXID, error) { return 0, nil }

// Commit implements [engine.Log].
func (*read) Commit(context.Context, *pages.Writer, []byte, lease.TXID) (lease.TXID, error) {
	return 0, errReadOnly
}
