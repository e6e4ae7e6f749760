package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"syscall"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/mux"
	"paddock/internal/base/patience"
	"paddock/internal/base/timing"
	"paddock/internal/clients/picker"
)

// pauses returns those between the attempts of a request that isn't parked, and was last refused with the code, if any.
// One in doubt must come back whatever the load, so a long pause would spare the worker nothing.
func pauses(code api.Code, inDoubt bool) backoff.Policy {
	if code == api.Overloaded && !inDoubt {
		return backoff.Policy{First: 50 * time.Millisecond, Last: 2 * time.Second}
	}
	return searchPauses
}

// ErrUnsendable is in the chain of an error when HTTP can't carry the request.
var ErrUnsendable = errors.New("the request can't be sent")

// promptly is how soon after a request an attempt must begin, to be allowed all of a worker's hold.
const promptly = timing.Promise / 100

// makeKey counts on from the Sender's random prefix, and puts the key and its stamp into one string.
func (s *Sender) makeKey(r *Request, now time.Time) {
	stamp := max(now.UnixMilli()+s.skewMS.Load(), 1) // a lower one is no time, and its refusal would correct nothing
	key := strconv.AppendUint(append(make([]byte, 0, 64), s.keyPrefix...), s.keys.Add(1), 32)
	both := string(strconv.AppendInt(key, stamp, 10))
	r.Key, r.Stamp, r.ownKey = both[:len(key)], both[len(key):], true
}

// prepare comes before a request's first attempt.
func (s *Sender) prepare(r *Request) {
	if r.Kind.sql() && r.Key == "" {
		s.makeKey(r, r.began)
	}
}

// correctClock gives a request a new key, if the reply has refused the stamp of one that we made. No attempt
// may be in doubt: the key was then never run, so our clock is wrong.
func (s *Sender) correctClock(r *Request, reply Reply) bool {
	if !r.ownKey || reply.Stamp == 0 || r.Upload != nil {
		return false
	}
	s.skewMS.Store(reply.Stamp - time.Now().UnixMilli())
	s.makeKey(r, time.Now())
	return true
}

// Send makes attempts until one succeeds, one fails for good, or time runs out. With a refusal's
// error it also returns that refusal's reply.
func (s *Sender) Send(ctx context.Context, r *Request) (Reply, error) {
	s.receive(r)
	return s.send(ctx, r)
}

func (s *Sender) receive(r *Request) {
	r.Arrived = time.Now()
	r.began = r.Arrived
	s.recallRoute(r)
}

func (s *Sender) send(ctx context.Context, r *Request) (reply Reply, err error) {
	if r.mayReachNamesake() {
		reply, err = s.sendToOneTenant(ctx, r)
	} else {
		reply, err = s.retry(ctx, r)
	}
	s.learnRoute(r, &reply, err)
	return reply, err
}

func (s *Sender) retry(ctx context.Context, r *Request) (Reply, error) {
	to := r.head.to
	if to == nil {
		s.prepare(r)
		if to = s.firstWay(r); r.parks || s.joinsSearch(r, to) {
			// Without a turn it is tried anyway, so that a worker says why it fails.
			s.park(ctx, r, time.Until(r.within(min(s.config.RetryFor, timing.Hold)))/2)
			to = s.wayOn(r, func() *picker.Worker { return s.firstWay(r).worker })
		}
	}
	defer s.backlog.leave(r)
	defer r.turn.Drop()
	repeatable := (r.Repeatable || r.Kind.sql()) && r.Upload == nil
	inDoubt, corrected := false, false
	var untrusted []*picker.Worker
	for failures := 1; ; failures++ {
		r.Attempts++
		reply, failed := s.throttled(ctx, to, r, inDoubt)
		s.endSearch(r, &reply, failed)
		if r.head.to, r.head.sent = nil, false; failed == nil {
			// Inside a transaction, KEY_EXPIRED is an answer with a stamp. The writer still has the transaction.
			if inDoubt || reply.Stamp != 0 && strconv.FormatInt(reply.Stamp, 10) == r.Stamp { // a gateway may echo ours
				reply.Stamp = 0 // or our caller might correct its own clock, and send a new key
			}
			if corrected || !s.correctClock(r, reply) {
				reply.Ran = r.ran
				return reply, nil
			}
			corrected = true
			_ = reply.Open().Close()
			continue
		}
		inDoubt = inDoubt || failed.inDoubt
		code := api.CodeOf(failed.err)
		next := s.secondOpinion(to.worker, r, reply, code)
		if code == "" && failed.transient && next == nil && to.direct && r.passesStandby(to) { // nothing is known against its writer
			to = s.wayTo(s.workers.Pick(r.Writer), r)
			continue
		}
		switch {
		case next != nil:
			failed.transient, r.Writer, r.Standbys = true, "", Standbys{}
		case failed.untrusted: // final once every worker is, as with the wrong authority
			untrusted = append(untrusted, to.worker)
			failed.transient = s.workers.HasOtherThan(untrusted)
		case inDoubt:
		case code == api.KeyExpired && s.correctClock(r, reply):
			failed.transient = true
		case code == api.Overloaded && s.config.PassOverload && !isShed(failed.err):
			failed.transient = false
		}
		err := failed.err
		r.began, r.ran = r.began.Add(r.reruns.Refund(r.ran)), 0
		left := time.Until(r.within(s.config.RetryFor))
		if isShed(err) && !inDoubt {
			left = time.Until(r.shedUntil)
		}
		if failed.transient && (repeatable || !inDoubt) && left > 0 {
			if next == nil && r.searches() && code != api.Overloaded && code != api.KeyExpired {
				s.park(ctx, r, left) // with no turn in time, it still has a last attempt
			} else {
				r.turn.Drop()
				r.turn.Where = whereabouts{}
				ctxtime.Sleep(ctx, min(pauses(code, inDoubt).Pause(failures), left))
			}
			if ctx.Err() == nil {
				to = s.wayOn(r, func() *picker.Worker {
					if next != nil {
						return next
					}
					return s.next(r, code, reply)
				})
				continue
			}
			err = fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
		if inDoubt && r.Method != http.MethodGet && !r.harmless {
			r.outwait(ctx)
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		return reply, err
	}
}

// secondOpinion returns one of the given workers, if r was refused as a stranger would refuse it, at an address that only
// an answer has named. That may since have gone to another cluster, or to any server. Otherwise it returns nil.
func (s *Sender) secondOpinion(from *picker.Worker, r *Request, reply Reply, code api.Code) *picker.Worker {
	if reply.Status == 0 || r.Upload != nil || code != "" && code != api.Unauthorized && code != api.TenantNotFound {
		return nil
	}
	return s.workers.GivenInsteadOf(from)
}

// next picks the worker for the attempt after one that got that reply, or none, and failed with that code.
func (s *Sender) next(r *Request, code api.Code, last Reply) *picker.Worker {
	if code == api.Overloaded {
		return s.workers.Pick(r.Writer) // any other would only forward it there
	}
	r.Writer = ""
	if last.Status != 0 {
		return s.workers.Pick("")
	}
	if heir := r.heir(); heir != nil && r.Attempts == 1 {
		return heir
	}
	return s.workers.Survivor()
}

// allot gives an attempt what is left of its request's time, and returns when that request is due, if it ever is.
func (s *Sender) allot(r *Request, now time.Time) (due time.Time) {
	r.patience = r.Patience
	if !s.promises(r) {
		return due
	}
	held := r.within(timing.Hold)
	if r.Patience != 0 || now.Sub(r.began) > promptly {
		r.patience = max(held.Sub(now), time.Millisecond)
	}
	return held.Add(timing.Promise - timing.Hold)
}

func (s *Sender) promises(r *Request) bool {
	return s.config.KeepPromise && r.Kind.sql() && r.Upload == nil
}

// within returns when so long has passed since the request began. A caller's own patience moves that, either way.
func (r *Request) within(limit time.Duration) time.Time {
	return r.began.Add(min(limit, cmp.Or(r.Patience, limit)) + patience.Extra(r.Patience))
}

// SendTo makes one attempt, at the worker with that URL.
func (s *Sender) SendTo(ctx context.Context, workerURL string, r *Request) (Reply, error) {
	r.began = time.Now()
	reply, failed := s.attempt(ctx, s.wayTo(s.workers.Worker(workerURL), r), r)
	if failed != nil {
		return Reply{}, failed.err
	}
	return reply, nil
}

// attempt sends r to one worker, once.
func (s *Sender) attempt(ctx context.Context, to *way, r *Request) (Reply, *failure) {
	if !r.head.sent && ctx.Err() != nil {
		return Reply{}, &failure{err: ctx.Err()}
	}
	reply, err := s.exchange(ctx, to, r)
	w := to.worker
	if err == nil && reply.Writer != "" {
		s.learnStandbyURLs(r, reply.StandbyURLs)
		w.Served()
		if to.direct && reply.WriterURL != r.Writer {
			w.Doubt() // it has lost this tenant
		}
	}
	switch {
	case err != nil && ctx.Err() != nil: // err may be ctx's cause, which says nothing of this request
		return Reply{}, &failure{err: ctx.Err(), inDoubt: !errors.Is(err, errNoConn)}
	case errors.Is(err, ErrUnsendable), errors.Is(err, errThrottled):
		return Reply{}, &failure{err: err}
	case errors.Is(err, errUnconfirmed):
		return Reply{}, broken(err)
	case err != nil:
		w.Fail()
		return Reply{}, broken(err)
	case reply.Status/100 == 2:
		return reply, nil
	}
	refusal := workersRefusal(reply)
	if r.Kind == Relay && (refusal != nil || r.Repeatable) {
		return reply, nil
	}
	failed := foreign(w.URL, reply.Status)
	if refusal != nil {
		failed = refused(refusal)
	}
	failed.transient = failed.transient && r.Upload == nil
	return reply, failed
}

// probe returns a way to find out whether a worker can serve r's tenant, or nil if r is no SQL or sync that
// could go elsewhere. It runs no statement.
func (s *Sender) probe(r *Request) picker.Probe {
	if !r.Kind.sql() && !r.Syncs || r.Upload != nil {
		return nil
	}
	tenant, token := r.Tenant, r.Token
	return func(ctx context.Context, w *picker.Worker) bool {
		empty := &Request{Method: http.MethodPost, Path: SQLPath(tenant, Pipeline), Token: token, Body: noStatements, isProbe: true}
		reply, err := s.post(ctx, w, empty, func() {})
		if err != nil {
			return false
		}
		if reply.Writer != "" {
			w.Served()
			return true
		}
		// The tenant or the token may have ended since r was sent. That is an answer too, but no sign that w serves others.
		refusal := workersRefusal(reply)
		return refusal != nil && (refusal.Code == api.TenantNotFound || refusal.Code == api.Unauthorized)
	}
}

// atOnce is closed.
var atOnce = func() <-chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}()

// exchange sends r on a shared connection if it can, and else as an HTTP request.
func (s *Sender) exchange(ctx context.Context, to *way, r *Request) (Reply, error) {
	f, w := r.head.flight, to.worker
	late := atOnce
	if !r.head.sent {
		if r.Tail != nil {
			r.Tail.Reset()
		}
		if to.direct && r.shares() {
			to.shared.calls.Add(1)
		}
		now := time.Now()
		f = flight{times: picker.Times{Sent: now, Due: s.allot(r, now)}}
		if f.call = s.share(to, r, &f, nil); f.call == nil {
			return s.postWatched(ctx, w, r, f.times)
		}
		late = s.workers.NextTick()
	}
	answer, err := s.await(ctx, w, r, &f, late)
	if err == nil {
		err = s.confirm(ctx, to, r, &f, &answer)
	}
	if err != nil {
		return Reply{}, err
	}
	return Reply{Answer: answer}, nil
}

// await returns a flight's answer. It watches the worker once late is closed.
func (s *Sender) await(ctx context.Context, w *picker.Worker, r *Request, f *flight, late <-chan struct{}) (mux.Answer, error) {
	if !f.call.EndsBefore(ctx, late) { // nearly all do, and so cost no watch
		var watch *picker.Watch
		ctx, watch = w.Watch(ctx, s.probe(r), f.times)
		f.call.Follow(watch)
		defer func() { watch.Stop(); r.ran = watch.Ran() }()
	}
	answer, err := f.call.Wait(ctx)
	switch {
	case err == nil:
		w.Answered()
	case errors.Is(err, picker.ErrSilent):
		f.conn.Break(err)
	}
	return answer, err
}

func (s *Sender) postWatched(ctx context.Context, w *picker.Worker, r *Request, times picker.Times) (Reply, error) {
	ctx, watch := w.Watch(ctx, s.probe(r), times)
	if r.follows = !times.Due.IsZero(); r.follows {
		ctx = followProgress(ctx, watch)
	}
	reply, err := s.post(ctx, w, r, watch.Arriving)
	r.ran = watch.Ran()
	if reply.Stream == nil {
		watch.Stop()
		return reply, err
	}
	watch.Answering()
	reply.Stream = &stream{reply.Stream, watch.Stop}
	return reply, nil
}

// followProgress tells the watch what interim responses say.
func followProgress(ctx context.Context, watch *picker.Watch) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, h textproto.MIMEHeader) error {
		millis, _ := strconv.ParseInt(h.Get(api.HeaderProgress), 10, 32)
		watch.Running(time.Duration(millis) * time.Millisecond)
		return nil
	}})
}

// post calls arriving before each read of an answer that doesn't stream.
func (s *Sender) post(ctx context.Context, w *picker.Worker, r *Request, arriving func()) (reply Reply, err error) {
	web, conns := s.http, s.connsTo(w)
	needsPlace := !r.isProbe && !r.Endless && !r.SQL.HasTurn()
	if needsPlace {
		var deadline time.Time
		if s.promises(r) {
			deadline = r.within(s.config.RetryFor)
		}
		if err := conns.await(ctx, deadline); err != nil {
			return Reply{}, err
		}
		s.allot(r, time.Now()) // the worker may hold it only for what is left now
	} else if r.isProbe || r.Endless || conns.reserveTaken() {
		web = s.spare
	}
	defer func() {
		if reply.Stream != nil && !r.Endless {
			reply.Stream = conns.follow(reply.Stream, needsPlace)
		} else if needsPlace {
			conns.leave()
		}
	}()
	r.Lent = true
	var on requestSocket
	req, err := r.build(on.follow(ctx, r), w.URL)
	if err != nil {
		return Reply{}, fmt.Errorf("%w: %w", ErrUnsendable, err)
	}
	resp, err := web.Do(req) //nolint:bodyclose // readReply closes it, or hands it on
	if errors.Is(err, syscall.ETIMEDOUT) {
		web.CloseIdleConnections() // they may have died with this one, and a resend has no time for a second
	}
	if err != nil {
		return Reply{}, err
	}
	w.Answered()
	if reply, err = r.readReply(resp, arriving); reply.Stream != nil {
		on.bePatient()
	}
	return reply, err
}
