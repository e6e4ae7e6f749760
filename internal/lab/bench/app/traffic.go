package app

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/load"
	"paddock/internal/lab/zones"
)

// The classes under which waits are recorded.
const (
	Reads        = "read"
	Commits      = "commit" // of one request
	Transactions = "orm"
)

// A Work is what the clients send.
type Work string

// The kinds of work.
const (
	Mix     Work = "mix"     // all of the application's traffic
	Point   Work = "point"   // a read of one balance
	Posting Work = "posting" // the ledger's posting, in one request
	ORM     Work = "orm"     // the mix's transactions
)

// class returns the one that most of the work is recorded under.
func (w Work) class() string {
	return map[Work]string{Mix: Reads, Point: Reads, Posting: Commits, ORM: Transactions}[w]
}

// busiestFor is how long one tenant stays the busiest.
const busiestFor = 5 * time.Second

// Habits are how the application is used.
type Habits struct {
	Busiest  float64       // the share of all traffic that goes to the tenant whose turn it is
	Traced   float64       // the share of ORM transactions whose statements each carry another comment
	Pause    time.Duration // that an ORM takes between the statements of a transaction
	Numbered bool          // each ORM transaction takes the next of its tenant's gapless numbers
	Local    bool          // each visit comes from the zone of its tenant's writer, and not from any
	// Stay, if set, is how long a tenant's users keep to one zone, wherever its writer is. Its background jobs still come from any.
	Stay time.Duration
}

// UsualHabits are the defaults.
var UsualHabits = Habits{Busiest: 0.03, Traced: 0.33}

// Validate reports habits that make no sense.
func (h Habits) Validate() error {
	if !(0 <= min(h.Busiest, h.Traced) && max(h.Busiest, h.Traced) <= 1) {
		return errors.New("--busiest and --traced must be from 0 to 1")
	}
	if h.Pause < 0 || h.Stay < 0 {
		return errors.New("--pause and --stay can't be negative")
	}
	if h.Local && h.Stay > 0 {
		return errors.New("give only one of --local and --stay")
	}
	return nil
}

// Traffic sends work to some tenants of a database.
type Traffic struct {
	Habits
	db      Database
	tenants []*Tenant
	seed    uint64
	opened  time.Time

	visits    atomic.Uint64
	requests  atomic.Int64 // round trips that were answered
	conflicts atomic.Int64
}

// Open reads the tenants' books as they are now. From then on nothing else may write to them.
func Open(ctx context.Context, db Database, tenants []*Tenant, habits Habits, seed uint64) (*Traffic, error) {
	tr := &Traffic{Habits: habits, db: db, tenants: tenants, seed: seed, opened: time.Now()}
	return tr, tr.each(ctx, func(ctx context.Context, t *Tenant) error {
		return bench.Persist(ctx, func() error { return t.open(ctx, db.Query(t)) })
	})
}

// Among returns traffic of its own for some of the tenants.
func (tr *Traffic) Among(tenants []*Tenant) *Traffic {
	return &Traffic{Habits: tr.Habits, db: tr.db, tenants: tenants, seed: tr.seed}
}

// Audit checks every tenant's books against what its commits were told.
func (tr *Traffic) Audit(ctx context.Context) error {
	return tr.each(ctx, func(ctx context.Context, t *Tenant) error { return t.audit(ctx, tr.db.Query(t)) })
}

func (tr *Traffic) each(ctx context.Context, fn func(context.Context, *Tenant) error) error {
	return bench.ForEach(ctx, len(tr.tenants), func(ctx context.Context, i int) error {
		if err := fn(ctx, tr.tenants[i]); err != nil {
			return fmt.Errorf("tenant %s: %w", tr.tenants[i].name, err)
		}
		return nil
	})
}

// Requests returns how many round trips have been answered.
func (tr *Traffic) Requests() int64 { return tr.requests.Load() }

// Send starts the work in an open loop, at so many commits a second, or reads for [Point]. With a rate of
// 0 it starts so many clients, which each go on as soon as they are answered.
func (tr *Traffic) Send(ctx context.Context, g *load.Generator, work Work, rate float64, clients int) {
	const visitsPerCommit = 3 // in the mix: two pages of three reads, and the commit with its read
	start := time.Now()
	act := func(due time.Time) {
		number := tr.visits.Add(1)
		v := visit{Traffic: tr, g: g, random: rand.New(rand.NewPCG(tr.seed, number))}
		v.tenant = tr.pick(v.random, due.Sub(start))
		v.comeFrom(v.random.IntN(zones.Count))
		switch {
		case work == Point:
			v.read(ctx, due, v.tenant.readBalance(v.random))
		case work == Posting:
			p := v.tenant.Book.Next()
			err := v.post(ctx, p)
			v.tenant.Book.Settle(p, bench.Fate(err))
			v.record(Commits, due, err)
		case work == ORM:
			v.pay(ctx, due, Transactions)
		case number%visitsPerCommit != 0:
			v.showPage(ctx, due)
		default:
			if p, ok := v.pay(ctx, due, []string{Commits, Transactions}[number%2]); ok {
				v.comeFrom((v.zone + 1 + v.random.IntN(zones.Count-1)) % zones.Count)
				v.read(ctx, time.Now(), v.tenant.readPayment(p))
			}
		}
	}
	g.Seed = tr.seed
	switch {
	case rate == 0:
		g.ClosedActs(clients, act)
	case work == Mix:
		g.OpenActs(work.class(), rate*visitsPerCommit, act)
	default:
		g.OpenActs(work.class(), rate, act)
	}
}

// pick leans to the first tenants, which are the large ones: a tenth of all get a third of the traffic.
func (tr *Traffic) pick(random *rand.Rand, elapsed time.Duration) *Tenant {
	if random.Float64() < tr.Busiest {
		return tr.tenants[rand.New(rand.NewPCG(^tr.seed, uint64(elapsed/busiestFor))).IntN(len(tr.tenants))]
	}
	u := random.Float64()
	return tr.tenants[int(u*u*float64(len(tr.tenants)))]
}

// A visit is one thing that a user does.
type visit struct {
	*Traffic
	g      *load.Generator
	random *rand.Rand
	tenant *Tenant
	zone   int
}

// backgroundShare is how many of a tenant's visits come from any zone, though its users stay in one.
const backgroundShare = 0.1

// comeFrom puts the visit in a zone, unless callers stay in one, or with their tenants.
func (v *visit) comeFrom(zone int) {
	if v.zone = zone; v.Stay > 0 && v.random.Float64() >= backgroundShare {
		own := rand.New(rand.NewPCG(v.seed, ^uint64(v.tenant.Number)))
		spell := (time.Since(v.opened) + time.Duration(own.Int64N(int64(v.Stay)))) / v.Stay
		v.zone = rand.New(rand.NewPCG(own.Uint64(), uint64(spell))).IntN(zones.Count)
	}
	if v.Local {
		if home, known := v.db.Zone(v.tenant); known {
			v.zone = home
		}
	}
}

func (v visit) record(class string, due time.Time, err error) {
	o := bench.Failure(err)
	if v.tenant.remote != nil {
		o.Writer = v.tenant.remote.Writer()
	}
	v.g.Record(class, due, o)
}

func (v visit) read(ctx context.Context, due time.Time, r read) {
	result, err := v.db.Read(ctx, v.zone, v.tenant, r.Statement)
	if err == nil {
		v.requests.Add(1)
		err = r.check(result.Rows)
	}
	v.record(Reads, due, err)
}

// showPage sends two to four reads at once.
func (v visit) showPage(ctx context.Context, due time.Time) {
	var others sync.WaitGroup
	for range 1 + v.random.IntN(3) {
		r := v.tenant.anyRead(v.random)
		v.g.Go(&others, func() { v.read(ctx, due, r) })
	}
	v.read(ctx, due, v.tenant.anyRead(v.random))
	others.Wait()
}

// pay commits a payment in the way that the class names.
func (v visit) pay(ctx context.Context, due time.Time, class string) (_ payment, ok bool) {
	p := v.tenant.newPayment(v.random)
	var fate ledger.Fate
	var err error
	if class == Transactions {
		fate, err = v.transact(ctx, p)
	} else {
		err = v.post(ctx, p.Posting, insertPayment.with(p.id, p.invoice, p.Amount, p.PostedAt))
		fate = bench.Fate(err)
	}
	v.tenant.settle(p, fate)
	v.record(class, due, err)
	return p, err == nil
}
