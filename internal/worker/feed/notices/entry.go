// Package notices says which tenants have changed. Heads make that complete, and workers make it quick.
//
// Every commit reaches a settled head, at its checkpoint (F1, F3). The [Census] goes over the heads and stores when it last saw each change,
// so a consumer finds any change there in the end, however long it was away. That trusts no clock and no worker's memory.
// Meanwhile each worker's [Ledger] tells of what it has just done. That is only a hint, and may be lost.
//
// Neither does anything until someone asks. journal/changed-tenants.md has the reasons.
package notices

import (
	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A State is all that notices say of a tenant. A later one makes any before it needless, so notices can coalesce.
type State struct {
	Name     string
	ID       lease.TenantID
	Born     lease.Number
	TXID     lease.TXID
	Restored lease.TXID // of its last restore, or 0
	Deleted  bool
}

// A stamp orders the entries of one ledger, or those of the census. Stamps start from a clock's nanoseconds, but only rise.
type stamp uint64

type entry struct {
	State
	created, changed stamp
	tag              uint64 // of the head in which the census found the state
}

// then returns the entry for a name's next state. e is zero if it had none.
func (e entry) then(s State, now stamp) entry {
	if e.ID != s.ID || e.Deleted && !s.Deleted {
		e.created = now
	}
	e.State, e.changed = s, now
	return e
}

// notice is for a consumer that has had all up to a stamp.
func (e entry) notice(since stamp) api.Notice {
	n := api.Notice{Type: api.NoticeChanged, Tenant: e.Name, ID: e.ID.String()}
	if e.Deleted {
		n.Type = api.NoticeDeleted
		return n
	}
	if n.TXID, n.RestoredAt = new(uint64(e.TXID)), uint64(e.Restored); e.created > since {
		n.Type = api.NoticeCreated
	}
	return n
}

func (e entry) append(b []byte) []byte {
	b = wire.Uint(append(wire.Bytes(b, e.Name), e.ID[:]...), e.Born)
	b = wire.Bool(wire.Uint(wire.Uint(b, e.TXID), e.Restored), e.Deleted)
	return wire.Fixed(wire.Fixed(b, e.created), e.changed)
}

// readEntries reads to the end.
func readEntries(r *wire.Reader, tagged bool) (entries []entry, _ error) {
	for r.More() {
		e := entry{State: State{Name: r.Text()}}
		copy(e.ID[:], r.Take(len(e.ID)))
		e.Born, e.TXID, e.Restored, e.Deleted = lease.Number(r.Uint()), lease.TXID(r.Uint()), lease.TXID(r.Uint()), r.Bool()
		e.created, e.changed = stamp(r.Fixed()), stamp(r.Fixed())
		if tagged {
			e.tag = r.Uint()
		}
		entries = append(entries, e)
	}
	return entries, r.Close()
}
