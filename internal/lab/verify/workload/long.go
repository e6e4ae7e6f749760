package workload

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"paddock/internal/lab/verify/history"
)

// This file has the transactions that keep sending statements in the write turn, so that a takeover or a revocation finds them at it.

// UseAdminToken has the lasting tenants' clients use that token, so that a revocation ends only the one that its own op has made.
// It comes before their first op.
func (w *Workload) UseAdminToken() {
	for _, t := range w.tenants {
		t.token = w.AdminToken
	}
}

// A Turn is an open transaction that has the write turn.
type Turn struct {
	stream
	revocations []history.Send
}

// Begin begins one and reads the book in it. If the workload has a proxy, all of its requests go there.
func (c Client) Begin() (*Turn, history.Send) {
	return c.begin(c.w.newOp(LongTransaction, c.tenant, c.home, c.w.Seed))
}

// BeginRevocable is Begin with a token of its own, which [Turn.Revoke] ends. It needs [Workload.UseAdminToken].
func (c Client) BeginRevocable() (*Turn, history.Send) {
	o := c.w.newOp(RevokedTransaction, c.tenant, c.home, c.w.Seed)
	if minted := o.takeOwnToken(); !minted.Succeeded() {
		return nil, minted
	}
	return c.begin(o)
}

// BeginRevoked is BeginRevocable with no proxy, and with a revocation that is sent a moment after the BEGIN. It returns once both have ended.
// It calls first just before.
func (c Client) BeginRevoked(via string, after time.Duration, first func()) (_ *Turn, revoked bool) {
	o := c.w.newOp(RevokedTransaction, c.tenant, c.home, c.w.Seed)
	o.way, o.scripted = direct, true
	o.takeOwnToken()
	t, revocation := &Turn{stream: stream{op: o}}, make(chan history.Send)
	first()
	time.AfterFunc(after, func() { revocation <- t.Revoke(via) })
	t.begin()
	return t, (<-revocation).Succeeded()
}

func (c Client) begin(o *op) (*Turn, history.Send) {
	if o.way, o.scripted = direct, true; c.w.Proxy != "" {
		o.way = proxied
	}
	return o.beginTurn()
}

func (o *op) beginTurn() (*Turn, history.Send) {
	o.noteSetting()
	t := &Turn{stream: stream{op: o}}
	return t, t.begin()
}

func (t *Turn) begin() history.Send {
	return t.step(history.Begin, 1, batch(chain(statement("BEGIN IMMEDIATE"), statement(readSQL)))).Send
}

// Open says whether its BEGIN has succeeded.
func (t *Turn) Open() bool { return t.Sends[0].OK() }

// takeOwnToken makes one for the op's further requests. That isn't recorded, so that the op starts with its BEGIN.
func (o *op) takeOwnToken() history.Send {
	r := o.send(o.home, o.admin(http.MethodPost, "tenants/"+o.Tenant+"/tokens", object{}))
	var answer struct{ Token string }
	r.Garbled = r.Garbled || json.Unmarshal(r.body, &answer) != nil
	o.tenant = &tenant{name: o.Tenant, token: answer.Token}
	return r.Send
}

// BeginBlind is Begin with no read, and no proxy.
func (c Client) BeginBlind() (*Turn, history.Send) {
	o := c.w.newOp(LongTransaction, c.tenant, c.home, c.w.Seed)
	o.way, o.scripted = direct, true
	t := &Turn{stream: stream{op: o}}
	return t, t.step(history.Begin, 0, execute(statement("BEGIN IMMEDIATE"))).Send
}

// Via sends its later requests to another worker.
func (t *Turn) Via(worker string) *Turn {
	t.home = t.worker(worker)
	return t
}

// CommitThrough sends one COMMIT with one key through each worker in turn, and records the transaction.
func (t *Turn) CommitThrough(workers ...string) (answers []history.Send) {
	req := t.keyed(t.tenant.pipeline(history.Commit, t.baton, 0, execute(statement("COMMIT")), closeStream))
	for _, worker := range workers {
		answers = append(answers, t.do(t.worker(worker), req).Send)
	}
	t.History.Op(t.Op)
	return answers
}

// CommitAndRunAgain commits a transaction of one mark under a key that stands for all of it. As if that answer had been
// lost, it then runs the transaction again under the same key. Of the second run it records only the COMMIT.
func (t *Turn) CommitAndRunAgain() (first, second history.Send) {
	key := t.keyed(request{}).key
	commit := func(baton string) history.Send {
		req := t.tenant.pipeline(history.Commit, baton, 0, execute(statement("COMMIT")), closeStream)
		req.key, req.body = key, append([]byte(`{"keyed_transaction":true,`), req.body[1:]...)
		return t.do(t.home, req).Send
	}
	defer func() { t.History.Op(t.Op) }()
	first = commit(t.baton)
	baton := t.send(t.home, t.tenant.pipeline(history.Begin, "", 0, execute(statement("BEGIN IMMEDIATE")))).baton
	baton = t.send(t.home, t.tenant.pipeline(history.Stage, baton, 1, execute(t.append(0, 1, neverFails)))).baton
	defer t.send(t.home, t.tenant.pipeline(history.Rollback, baton, 0, closeStream)) // the first answer leaves it open
	return first, commit(baton)
}

// Stray returns a request of the transaction as it is now, which a gateway delivers when it is called. Its answer reaches nobody.
func (t *Turn) Stray() (deliver func()) {
	to, req := t.home, t.tenant.pipeline(history.Rollback, t.baton, 0, closeStream)
	return func() { t.send(to, req) }
}

// Read reads the book again.
func (t *Turn) Read() history.Send {
	return t.step(history.Linger, 1, execute(statement(readSQL))).Send
}

// Append adds a mark, of which there may be [history.MaxParts].
func (t *Turn) Append() history.Send {
	t.Parts++
	return t.stage(t.Parts - 1).Send
}

// Revoke ends the tenant's tokens, through a worker. Statements may be sent meanwhile.
func (t *Turn) Revoke(via string) history.Send {
	req := t.admin(http.MethodDelete, "tenants/"+t.Tenant+"/tokens", nil)
	req.step = history.Revoke
	s := t.Workload.send(t.worker(via), req).Send
	t.revocations = append(t.revocations, s)
	return s
}

// Commit sends that once, with no key, and records the transaction.
func (t *Turn) Commit() history.Send {
	s := t.commit()
	t.History.Op(t.Op)
	return s
}

// Rollback ends it by closing its stream, and records it.
func (t *Turn) Rollback() history.Send {
	t.Sends = append(t.Sends, t.revocations...)
	s := t.step(history.Rollback, 0, closeStream).Send
	t.History.Op(t.Op)
	return s
}

func (t *Turn) commit() history.Send {
	s := t.step(history.Commit, 0, execute(statement("COMMIT")), closeStream).Send
	t.Sends = slices.Insert(t.Sends, len(t.Sends)-1, t.revocations...)
	return s
}

// linger keeps reading until enough says so, or a read fails.
func (t *Turn) linger(enough func() bool) {
	for !enough() && t.Pause(time.Duration(t.random.IntN(20))*time.Millisecond) {
		if !t.Read().OK() {
			return
		}
	}
}

// keepsOneWay has all of the op's requests come by one clock: the proxy's, or now and then the verifier's own.
func (o *op) keepsOneWay() {
	if o.shares, o.way = false, proxied; o.SomeProxy && o.oneIn(2) {
		o.way = direct
	}
}

func (o *op) longTransaction() {
	if !o.tenant.transacting.TryLock() {
		return
	}
	defer o.endTransacting(o.tenant)
	o.keepsOneWay()
	t, begun := o.beginTurn()
	if !begun.OK() {
		return
	}
	// A few statements follow the end of its time, so that it goes on after a pause.
	end, left := time.Now().Add([]time.Duration{0, 100, 400, 1000}[o.random.IntN(4)]*time.Millisecond), 3
	if !o.oneIn(4) && t.Append().Status != http.StatusOK {
		return
	}
	t.linger(func() bool {
		if time.Now().After(end) {
			left--
		}
		return left < 0
	})
	t.commit()
}

func (o *op) revokedTransaction() {
	lasting := o.tenant
	if !lasting.transacting.TryLock() {
		return
	}
	if o.keepsOneWay(); !o.takeOwnToken().Succeeded() {
		lasting.transacting.Unlock()
		return
	}
	defer o.endTransacting(lasting)
	t, begun := o.beginTurn()
	if !begun.OK() || o.oneIn(2) && t.Append().Status != http.StatusOK {
		return
	}
	revoked, via, after := make(chan struct{}), o.anyWorker().Name, time.Duration(o.random.IntN(400))*time.Millisecond
	go func() {
		defer close(revoked)
		time.Sleep(after)
		t.Revoke(via)
	}()
	left := o.random.IntN(4) // statements after the revocation
	t.linger(func() bool {
		select {
		case <-revoked:
			left--
		default:
		}
		return left < 0
	})
	<-revoked
	t.commit()
}
