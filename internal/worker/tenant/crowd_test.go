package tenant

import (
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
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
