package cluster

import (
	"maps"
	"slices"
	"time"
)

// An order about one tenant lives in that tenant's heads, and would go back with them unnoticed. So the record notes the latest of
// each kind, and whoever has seen a later record can tell which are undone.

const maxTenantOrders = 256 // of each kind

// An OrderKind says what a [TenantOrder] has asked for.
type OrderKind string

// The kinds.
const (
	Shred   OrderKind = "shred" // the keys of a name's tenants were destroyed
	SetKey  OrderKind = "key"   // a tenant got a master key of its own
	KeepTag OrderKind = "keep"  // a tenant's own tag got a later end
)

// A TenantOrder has been carried out.
type TenantOrder struct {
	Kind   OrderKind `json:"kind"`
	Tenant string    `json:"tenant,omitempty"`
	At     time.Time `json:"at,omitzero"`

	Key   OwnKey    `json:"key,omitzero"`
	Tag   TagID     `json:"tag,omitempty"`
	Until time.Time `json:"until,omitzero"`
}

func (o TenantOrder) sameSubject(other TenantOrder) bool {
	return o.Kind == other.Kind && o.Tenant == other.Tenant && o.Tag == other.Tag
}

func (o TenantOrder) coveredBy(later TenantOrder) bool {
	return o.sameSubject(later) && !later.At.Before(o.At)
}

// NoteOrder follows one. The earliest of its kind makes room.
func (r *Record) NoteOrder(order TenantOrder) {
	same := r.TenantOrders[order.Kind]
	same = append(slices.DeleteFunc(slices.Clone(same), order.sameSubject), order)
	r.TenantOrders = with(maps.Clone(r.TenantOrders), order.Kind, same[max(len(same)-maxTenantOrders, 0):])
	r.Undone = slices.DeleteFunc(slices.Clone(r.Undone), order.sameSubject)
}

// upholdTenantOrders takes the later record's orders of one kind. It puts a tag's end back, and keeps a plain tenant from
// taking SQL. The operator must repeat the rest, and any earlier ones that later has forgotten.
func (r *Record) upholdTenantOrders(later []TenantOrder, now time.Time) {
	for i, order := range later {
		own := r.TenantOrders[order.Kind]
		if forgotten := len(own) == maxTenantOrders && order.At.Before(own[0].At); forgotten || slices.ContainsFunc(own, order.coveredBy) {
			continue
		}
		if i == 0 && len(later) == maxTenantOrders {
			r.Undone = append(slices.Clip(r.Undone), TenantOrder{Kind: order.Kind})
		}
		switch r.NoteOrder(order); order.Kind {
		case KeepTag:
			r.LaterEnds = with(maps.Clone(r.LaterEnds), order.Tag, order.Until)
			maps.DeleteFunc(r.LaterEnds, func(_ TagID, until time.Time) bool { return until.Before(now.Add(-DefaultRetention)) }) // by any clock
			continue
		case SetKey:
			r.AwaitedKeys = with(maps.Clone(r.AwaitedKeys), order.Tenant, order.Key)
		}
		r.Undone = append(r.Undone, TenantOrder{Kind: order.Kind, Tenant: order.Tenant})
	}
}

// FollowKeysOf takes a later record's shreds and master keys as carried out. A restore has those from the keys' place.
func (r *Record) FollowKeysOf(later *Record) {
	for _, kind := range []OrderKind{Shred, SetKey} {
		if len(later.TenantOrders[kind]) > 0 {
			r.TenantOrders = with(r.TenantOrders, kind, later.TenantOrders[kind])
		}
	}
}
