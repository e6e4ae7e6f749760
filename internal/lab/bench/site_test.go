package bench

import (
	"testing"
	"time"

	"paddock/api"
)

func TestCPUTimeOutlastsItsNode(t *testing.T) {
	var tally cpuTally
	for _, c := range []struct {
		what       string
		a, b, want float64
	}{{"both run", 10, 20, 30}, {"b is dead", 11, 0, 31}, {"b has restarted", 12, 2, 34}} {
		got := tally.add([]api.Node{{Name: "a", CPUSeconds: c.a}, {Name: "b", CPUSeconds: c.b}})
		if got != time.Duration(c.want)*time.Second {
			t.Errorf("%s: %s, want %v s", c.what, got, c.want)
		}
	}
}
