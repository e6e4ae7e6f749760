package cluster

import (
	"context"
	"sync/atomic"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
)

// guarded is a binding's [oldcopy.Cluster].
type guarded struct {
	*Binding
	firstRecord atomic.Pointer[Record] // the cached one, or else the first that storage showed
	topology    atomic.Pointer[viewedTopology]
}

type viewedTopology struct {
	*watermark.Topology
	of *View
}

func (g *guarded) Identify() error {
	if err := g.identify(); err != nil || g.knownRecord() != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(g.node.ctx, readTimeout)
	defer cancel()
	state, err := g.storage.Read(ctx, storage.RecordName)
	if err != nil {
		return err
	}
	r, err := readRecord(state.Head)
	if err == nil {
		g.firstRecord.Store(r)
	}
	return err
}

func (g *guarded) Passed() {
	if file := g.node.cache("storage"); !file.Load(new(string)) {
		file.Save(g.location)
	}
}

func (g *guarded) CachedRecord() (watermark.Mark, string) {
	cached := new(Record)
	if !g.node.cache("record").Load(cached) {
		return watermark.Mark{}, ""
	}
	g.firstRecord.Store(cached)
	return watermark.Mark{Name: storage.RecordName, Version: lease.Version{Lease: lease.Number(cached.Version)}}, cached.Era("")
}

func (g *guarded) knownRecord() *Record {
	if r := g.node.records.Load(); r != nil {
		return r.Current()
	}
	return g.firstRecord.Load()
}

func (g *guarded) GivenUp() (eras []string, known bool) {
	if r := g.knownRecord(); r != nil {
		return r.GivenUp, true
	}
	return nil, false
}

func (g *guarded) Topology() *watermark.Topology {
	view, name := g.node.View(), g.node.config.Name
	if last := g.topology.Load(); last != nil && last.of == view {
		return last.Topology
	}
	var others []watermark.Worker
	for _, m := range view.Members {
		if m.Role == Worker && m.Up() && m.Name != name {
			others = append(others, watermark.Worker{Name: m.Name, Domain: m.Domain, Prompt: m.State == Up})
		}
	}
	own, _ := view.Member(name)
	t := watermark.NewTopology(watermark.Worker{Name: name, Domain: own.Domain}, others)
	g.topology.Store(&viewedTopology{t, view})
	return t
}

func (*guarded) Enrolment(worker string) string { return enrolmentName(worker) }

func (g *guarded) RenewalDue() bool { return g.node.term.sinceRead() >= g.node.term.length/6 }

func (g *guarded) BeginRenewal() func(context.Context, lease.Head) {
	renewal := g.node.beginRenewal()
	return func(ctx context.Context, own lease.Head) { _ = g.node.heed(ctx, renewal, own) } // the term has other ways to be renewed
}
