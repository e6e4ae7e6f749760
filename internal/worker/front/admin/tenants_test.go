package admin

import (
	"context"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/front/router"
	"paddock/internal/worker/tenant/migrate"
)

// A patienceMeter is a writer that only notes how long it may keep a request waiting.
type patienceMeter struct {
	patience time.Duration
}

func (m *patienceMeter) Start(_ context.Context, req *call.Request, done func(call.Answer, error)) {
	m.patience = req.Patience
	done(call.Answer{Body: []byte("{}")}, nil)
}

func TestTheWaitsOfAForkShareOneLimit(t *testing.T) {
	const delay = 50 * time.Millisecond
	heads, writer := memory.New(), &patienceMeter{}
	if err := heads.Publish(t.Context(), "a", lease.Head{Version: lease.Version{Lease: 1}, Tenant: lease.NewTenantID()}); err != nil {
		t.Fatal(err)
	}
	tenants := Tenants{
		Router: router.New(router.Config{Peers: peertest.New(t).Start("w"), Local: writer}),
		Storage: storage.Intercept(heads, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			time.Sleep(delay)
			return run(ctx)
		}),
	}
	_, err := tenants.Fork(t.Context(), "a", api.Fork{Name: "b"})
	if err != nil || writer.patience <= 0 || writer.patience > storageWait-2*delay {
		t.Errorf("after two reads of %v, the writer could wait %v: %v", delay, writer.patience, err)
	}
}

// A deadlineMeter is a writer that only notes until when its caller waits.
type deadlineMeter struct {
	deadline time.Time
}

func (m *deadlineMeter) Start(ctx context.Context, _ *call.Request, done func(call.Answer, error)) {
	m.deadline, _ = ctx.Deadline()
	done(call.Answer{Body: []byte("{}")}, nil)
}

func TestExaminingANewTenantMakesNoCallLate(t *testing.T) {
	peers := peertest.New(t).Start("w")
	examine := func(after time.Duration) (until time.Duration) {
		writer, began := &deadlineMeter{}, time.Now().Add(-after)
		tenants := Tenants{Migrations: &migrate.Fleet{Config: migrate.Config{Router: router.New(router.Config{Peers: peers, Local: writer})}}}
		tenants.examined(t.Context(), began, api.Tenant{Name: "a", Held: api.HeldFork})
		return writer.deadline.Sub(began)
	}
	if until := examine(timing.Hold - time.Second); until > timing.Promise {
		t.Errorf("a call that was on time could take %v", until)
	}
	if examine(time.Minute) < time.Minute+examineWait {
		t.Error("a tenant that took long to make got less time")
	}
}
