package delivery

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/pace"
	"paddock/internal/clients/picker"
)

const (
	// answersPerRefusal is how many answers earn a place in the window, or a retry, and each shed request costs
	// one of both. So about one request in nine reaches an overloaded worker in vain, however many are due.
	answersPerRefusal = 8
	// calmAfter is how long after a worker has last shed a request each answer earns a whole place.
	calmAfter = 2 * time.Second
	// A window also doubles in each widenEvery in which nothing is shed, which a worker does sooner than that. Its places may all
	// belong to requests that wait for a failover or a write turn, and then no answer comes to widen it.
	widenEvery = 250 * time.Millisecond
	// slowAfter is longer than an overloaded worker keeps a request. One gives up its place after one or two times that.
	slowAfter = 1500 * time.Millisecond
	// standingWait is the longest wait for a place, once some requests have waited without a break for [pace.MaxWait].
	standingWait = 2 * time.Second
	// A worker that sheds gets directShare direct requests for each other one, but leastIndirect of those.
	directShare, leastIndirect = 8, 4
	// From crowdedAt requests under way, the direct way is only for tenants that have had an answer within about atWorkFor.
	crowdedAt, atWorkFor = 512, 15 * time.Second
	// lightLimit keeps a window that heavy tenants have closed open for light ones, which the worker serves first.
	lightLimit = 16
	// So many requests may wait for each place, and at least so many in all. That holds a burst or a failover.
	calmLength, leastCalmLength = 16, 1024
	// Once the worker has shed a flood for burstLasts, a longer line than this would only hold memory, and make every answer late.
	burstLasts                    = 2 * time.Second
	shortLength, leastShortLength = 4, 16
)

var (
	errThrottled = &api.Error{
		Code: api.Overloaded, Message: "the client has more requests for a worker than that can serve, and the tenant has had its share", Shed: true,
	}
	errWorkerFailed = errors.New("the worker failed while the request waited for it")
)

// A throttle bounds the SQL requests that one worker has at once, and narrows while that worker sheds them.
// The rest wait and are refused here, where that costs the cluster nothing.
type throttle struct {
	gate    *pace.Gate
	most    float64
	backlog *backlog    // the Sender's
	whole   atomic.Bool // an answer would change nothing

	mu             sync.Mutex
	limit, resends float64
	shedding       bool      // until an answer comes calmAfter shedAt
	since, shedAt  time.Time // when it first and last shed a request meanwhile
	widening       bool      // a timer will call widen
}

// A way has a throttle of its own. Requests that have to find their writer are slow and dear, and
// must not take the places of those that go straight to it.
type way struct {
	*throttle
	worker *picker.Worker
	direct bool
	shared *sharedConns // the same for all of the worker's ways
}

// ways are those to one worker. Wakes may queue there by the thousand, for seconds. So once the direct way is
// getting full, tenants that may be asleep take another.
type ways struct{ direct, waking, indirect way }

func (s *Sender) waysTo(w *picker.Worker) *ways {
	all, ok := s.ways.Load(w)
	if !ok {
		limit, shared := 2*max(s.config.MaxConns, 1), new(sharedConns) // as many again share a connection
		all, _ = s.ways.LoadOrStore(w, &ways{
			direct:   way{throttle: newThrottle(limit, &s.backlog), worker: w, shared: shared, direct: true},
			waking:   way{throttle: newThrottle(limit/2, &s.backlog), worker: w, shared: shared, direct: true},
			indirect: way{throttle: newThrottle(limit, &s.backlog), worker: w, shared: shared},
		})
	}
	return all.(*ways)
}

func (s *Sender) wayTo(w *picker.Worker, r *Request) *way {
	to := s.waysTo(w)
	if w.URL != strings.TrimSuffix(r.Writer, "/") {
		return &to.indirect
	}
	if to.direct.gate.UnderWay() >= crowdedAt && !s.answered.Has(r.tenantHash(), r.began) {
		return &to.waking
	}
	return &to.direct
}

var tenantSeed = maphash.MakeSeed()

// owner stands for the request's tenant.
func (r *Request) owner() string { return cmp.Or(r.Tenant, r.Token) }

func (r *Request) tenantHash() uint64 { return maphash.String(tenantSeed, r.owner()) }

func newThrottle(limit int, b *backlog) *throttle {
	t := &throttle{backlog: b, most: float64(limit), limit: float64(limit), resends: float64(limit)}
	t.gate = pace.NewGate(pace.Config{
		Limits: pace.Fixed(limit), Span: slowAfter, Length: t.length(), Standing: standingWait, Tallies: b.tallies, LightLimit: lightLimit,
	})
	return t
}

func (t *throttle) length() int {
	if t.overloaded() {
		return max(leastShortLength, shortLength*int(t.limit))
	}
	return max(leastCalmLength, calmLength*int(t.most))
}

// served notes an answer.
func (t *throttle) served() {
	if t.whole.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.resends = min(t.resends+1.0/answersPerRefusal, t.most)
	switch {
	case t.shedding && time.Since(t.shedAt) < calmAfter:
		t.resize(t.limit + 1.0/answersPerRefusal)
	case t.shedding || t.limit < t.most:
		t.shedding = false
		t.resize(t.limit + 1)
	default:
		t.whole.Store(t.resends == t.most)
	}
}

// shed notes that the worker has shed a request, and says whether that may be sent again.
func (t *throttle) shed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shedAt = time.Now()
	if !t.shedding {
		t.shedding, t.since = true, t.shedAt
	}
	t.resize(min(t.limit, float64(t.gate.Busiest())) - 1)
	if t.resends >= 1 {
		t.resends--
		return true
	}
	return !t.overloaded()
}

// overloaded says whether there is a flood, and the worker has shed for longer than a failover's burst makes it.
func (t *throttle) overloaded() bool {
	return t.shedding && t.shedAt.Sub(t.since) > burstLasts && t.backlog.floodedSince(time.Now())
}

// follow narrows an overloaded worker's indirect way along with its direct one. Otherwise a failover in an overload would
// send it a whole window of forwards, which are held, and so never shed.
func (t *throttle) follow(direct *throttle) {
	direct.mu.Lock()
	limit, since, shedAt, overloaded := direct.limit, direct.since, direct.shedAt, direct.overloaded()
	direct.mu.Unlock()
	if !overloaded {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shedding, t.since, t.shedAt = true, since, shedAt
	t.resize(min(t.limit, max(limit/directShare, leastIndirect)))
}

func (t *throttle) resize(limit float64) {
	t.whole.Store(false)
	t.limit = min(max(limit, 1), t.most)
	t.gate.Resize(int(t.limit), slowAfter, t.length())
	if t.limit < t.most && !t.widening {
		t.widening = true
		time.AfterFunc(widenEvery, t.widen)
	}
}

// widen leaves a flood's window alone until the worker is calm, since each place too many would cost that a refusal.
func (t *throttle) widen() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.widening = false
	if quiet := time.Since(t.shedAt); quiet >= calmAfter || quiet >= widenEvery && !t.overloaded() {
		t.limit *= 2
	}
	t.resize(t.limit)
}

// A place is what an attempt has got from a throttle.
type place struct {
	turn            pace.Turn
	entered, waited bool
}

// tryEnter gives r a place, if that needs no wait.
func (t *throttle) tryEnter(r *Request) (p place) {
	if p.entered = r.SQL.InTransaction(); !p.entered {
		p.turn, p.entered = t.gate.TryEnter()
	}
	return p
}

func (s *Sender) hasFailed(w *picker.Worker) bool { return s.workers.Pick(w.URL) != w }

// throttled is [Sender.attempt] behind the worker's throttle. inDoubt says that an earlier attempt is.
func (s *Sender) throttled(ctx context.Context, to *way, r *Request, inDoubt bool) (Reply, *failure) {
	if r.needsDeadline() {
		return s.attemptInTime(ctx, to, r)
	}
	if !r.Kind.sql() {
		return s.attempt(ctx, to, r)
	}
	r.throttled = r.Upload == nil
	t, w := to.throttle, to.worker
	p := r.head.place
	if r.head.to == nil {
		if p = t.tryEnter(r); !p.entered {
			turn, err := t.gate.Await(ctx, s.joinLine(w, r, inDoubt))
			p = place{turn: turn, entered: err == nil, waited: true}
		}
	}
	if !p.entered {
		return Reply{}, s.turnedAway(ctx, w, t, r, inDoubt)
	}
	defer p.turn.End(pace.Unfelt)
	if p.waited && !r.head.sent && s.hasFailed(w) {
		return Reply{}, &failure{err: errWorkerFailed, transient: true}
	}
	reply, failed := s.attempt(ctx, to, r)
	switch {
	case failed == nil:
		t.served()
		s.answered.Add(r.tenantHash(), r.began)
	case isShed(failed.err):
		w.Shedding()
		resend := t.shed()
		if to.direct {
			s.waysTo(w).indirect.follow(t)
		}
		s.noteShed(r)
		failed.transient = failed.transient && (resend || inDoubt)
	}
	return reply, failed
}

// joinLine notes that a request has to wait for a place, and says for how long it may.
func (s *Sender) joinLine(w *picker.Worker, r *Request, inDoubt bool) pace.Work {
	patience := pace.MaxWait
	s.backlog.join(r)
	if s.backlog.floodedSince(r.began) {
		s.noteShed(r) // so that a wait at a worker that has since failed counts too
	}
	if !r.shedUntil.IsZero() && !inDoubt {
		patience = min(patience, time.Until(r.shedUntil))
	}
	if s.config.KeepPromise {
		patience = min(patience, time.Until(r.within(s.config.RetryFor))/2)
	}
	work := pace.Work{Rank: pace.Open, Tenant: r.owner(), Patience: max(patience, 1), UnderWay: inDoubt}
	// By their shares, the busiest tenants would wait until the whole backlog had gone. One that overflows is a flood after all.
	if w.Recovering() && !s.backlog.overflows() {
		work.InOrder, work.UnderWay = true, inDoubt || r.Attempts > 1 || r.parks
	}
	return work
}

// turnedAway decides about a request that got no place. A line also forms behind a slow link, with nothing
// shed. That worker is about to give up its tenants, so the request has its whole wait, and then follows them.
func (s *Sender) turnedAway(ctx context.Context, w *picker.Worker, t *throttle, r *Request, inDoubt bool) *failure {
	t.mu.Lock()
	shedding := t.shedding
	t.mu.Unlock()
	waited, err := time.Since(r.began), cmp.Or[error](ctx.Err(), errThrottled)
	s.noteShed(r)
	switch {
	case ctx.Err() != nil:
		return &failure{err: err}
	case inDoubt, !s.backlog.floodedSince(r.began), !shedding && s.workers.Pick(w.URL) != w:
		return &failure{err: err, transient: true}
	default:
		s.backlog.overflow()
		return &failure{err: err, transient: !shedding && standingWait <= waited && waited < pace.MaxWait}
	}
}

// noteShed sets how long a request that was shed or turned away goes on. That is at least as long as a worker
// would have held it. Without a flood, a caller that was promised no time has all of RetryFor.
func (s *Sender) noteShed(r *Request) {
	s.backlog.join(r)
	patience := pace.MaxWait
	if !s.config.KeepPromise && !s.backlog.floodedSince(r.began) {
		patience = max(patience, s.config.RetryFor)
	}
	r.shedUntil = r.within(patience)
}

func isShed(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Shed
}
