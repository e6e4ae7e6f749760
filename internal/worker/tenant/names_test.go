package tenant

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/front/router"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/settings"
)

// replace deletes the tenant, and creates another of its name with the same table.
func (f *fleet) replace(name string) {
	f.delete(name, "")
	must(f.workers[0].provisioner.Empty(f.Context(), name, nil))
	f.expect(name, "CREATE TABLE t(n)", "")
}

func TestALateAttemptNeverReachesALaterTenantOfTheName(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	for range 2 { // a name's first tenant, and a later one
		late := []*call.Request{
			insert("a", "k"), request("a", call.Move, `{"to":"w1"}`), request("a", call.Migrate, "\x01{}"), request("a", call.Sleep, ""),
		}
		for _, req := range late {
			must(f.send(req))
		}
		f.replace("a")
		writer := f.head("a").Route().Writer
		for _, req := range late {
			if _, err := f.workers[0].router.Ask(t.Context(), writer, req); api.CodeOf(err) != api.TenantNotFound {
				t.Errorf("operation %d: got %v", req.Op, err)
			}
		}
		f.expect("a", "SELECT count(*) FROM t", "0")
	}
}

type serverFunc func(context.Context, *call.Request) (call.Answer, error)

func (s serverFunc) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	go func() { done(s(ctx, req)) }()
}

func (s serverFunc) Serve(ctx context.Context, req *call.Request) (call.Answer, error) {
	return s(ctx, req)
}

func TestSQLInDoubtIsNotResentToALaterTenantOfTheName(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	cfg, lost := f.workers[0].router.Config, false
	cfg.Local = serverFunc(func(ctx context.Context, req *call.Request) (call.Answer, error) {
		answer, err := f.workers[0].Serve(ctx, req)
		if lost {
			return answer, err
		}
		lost = true
		f.replace("a")
		return call.Answer{}, errors.New("the answer was lost")
	})
	if _, err := router.New(cfg).Serve(t.Context(), insert("a", "k")); api.CodeOf(err) != api.OutcomeUnknown {
		t.Errorf("got %v", err)
	}
	f.expect("a", "SELECT count(*) FROM t", "0")
}

func TestAForkWhoseWriterDiedIsNotMadeAgain(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	order := func() *call.Request { return keyed(request("a", call.Fork, `{"name":"b"}`), "fork") }
	// The writer gets as far as the fork, but not to its receipt.
	f.occupy(lifecycle.Append)
	go f.workers[0].Serve(t.Context(), order()) //nolint:errcheck // it never answers
	f.eventually("the fork is made", func() bool { return f.head("b").Exists() })
	f.kill(0)
	f.delete("b", "")

	if _, err := f.send(order()); err == nil || f.head("b").Exists() {
		t.Errorf("the fork came back, with the error %v", err)
	}
}

// The writer dies when the change is in force, and before its head is published.
func TestAChangeOfSettingsAppliesOnceThroughAFailover(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	revoke := func() *call.Request { return keyed(request("a", call.Revoke, ""), "revoke") }
	limit := func() *call.Request { return keyed(request("a", call.SetLimits, `{"result_bytes":7}`), "limit") }
	epoch := func() uint64 {
		var grant call.Grant
		must(0, json.Unmarshal(must(f.send(request("a", call.NewGrant, ""))).Body, &grant))
		return grant.Epoch
	}
	f.storage.down.Store(true)
	for _, req := range []*call.Request{revoke(), limit()} {
		if _, err := f.workers[0].Serve(t.Context(), req); api.CodeOf(err) != api.OutcomeUnknown {
			t.Fatalf("got %v", err)
		}
	}
	seen := epoch()
	f.kill(0)
	f.storage.down.Store(false)
	if got, limits := epoch(), f.admin("a", call.Show, "").Limits; got != seen || limits.ResultBytes != 7 {
		t.Errorf("the failover took the epoch from %d to %d, and left the limits %+v", seen, got, limits)
	}
	f.admin("a", call.SetLimits, `{"result_bytes":8}`)
	must(f.send(revoke()))
	must(f.send(limit()))
	if s := must(settings.Read(f.head("a").Settings)); s.Epoch != seen || seen == 0 || s.Limits.ResultBytes != 8 {
		t.Errorf("the repeats left %+v", s)
	}
}

func TestANewTenantIsFoundThoughAnEarlierRequestMissedIt(t *testing.T) {
	f := newFleet(t, 3, Config{})
	query := func() error {
		_, err := f.workers[0].Serve(t.Context(), request("a", call.PipelineV2, pipeline("", true, "SELECT 1")))
		return err
	}
	afterCreate := make(chan error)
	f.storage.afterRead.Store("a", func() {
		must(f.workers[1].provisioner.Empty(t.Context(), "a", nil))
		go func() { afterCreate <- query() }()
		time.Sleep(100 * time.Millisecond) // for it to join the first
	})
	_ = query() // either answer is right
	if err := <-afterCreate; err != nil {
		t.Error(err)
	}
}
