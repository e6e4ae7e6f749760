package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"paddock/api"
	"paddock/client"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// WrongAnswer is the code of an answer that isn't what its request should get. It fails a benchmark.
const WrongAnswer api.Code = "WRONG_ANSWER"

// A Via is a way for requests to reach a tenant.
type Via string

// The ways.
const (
	ViaAny    Via = "any"    // through a random worker, as @libsql/client sends them, with no retry
	ViaKeyed  Via = "keyed"  // the same with a stamped key, sent again until it is answered
	ViaPlain  Via = "plain"  // likewise, with a key that has no stamp, and so is kept for a day
	ViaProxy  Via = "proxy"  // as @libsql/client sends them, to a `paddock proxy` on the generator's machine
	ViaWriter Via = "writer" // with the Go client, straight to the writer
)

// Set lets a Via be a flag.
func (v *Via) Set(text string) error {
	*v = Via(text)
	if !slices.Contains([]Via{ViaAny, ViaKeyed, ViaPlain, ViaProxy, ViaWriter}, *v) {
		return fmt.Errorf("choose %s, %s, %s, %s or %s", ViaAny, ViaKeyed, ViaPlain, ViaProxy, ViaWriter)
	}
	return nil
}

func (v *Via) String() string { return string(*v) }

// Type names the flag's value in help.
func (v *Via) Type() string { return "way" }

// A Driver sends the workload's requests, and checks their answers.
type Driver interface {
	// Post makes the tenant's next posting, and notes its fate in the tenant's book.
	Post(context.Context, *Tenant) load.Outcome
	// Read reads one account's balance.
	Read(context.Context, *Tenant) load.Outcome
	close()
}

// Driver returns a driver that lasts until the site is closed.
func (s *Site) Driver(via Via) (Driver, error) { return s.DriverWith(via, s.config.MaxConns) }

// DriverWith is Driver with at most so many connections to each worker.
func (s *Site) DriverWith(via Via, conns int) (d Driver, err error) {
	config := s.config
	config.MaxConns = conns
	switch via {
	case ViaWriter:
		var c *client.Client
		c, err = client.New(config)
		d = &direct{client: c}
	case ViaProxy:
		d, err = s.throughProxy()
	default:
		d, err = newStock(config, via)
	}
	if err != nil {
		return nil, err
	}
	s.drivers = append(s.drivers, d)
	return d, nil
}

// Failure returns the outcome of a request that ended with err, which may be nil.
func Failure(err error) load.Outcome {
	switch {
	case err == nil:
		return load.Outcome{}
	case errors.Is(err, client.ErrOutcomeUnknown):
		return load.Outcome{Err: err, Code: string(api.OutcomeUnknown)}
	}
	return load.Outcome{Err: err, Code: cmp.Or(string(client.Code(err)), "NOT_SENT")}
}

// Fate returns what err, which may be nil, says about a posting.
func Fate(err error) ledger.Fate {
	switch {
	case err == nil:
		return ledger.Acknowledged
	case errors.Is(err, client.ErrOutcomeUnknown), client.Code(err) == WrongAnswer:
		return ledger.Unknown
	}
	return ledger.Refused
}

// RandomAccount returns the id of one of a ledger's accounts.
func RandomAccount() int64 { return 1 + rand.Int64N(ledger.Accounts) }

// outcome files a request under the writer that the tenant had before, and notes the one it has now.
func (t *Tenant) outcome(err error, before, now string) load.Outcome {
	if now != before {
		t.NoteWriter([]byte(now))
	}
	o := Failure(err)
	o.Writer = cmp.Or(before, now)
	return o
}

// NoteWriter takes the name of the writer that an answer came from, if it has one.
func (t *Tenant) NoteWriter(name []byte) {
	if len(name) == 0 || string(name) == t.Writer() {
		return
	}
	if old := t.writer.Swap(new(string(name))); old != nil && *old != string(name) {
		t.moves.Add(1)
	}
}

// direct is the Go client.
type direct struct {
	client *client.Client
	dbs    sync.Map // by *Tenant
}

func (d *direct) db(t *Tenant) *client.DB {
	db, ok := d.dbs.Load(t)
	if !ok {
		db, _ = d.dbs.LoadOrStore(t, d.client.Tenant(t.Name).WithToken(t.token))
	}
	return db.(*client.DB)
}

func (d *direct) Post(ctx context.Context, t *Tenant) load.Outcome { return post(ctx, d.db(t), t) }

func post(ctx context.Context, db *client.DB, t *Tenant) load.Outcome {
	p, before := t.Book.Next(), t.Writer()
	results, err := db.Batch(ctx, p.Statements()...)
	if slices.ContainsFunc(results, func(r client.Result) bool { return r.RowsAffected != 1 }) {
		err = api.Errorf(WrongAnswer, "a statement of a posting didn't change one row: %+v", results)
	}
	t.Book.Settle(p, Fate(err))
	return t.outcome(err, before, db.Route().Writer)
}

func (d *direct) Read(ctx context.Context, t *Tenant) load.Outcome {
	db, before := d.db(t), t.Writer()
	result, err := db.Query(ctx, ledger.ReadBalance, RandomAccount())
	if err == nil && (len(result.Rows) != 1 || result.Rows[0].Scan(new(int64)) != nil) {
		err = api.Errorf(WrongAnswer, "a balance came back as %+v", result)
	}
	return t.outcome(err, before, db.Route().Writer)
}

func (d *direct) close() { d.client.Close() }
