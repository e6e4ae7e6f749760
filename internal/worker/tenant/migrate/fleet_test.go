package migrate

import (
	"context"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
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

func TestAPollWaitsOnlyForTheTimeThatStorageLeft(t *testing.T) {
	view := &cluster.View{Members: []cluster.Member{{Name: "w", Role: cluster.Worker, State: cluster.Up}}}
	f := &Fleet{Config: Config{Peers: peertest.New(t).Start("w"), View: func() *cluster.View { return view }}}
	f.Peers.Handle(peer.Migrate, func(req *peer.Request) error {
		var p poll
		if err := decode(req.Body, "a poll", &p); err != nil || p.Wait > time.Second {
			t.Errorf("it may wait %v (%v)", p.Wait, err)
		}
		return req.Reply(encode(report{Waiting: 1}))
	})
	ctx, cancel := context.WithTimeout(t.Context(), pollTimeout+time.Second)
	defer cancel()
	if rollout, _ := f.poll(ctx, []string{"w"}, poll{Wait: rolloutWait}); rollout.OpenWaiting != 1 {
		t.Errorf("the answer is %+v", rollout)
	}
}
