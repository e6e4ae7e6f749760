package app

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"paddock/internal/lab/bench"
	"paddock/internal/lab/load"
)

// Figures are the result of one load. A request is one round trip, so an ORM's transaction is several. CPU
// is in microseconds.
type Figures struct {
	Load         string  `json:"load"`
	Offered      float64 `json:"offered_per_s,omitempty"`
	CommitsPerS  float64 `json:"commits_per_s"` // of both kinds
	ReadsPerS    float64 `json:"reads_per_s"`   // outside transactions
	RequestsPerS float64 `json:"requests_per_s"`

	Reads        bench.Waits `json:"reads"`
	Commits      bench.Waits `json:"one_request_commits"`
	Transactions bench.Waits `json:"orm_transactions"`
	Conflicts    int64       `json:"conflicts"` // after which a transaction was run again
	// BorrowedPerTransaction is how many of a transaction's requests a standby has answered, with no trip to the writer.
	BorrowedPerTransaction float64 `json:"borrowed_requests_per_transaction,omitempty"`

	Steadiness map[string]Steadiness `json:"steadiness,omitempty"` // by class, for a run of at least two spans

	CPUPerRequest float64            `json:"cpu_us_per_request"` // of all servers, the proxies included
	CPUPerCommit  float64            `json:"cpu_us_per_commit"`  // the same, so with the commit's reads
	CPUByRole     map[string]float64 `json:"cpu_us_per_request_by_role"`
	Cores         float64            `json:"cores"`                     // that the servers kept busy
	ClientCPU     float64            `json:"client_cpu_us_per_request"` // the generator's or Node's

	StoredPerCommit  float64 `json:"bytes_stored_per_commit"`
	CarriedPerCommit float64 `json:"bytes_between_zones_per_commit,omitempty"` // with the commit's reads

	RelayCPU  float64     `json:"relay_cpu_us_per_request,omitempty"`
	RoundTrip bench.Waits `json:"round_trip,omitzero"` // between zones

	Errors map[string]load.Errors `json:"errors,omitempty"` // those of the warm-up too
}

// span is how many seconds each p99 of a [Steadiness] covers.
const span = 10

// Steadiness says how the p99 varies over a run, in milliseconds. A stall that the whole run's p99 hides shows in the worst.
type Steadiness struct {
	Median float64 `json:"median_10s_p99_ms"`
	Worst  float64 `json:"worst_10s_p99_ms"`
}

func steadiness(r *load.Recording, from, to int) map[string]Steadiness {
	if to-from < 2*span {
		return nil
	}
	all := map[string]Steadiness{}
	for class := range r.Classes {
		var p99s []float64
		for at := from; at < to; at += span {
			at := min(at, to-span) // the last overlaps the one before
			window := r.Window(at, at+span, class)
			window.Succeeded.Merge(window.Failed)
			p99s = append(p99s, bench.MS(window.Succeeded.Quantile(0.99)))
		}
		slices.Sort(p99s)
		all[class] = Steadiness{Median: p99s[(len(p99s)-1)/2], Worst: slices.Max(p99s)}
	}
	return all
}

// afterRoll is how many seconds a load goes on after a roll, at least.
const afterRoll = 3

// A meter reads what a stretch of traffic costs.
type meter struct {
	*Traffic
	network *bench.Network
	roll    func() error // nil unless the stretch begins with one
}

// A usage is what has been done and spent, in all or during a stretch.
type usage struct {
	servers             bench.CPU
	client, relay       time.Duration
	requests, conflicts int64
	borrowed            int64 // requests
	stored, carried     int64 // bytes
	roundTrip           bench.Waits
}

// OwnCPU returns the processor time that this process has used.
func OwnCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only for bad arguments
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func (m *meter) read(ctx context.Context) (u usage, _ error) {
	var errs [3]error
	u.stored, errs[0] = m.db.Stored(ctx)
	u.carried, errs[1] = m.network.Carried()
	u.servers, errs[2] = m.db.CPU(ctx)
	if db, is := m.db.(interface{ Borrowed(context.Context) int64 }); is {
		u.borrowed = db.Borrowed(ctx)
	}
	u.client, u.relay, u.requests, u.conflicts = OwnCPU(), m.network.RelayCPU(), m.requests.Load(), m.conflicts.Load()
	return u, errors.Join(errs[:]...)
}

// during returns the usage while wait runs.
func (m *meter) during(ctx context.Context, wait func() error) (usage, error) {
	before, err := m.read(ctx)
	if err != nil {
		return usage{}, err
	}
	stop := m.network.Watch(ctx)
	waitErr := wait()
	u, err := m.read(ctx)
	for role := range u.servers {
		u.servers[role] -= before.servers[role]
	}
	u.client, u.relay, u.requests, u.conflicts = u.client-before.client, u.relay-before.relay, u.requests-before.requests, u.conflicts-before.conflicts
	u.stored, u.carried, u.borrowed = u.stored-before.stored, u.carried-before.carried, u.borrowed-before.borrowed
	if m.roll != nil {
		u.stored, u.borrowed = 0, 0 // a restarted worker has lost its count
	}
	roundTrip, probeErr := stop()
	u.roundTrip = roundTrip
	return u, errors.Join(waitErr, err, probeErr)
}

func (p Plan) measure(ctx context.Context, m *meter, l Load) (Figures, error) {
	g := load.New(time.Now())
	defer g.Stop()
	m.Send(ctx, g, l.Work, l.Rate, p.Clients)
	from := bench.Seconds(p.Warmup)
	to := from + bench.Seconds(p.Duration)
	g.Await(ctx, from)
	used, err := m.during(ctx, func() error {
		if m.roll != nil {
			if err := m.roll(); err != nil {
				return err
			}
			to = max(to, g.Second()+afterRoll)
		}
		g.Await(ctx, to)
		return ctx.Err()
	})
	recording := g.Stop()
	f := used.figures(l, to-from, func(class string) load.Second { return recording.Window(from, to, class) })
	f.Errors, f.Steadiness = recording.Errors, steadiness(recording, from, to)
	return f, errors.Join(err, bench.CheckAnswers(recording))
}

func (u usage) figures(l Load, seconds int, class func(string) load.Second) Figures {
	reads, commits, transactions := class(Reads), class(Commits), class(Transactions)
	committed := commits.Finished + transactions.Finished
	perSecond := func(n int64) float64 { return float64(n) / float64(seconds) }
	each := func(d time.Duration, n int64) float64 {
		if n == 0 {
			return 0
		}
		return float64(d.Microseconds()) / float64(n)
	}
	f := Figures{
		Load: l.Name, Offered: l.Rate, CommitsPerS: perSecond(committed), ReadsPerS: perSecond(reads.Finished), RequestsPerS: perSecond(u.requests),
		Reads: bench.Summarize(reads), Commits: bench.Summarize(commits), Transactions: bench.Summarize(transactions), Conflicts: u.conflicts,
		CPUByRole: map[string]float64{}, ClientCPU: each(u.client, u.requests), RelayCPU: each(u.relay, u.requests), RoundTrip: u.roundTrip,
	}
	if committed > 0 {
		f.StoredPerCommit, f.CarriedPerCommit = float64(u.stored)/float64(committed), float64(u.carried)/float64(committed)
	}
	if transactions.Finished > 0 {
		f.BorrowedPerTransaction = float64(u.borrowed) / float64(transactions.Finished)
	}
	var total time.Duration
	for role, used := range u.servers {
		total, f.CPUByRole[role] = total+used, each(used, u.requests)
	}
	f.CPUPerRequest, f.CPUPerCommit, f.Cores = each(total, u.requests), each(total, committed), total.Seconds()/float64(seconds)
	return f
}
