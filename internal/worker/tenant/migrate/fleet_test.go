package migrate

import (
	"slices"
	"testing"

	"paddock/internal/cluster"
)

func TestAWorkerListedAsDownIsNamedAsSilent(t *testing.T) {
	view := &cluster.View{Members: []cluster.Member{
		{Name: "cut-off", Role: cluster.Worker, State: cluster.Down},
	}}
	f := &Fleet{Config: Config{View: func() *cluster.View { return view }}}
	if rollout, _ := f.poll(t.Context(), []string{"unknown", "cut-off"}, poll{}); !slices.Equal(rollout.Silent, []string{"cut-off", "unknown"}) {
		t.Errorf("the silent workers are %q", rollout.Silent)
	}
}
