package check

import (
	"testing"
	"time"

	"paddock/internal/lab/verify/history"
)

func TestNoFaultsGiveTheProxyLonger(t *testing.T) {
	for _, c := range []struct {
		via      string
		took     time.Duration
		compound bool
		want     []Promise
	}{
		{history.Proxy, 9 * time.Second, true, nil},
		{history.Proxy, 11 * time.Second, true, []Promise{Answers}},
		{history.Proxy, 11 * time.Second, false, []Promise{Answers}},
		{"unharmed", 11 * time.Second, true, []Promise{Answers}},
	} {
		h, read := sound(), ok(history.Read, 40, sight(4, 12, 13, 16))
		read.Worker, read.End = c.via, read.Start+c.took
		h.Ops = append(h.Ops, history.Op{ID: 5, Tenant: tenant, Sends: []history.Send{read}})
		h.Faults = []history.Fault{{Start: read.Start, End: read.End, Compound: c.compound}}
		wantBroken(t, h, c.want...)
	}
}
