package protocol

import (
	"fmt"
	"testing"
)

func TestTenantsThatWokeTogetherAreAskedToCheckpointApart(t *testing.T) {
	const limit, step = 1 << 30, 1 << 30 / 100
	var replicas []*replica
	for i := range 1000 {
		replicas = append(replicas, &replica{tenant: &tenant{name: fmt.Sprint("acme-", i)}, records: make([]record, 1)})
	}
	log, asked := &logbook{limit: limit}, 0
	for log.end = 0; log.end < limit/8*5+step; log.end += step {
		lagging := len(log.reclaim(replicas))
		if lagging > asked+len(replicas)/10 || lagging > 0 && log.end <= limit/8*3 {
			t.Fatalf("at %d%% of the limit, %d more are asked", log.end/step, lagging-asked)
		}
		asked = lagging
	}
	if asked != len(replicas) {
		t.Fatalf("only %d were asked before the log must be rewritten", asked)
	}
}
