package cluster

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWorkerWaitsWhileTheClusterRunsOnAnEarlierEdition(t *testing.T) {
	kinds := map[rune]Member{
		'o': {Role: Worker, State: Up}, 'd': {Role: Worker, State: Down}, 's': {Role: Store, State: Up},
		'n': {Role: Worker, State: Up, Edition: Edition},
	}
	viewOf := func(members string, live bool) *View {
		view := &View{Live: live, Members: []Member{{Name: "self", Role: Worker, State: Up, Edition: Edition}}}
		for _, kind := range members {
			view.Members = append(view.Members, kinds[kind])
		}
		return view
	}
	for _, c := range []struct {
		members     string
		live, waits bool
	}{
		{"ooo", true, true}, {"ood", true, true}, {"on", true, true},
		{"dds", true, false}, {"nnd", true, false}, {"onn", true, false}, {"ooo", false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &Node{config: Config{Name: "self", Logger: slog.New(slog.DiscardHandler)}, session: &session{}, self: Member{State: Up}}
			n.view.publish(viewOf(c.members, c.live))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := n.AwaitCluster(ctx, time.Second); (err != nil) != c.waits || n.member().Up() == c.waits {
				t.Errorf("%+v: got %v, and it is %s", c, err, n.member().State)
			}
			n.view.publish(viewOf("ddd", true))
			if err := n.AwaitCluster(t.Context(), time.Second); err != nil || !n.member().Up() {
				t.Errorf("%+v: once they had stopped, got %v, and it is %s", c, err, n.member().State)
			}
		})
	}
}
