package tenant

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	failover "paddock/internal/base/timing"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/provision"
	"paddock/internal/worker/tenant/settings"
)

// The highest values of the limits sql_time_ms and memory_bytes.
var (
	maxSQLTime = 24 * time.Hour
	maxMemory  = engine.Limits{MemoryBytes: math.MaxInt64}.WithDefaults().MemoryBytes
)

// administer carries out an operation other than SQL. Any of them may be attempted more than once.
func (a *attempt) administer(ctx context.Context) (call.Answer, error) {
	t := a.t
	switch a.Op {
	case call.Show:
		return a.show(ctx)
	case call.NewGrant:
		return a.grant()
	case call.RollBack:
		return a.rollBack(ctx)
	case call.Checkpoint:
		return a.detach(ctx, flush)
	case call.Export:
		return a.export(ctx)
	case call.Sleep:
		return a.detach(ctx, func(ctx context.Context, _ *attempt) (call.Answer, error) {
			head, err := t.sleep(ctx, lifecycle.Sleep)
			if err != nil {
				return call.Answer{}, err
			}
			return t.host.describe(t.name, head)
		})
	case call.Delete:
		return a.detach(ctx, remove)
	case call.Revoke:
		return a.detach(ctx, revoke)
	case call.SetLimits, call.ChangeLimits:
		return a.detach(ctx, setLimits)
	case call.Move:
		return a.detach(ctx, withBody(moveByHand))
	case call.Fork:
		return a.detach(ctx, once(withBody(fork)))
	case call.Restore:
		return a.detach(ctx, withBody(restore))
	case call.Tag:
		return a.detach(ctx, withBody(tag))
	case call.Encrypt:
		return a.detach(ctx, withBody(encrypt))
	case call.Migrate:
		return a.detach(ctx, obey)
	case call.Tail:
		return a.tail(ctx)
	case call.Query:
		return a.query(ctx)
	}
	return call.Answer{}, call.Refuse(api.BadRequest, "this release of Paddock doesn't know operation %d", a.Op)
}

type operation func(context.Context, *attempt) (call.Answer, error)

// detach runs op to its end whether or not the caller stays, unless its token ends. A second attempt of the
// same request waits for the first. Only a key shows that two are the same: work that began before a call
// arrived may lack what its caller has seen.
func (a *attempt) detach(ctx context.Context, op operation) (call.Answer, error) {
	req := *a.Request
	req.Body = bytes.Clone(a.Body)
	own := attempt{Request: &req, admission: a.admission, allowance: a.allowance}
	ctx, cancel := a.callersWait(ctx)
	defer cancel()
	name := fmt.Sprint(a.Op, a.Key.ID, a.hash)
	if a.Key.Class == receipt.None {
		name = rand.Text()
	}
	answer, err := share(ctx, a.t, name, func(ctx context.Context) (call.Answer, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Hour)
		defer cancel()
		ctx, cancel = own.host.cfg.Tokens.While(ctx, req.Grant.Source)
		defer cancel()
		return op(ctx, &own)
	})
	a.doubt = err == nil || !final(classify(err))
	return answer, err
}

// callersWait ends at the request's deadline, unless the operation's time grows with the data, as SQL's does. It then
// goes on only while storage answers this worker, which may otherwise be deaf, and long since replaced.
func (a *attempt) callersWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if a.Op != call.Fork && a.Op != call.Restore && a.Op != call.Migrate && a.Op != call.Move && a.Op != call.Tag && a.Op != call.Encrypt {
		return context.WithDeadline(ctx, a.deadline)
	}
	ctx, cancel := context.WithCancel(ctx)
	cluster, pause := a.host.cfg.Cluster, time.Until(a.deadline)
	go func() {
		for ctxtime.Sleep(ctx, pause) && cluster.StorageSilence() < failover.Hold {
			pause = failover.Heartbeat
		}
		cancel()
	}()
	return ctx, cancel
}

// allow bounds a step that may have to move so many bytes. For a small tenant that is the request's patience.
func (a *attempt) allow(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, a.patience()+provision.Allowance(size))
}

// once gives op a receipt before it answers, so that a late attempt can't undo what came after it.
// A writer that fails before that leaves op to run again, so op must bear that.
func once(op operation) operation {
	return func(ctx context.Context, a *attempt) (call.Answer, error) {
		body, txid, found, err := a.Recall(ctx)
		if err == nil && !found {
			var answer call.Answer
			if answer, err = op(ctx, a); err == nil {
				body = answer.Body
				txid, err = a.d.note(ctx, receipt.New(a.Key, a.hash, body, nil))
			}
		}
		if err != nil {
			return call.Answer{}, err
		}
		return call.Answer{TXID: txid, Route: a.t.tenure.Route(), Body: body}, nil
	}
}

func withBody[Body any](op func(context.Context, *attempt, Body) (call.Answer, error)) operation {
	return func(ctx context.Context, a *attempt) (call.Answer, error) {
		var body Body
		if err := json.Unmarshal(a.Body, &body); err != nil {
			return call.Answer{}, call.Refuse(api.BadRequest, "the body isn't the JSON that this call takes: %v", err)
		}
		return op(ctx, a, body)
	}
}

// show describes the tenant as it is now.
func (a *attempt) show(ctx context.Context) (call.Answer, error) {
	txid, size, current := a.d.db.TXID(), a.d.db.Size(), a.t.settings.Load()
	ctx, cancel := context.WithTimeout(ctx, a.patience())
	defer cancel()
	if err := a.t.tenure.Await(ctx, 0, false); err != nil { // only a lease's first settled head fixes its members
		return call.Answer{}, err
	}
	head := a.t.tenure.Head()
	head.TXID, head.Size, head.Settings = txid, size, a.d.forHead(*current)
	tenant, err := settings.Describe(a.t.name, head)
	if plan := a.t.currentPlan(); plan.Result(a.Tenant, current.Migration).RefusesWrites {
		tenant.Held, tenant.WritesRefused = plan.Held(current.Migration), plan.Remedy(a.Tenant, current.Migration)
	}
	return described(tenant, head, err)
}

func (h *Host) describe(name string, head lease.Head) (call.Answer, error) {
	tenant, err := settings.Describe(name, head)
	tenant.Held = h.Held(head)
	return described(tenant, head, err)
}

func described(tenant api.Tenant, head lease.Head, err error) (call.Answer, error) {
	if err != nil {
		return call.Answer{}, err
	}
	body, err := json.Marshal(tenant)
	return call.Answer{TXID: head.TXID, Route: head.Route(), Body: body}, err
}

// grant says what a token must carry that is made now.
func (a *attempt) grant() (call.Answer, error) {
	body, err := json.Marshal(a.t.settings.Load().Validity(a.t.id))
	return call.Answer{Route: a.t.tenure.Route(), Body: body}, err
}

func flush(ctx context.Context, a *attempt) (call.Answer, error) {
	head, err := a.t.saver.checkpoint(ctx)
	return call.Answer{TXID: head.TXID, Route: a.t.tenure.Route()}, err
}

// ParseLimits reads and checks limits that a request gives as JSON.
func ParseLimits(text []byte) (limits api.Limits, _ error) {
	body := json.NewDecoder(bytes.NewReader(text))
	body.DisallowUnknownFields()
	if err := body.Decode(&limits); err != nil {
		return limits, call.Refuse(api.BadRequest, "the request doesn't give limits: %v", err)
	}
	for _, limit := range settings.Amounts(&limits) {
		if *limit < 0 {
			return limits, call.Refuse(api.BadRequest, "a limit can't be negative; 0 stands for the default")
		}
	}
	if limits.RequestBytes > api.MaxRequestBytes || limits.MemoryBytes > maxMemory || limits.SQLTimeMS > maxSQLTime.Milliseconds() {
		return limits, call.Refuse(api.BadRequest, "request_bytes can be at most %d, memory_bytes %d, and sql_time_ms %d",
			api.MaxRequestBytes, maxMemory, maxSQLTime.Milliseconds())
	}
	return limits, nil
}

// setLimits applies a change to the limits that are in force when it is logged, so that it undoes no other.
func setLimits(ctx context.Context, a *attempt) (call.Answer, error) {
	if _, err := ParseLimits(a.Body); err != nil {
		return call.Answer{}, err
	}
	return a.reconfigure(ctx, func(s *Settings) {
		if a.Op == call.SetLimits {
			s.Limits = api.Limits{}
		}
		_ = json.Unmarshal(a.Body, &s.Limits) // it has been read once
	})
}

// reconfigure changes the settings once, however often it is attempted. It answers when they are in a
// settled head too, so that they outlast the workers.
func (a *attempt) reconfigure(ctx context.Context, change func(*Settings)) (call.Answer, error) {
	_, _, found, err := a.Recall(ctx)
	if err == nil && !found {
		err = a.d.reconfigure(ctx, receipt.New(a.Key, a.hash, nil, nil), change)
	}
	if err != nil {
		return call.Answer{}, err
	}
	if _, err := a.t.saver.checkpoint(ctx); err != nil {
		return call.Answer{}, err
	}
	return a.show(ctx)
}
