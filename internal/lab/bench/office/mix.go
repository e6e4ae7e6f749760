package office

import (
	"context"
	"math"
	"math/rand/v2"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// zipf returns a number below n. The chance of i is about proportional to 1/(i+1).
func zipf(n int) int { return min(int(math.Pow(float64(n+1), rand.Float64()))-1, n-1) }

// Offices are small tenants with the office's schema.
type Offices struct {
	Tenants []*bench.Tenant
	Scale   int // as in [Config]
}

// Create makes n cold offices.
func Create(ctx context.Context, site *bench.Site, prefix string, n, scale int) (Offices, error) {
	template, err := paddockTemplate(ctx, site, ledger.EntriesIn(bench.SmallLedger))
	if err != nil {
		return Offices{}, err
	}
	tenants, err := site.Tenants(ctx, prefix, n, template)
	return Offices{tenants, scale}, err
}

func (o Offices) reach(site *bench.Site) []office {
	offices := make([]office, len(o.Tenants))
	for i, t := range o.Tenants {
		offices[i] = office{paddockDB{site.DB(t)}, t.Book, o.Scale}
	}
	return offices
}

// Offer sends all kinds of request, rate a second in all. Each kind is a class of its own.
func (o Offices) Offer(ctx context.Context, site *bench.Site, g *load.Generator, rate float64) {
	offices := o.reach(site)
	for _, k := range kinds {
		g.Open(k.name, k.share*rate, func() load.Outcome { return bench.Failure(k.run(offices[zipf(len(offices))], ctx)) })
	}
}

// Audit checks the offices' books.
func (o Offices) Audit(ctx context.Context, site *bench.Site) error {
	offices := o.reach(site)
	_, err := site.Step(ctx, "auditing books", len(offices), func(ctx context.Context, i int) error { return offices[i].audit(ctx) })
	return err
}
