// Package feed serves the change feeds: a tenant's rows, its pages for embedded replicas, and which tenants changed. Any worker serves each,
// and a cursor is all that it takes to go on at another.
package feed

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/notices"
	"paddock/internal/worker/feed/rows"
)

// stalled is how long work counts at the gate. Whatever takes longer between two pauses is waiting for storage or a writer.
const stalled = 50 * time.Millisecond

// Config is what Feeds need.
type Config struct {
	History *commits.History
	Notices *notices.Fleet
	// Era changes whenever a tenant may have lost acknowledged commits. It is no older than the head.
	Era     func(ctx context.Context, tenant string, head lease.Head) (string, error)
	Engine  *engine.Engine
	Cores   int
	Memory  *admit.Pool
	Metrics prometheus.Registerer
}

// Feeds are one worker's. They are safe for concurrent use.
type Feeds struct {
	Config
	describer *rows.Describer
	counted   *hint.Cache[countedFrame, lease.TXID]
	chases    chases
	gate      *pace.Gate // keeps all deriving of rows below the tenants' own traffic

	ofRows, ofTenants, ofPages counts

	outsize sync.Map // by tenant: the follower that may pass its share

	mu     sync.Mutex
	parked []*follower // the latest last
}

// New returns feeds that nobody follows, and that cost nothing until someone does.
func New(cfg Config) *Feeds {
	cores, metrics := float64(cfg.Cores), promauto.With(cfg.Metrics)
	streams := metrics.NewGaugeVec(prometheus.GaugeOpts{
		Name: "paddock_feed_streams", Help: "Change feeds that are being sent, by feed: rows, tenants, or pages for embedded replicas.",
	}, []string{"feed"})
	events := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_feed_events_total", Help: "Changes of rows, notices of tenants and pages that were sent, by feed.",
	}, []string{"feed"})
	countsOf := func(feed string) counts { return counts{streams.WithLabelValues(feed), events.WithLabelValues(feed)} }
	return &Feeds{
		Config: cfg, describer: rows.NewDescriber(cfg.Engine), ofRows: countsOf("rows"), ofTenants: countsOf("tenants"), ofPages: countsOf("pages"),
		counted: hint.New[countedFrame, lease.TXID](maxCounted),
		chases:  chases{hint.New[place, chase](maxCounted)},
		gate: pace.NewGate(pace.Config{
			Limits: pace.Limits{Floor: max(cores/4, 1), Usual: cores, Ceiling: 2 * cores}, Span: stalled, Tallies: pace.NewTallies(1024),
		}),
	}
}

// counts are one feed's metrics.
type counts struct {
	streams prometheus.Gauge
	events  prometheus.Counter
}

// Rows accepts a request for a tenant's rows. after is a cursor, or one of package api's starting points.
func (f *Feeds) Rows(ctx context.Context, tenant string, grant call.Grant, after string) (Stream, error) {
	s := &rowStream{visit: visit{feeds: f, tenant: tenant, grant: grant}, whole: after == api.AfterSnapshot || after == api.AfterBirth}
	if err := s.open(ctx, after); err != nil {
		return nil, refusal(err)
	}
	return s, nil
}

func (s *rowStream) open(ctx context.Context, after string) error {
	at, resumes := commits.ParsePosition(after)
	if !resumes && !s.whole && after != api.AfterNow {
		return api.Errorf(api.BadRequest, "after must be a cursor from this feed, or %s, %s or %s", api.AfterSnapshot, api.AfterNow, api.AfterBirth)
	}
	wanted := commits.None
	if resumes {
		wanted = at.TXID
	}
	s.checked = time.Now()
	tail, err := s.feeds.History.Tail(ctx, s.tenant, wanted)
	if err != nil {
		return err
	}
	if err := s.grant.Check(tail.Validity(tail.Head.Tenant)); err != nil {
		return err
	}
	if s.follower = s.feeds.unpark(tail, func(w *follower) bool { return w.differ != nil && w.reader.Position() == at }); s.follower != nil {
		return nil
	}
	s.follower, err = s.feeds.follow(ctx, s.tenant, func() (*commits.Reader, error) {
		var txid lease.TXID
		switch {
		case resumes:
			return s.feeds.History.Resume(ctx, tail, at)
		case after != api.AfterBirth:
			txid = tail.Last
		}
		return s.feeds.History.Open(ctx, tail, txid)
	})
	if err == nil {
		s.differ = rows.NewDiffer(s.feeds.describer)
	}
	return err
}
