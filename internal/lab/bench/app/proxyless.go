package app

import (
	"context"
	"errors"
	"iter"

	"paddock/api"
	"paddock/client"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/zones"
)

// proxyless is Paddock with no proxy. Each zone has a Go client, which goes straight to the workers.
type proxyless struct {
	paddock
	clients [zones.Count]*client.Client
}

func (p paddock) withNoProxy(network *bench.Network) (d proxyless, err error) {
	d.paddock = p
	for i := range d.clients {
		if d.clients[i], err = p.ClientIn(network.Zones[i]); err != nil {
			return d, err
		}
	}
	return d, nil
}

func (d proxyless) close() {
	for _, c := range d.clients {
		c.Close()
	}
}

func (d proxyless) db(zone int, t *Tenant) *client.DB {
	return d.clients[zone].Tenant(t.name).WithToken(t.remote.Token())
}

// spelt returns the statement with each of its lists as so many arguments.
func (s Statement) spelt() client.Statement {
	spelt := client.Statement{SQL: s.SQLite + s.Comment}
	for _, arg := range s.Args {
		list, isList := arg.([]int64)
		if !isList {
			spelt.Args = append(spelt.Args, arg)
		}
		for _, n := range list {
			spelt.Args = append(spelt.Args, n)
		}
	}
	return spelt
}

func resultOf(r client.Result) bench.Result {
	result := bench.Result{Changed: r.RowsAffected, Rows: make([][]any, len(r.Rows))}
	for i, row := range r.Rows {
		result.Rows[i] = row.Values
	}
	return result
}

func (d proxyless) Read(ctx context.Context, zone int, t *Tenant, s Statement) (bench.Result, error) {
	db, spelt := d.db(zone, t), s.spelt()
	result, err := db.Query(ctx, spelt.SQL, spelt.Args...)
	t.remote.NoteWriter([]byte(db.Route().Writer))
	return resultOf(result), err
}

func (d proxyless) Batch(ctx context.Context, zone int, t *Tenant, statements []Statement) (results []bench.Result, _ error) {
	batch := make([]client.Statement, len(statements))
	for i, s := range statements {
		batch[i] = s.spelt()
	}
	answers, err := d.db(zone, t).Batch(ctx, batch...)
	for _, answer := range answers {
		results = append(results, resultOf(answer))
	}
	return results, err
}

func (d proxyless) Begin(zone int, t *Tenant) Transaction {
	return &proxylessTransaction{db: d.db(zone, t)}
}

func (d proxyless) Address(t *Tenant) Address {
	return Address{URL: d.WorkerURL() + "/db/" + t.name + "/", Token: t.remote.Token(), ProxyToken: d.ProxyToken}
}

// A proxylessTransaction is one run of a [client.DB.Transact], whose function waits until the transaction is to end.
type proxylessTransaction struct {
	db      *client.DB
	tx      *client.Tx
	resume  func() (*client.Tx, bool)
	outcome error // that the function returns, and then that Transact does
}

var (
	errRollBack = errors.New("the transaction is to be rolled back")
	errRunAgain = api.Errorf(client.TransactionConflict, "the client would run the transaction again")
)

func (d *proxylessTransaction) Execute(ctx context.Context, s Statement) (bench.Result, error) {
	if d.tx == nil {
		d.resume, _ = iter.Pull(func(yield func(*client.Tx) bool) { // End runs it to its end
			d.outcome = d.db.Transact(ctx, func(tx *client.Tx) error {
				if d.tx != nil {
					return errRunAgain
				}
				yield(tx)
				return d.outcome
			})
		})
		d.tx, _ = d.resume()
	}
	spelt := s.spelt()
	result, err := d.tx.Query(ctx, spelt.SQL, spelt.Args...)
	return resultOf(result), err
}

func (d *proxylessTransaction) End(_ context.Context, sql string) error {
	if sql != "COMMIT" {
		d.outcome = errRollBack
	}
	d.resume()
	return d.outcome
}
