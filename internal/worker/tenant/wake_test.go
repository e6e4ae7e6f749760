package tenant

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/call"
)

func TestAWakeWithNoStepToTakeOpensNoConnection(t *testing.T) {
	metrics := prometheus.NewRegistry()
	opened := func() float64 {
		for _, family := range must(metrics.Gather()) {
			for _, m := range family.GetMetric() {
				if family.GetName() == "paddock_sql_connections_total" && m.GetLabel()[0].GetValue() == "opened" {
					return m.GetCounter().GetValue()
				}
			}
		}
		panic("no such metric")
	}
	f := newFleet(t, 1, Config{Metrics: metrics})
	f.create("acme")
	f.plan(step("one", "CREATE TABLE u(v)"))
	for i := range 20 { // so that the connection is worth keeping from a migration
		f.expect("acme", fmt.Sprintf("SELECT count(*) AS c%d FROM u", i), "0")
	}
	f.admin("acme", call.Sleep, "")
	before := opened()
	if f.expect("acme", "SELECT count(*) FROM u", "0"); opened() != before {
		t.Errorf("the wake opened %v connections", opened()-before)
	}
}
