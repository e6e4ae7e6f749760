package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"unicode"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/clients/delivery"
)

// A DB is one tenant's database. Each of its calls is a transaction of its own, in one round trip.
// It is safe for concurrent use, and costs almost nothing to make, since its Client remembers the tenant's writer.
type DB struct {
	runner
	client *Client
	tenant string // "" for the token's
	token  string

	mu    sync.Mutex
	route Route
}

// A Route is what the tenant's answers have said about it.
type Route struct {
	Writer string // the worker's name
	URL    string
	Lease  uint64
	TXID   uint64
}

// Tenant returns the named tenant's database, or for "" the one that the token is for.
func (c *Client) Tenant(name string) *DB {
	return c.newDB(name, c.token)
}

// WithToken returns the same database, reached with another token. So one Client, and its
// connections, can serve many tenants that each have their own.
func (db *DB) WithToken(token string) *DB {
	return db.client.newDB(db.tenant, strings.TrimSpace(token))
}

func (c *Client) newDB(tenant, token string) *DB {
	db := &DB{client: c, tenant: tenant, token: token}
	db.run = func(ctx context.Context, request []byte) (*hrana.Reply, uint64, error) {
		answer, txid, err := db.send(ctx, ordinary, "", request, closeRequest)
		if err != nil {
			return nil, 0, err
		}
		return firstResult(answer, txid)
	}
	return db
}

// Route returns the tenant's writer, lease and last commit, as of the latest answer.
func (db *DB) Route() Route {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.route
}

// Script runs statements that are separated by semicolons, until one fails. Those before it stay applied,
// unless they are in a transaction. One that the script leaves open is rolled back, and that is an error.
func (db *DB) Script(ctx context.Context, sql string) error {
	return db.runner.Script(ctx, sql)
}

// Batch runs the statements as one transaction, in one round trip: all are applied, or none.
func (db *DB) Batch(ctx context.Context, statements ...Statement) ([]Result, error) {
	if i := slices.IndexFunc(statements, Statement.endsTransaction); i >= 0 {
		return nil, fmt.Errorf("statement %d: %w", i+1, errEndsBatch)
	}
	// After a failure, closing the stream rolls back.
	wrapped := slices.Concat([]Statement{{SQL: "BEGIN"}}, statements, []Statement{{SQL: "COMMIT"}})
	results, failedAt, err := db.chain(ctx, wrapped, true)
	switch {
	case err == nil:
		return results[1 : len(results)-1], nil
	case failedAt >= 1 && failedAt <= len(statements):
		return nil, fmt.Errorf("statement %d: %w", failedAt, err)
	}
	return nil, err
}

type keyInContext struct{}

type userInContext struct{}

// WithUser names the person for whom calls are made. Each commit records the name of the call that makes it, and the change feed shows that.
func WithUser(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, userInContext{}, name)
}

// WithKey makes one call on a [DB], [DB.Transact] included, or one [Tx.Commit], use key in place of
// a key of the client's own. For 24 hours the same call with the same key, from any process, is not run again, and gets
// the first answer back. A key has up to 128 bytes, no control character, and no space at either end.
func WithKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, keyInContext{}, key)
}

func keyOf(ctx context.Context) string {
	key, _ := ctx.Value(keyInContext{}).(string)
	return key
}

var (
	errMalformed = fmt.Errorf("%w: the answer doesn't match the request", ErrOutcomeUnknown)
	errEndsBatch = errors.New("a batch is one transaction, so it can have no COMMIT or ROLLBACK")
	errBadKey    = errors.New("a key can have no control character, and no space at either end")
)

// send sends a pipeline, and returns an answer with a result for each request.
func (db *DB) send(ctx context.Context, start opening, baton string, requests ...[]byte) (answer hrana.Reply, txid uint64, err error) {
	reply, err := db.deliver(ctx, delivery.Pipeline, pipeline(start, baton, requests))
	if err != nil {
		return answer, 0, err
	}
	answer, err = hrana.DecodeReply(reply.Body)
	if err != nil || len(answer.Results) != len(requests) || answer.Results[0] == nil {
		return answer, 0, errors.Join(errMalformed, err)
	}
	return answer, db.learn(reply), nil
}

func (db *DB) deliver(ctx context.Context, kind delivery.Kind, body []byte) (delivery.Reply, error) {
	user, _ := ctx.Value(userInContext{}).(string)
	if user != "" {
		if err := api.CheckSubject("a user's name", user); err != nil {
			return delivery.Reply{}, err
		}
	}
	key := keyOf(ctx)
	if strings.Trim(key, " ") != key || strings.ContainsFunc(key, unicode.IsControl) {
		return delivery.Reply{}, fmt.Errorf("%w: %q", errBadKey, key) // it wouldn't arrive the same by every way
	}
	if err := api.CheckUnambiguous(db.tenant); err != nil {
		return delivery.Reply{}, err
	}
	return db.client.sender.Send(ctx, &delivery.Request{
		Kind: kind, Method: http.MethodPost, Tenant: db.tenant, Token: db.token, Key: key, User: user, Tag: tagOf(ctx),
		Patience: patienceOf(ctx, db.token), Body: body, SQL: hrana.ReadHeader(body),
	})
}

// learn notes an answer's route, and returns its txid.
func (db *DB) learn(r delivery.Reply) uint64 {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.route = Route{Writer: r.Writer, URL: r.WriterURL, Lease: r.Lease, TXID: max(r.TXID, db.route.TXID)}
	return r.TXID
}

func firstResult(answer hrana.Reply, txid uint64) (*hrana.Reply, uint64, error) {
	if failed := answer.Results[0].Error; failed != nil {
		return nil, 0, sqlError(failed)
	}
	return answer.Results[0], txid, nil
}
