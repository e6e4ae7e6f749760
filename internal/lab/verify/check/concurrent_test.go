package check

import (
	"testing"
	"time"

	"paddock/internal/lab/verify/history"
)

// overlapped returns a sound history with a concurrent transaction, op 5, during which op 6 commits.
// The transaction reads the book first if it is given a sight.
func overlapped(saw ...history.Sight) *history.History {
	h := sound()
	h.Ops = append(h.Ops,
		history.Op{ID: 5, Tenant: tenant, Parts: 1, Concurrent: true, Sends: []history.Send{
			ok(history.Begin, 40, saw...), ok(history.Slip, 41), ok(history.Slip, 43), ok(history.Commit, 44),
		}},
		history.Op{ID: 6, Tenant: tenant, Parts: 1, Sends: []history.Send{ok(history.Write, 42, sight(4, 12, 13, 16, 24))}},
	)
	h.Books[0] = book(4, 12, 13, 16, 24, 20)
	return h
}

func TestConcurrentTransactionsAreJudged(t *testing.T) {
	type H = *history.History
	const concurrent, other = 4, 5
	sighted := func() H { return overlapped(sight(4, 12, 13, 16)) }
	names := func(txid uint64) func(H) { return func(h H) { h.Ops[concurrent].Sends[3].TXID = txid } }
	snapshot := func(h H) { h.Ops[concurrent].Sends[2].TXID = 41; names(41)(h) }
	refused := func(h H) { h.Ops[concurrent].Sends[3].Code = busy }
	conflict := func(h H) { refused(h); snapshot(h) }
	overtaken := func(h H) {
		op := &h.Ops[concurrent]
		op.Concurrent, op.Deferred, op.Surprising = false, true, true
		op.Sends = []history.Send{op.Sends[0], ok(history.Stage, 43), ok(history.Stage, 43), op.Sends[3]}
		op.Sends[1].Code, op.Sends[2].Code, op.Sends[1].TXID = busy, busy, 41
		snapshot(h)
	}
	absent := func(h H) { h.Books[0] = book(4, 12, 13, 16, 24) }
	bySetting := func(h H) { h.Ops[concurrent].BySetting = true }
	early := func(h H) { refuse(&h.Ops[concurrent].Sends[2], 200, busy) }
	unnumbered := func(compound bool) func(H) {
		return func(h H) {
			early(h)
			s := &h.Ops[concurrent].Sends[2]
			s.Message = "other transactions' statements have been adding rows for too long"
			s.Start = s.End - 5*time.Second
			h.Faults = []history.Fault{{Compound: compound, Foreign: true, Start: s.Start, End: s.End}}
		}
	}
	superseded := func(h H) { h.Ops[other].Sends[0].Lease = 2 }
	lost := func(h H) { refuse(&h.Ops[concurrent].Sends[3], 200, streamExpired) }
	for name, c := range map[string]struct {
		history H
		changes []func(H)
		want    []Promise
	}{
		"blind one commits after another":    {overlapped(), nil, nil},
		"reader commits after another":       {sighted(), nil, []Promise{Serializable}},
		"reader meets a conflict":            {sighted(), []func(H){conflict, absent}, nil},
		"conflict names its own record":      {sighted(), []func(H){conflict, absent, names(44)}, []Promise{TXIDExact}},
		"conflict names an older snapshot":   {sighted(), []func(H){conflict, absent, names(40)}, []Promise{TXIDRises, TXIDExact}},
		"commit names its snapshot":          {overlapped(), []func(H){snapshot}, []Promise{TXIDRises}},
		"overtaken one keeps its snapshot":   {sighted(), []func(H){overtaken, absent}, nil},
		"overtaken one names its own record": {sighted(), []func(H){overtaken, absent, names(44)}, []Promise{TXIDExact}},
		"conflict applies":                   {overlapped(), []func(H){conflict}, []Promise{NotApplied}},
		"commit is lost":                     {overlapped(), []func(H){absent}, []Promise{Durable}},
		"slip isn't what its client saw":     {overlapped(), []func(H){func(h H) { h.Books[0].Misfiled = 1 }}, []Promise{Serializable}},
		"ordinary one meets a conflict":      {sighted(), []func(H){refused, absent, func(h H) { h.Ops[concurrent].Concurrent = false }}, []Promise{Documented}},
		"hot statement meets the conflict":   {sighted(), []func(H){bySetting, early, absent, lost}, nil},
		"early conflict with no setting":     {sighted(), []func(H){early, absent, lost}, []Promise{Atomic}},
		"no rowids under several faults":     {sighted(), []func(H){unnumbered(true), absent, lost}, nil},
		"no rowids under one fault":          {sighted(), []func(H){unnumbered(false), absent, lost}, []Promise{Atomic}},
		"no rowids under our own faults":     {sighted(), []func(H){unnumbered(true), absent, lost, func(h H) { h.Faults[0].Foreign = false }}, []Promise{Atomic}},
		"no rowids after a short wait":       {sighted(), []func(H){unnumbered(true), absent, lost, func(h H) { h.Ops[concurrent].Sends[2].Start += time.Second }}, []Promise{Atomic}},
		"commit follows a lack of rowids":    {overlapped(), []func(H){unnumbered(true)}, []Promise{Atomic}},
		"a read lacks rowids":                {sighted(), []func(H){unnumbered(true), absent, lost, func(h H) { h.Ops[concurrent].Sends[2].Step = history.Reread }}, []Promise{Atomic}},
		"commit follows an early conflict":   {overlapped(), []func(H){bySetting, early}, []Promise{Atomic}},
		"old lease answers from a snapshot":  {overlapped(), []func(H){superseded, lost, absent}, []Promise{Fenced}},
		"old lease answers the commit":       {overlapped(), []func(H){superseded}, []Promise{Fenced}},
		"old lease gives the first snapshot": {overlapped(), []func(H){superseded, lost, absent, func(h H) { h.Ops[concurrent].Sends[1] = ok(history.Slip, 43) }}, []Promise{Fenced}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, change := range c.changes {
				change(c.history)
			}
			wantBroken(t, c.history, c.want...)
		})
	}
}
