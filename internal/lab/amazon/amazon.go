// Package amazon is a relay that makes a nearby S3 server as slow as Amazon's, and holds it to Amazon's documented rates.
package amazon

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"paddock/internal/base/ctxtime"
)

// WriteRate is how many writes a second Amazon allows under one prefix, and readRate how many reads.
const WriteRate, readRate = 3500, 5500

// Delays are log-normal about these medians. One call in lateOneIn takes 0.3 to 1 s more.
const (
	readDelay, writeDelay = 30 * time.Millisecond, 60 * time.Millisecond
	lateOneIn             = 200
)

// A Relay passes requests on at once, until [Relay.Slow] is called.
type Relay struct {
	// Location is the storage URL that leads through the relay, to a new prefix beneath the given one.
	Location string
	// Writes and Refused count the writes of heads that were passed on, and those that got 503 SlowDown.
	Writes, Refused atomic.Int64

	server        http.Server
	proxy         *httputil.ReverseProxy
	heads         string // the path of their prefix
	slow          atomic.Bool
	reads, writes *rate.Limiter
}

// Start takes a storage URL with an endpoint, and the writes a second to allow under the heads' prefix. Reads are in proportion.
func Start(location string, writeRate float64) (*Relay, error) {
	u, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	query := u.Query()
	target, err := url.Parse(query.Get("endpoint"))
	if err != nil || u.Scheme != "s3" || target.Scheme != "http" || writeRate < 1 {
		return nil, errors.New("the bucket must be given like s3://BUCKET?endpoint=http://127.0.0.1:8333, and its rate must be at least 1")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	query.Set("endpoint", "http://"+listener.Addr().String())
	u.Path, u.RawQuery = fmt.Sprintf("%s/bench-%x", strings.TrimSuffix(u.Path, "/"), rand.Uint64()), query.Encode()
	limiter := func(perSecond float64) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(perSecond), int(perSecond/10)+1)
	}
	r := &Relay{
		Location: u.String(), heads: "/" + u.Host + u.Path + "/heads/", writes: limiter(writeRate), reads: limiter(writeRate * readRate / WriteRate),
		proxy: httputil.NewSingleHostReverseProxy(target), // keeps the Host header, which is signed
	}
	r.proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true}
	r.proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	r.server.Handler, r.server.ReadHeaderTimeout = r, time.Minute
	go func() { _ = r.server.Serve(listener) }() // until Close
	return r, nil
}

// Slow begins the delays and the limits.
func (r *Relay) Slow() { r.slow.Store(true) }

// Close ends the relay.
func (r *Relay) Close() error { return r.server.Close() }

func (r *Relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if !r.slow.Load() {
		r.proxy.ServeHTTP(w, req)
		return
	}
	median, limiter, writes := readDelay, r.reads, req.Method != http.MethodGet
	if writes {
		median, limiter = writeDelay, r.writes
	}
	if strings.HasPrefix(req.URL.Path, r.heads) {
		if !limiter.Allow() {
			if writes {
				r.Refused.Add(1)
			}
			ctxtime.Sleep(req.Context(), readDelay)
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>")
			return
		}
		if writes {
			r.Writes.Add(1)
		}
	}
	delay := time.Duration(float64(median) * math.Exp(0.4*rand.NormFloat64()))
	if rand.IntN(lateOneIn) == 0 {
		delay += 300*time.Millisecond + rand.N(700*time.Millisecond)
	}
	ctxtime.Sleep(req.Context(), delay)
	r.proxy.ServeHTTP(w, req)
}
