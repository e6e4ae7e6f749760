// Package delivery gets a request to a cluster, and its answer back, through whichever worker
// serves. The Go client and the proxy are both built on it.
//
// A request with a key is sent again when its worker fails or stops answering, and the writer still
// applies it at most once. A request that fails was not applied, unless its error is
// [ErrOutcomeUnknown] (E4).
package delivery

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/hint"
	"paddock/internal/base/mux"
	"paddock/internal/base/pace"
	"paddock/internal/base/search"
	"paddock/internal/clients/picker"
)

// ErrOutcomeUnknown is in the chain of an error when an attempt at the request may have been applied.
var ErrOutcomeUnknown = errors.New("the request may or may not have been applied")

// Config says how to reach a cluster, and how hard to try.
type Config struct {
	URLs     []string
	TLS      *tls.Config   // for https URLs; nil trusts the system's authorities
	RetryFor time.Duration // after which no new attempt starts
	MaxConns int           // to each worker, but at least two
	// ShareFrom is how many pipelines a writer must have been sent before it gets a shared connection.
	ShareFrom int64
	// PassOverload makes the OVERLOADED of a tenant's own limits final, unless an earlier attempt is in
	// doubt. It is for a sender whose callers must hear of overload in order to send less.
	PassOverload bool
	// KeepPromise makes all attempts at an SQL request share the time that one worker may hold it, so that
	// it ends within [timing.Promise], apart from the time that its SQL runs.
	KeepPromise bool
	// OnLoop has the process's loop drive the shared connections, as suits a program whose clients are served there too.
	OnLoop bool
	// ProxyToken, if set, lets the Sender confirm leases itself.
	ProxyToken string
	Logger     *slog.Logger // hears of each worker that refuses that token; nil for the default
	Dial       picker.Dial  // nil for TCP
}

// A Sender talks to one cluster. It is safe for concurrent use.
type Sender struct {
	config       Config
	http         *http.Client
	spare        *http.Client // has no bound on its connections
	conns        sync.Map     // *conns, by worker
	ways         sync.Map     // *ways, by worker
	routes       *hint.Cache[TenantKey, route]
	keyPrefix    string
	keys         atomic.Uint64 // that it has made
	backlog      backlog
	searches     *search.Table[string, whereabouts] // by [Request.owner]
	answered     *pace.RecentTenants
	workers      *picker.Picker
	verdictTimer *mux.VerdictTimer
	skewMS       atomic.Int64 // the cluster's clock minus ours, learned from a refused stamp
}

// New returns a Sender. It makes no connection yet.
func New(config Config) (*Sender, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no URL: give at least one worker's, such as http://127.0.0.1:7400")
	}
	for _, text := range config.URLs {
		u, err := url.Parse(text)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a worker's URL: write it like http://127.0.0.1:7400", text)
		}
	}
	verdictTimer := mux.NewVerdictTimer()
	if config.OnLoop {
		var err error
		if verdictTimer, err = mux.LoopVerdictTimer(); err != nil {
			return nil, err
		}
	}
	return &Sender{
		backlog: backlog{tallies: pace.NewTallies(1 << 15)}, searches: search.New[string, whereabouts](search.RealTime(searchPauses)),
		config: config, http: config.newHTTP(max(config.MaxConns, 2)), spare: config.newHTTP(0), workers: picker.New(config.URLs, config.TLS, config.Dial),
		keyPrefix: rand.Text(), answered: pace.NewRecentTenants(atWorkFor), verdictTimer: verdictTimer, routes: hint.New[TenantKey, route](maxRoutes),
	}, nil
}

func (c Config) newHTTP(maxConns int) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			DialContext:         c.dial,
			TLSClientConfig:     c.TLS,
			MaxIdleConnsPerHost: max(c.MaxConns, 2),
			MaxConnsPerHost:     maxConns,
			IdleConnTimeout:     30 * time.Second,
			DisableCompression:  true,
		},
		// Following a load balancer's redirect would turn any call into a GET, which may succeed and do nothing.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Reachable reports whether any worker answers, and asks them if none has lately.
func (s *Sender) Reachable(ctx context.Context) bool { return s.workers.Reachable(ctx) }

// Close closes the idle connections.
func (s *Sender) Close() {
	s.http.CloseIdleConnections()
	s.spare.CloseIdleConnections()
	s.workers.Close()
	for _, all := range s.ways.Range {
		all.(*ways).direct.shared.close()
	}
}
