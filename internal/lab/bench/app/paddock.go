package app

import (
	"context"

	"paddock/api"
	"paddock/client"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
)

// OnPaddock creates the tenants that don't exist yet, and leaves those cold, so that no measurement pays for
// their first checkpoints. With concurrent, all get concurrent transactions.
func OnPaddock(ctx context.Context, d *bench.Deployment, tenants []*Tenant, concurrent bool) (Database, error) {
	templates := map[int]bench.Template{}
	for _, t := range tenants {
		if _, made := templates[t.pageBytes]; !made && !t.imported {
			template, err := d.Template(ctx, smallLedger, t.template())
			if err != nil {
				return nil, err
			}
			templates[t.pageBytes] = template
		}
	}
	_, err := d.Step(ctx, "creating tenants", len(tenants), func(ctx context.Context, i int) (err error) {
		t := tenants[i]
		if err := t.create(ctx, d.Site, templates[t.pageBytes]); err != nil {
			return err
		}
		if _, err := d.Admin.SetLimits(ctx, t.name, api.Limits{Concurrent: concurrent}); err != nil {
			return err
		}
		if _, err := d.Admin.SleepTenant(ctx, t.name); err != nil {
			return err
		}
		t.remote, err = d.Tenant(ctx, t.name, bench.Template{})
		return err
	})
	return paddock{d}, err
}

// Remotes returns the tenants as [OnPaddock] has made them.
func Remotes(tenants []*Tenant) (remotes []*bench.Tenant) {
	for _, t := range tenants {
		remotes = append(remotes, t.remote)
	}
	return remotes
}

func (t *Tenant) create(ctx context.Context, site *bench.Site, template bench.Template) error {
	if t.imported {
		return site.Import(ctx, t.name, t.ledgerSize, t.template()+t.life())
	}
	if err := site.Create(ctx, t.name, template); err != nil {
		return err
	}
	db := site.Admin.Tenant(t.name)
	var contacts int64
	if err := db.QueryRow(ctx, "SELECT count(*) FROM contacts").Scan(&contacts); err != nil || contacts > 0 {
		return err
	}
	return db.Script(ctx, t.life())
}

type paddock struct{ *bench.Deployment }

func (s Statement) forPaddock() client.Statement {
	return client.Statement{SQL: s.SQLite + s.Comment, Args: s.Args}
}

func (p paddock) Read(_ context.Context, zone int, t *Tenant, s Statement) (bench.Result, error) {
	return p.Fronts[zone].Execute(t.remote, s.forPaddock())
}

func (p paddock) Batch(_ context.Context, zone int, t *Tenant, statements []Statement) ([]bench.Result, error) {
	return p.Fronts[zone].Batch(t.remote, batchOf(statements))
}

func batchOf(statements []Statement) []client.Statement {
	batch := make([]client.Statement, len(statements))
	for i, s := range statements {
		batch[i] = s.forPaddock()
	}
	return batch
}

func (p paddock) Begin(zone int, t *Tenant) Transaction {
	return paddockTransaction{p.Fronts[zone].Begin(t.remote)}
}

func (p paddock) Zone(t *Tenant) (int, bool) { return p.ZoneOf(t.remote.Writer()) }

func (p paddock) Query(t *Tenant) ledger.Query { return p.Site.Query(t.remote) }

func (p paddock) Address(t *Tenant) Address {
	return Address{URL: p.Fronts[0].URL + "/db/" + t.name + "/", Token: t.remote.Token()}
}

type paddockTransaction struct{ tx *bench.Transaction }

func (p paddockTransaction) Execute(_ context.Context, s Statement) (bench.Result, error) {
	return p.tx.Execute(s.forPaddock())
}

func (p paddockTransaction) End(_ context.Context, sql string) error { return p.tx.End(sql) }
