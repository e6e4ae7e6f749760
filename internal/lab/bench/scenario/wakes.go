package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// Wakes is the first of the month. Cold tenants each post once, in bursts, and go back to sleep, while others keep
// working. The workers have nothing of the cold ones, and each is a migration behind.
type Wakes struct {
	Cold      int
	Rate      float64 // of wakes, a second
	Burst     int
	Spread    time.Duration // over which a burst arrives
	Via       bench.Via
	Open      int
	OpenRate  float64 // commits a second
	IdleAfter time.Duration
}

// The seconds at which the calm begins to count, and at which the first tenant wakes.
const calmAt, stormAt = 2, 8

// Run implements Scenario.
func (c Wakes) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	if c.Rate <= 0 || c.OpenRate <= 0 || c.Burst < 1 || c.Spread < 0 || c.IdleAfter < time.Second {
		return Report{}, errors.New("give --rate, --open-rate and --burst above 0, a --spread of 0 or more, and an --idle-after of 1s or more")
	}
	lab.Cluster.IdleAfter = c.IdleAfter
	return perform(ctx, lab, 6, func(s *stage) error {
		cold, err := s.open(ctx, "cold", c.Cold, bench.SmallLedger) // so that each has a file of its own
		if err != nil {
			return err
		}
		open, err := s.ledgers(ctx, "open", c.Open, 2*bench.SmallLedger) // their template is nobody else's
		if err != nil {
			return err
		}
		if err := forget(ctx, s, cold, nil); err != nil {
			return err
		}
		migration := api.AddMigrations{Migration: api.Migration{Name: "bench", SQL: "ALTER TABLE entries ADD COLUMN due INTEGER"}, Baseline: api.Baseline{Has: api.HasNone}}
		add := func() error { return s.Admin.Call(ctx, http.MethodPost, "/v1/migrations", migration, new(api.Rollout)) }
		if err = add(); api.CodeOf(err) == api.Conflict { // since every worker has lost its disk
			err = errors.Join(s.Admin.Call(ctx, http.MethodPost, "/v1/migrations/confirm", nil, new(json.RawMessage)), add())
		}
		if err != nil {
			return err
		}
		if err := s.Wake(ctx, open); err != nil {
			return err
		}
		s.awaitRedundant(ctx)
		return c.play(ctx, s, cold, open)
	})
}

func (c Wakes) play(ctx context.Context, s *stage, cold, open []*bench.Tenant) error {
	defer steadyGenerator()()
	jobs, err := s.Driver(c.Via)
	if err != nil {
		return err
	}
	others, err := s.begin(c.Via) // with connections of their own, as other applications have
	if err != nil {
		return err
	}
	s.Open("post", c.OpenRate, postUnevenly(ctx, others, open))
	s.Open("nothing", 500, func() load.Outcome { return load.Outcome{} })
	s.Await(ctx, calmAt)
	calmCPU := s.Local.CPU()
	s.Await(ctx, stormAt)

	began, before := time.Now(), s.Local.CPU()
	calmCores := (before - calmCPU).Seconds() / (stormAt - calmAt)
	var sends sendLog
	c.storm(s, cold, func(t *bench.Tenant) load.Outcome {
		return sends.around(func() load.Outcome { return jobs.Post(ctx, t) })()
	})
	took, woken := time.Since(began), s.Second()+1
	cpu := s.Local.CPU() - before
	if err := s.awaitSleep(ctx, len(open)); err != nil {
		return err
	}
	end, extra := s.Second()+1, (s.Local.CPU()-before).Seconds()-calmCores*time.Since(began).Seconds()
	s.Await(ctx, end)

	s.logSeconds(0, end, "post")
	s.logSeconds(stormAt, woken, "wake")
	calm, wakes := s.waits(calmAt, stormAt, "post").P99, s.waits(0, math.MaxInt, "wake")
	s.note("others' p99 in the calm, ms", calm)
	s.note("while tenants wake, ms", s.waits(stormAt, woken, "post").P99)
	s.note("until the last is asleep again, ms", s.waits(woken, end, "post").P99)
	s.atMost("the worse of those, times the calm", max(s.waits(stormAt, woken, "post").P99, s.waits(woken, end, "post").P99)/calm, 2)
	s.note("the generator's own p99, ms", s.waits(stormAt, woken, "nothing").P99)
	s.atMost("others' failed requests", float64(s.waits(0, math.MaxInt, "post").Failed), 0)
	s.note("first answers' p50, ms", wakes.P50)
	s.note("first answers' p99, ms", wakes.P99)
	s.note("tenants woken a second", float64(len(cold)-int(wakes.Failed))/took.Seconds())
	s.note("cores used meanwhile", cpu.Seconds()/took.Seconds())
	s.note("CPU to wake, migrate, commit and sleep, µs", extra*1e6/float64(len(cold)))
	refused := s.Stop().Errors[string(api.Overloaded)].Count
	s.note("refused with 429", float64(refused))
	s.atMost("errors other than 429", float64(s.waits(0, math.MaxInt).Failed-refused), 0)
	s.atMost("longest wait for an answer or a refusal, ms", bench.MS(time.Duration(sends.longest.Load())), 10_000)
	return nil
}

// storm returns once each tenant has had its answer.
func (c Wakes) storm(s *stage, cold []*bench.Tenant, post func(*bench.Tenant) load.Outcome) {
	period := time.Duration(float64(c.Burst) / c.Rate * float64(time.Second))
	var answered []<-chan struct{}
	due := time.Now()
	for burst := range slices.Chunk(cold, c.Burst) {
		time.Sleep(time.Until(due))
		due = due.Add(period)
		gap := min(c.Spread, period) / time.Duration(c.Burst)
		answered = append(answered, s.Each("wake", len(burst), gap, func(i int) load.Outcome { return post(burst[i]) }))
	}
	for _, done := range answered {
		<-done
	}
}

// awaitSleep returns once at most so many tenants are open.
func (s *stage) awaitSleep(ctx context.Context, most int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 5*time.Minute, errors.New("the tenants that woke haven't gone back to sleep"))
	defer cancel()
	for ; ; time.Sleep(time.Second) {
		nodes, err := s.Admin.Nodes(ctx)
		open := 0
		for _, n := range nodes {
			open += n.OpenTenants
		}
		if err != nil || open <= most {
			return errors.Join(err, context.Cause(ctx))
		}
	}
}
