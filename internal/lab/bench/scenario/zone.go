package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"time"

	"paddock/internal/lab/amazon"
	"paddock/internal/lab/bench"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/load"
	"paddock/internal/lab/zones"
)

// Zone silences one zone of three under an application's traffic, and brings it back. With reserved cores, each
// zone has a third of them, so the survivors gain none. The proxies run beside the generator, and all stay up.
type Zone struct {
	app.Population
	app.Habits
	Load    float64       // the share of the servers' cores that the traffic keeps busy while nothing fails
	Rate    float64       // commits a second, in place of Load
	Seconds int           // of silence
	Warmup  time.Duration // at half of the load, in which standbys build their copies
	S3      string        // a bucket's URL, to use in place of stores through an [amazon.Relay]
	S3Rate  float64       // the writes of heads a second which that allows
}

// recoverWithin is how many seconds after the fault the p99 must be near the calm one again.
const recoverWithin = 10

var appClasses = []string{app.Reads, app.Commits, app.Transactions}

func (c Zone) validate() error {
	if !(0 < c.Load && c.Load < 1) || c.Rate < 0 || c.Seconds <= recoverWithin {
		return fmt.Errorf("--load must be between 0 and 1, --rate can't be negative, and --seconds must be over %d", recoverWithin)
	}
	return errors.Join(c.Population.Validate(), c.Habits.Validate())
}

// Run implements Scenario.
func (c Zone) Run(ctx context.Context, lab bench.Lab) (Report, error) {
	cores := cmp.Or(lab.Cores(), runtime.NumCPU())
	lab.Cluster.Workers = cmp.Or(lab.Cluster.Workers, 2*zones.Count)
	if err := errors.Join(c.validate(), lab.DivideCores()); err != nil {
		return Report{}, err
	}
	var relay *amazon.Relay
	if c.S3 != "" {
		var err error
		if relay, err = amazon.Start(c.S3, c.S3Rate); err != nil {
			return Report{}, err
		}
		defer relay.Close()
		lab.Cluster.Storage = relay.Location
	}
	var s stage
	err := lab.Deploy(ctx, &bench.Network{}, func(d *bench.Deployment) error {
		s.Site = d.Site
		tenants := c.All()
		db, err := app.OnPaddock(ctx, d, tenants, false)
		if err != nil {
			return err
		}
		traffic, err := app.Open(ctx, db, tenants, c.Habits, c.Seed)
		if err != nil {
			return err
		}
		z := zoneRun{&s, c, d, traffic, cores, relay}
		z.play(ctx)
		s.report.Errors = s.Stop().Errors
		if err := cmp.Or(ctx.Err(), bench.CheckAnswers(s.Stop())); err != nil {
			return err
		}
		err = traffic.Audit(ctx)
		s.report.Books = bench.Verdict(err)
		return err
	})
	return s.report, err
}

type zoneRun struct {
	*stage
	Zone
	deployment *bench.Deployment
	traffic    *app.Traffic
	cores      int
	relay      *amazon.Relay // nil on stores
}

// send starts traffic, and returns the share of the cores that it keeps busy from one second up to another.
func (z zoneRun) send(ctx context.Context, rate float64, from, to int) (busy float64) {
	z.Generator = load.New(time.Now())
	z.traffic.Send(ctx, z.Generator, app.Mix, rate, 0)
	z.Await(ctx, from)
	before := z.deployment.NodeCPU()
	z.Await(ctx, to)
	return (z.deployment.NodeCPU() - before).Seconds() / float64((to-from)*z.cores)
}

// warmUp returns the rate to send.
func (z zoneRun) warmUp(ctx context.Context) float64 {
	rate := cmp.Or(z.Rate/2, z.Load*float64(150*z.cores))
	for _, seconds := range []int{max(bench.Seconds(z.Warmup), 3), 3, 3, 3} {
		busy := z.send(ctx, rate, seconds-2, seconds)
		z.Stop()
		rate = cmp.Or(z.Rate, rate*min(z.Load/busy, 2))
	}
	return rate
}

func (z zoneRun) play(ctx context.Context) {
	const silentAt = 2 * settle
	rate := z.warmUp(ctx)
	z.note("commits a second", rate)
	longestMS := 2000.0
	if z.relay != nil {
		longestMS = 5000
		z.relay.Slow()
	}
	z.note("cores busy before, %", 100*z.send(ctx, rate, 2, silentAt))
	resume := z.deployment.Silence(zones.Count - 1)
	backAt := silentAt + z.Seconds
	z.countWrites(ctx, silentAt, backAt)
	z.Await(ctx, backAt)
	resume()
	z.Await(ctx, backAt+z.Seconds)

	for _, class := range appClasses {
		z.logSeconds(silentAt-1, backAt+z.Seconds, class)
	}
	z.atMost("longest wait of a request, ms", z.waits(silentAt-1, backAt, app.Reads, app.Commits).Max, longestMS)
	z.atMost("longest wait of a whole transaction, ms", z.waits(silentAt-1, backAt, app.Transactions).Max, longestMS)
	refused, lost := failures(z.Stop().Errors)
	z.atMost("refused requests", refused, 0)
	z.note("transactions that were open in the zone", lost)
	for _, class := range appClasses {
		calm := z.waits(2, silentAt-1, class).P99
		z.note(class+": p99 before, ms", calm)
		z.atMost(fmt.Sprintf("%s: p99 from %d s on, times that", class, recoverWithin), z.waits(silentAt+recoverWithin, backAt, class).P99/calm, 2)
	}
	z.atMost("longest wait after its return, ms", z.waits(backAt, math.MaxInt, appClasses...).Max, 1000)
}

// countWrites notes what the bucket, if there is one, gets from one second up to another.
func (z zoneRun) countWrites(ctx context.Context, from, to int) {
	if z.relay == nil {
		return
	}
	var all, most int64
	z.relay.Writes.Store(0)
	z.relay.Refused.Store(0)
	for second := from; second < to; second++ {
		z.Await(ctx, second+1)
		writes := z.relay.Writes.Swap(0)
		all, most = all+writes, max(most, writes)
	}
	z.note("writes of heads", float64(all))
	z.note("in the busiest second", float64(most))
	z.note("further ones that were told to slow down", float64(z.relay.Refused.Load()))
}

// failures counts the requests that were refused, and the transactions that were lost.
func failures(all map[string]load.Errors) (refused, lost float64) {
	for code, e := range all {
		if code == "STREAM_EXPIRED" { // an open transaction ends with its writer
			lost += float64(e.Count)
		} else {
			refused += float64(e.Count)
		}
	}
	return refused, lost
}
