package tenant

import (
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/placement"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestATenantIsDrawnToTheStandbyNearItsCallers(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	w := f.workers[0]
	served, second := w.lookup("a"), f.head("a").Members[2]
	zoned := placement.Zones{"w0": "a", "gate-a": "a", second.Node: "b", "gate-b": "b"}
	for name, c := range map[string]struct {
		zones   placement.Zones
		callers []call.Request
		drawn   bool
	}{
		"a proxy near it":           {nil, []call.Request{{Offer: lease.Offer{Replica: second.Replica, Near: true}}}, true},
		"a proxy near the writer":   {nil, []call.Request{{Offer: lease.Offer{Replica: second.Replica}}}, false},
		"a worker in its zone":      {zoned, []call.Request{{Sender: "gate-b"}}, true},
		"workers in two zones":      {zoned, []call.Request{{Sender: "gate-b"}, {Sender: "gate-a"}}, false},
		"callers at the writer too": {zoned, []call.Request{{Sender: "gate-b"}, {}}, false},
		"a worker that has no zone": {nil, []call.Request{{Sender: second.Node}}, false},
	} {
		apart := &tenant{host: new(Host), tenure: served.tenure} // from the host's own survey
		apart.host.zones.Store(&c.zones)
		to := ""
		for now := surveyEvery; now < 20*time.Second; now += surveyEvery {
			apart.touch(now)
			for i := range c.callers {
				apart.noteCaller(&c.callers[i])
			}
			to = apart.weighCallers(now)
		}
		if (to == second.Node) != c.drawn || to != apart.drawnTo() || apart.weighCallers(time.Minute) != "" {
			t.Errorf("with %s, it is drawn to %q", name, to)
		}
	}
}

func TestAWriterFollowsItsCallersOnTheBalancersOrder(t *testing.T) {
	devtest.Long(t)
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.create("b")
	w, standby := f.workers[0], f.head("a").Route().Standbys[0]
	w.zones.Store(&placement.Zones{standby: "b", "gate": "b"})
	f.eventually("the tenant is drawn to its standby", func() bool {
		req := request("a", call.PipelineV2, pipeline("", true, "SELECT 1"))
		req.Sender = "gate"
		must(w.Serve(t.Context(), req))
		return w.Load().Drawn[standby].Tenants == 1
	})
	if moved := w.Follow(t.Context(), placement.Order{To: standby, Tenants: 2, CommitsPerS: 100, Follows: true}); moved != 1 {
		t.Errorf("%d tenants moved", moved)
	}
	if a, b := f.head("a").Route().Writer, f.head("b").Route().Writer; a != standby || b != "w0" {
		t.Errorf("the writers are %s and %s", a, b)
	}
}
