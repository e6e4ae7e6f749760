// Package client is Paddock's Go client, for tenants' SQL and for administration.
//
// SQL goes straight to the tenant's writer. Every request carries a key, so the client can send it
// again through another worker when one fails or stops answering, and it is still applied at most
// once. A call that fails was not applied, unless its error is [ErrOutcomeUnknown]. In a script or
// a [Session], that goes for the statement that failed: those before it have run.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/clients/delivery"
)

// Config says how to reach a cluster.
type Config struct {
	// URLs are workers' addresses, such as "http://127.0.0.1:7400". Any worker serves any tenant.
	// Give several, so that the client has somewhere to go when one fails.
	URLs []string
	// Token is the admin token, or a tenant's.
	Token string
	// ProxyToken is a named token with the scope "proxy", which opens no tenant. With it, the client has a standby confirm each read
	// while the writer runs it, as a proxy does. That saves a round trip between zones. A worker's refusal of it goes to [slog.Default].
	ProxyToken string
	// Dial, if set, makes the connections in place of a [net.Dialer].
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// TLS is for https URLs. Nil trusts the system's authorities.
	TLS *tls.Config
	// RetryFor is how long a call keeps trying. The default is 30 seconds. It doesn't cut short
	// a slow query: use the context for that.
	RetryFor time.Duration
	// MaxConns bounds the connections to each worker. Calls wait for one, apart from those
	// that share further connections to a writer. A sixteenth, and at least one, are kept for
	// transactions that have a write turn, so 1 allows two. Change feeds don't count. The default is 256.
	MaxConns int
	// ConcurrentWhenContended lets [DB.Transact] run beside other transactions while they queue for their tenant, unless
	// that forbids it. A busy tenant then commits many more. It is off because new rowids may then have gaps, and commit
	// out of order: turn it on if nothing depends on that (journal/clients-that-retry.md).
	ConcurrentWhenContended bool
}

// A Client talks to one cluster. It is safe for concurrent use, and keeps connections open, so a
// program needs only one.
type Client struct {
	token     string
	retryFor  time.Duration
	sender    *delivery.Sender
	transacts opening // how the statements of a Transact are sent
}

// shareFrom is the call to a writer that has a shared connection made. A program that makes fewer is better off without.
const shareFrom = 4

// New returns a Client. It makes no connection yet.
func New(config Config) (*Client, error) {
	c := &Client{token: strings.TrimSpace(config.Token), retryFor: cmp.Or(config.RetryFor, 30*time.Second)} // a token often comes from a file
	if c.transacts = ordinary; config.ConcurrentWhenContended {
		c.transacts = retried
	}
	sender, err := delivery.New(delivery.Config{
		URLs: config.URLs, TLS: config.TLS, RetryFor: c.retryFor, MaxConns: cmp.Or(config.MaxConns, 256), ShareFrom: shareFrom,
		ProxyToken: strings.TrimSpace(config.ProxyToken), Dial: config.Dial,
	})
	if err != nil {
		return nil, err
	}
	c.sender = sender
	return c, nil
}

// Close closes the client's idle connections.
func (c *Client) Close() { c.sender.Close() }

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
var ErrOutcomeUnknown = delivery.ErrOutcomeUnknown
