// Package client is Paddock's Go client, for tenants' SQL and for administration.
//
// SQL goes straight to the tenant's writer. Every request carries a key, so the client can send it
// again through another worker when one fails or stops answering, and it is still applied at most
// once. A call that fails was not applied, unless its error is [ErrOutcomeUnknown].
package client

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/clients/picker"
)

// Config says how to reach a cluster.
type Config struct {
	// URLs are workers' addresses, such as "http://127.0.0.1:7400". Any worker serves any tenant.
	// Give several, so that the client has somewhere to go when one fails.
	URLs []string
	// Token is the admin token, or a tenant's.
	Token string
	// TLS is for https URLs. Nil trusts the system's authorities.
	TLS *tls.Config
	// RetryFor is how long a call keeps trying. The default is 30 seconds. It doesn't cut short
	// a slow query: use the context for that.
	RetryFor time.Duration
	// MaxConns bounds the connections to each worker. Calls wait for one, apart from as many again
	// that share a further connection to a busy writer. The default is 256.
	MaxConns int
}

// A Client talks to one cluster. It is safe for concurrent use, and keeps connections open, so a
// program needs only one.
type Client struct {
	token    string
	retryFor time.Duration
	http     *http.Client
	conns    int      // to each worker, at most
	shared   sync.Map // *sharedConn, by writer's URL
	workers  *picker.Picker
	skewMS   atomic.Int64 // the cluster's clock minus ours, learned from a refused stamp
}

// New returns a Client. It makes no connection yet.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no URL: give at least one worker's, such as http://127.0.0.1:7400")
	}
	for _, text := range config.URLs {
		u, err := url.Parse(text)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a worker's URL: write it like http://127.0.0.1:7400", text)
		}
	}
	conns := cmp.Or(config.MaxConns, 256)
	web := &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 15 * time.Second}).DialContext,
		TLSClientConfig:     config.TLS,
		MaxIdleConnsPerHost: conns,
		MaxConnsPerHost:     conns,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}}
	// Following a proxy's redirect would turn any call into a GET, which may succeed and do nothing.
	web.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Client{
		token:    strings.TrimSpace(config.Token), // it often comes from a file
		retryFor: cmp.Or(config.RetryFor, 30*time.Second),
		http:     web,
		conns:    conns,
		workers:  picker.New(config.URLs, config.TLS),
	}, nil
}

// Close closes the client's idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.workers.Close()
	for _, s := range c.shared.Range {
		s.(*sharedConn).close()
	}
}

// An Error is a refusal of a whole request, with one of package api's codes, or the failure of a
// statement, with a code such as "SQLITE_CONSTRAINT" or [TransactionLost].
type Error = api.Error

// TransactionLost is the code of a statement whose transaction was rolled back by a timeout, a
// failover or a move. Nothing of it was committed. [DB.Transact] runs such a transaction again.
const TransactionLost api.Code = "STREAM_EXPIRED"

// Code returns the code of the [Error] in err's chain, or "" if there is none.
func Code(err error) api.Code { return api.CodeOf(err) }

// ErrOutcomeUnknown is in the chain of a call's error when the client gave up on a request that may
// have been applied. To be able to send such a request again later, use [WithKey].
var ErrOutcomeUnknown = errors.New("the request may or may not have been applied")
