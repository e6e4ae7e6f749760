package migrate

import (
	"slices"
	"sync"
	"testing"

	"paddock/api"
	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
)

// A polled is a fleet of one worker, whose reports a test makes up.
type polled struct {
	*Fleet
	t       *testing.T
	mu      sync.Mutex
	waiting func() int
}

type noTenants struct{ Local }

func (noTenants) SetPlan(*Plan) {}

func newPolled(t *testing.T) *polled {
	node, err := cluster.Join(cluster.Config{Name: "w", Role: cluster.Worker, Dir: t.TempDir(), Listen: "127.0.0.1:0", Secret: []byte("a secret for tests only")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	shared := memory.New()
	records, err := node.OpenRecord(t.Context(), shared)
	if err != nil {
		t.Fatal(err)
	}
	<-records.Enrolled()
	p := &polled{t: t, Fleet: &Fleet{Config: Config{Local: noTenants{}, Peers: peertest.New(t).Start("w"), Records: records, View: node.View, Storage: shared, CheckRecord: neverRewound}}}
	p.Peers.Handle(peer.Migrate, func(req *peer.Request) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		return req.Reply(encode(report{Waiting: p.waiting()}))
	})
	return p
}

func (p *polled) reports(waiting func() int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = waiting
}

// owes says whether a new writer must migrate the tenant before it serves.
func (p *polled) owes(tenant string, at Progress) bool {
	plan, err := Promised(p.Records)(p.t.Context(), "")
	if err != nil {
		p.t.Error(err)
		return false
	}
	_, due := plan.For(tenant).Next(at)
	return due
}

func TestNoAnswerSaysDoneBeforeAPollThatFollowsThePromise(t *testing.T) {
	m := api.Migration{Name: "one", SQL: "SELECT 1"}
	for name, ask := range map[string]func(*polled) (api.Rollout, error){
		"add": func(p *polled) (api.Rollout, error) { return p.Add(t.Context(), api.AddMigrations{Migration: m}) },
		"status": func(p *polled) (api.Rollout, error) {
			s, err := p.Status(t.Context(), "")
			return s.Rollout, err
		},
	} {
		p := newPolled(t)
		p.reports(func() int { return 1 })
		if _, err := p.Add(t.Context(), api.AddMigrations{Migration: m}); err != nil {
			t.Fatal(err)
		}
		if _, err := ask(p); err != nil || p.owes("a", Progress{}) {
			t.Errorf("%s promised a step while a tenant waited (%v)", name, err)
		}
		p.reports(func() int { // the tenant is between writers until the last moment
			if p.owes("a", Progress{}) {
				return 1
			}
			return 0
		})
		if rollout, err := ask(p); err != nil || rollout.OpenWaiting != 1 {
			t.Errorf("%s gave %+v, %v", name, rollout, err)
		}
	}
}

func TestAWiderOrRetriedStepKeepsItsEarlierPromise(t *testing.T) {
	p := newPolled(t)
	stuck := Progress{Failure: "no"}
	expect := func(_ api.Rollout, err error) func(...bool) {
		return func(want ...bool) {
			t.Helper()
			if got := []bool{p.owes("a", Progress{}), p.owes("b", Progress{}), p.owes("a", stuck)}; err != nil || !slices.Equal(got, want) {
				t.Errorf("a, b and a stuck a owe %v, want %v (%v)", got, want, err)
			}
		}
	}
	p.reports(func() int { return 0 })
	expect(p.Add(t.Context(), api.AddMigrations{Migration: api.Migration{Name: "one", SQL: "SELECT 1", Only: &api.Audience{Tenants: []string{"a"}}}}))(true, false, false)
	p.reports(func() int { return 1 })
	expect(p.SetAudience(t.Context(), "one", api.Audience{Percent: 100}))(true, false, false)
	expect(p.Retry(t.Context(), "one"))(true, false, false)
	p.reports(func() int { return 0 })
	expect(p.Resume(t.Context(), "one"))(true, true, true)
}

// Every open tenant is looked at again after any revision, such as the one with which a worker notes a failure.
func TestAChangeWaitsForATenantThatOnlyALaterPollFinds(t *testing.T) {
	for busy := range 2 {
		p := newPolled(t)
		polls := 0
		p.Peers.Handle(peer.Migrate, func(req *peer.Request) error {
			p.mu.Lock()
			defer p.mu.Unlock()
			var asked poll
			var r report
			if err := decode(req.Body, "a poll", &asked); err != nil {
				return err
			}
			if polls == 1+busy && asked.Wait == 0 {
				r.Waiting = 1
			}
			polls++
			return req.Reply(encode(r))
		})
		rollout, err := p.Add(t.Context(), api.AddMigrations{Migration: api.Migration{Name: "one", SQL: "SELECT 1"}})
		if err != nil || rollout.OpenWaiting != 0 || !p.owes("a", Progress{}) {
			t.Errorf("with a tenant at poll %d, the answer is %+v, %v", 2+busy, rollout, err)
		}
	}
}
