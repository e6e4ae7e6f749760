package tenant

import (
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/pace"
	"paddock/internal/base/threads"
)

func TestAFullWorkerOpensATenantOnlyInPlaceOfAnother(t *testing.T) {
	const places = 4
	f := newFleet(t, 3, Config{Crowded: func(open int) bool { return open >= places }})
	w := f.workers[0]
	for i := range places {
		f.create(fmt.Sprint("t", i))
	}
	serve := func(i int, sql string) error {
		_, err := w.Serve(t.Context(), request(fmt.Sprint("t", i), call.PipelineV2, pipeline("", true, sql)))
		return err
	}
	f.eventually("it is full", func() bool { return w.places.Load() == places })
	for i := places; i < 3*places; i++ {
		must(w.provisioner.Empty(t.Context(), fmt.Sprint("t", i), nil))
		f.eventually("a place is free", func() bool {
			err := serve(i, "CREATE TABLE t(n)")
			if code := api.CodeOf(err); err != nil && code != api.Overloaded {
				t.Fatal(err)
			}
			return err == nil
		})
		if open := len(w.all()); open > places {
			t.Fatalf("%d tenants are open", open)
		}
	}
	if w.lookup("t0") != nil {
		t.Error("the longest unused is still open")
	}
	f.expect("t0", "SELECT count(*) FROM t", "0")
}

func TestASweepWaitsForTheTenantsThatAreDueToSleep(t *testing.T) {
	f := newFleet(t, 3, Config{})
	w := f.workers[0]
	for w.sleeps.Waiting() < sleepBacklog*threads.Cores() {
		w.sleeps.Queue(pace.Work{}, func(pace.Turn, bool) {}) // each takes for ever
	}
	for body, want := range map[string]bool{"\x01{}": false, "\x01" + `{"group":"g"}`: false, "\x01" + `{"tell":true}`: true} {
		a := arrival{attempt: &attempt{Request: request("cold", call.Migrate, body), admission: admission{host: w.Host}}}
		if a.hasPlace() != want {
			t.Errorf("the order %q has a place: %v", body, !want)
		}
	}
	if a := (arrival{attempt: &attempt{Request: selectOne("cold"), admission: admission{host: w.Host}}}); !a.hasPlace() {
		t.Error("a client waits too")
	}
}
