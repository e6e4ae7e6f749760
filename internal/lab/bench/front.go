package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/valyala/bytebufferpool"
	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/client"
	"paddock/internal/lab/zones"
)

// begunConns is how many of a front's open transactions may have a statement under way.
const begunConns = 1000

// A Front is one proxy, as programs that use @libsql/client reach it. Like them, it sends nothing again.
type Front struct {
	URL  string
	pool *connPool
	// begun is for the transactions that are open. A program's next statement never waits for other programs' connections, and here
	// it would do so while it holds its tenant's write turn.
	begun *connPool

	// Local, if set, answers in the proxy's place. Its answer must last until the next call.
	Local func(body []byte) ([]byte, error)
}

// NewFront returns the way to a proxy from its own zone.
func NewFront(url string, zone zones.Zone) (*Front, error) {
	pool, err := newConnPool(url, nil, maxConns/zones.Count)
	if err != nil {
		return nil, err
	}
	begun, err := newConnPool(url, nil, begunConns)
	if err != nil {
		return nil, err
	}
	pool.dial, begun.dial = zone.Dial, zone.Dial
	return &Front{URL: url, pool: pool, begun: begun}, nil
}

// Close closes its connections.
func (f *Front) Close() {
	f.pool.close()
	f.begun.close()
}

// Execute is the client's execute().
func (f *Front) Execute(t *Tenant, s client.Statement) (Result, error) {
	return call(f, f.pool, t, func(b []byte) []byte { return appendExecute(b, s) }, decodeExecute)
}

// Batch is the client's batch(), in the mode "write".
func (f *Front) Batch(t *Tenant, statements []client.Statement) ([]Result, error) {
	return call(f, f.pool, t, func(b []byte) []byte { return appendBatch(b, statements) },
		func(body []byte) ([]Result, error) { return decodeBatch(body, len(statements)) })
}

// A Transaction is the client's transaction(), in the mode "write".
type Transaction struct {
	front  *Front
	tenant *Tenant
	stream
}

// Begin sends nothing yet.
func (f *Front) Begin(t *Tenant) *Transaction { return &Transaction{front: f, tenant: t} }

func (tx *Transaction) pool() *connPool {
	if tx.baton == "" {
		return tx.front.pool
	}
	return tx.front.begun
}

// Execute makes one round trip.
func (tx *Transaction) Execute(s client.Statement) (Result, error) {
	return call(tx.front, tx.pool(), tx.tenant, func(b []byte) []byte { return tx.appendExecute(b, s) }, tx.decodeExecute)
}

// End sends COMMIT or ROLLBACK.
func (tx *Transaction) End(sql string) error {
	_, err := call(tx.front, tx.pool(), tx.tenant, func(b []byte) []byte { return tx.appendEnd(b, sql) }, decodeExecute)
	return err
}

func call[T any](f *Front, pool *connPool, t *Tenant, encode func([]byte) []byte, decode func([]byte) (T, error)) (none T, _ error) {
	body, answer := bytebufferpool.Get(), fasthttp.AcquireResponse()
	defer bytebufferpool.Put(body)
	defer fasthttp.ReleaseResponse(answer)
	body.B = encode(body.B)
	if f.Local != nil {
		local, err := f.Local(body.B)
		if err != nil {
			return none, err
		}
		return decode(local)
	}
	err := pool.exchange(context.Background(), t, "", body.B, answer)
	switch {
	case errors.Is(err, errNotSent):
		return none, err
	case err != nil:
		return none, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	case answer.StatusCode() == http.StatusOK:
		t.NoteWriter(answer.Header.Peek(api.HeaderWriter))
		return decode(answer.Body())
	case answer.StatusCode() == http.StatusGatewayTimeout:
		return none, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, refusal(answer))
	}
	return none, refusal(answer)
}
