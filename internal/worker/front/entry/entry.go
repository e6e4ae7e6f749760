// Package entry is the one way by which a client's SQL enters a worker, whatever its transport. It checks the
// token, accounts for memory, keeps the audit log, and turns a refusal inside a transaction into an answer.
package entry

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hint"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/trace"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/audit"
)

// maxUnderWay bounds the requests that come by [Entry.Start], since they have no connection each that would.
const maxUnderWay = 100_000

// Config is what an Entry needs.
type Config struct {
	Router call.Starter
	Tokens *token.Authority
	Signed func(tenant string, baton []byte) bool // says whether a transaction's baton is this cluster's
	Audit  *audit.Log
	// CheckGrant refuses a tenant's token that the tenant is known to have ended.
	CheckGrant func(ctx context.Context, tenant string, g call.Grant) error

	Bodies       *admit.Pool // the memory for large SQL requests, while they are served
	SmallBodies  *admit.Pool // the same for those of a few KB. It is apart, so that large ones can't get them refused
	Answers      *admit.Pool // the memory for large answers from other workers, while they arrive
	SmallAnswers *admit.Pool // the memory for answers, until their clients have them
	Spool        *admit.Pool // the disk for them and for large answers, while they travel
	SpoolDir     string

	Metrics *prometheus.Registry
	Logger  *slog.Logger
}

// An Entry is safe for concurrent use.
type Entry struct {
	Config
	metrics             *metrics
	underWay, rollBacks atomic.Int64
	uploads             atomic.Int64
	documents           *admit.Pool // apart from Bodies, so that an operator's calls and tenants' never wait for each other
	vouched             *hint.Cache[holders, time.Time]
}

// New returns an entry, and registers its metrics.
func New(cfg Config) *Entry {
	e := &Entry{Config: cfg, metrics: newMetrics(cfg.Metrics), vouched: hint.New[holders, time.Time](1 << 12)}
	e.documents = admit.NewPool("memory for large administrative calls", documentMemory)
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_http_shared_calls", Help: "SQL requests under way on the Go client's shared connections.",
	}, func() float64 { return float64(e.underWay.Load()) })
	return e
}

// A Call is a request as its transport found it. Its bytes need only last until the entry returns.
type Call struct {
	Op         call.Op
	Tenant     []byte // as the client named it, perhaps with a lease; may be empty
	Token      []byte
	Key, Stamp []byte
	User       []byte
	Patience   time.Duration // 0 for the usual
	Body       []byte
	Origin

	// The rest are optional.
	Tag      trace.Tag
	Clock    readlease.Reading
	Borrow   bool // as in [call.Request]
	Report   func(ran time.Duration)
	Offer    lease.Offer                         // as in [call.Request]
	Invalid  error                               // why the transport refuses it, if its token is good
	NoStream error                               // why its client can't take an answer that has a rest
	Vet      func(sqlcall.Header, []byte) []byte // may return an answer to give without running it
}

// An Origin is the connection on which calls come.
type Origin struct {
	Addr      net.Addr
	Client    call.Client
	Throttled bool // as in [call.Request]
}

// ErrNoToken refuses a client that has sent none.
var ErrNoToken = api.Errorf(api.Unauthorized, "send a token, as the header \"Authorization: Bearer TOKEN\"")

// Start never blocks, and usually no goroutine waits for the answer. It calls done once, perhaps before it returns.
// That must not block either. ctx ends when the client no longer waits.
func (e *Entry) Start(ctx context.Context, c Call, done func(*Reply)) {
	r := e.newRequest(ctx, &c, done)
	r.body, r.SQL, r.counted = append(r.body, c.Body...), hrana.ReadHeader(c.Body), true
	claims, err := e.checkNow(c.Token)
	if e.underWay.Add(1) > maxUnderWay {
		err = api.Errorf(api.Overloaded, "this worker has %d requests under way", maxUnderWay)
	}
	if errors.Is(err, token.ErrNewer) {
		go r.startOnceChecked(c.clone())
	} else {
		r.start(&c, claims, err)
	}
}

// StartFrom is Start for a body that is still arriving. It first reads that, unless the token is bad.
func (e *Entry) StartFrom(ctx context.Context, c Call, from Upload, done func(*Reply)) {
	r := e.newRequest(ctx, &c, done)
	claims, err := e.checkNow(c.Token)
	if errors.Is(err, token.ErrNewer) {
		claims, err = e.Tokens.Check(ctx, c.Token)
	}
	if err = r.authorize(&c, claims, err); err == nil {
		err = r.readGuarded(from)
	}
	if err != nil {
		r.abortUnread(from, err)
		return
	}
	r.SQL = hrana.ReadHeader(r.body)
	r.dispatch(c.Vet)
}

func (e *Entry) checkNow(text []byte) (token.Claims, error) {
	if len(text) == 0 {
		return token.Claims{}, ErrNoToken
	}
	return e.Tokens.CheckNow(text)
}

// clone returns all but the body, in memory that lasts.
func (c Call) clone() *Call {
	c.Tenant, c.Token, c.Key, c.Stamp, c.Body = bytes.Clone(c.Tenant), bytes.Clone(c.Token), bytes.Clone(c.Key), bytes.Clone(c.Stamp), nil
	c.User = bytes.Clone(c.User)
	return &c
}

// UnderWay returns how many calls of Start have yet to be answered.
func (e *Entry) UnderWay() int64 { return e.underWay.Load() }

// Refusal counts one, for a transport that refuses something by itself.
func (e *Entry) Refusal(err error) *call.Refusal {
	r := call.AsRefusal(err)
	e.metrics.refusals.WithLabelValues(string(r.Code)).Inc()
	return r
}
