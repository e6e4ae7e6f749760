package office

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
)

// A Mix is all kinds of request at once, in an open loop over small tenants.
type Mix struct {
	Tenants  int // 0 skips it
	Rate     float64
	Duration time.Duration
}

// zipf returns a number below n. The chance of i is about proportional to 1/(i+1).
func zipf(n int) int { return min(int(math.Pow(float64(n+1), rand.Float64()))-1, n-1) }

func (r *runner) mix(ctx context.Context, site *bench.Site) error {
	const warmup = 5
	if r.Mix.Tenants < 1 {
		return nil
	}
	template, err := paddockTemplate(ctx, site, ledger.EntriesIn(bench.SmallLedger))
	if err != nil {
		return err
	}
	tenants, err := site.Tenants(ctx, "mixed", r.Mix.Tenants, template)
	if err != nil {
		return err
	}
	if err := site.Wake(ctx, tenants); err != nil {
		return err
	}
	offices := make([]office, len(tenants))
	for i, t := range tenants {
		offices[i] = office{paddockDB{site.DB(t)}, t.Book, r.Scale}
	}

	g := load.New(time.Now())
	for _, k := range kinds {
		g.Open(k.name, k.share*r.Mix.Rate, func() load.Outcome { return bench.Failure(k.run(offices[zipf(len(offices))], ctx)) })
	}
	end := warmup + bench.Seconds(r.Mix.Duration)
	g.Await(ctx, end)
	recording := g.Stop()
	r.Mixed, r.Errors = map[string]bench.Waits{}, recording.Errors
	for class := range recording.Classes {
		r.Mixed[class] = bench.Summarize(recording.Window(warmup, end, class))
	}
	_, err = site.Step(ctx, "auditing books", len(offices), func(ctx context.Context, i int) error { return offices[i].audit(ctx) })
	return errors.Join(err, bench.CheckAnswers(recording))
}
