package app

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"strconv"
	"time"

	"paddock/internal/lab/bench"
)

// A Load is one measurement. Its name is [CLIENT:]WORK[@RATE].
type Load struct {
	Name   string
	Client string // "" for the generator, or one of those in Node.js
	Work   Work
	Rate   float64 // as in [Traffic.Send]
	Share  float64 // of the rate that the work last made flat out, in place of Rate
}

var loadName = regexp.MustCompile(`^(?:(mix|point|posting|orm)(?:@(\d+(?:\.\d+)?)(%?))?|(node|ws|fetch|drizzle):(point|orm))$`)

// ParseLoads reads the names of loads that are to run in this order.
func ParseLoads(names []string) (loads []Load, err error) {
	flatOut := map[string]bool{}
	for _, name := range names {
		m := loadName.FindStringSubmatch(name)
		if m == nil {
			return nil, fmt.Errorf("%q is not a load: give mix, point, posting or orm, alone or with a rate such as mix@1000 or mix@50%%, "+
				"or else one such as node:point, fetch:orm or drizzle:orm", name)
		}
		l := Load{Name: name, Client: m[4], Work: Work(m[1] + m[5])}
		rate, _ := strconv.ParseFloat(m[2], 64) // 0 if there is none
		switch {
		case m[2] == "":
			flatOut[name] = true
		case rate == 0:
			return nil, fmt.Errorf("%s has a rate of 0", name)
		case m[3] == "":
			l.Rate = rate
		case flatOut[m[1]]:
			l.Share = rate / 100
		default:
			return nil, fmt.Errorf("%s must come after %s, whose rate it takes a share of", name, m[1])
		}
		loads = append(loads, l)
	}
	return loads, nil
}

// A Plan says what to measure.
type Plan struct {
	Population
	Habits
	Loads      []Load
	Clients    int // flat out
	Warmup     time.Duration
	Duration   time.Duration
	RoundTrip  time.Duration // between zones
	Concurrent bool          // Paddock's tenants have concurrent transactions
	OneWriter  bool          // one of Paddock's workers writes all tenants, as PostgreSQL's primary does
	Direct     bool          // Paddock's clients use no proxy
	NodeDir    string        // holds the program for Node.js
	Roll       bench.Roll    // to make during the load, if it names a program

	roll func() error
}

// Validate reports a plan that can't be carried out.
func (p Plan) Validate() error {
	if p.Clients < 1 || p.Duration < time.Second || p.Warmup < 0 || p.RoundTrip < 0 {
		return errors.New("--clients must be at least 1 and --duration at least 1s, and --warmup and --zones can't be negative")
	}
	if p.Roll.To != "" {
		if len(p.Loads) != 1 {
			return errors.New("--upgrade-to takes one load, such as mix@300")
		}
		if _, err := os.Stat(p.Roll.To); err != nil {
			return fmt.Errorf("--upgrade-to: %w", err)
		}
	} else if p.Roll != (bench.Roll{}) {
		return errors.New("--by-node and --kill need --upgrade-to")
	}
	for _, l := range p.Loads {
		if l.Client != "" {
			if p.Local || p.Pause != 0 || p.Stay != 0 {
				return fmt.Errorf("%s takes none of --local, --stay and --pause: its callers are in one zone, and take their own time", l.Name)
			}
			if err := CheckNode(p.NodeDir); err != nil {
				return err
			}
		}
	}
	return errors.Join(p.Population.Validate(), p.Habits.Validate())
}

// A Report holds one system's figures, from one start.
type Report struct {
	System string    `json:"system"`
	Loads  []Figures `json:"loads"`
	Books  string    `json:"books"`
	// Simulated says that the servers shared one machine, and each passed for one of its own, which read leases need.
	Simulated bool `json:"simulated_machines,omitempty"`
}

// Run measures each load in turn on a database that holds the tenants, and then audits the books. After
// an error it returns the figures that it has.
func (p Plan) Run(ctx context.Context, db Database, tenants []*Tenant, network *bench.Network, progress *log.Logger) (Report, error) {
	report := Report{Books: bench.Verdict(errors.ErrUnsupported)}
	tr, err := Open(ctx, db, tenants, p.Habits, p.Seed)
	if err != nil {
		return report, err
	}
	peaks := map[Work]float64{}
	for _, l := range p.Loads {
		if l.Share > 0 {
			l.Rate = max(l.Share*peaks[l.Work], 1)
		}
		progress.Printf("sending %s for %s, after a warm-up of %s", l.Name, p.Duration, p.Warmup)
		measure := p.measure
		if l.Client != "" {
			measure = p.measureNode
		}
		f, err := measure(ctx, &meter{tr, network, p.roll}, l)
		if err != nil {
			return report, fmt.Errorf("%s: %w", l.Name, err)
		}
		if l.Name == string(l.Work) {
			peaks[l.Work] = f.CommitsPerS
			if l.Work == Point {
				peaks[l.Work] = f.ReadsPerS
			}
		}
		progress.Printf("%s: %.0f requests a second, at %.0f µs each", l.Name, f.RequestsPerS, f.CPUPerRequest)
		report.Loads = append(report.Loads, f)
	}
	progress.Print("auditing books")
	err = tr.Audit(ctx)
	report.Books = bench.Verdict(err)
	return report, err
}

// RunOn carries the plan out on a cluster that is running.
func (p Plan) RunOn(ctx context.Context, d *bench.Deployment, network *bench.Network) (Report, error) {
	tenants := p.All()
	db, err := OnPaddock(ctx, d, tenants, p.Concurrent)
	if err != nil {
		return Report{}, err
	}
	if p.Direct {
		direct, err := paddock{d}.withNoProxy(network)
		if err != nil {
			return Report{}, err
		}
		defer direct.close()
		db = direct
	}
	if p.OneWriter {
		if err := d.Gather(ctx, Remotes(tenants)); err != nil {
			return Report{}, err
		}
	}
	if p.Roll.To != "" {
		p.roll = func() error { return d.Roll(ctx, p.Roll) }
	}
	report, err := p.Run(ctx, db, tenants, network, d.Log)
	report.System = "paddock"
	return report, err
}

// RunIn carries the plan out on a new cluster.
func (p Plan) RunIn(ctx context.Context, lab bench.Lab) (report Report, err error) {
	if p.OneWriter { // so that its tenants stay, and it may use all the cores
		lab.Cluster.WorkerArgs = slices.Concat([]string{"--balance=false", "--idle-after=24h", "--workers-on-host=1"}, lab.Cluster.WorkerArgs)
	}
	err = bench.WithNetwork(p.RoundTrip, func(network *bench.Network) error {
		return lab.Deploy(ctx, network, func(d *bench.Deployment) error {
			report, err = p.RunOn(ctx, d, network)
			report.Simulated = true
			return err
		})
	})
	return report, err
}
