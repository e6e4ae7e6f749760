package entry

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"paddock/internal/base/buffer"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/loop"
	"paddock/internal/base/patience"
	"paddock/internal/base/readlease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/trace"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/audit"
)

const (
	// AnswerRoom is the longest answer that may lie in its request's memory.
	AnswerRoom = 16 << 10
	// A request starts with firstRoom. It gets the rest once it has lacked that, unless manyUnderWay would each have as much.
	firstRoom    = 2 << 10
	manyUnderWay = 1024
)

// A request is a call on its way. Later ones use its memory again.
type request struct {
	progress
	body   []byte
	routed func(call.Answer, error) // request.conclude, made once
	room   []byte
}

type progress struct {
	call.Request
	holding
	entry        *Entry
	ctx          context.Context
	done         func(*Reply)
	reply        Reply
	memoryHolder admit.MemoryHolder

	caller     audit.Caller
	from       call.Client // unlike Client, it is set whether or not the request has a key
	began      time.Time
	counted    bool // in Entry.underWay
	resendable bool // the client gave it a key
	refused    bool
	noStream   error
	ambiguous  error // why its name is refused, if it runs anything
	begun      audit.Call
	statements string // for the audit log
}

var requests sync.Pool

func (e *Entry) newRequest(ctx context.Context, c *Call, done func(*Reply)) *request {
	r, ok := requests.Get().(*request)
	if !ok {
		r = &request{room: make([]byte, 0, firstRoom)}
		r.routed = r.conclude
	}
	r.entry, r.ctx, r.done, r.resendable, r.noStream = e, ctx, done, len(c.Key) > 0, c.NoStream
	r.Op, r.Throttled, r.Report, r.Offer, r.Tag = c.Op, c.Throttled, c.Report, c.Offer, c.Tag.Named()
	r.Clock, r.from = c.Clock, c.Client
	r.Patience = min(cmp.Or(c.Patience, patience.OfToken(c.Token)), patience.Most)
	r.Borrow = c.Borrow && c.Clock.Beside(readlease.ThisMachine()).Known()
	if r.resendable { // any other client may have closed only its own half, as netcat does
		r.Client = c.Client
	}
	return r
}

// startOnceChecked waits for storage's word on the token.
func (r *request) startOnceChecked(c *Call) {
	claims, err := r.entry.Tokens.Check(r.ctx, c.Token)
	r.start(c, claims, err)
}

// start goes on from the token's check, with a body that is whole.
func (r *request) start(c *Call, claims token.Claims, err error) {
	if err = r.authorize(c, claims, err); err == nil {
		err = r.entry.Spool.Check(r.Tenant)
	}
	if err == nil && len(r.body) > admit.FreeBody {
		r.memory = r.entry.SmallBodies.Claim(r.Tenant)
		err = r.memory.Grow(int64(len(r.body)))
	}
	if err != nil {
		r.refuse(err)
		return
	}
	r.dispatch(c.Vet)
}

// dispatch sends on a request that has been let in and read.
func (r *request) dispatch(vet func(sqlcall.Header, []byte) []byte) {
	if err := r.entry.Tokens.Recheck(r.Grant.Source); err != nil { // its body may have taken any time
		r.refuse(err)
		return
	}
	if r.ambiguous != nil && string(r.body) != sqlcall.NoStatements {
		r.refuse(r.ambiguous)
		return
	}
	if r.SQL.Purpose == sqlcall.CheckToken && r.Op != call.Cursor {
		go r.checkToken()
		return
	}
	if vet != nil {
		if answer := vet(r.SQL, r.body); answer != nil {
			r.end(call.Answer{Body: answer}, nil)
			return
		}
	}
	r.memoryHolder, r.MemoryHolder = admit.MemoryHolder{Pool: r.entry.Answers, Tenant: r.Tenant}, &r.memoryHolder
	r.Body, r.Room, r.began = r.body, r.room, time.Now()
	if r.caller.Admin {
		go func() {
			if err := r.beginAudit(); err != nil {
				r.refuse(err)
				return
			}
			r.route()
		}()
	} else {
		r.route()
	}
}

func (r *request) route() { r.entry.Router.Start(r.ctx, &r.Request, r.routed) }

// conclude takes what the router made of the request.
func (r *request) conclude(answer call.Answer, err error) {
	r.entry.metrics.latency.Observe(time.Since(r.began).Seconds())
	switch {
	case err != nil:
		r.refuse(err)
	case answer.Rest != nil && r.noStream != nil: // only requests that change nothing have a rest
		go func(answer call.Answer) {
			answer.Abandon()
			r.refuse(r.noStream)
		}(answer)
	case answer.Rest == nil && len(answer.Body) > SmallAnswer && r.entry.Spool.Check(r.Tenant) != nil:
		r.refuse(errNoRoomForAnswer)
	default:
		if hrana.IsAwaited(answer.Body) {
			loop.Expect()
		}
		r.disown(answer.Body)
		r.endAudit(nil)
		r.end(r.whileKeyHolds(answer), nil)
	}
}

func (r *request) end(answer call.Answer, err error) {
	r.release()
	if r.reply = (Reply{Answer: answer, request: r}); err != nil {
		r.reply.Refusal = r.entry.Refusal(err)
	}
	if r.counted {
		r.entry.underWay.Add(-1)
	}
	r.done(&r.reply)
}

// A Reply is a call's answer, or else its refusal. The transport must release it.
type Reply struct {
	call.Answer
	Refusal *call.Refusal
	request *request
}

// ID returns its request's.
func (p *Reply) ID() trace.ID { return p.request.Tag.ID }

// Ran returns for how long its SQL is known to have run.
func (p *Reply) Ran() time.Duration { return p.request.Ran }

// Borrows says whether its request had a caller to whose transaction a standby might be lent the write turn.
func (p *Reply) Borrows() bool { return p.request.Borrow }

// Long says whether the body must be kept, as it is too much to count as a part of its client's connection.
func (p *Reply) Long() bool { return p.Rest == nil && len(p.Body) > freeAnswer }

// Keep returns a long body for as long as it travels, in place of Body. It may wait for the disk.
func (p *Reply) Keep() io.ReadCloser { return p.request.entry.KeepAnswer(p.Owner(), p.Body) }

// Owner returns the tenant in whose share its body counts.
func (p *Reply) Owner() string {
	if p.request.refused { // anyone can get such an answer in any tenant's name
		return ""
	}
	return p.request.Tenant
}

// Release is the reply's last use. What Keep has returned stays valid, and so does an answer that has a rest or is over [AnswerRoom].
func (p *Reply) Release() {
	r := p.request
	r.memoryHolder.Release()
	switch {
	case p.Rest != nil || r.refused: // the writer may still refer to it
	case cap(r.body) > 2*admit.SmallBody:
		buffer.Release(r.body)
	default:
		if cap(r.room) < min(len(p.Body), AnswerRoom) && r.counted && r.entry.underWay.Load() < manyUnderWay {
			r.room = make([]byte, 0, AnswerRoom)
		}
		r.progress, r.body = progress{}, r.body[:0]
		requests.Put(r)
	}
}
