package tenant

import (
	"context"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/worker/tenant/settings"
)

// topRows is how many tenants a worker names for each measure.
const topRows = 20

// combine applies op to each count of a and b.
func combine(a, b api.Usage, op func(a, b int64) int64) api.Usage {
	others := b.Counts()
	for i, n := range a.Counts() {
		*n = op(*n, *others[i])
	}
	return a
}

// latest goes by the fact that totals only grow.
func latest(a, b api.Usage) api.Usage {
	return combine(a, b, func(a, b int64) int64 { return max(a, b) })
}

// CarryUsage returns a head's settings with totals no lower than those that a listing may have seen.
func CarryUsage(stored, seen []byte) []byte {
	s, err := settings.Read(stored)
	shown, unread := settings.Read(seen)
	totals := latest(s.Usage, shown.Usage)
	if err != nil || unread != nil || totals == s.Usage {
		return stored
	}
	s.Usage = totals
	return s.Encode()
}

// inherit notes the totals that an earlier writer had reached.
func (t *tenant) inherit(totals api.Usage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inherited = latest(t.inherited, totals)
}

// usage returns the tenant's totals.
func (d *data) usage() api.Usage {
	d.t.mu.Lock()
	defer d.t.mu.Unlock()
	return combine(d.t.inherited, d.sql.Usage(), func(a, b int64) int64 { return a + b })
}

// forHead encodes settings with the present usage.
func (d *data) forHead(settings Settings) []byte {
	settings.Usage = d.usage()
	return settings.Encode()
}

// Top watches the tenants for a span of time, and returns those that used the most CPU, time or bytes.
func (h *Host) Top(ctx context.Context, span time.Duration) (top []api.TopTenant) {
	before := map[*data]api.Usage{}
	for _, t := range h.all() {
		if d := t.data.Load(); d != nil {
			before[d] = d.sql.Usage()
		}
	}
	ctxtime.Sleep(ctx, span)
	var rest []api.TopTenant
	for _, t := range h.all() {
		if d := t.data.Load(); d != nil {
			if used := combine(d.sql.Usage(), before[d], func(a, b int64) int64 { return a - b }); used != (api.Usage{}) {
				rest = append(rest, api.TopTenant{Name: t.name, Writer: h.cfg.Node, Usage: used})
			}
		}
	}
	for _, order := range api.TopOrders {
		slices.SortFunc(rest, order)
		n := min(len(rest), topRows)
		top, rest = append(top, rest[:n]...), rest[n:]
	}
	return top
}

// Activity is [engine.Database.Activity] of a tenant, or nothing if that isn't open here.
// A cancel lasts, through the loss of this writer too, once the receipts of the writes that it ended have committed.
func (h *Host) Activity(ctx context.Context, name string, cancel api.Cancel) (_ api.Activity, lasts bool) {
	t := h.lookup(name)
	if t == nil {
		return api.Activity{}, true
	}
	d := t.data.Load()
	if d == nil {
		return api.Activity{}, true
	}
	a := d.sql.Activity(cancel)
	return a.Activity, !a.CancelsWrite() || a.AwaitReceipts(ctx) == nil && t.tenure.Await(ctx, t.tenure.Last(), false) == nil
}
