package cluster

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/base/statefile"
	"paddock/internal/storage"
)

// An order to keep or to protect lives in the record, and would go back with it. So whoever has seen a later record upholds its
// orders: each worker from its own disk, and the restore of an earlier snapshot from the place's latest.

const maxLostTags = 20

// orders returns the part of the record that [Record.Uphold] reads, and the marks that say which history it is of.
func (r *Record) orders() *Record {
	o := &Record{Retention: r.Retention, Retentions: r.Retentions, Tags: r.Tags, LegalHolds: r.LegalHolds, TenantOrders: r.TenantOrders, Rewound: r.Rewound, Restored: cmp.Or(r.Restoring, r.Restored)}
	for group, e := range r.Encryption {
		o.Encryption = with(o.Encryption, group, Encryption{KMS: e.KMS, Since: e.Since, Round: e.Round})
	}
	o.InheritKeyBackups(r)
	slices.SortFunc(o.KeyBackups, func(a, b api.KeyBackup) int { return cmp.Compare(a.Where, b.Where) })
	return o
}

// Uphold gives the record the legal holds, longer retentions, later ends of tags, orders to encrypt and places of keys of one that may be later.
// It notes the groups' tags and the tenants' orders that the record lacks, and says whether it lacked anything.
// It changes nothing that the record shares with another. now is not before this moment.
func (r *Record) Uphold(later *Record, now time.Time) bool {
	before, lost := encode(r.orders()), len(r.LostTags)
	r.Retentions, r.WholeSince, r.Tags = maps.Clone(r.Retentions), maps.Clone(r.WholeSince), maps.Clone(r.Tags)
	r.LegalHolds, r.Encryption = maps.Clone(r.LegalHolds), maps.Clone(r.Encryption)
	for name, hold := range later.LegalHolds {
		if r.LegalHolds[name] == nil {
			r.PlaceHold(*hold)
		}
	}
	r.ChangeRetentions(now, func() { r.upholdRetentions(later) })
	for _, group := range slices.Sorted(maps.Keys(later.Tags)) {
		r.upholdTags(group, later.Tags[group])
	}
	for group, order := range later.Encryption {
		if e := r.Encryption[group]; order.Round > e.Round {
			e.Since = cmp.Or(e.Since, order.Since)
			r.Encryption = with(r.Encryption, group, e.Under(order.KMS, order.Round))
			r.KeyChanges.Note(storage.RecordName)
		}
	}
	for _, b := range later.KeyBackups { // as one that has followed no change yet
		if !slices.ContainsFunc(r.KeyBackups, func(own api.KeyBackup) bool { return own.Where == b.Where }) {
			r.KeyBackups = append(slices.Clip(r.KeyBackups), api.KeyBackup{Where: b.Where})
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(later.TenantOrders)) {
		r.upholdTenantOrders(later.TenantOrders[kind], now)
	}
	return len(r.LostTags) > lost || !bytes.Equal(before, encode(r.orders()))
}

func (r *Record) upholdRetentions(later *Record) {
	if later.ClusterRetention() > r.ClusterRetention() {
		r.Retention = later.Retention
	}
	for _, group := range slices.Concat(slices.Collect(maps.Keys(r.Retentions)), slices.Collect(maps.Keys(later.Retentions))) {
		if later.RetentionOf(group) > r.RetentionOf(group) {
			r.SetRetention(group, later.RetentionOf(group))
		}
	}
}

// upholdTags only notes a tag that the record lacks, since its tenants may have lost the commits that it stood for.
func (r *Record) upholdTags(group string, later []GroupTag) {
	for _, g := range later {
		switch own := r.Tag(group, g.Name); {
		case own != nil && own.ID == g.ID:
			if g.Until.After(own.Until) {
				r.Tags[group] = slices.Clone(r.Tags[group])
				r.Tag(group, g.Name).Until = g.Until
			}
		case !(Keeping{Ended: r.EndedTags}).HasEnded(g.ID):
			r.NoteLostTag(group, g)
		}
	}
}

// A LostTag is a group's tag that the record has lost by going back.
type LostTag struct {
	Group string    `json:"group,omitempty"`
	Name  string    `json:"name"`
	Time  time.Time `json:"time,omitzero"`
}

// NoteLostTag has the status name one, until the record is confirmed.
func (r *Record) NoteLostTag(group string, g GroupTag) {
	if len(r.LostTags) < maxLostTags && !slices.ContainsFunc(r.LostTags, func(l LostTag) bool { return l.Group == group && l.Name == g.Name }) {
		r.LostTags = append(slices.Clip(r.LostTags), LostTag{group, g.Name, g.Time})
	}
}

// Orders is a worker's memory of the orders that it has seen in the record.
type Orders struct {
	records *Records
	check   func(context.Context) error
	now     func() time.Time
	file    statefile.File

	turn chan struct{}
	seen *Record // the last record that known is of; guarded by turn, as known is
	kept savedOrders
}

type savedOrders struct {
	Cluster uint64  `json:"cluster"`
	Orders  *Record `json:"orders"`
}

// RememberOrders keeps them on the worker's disk until it closes. check returns once the record is [Record.Unconfirmed] if it may have gone back.
func (r *Records) RememberOrders(check func(context.Context) error, now func() time.Time) *Orders {
	n := r.node
	o := &Orders{records: r, check: check, now: now, file: n.cache("orders"), turn: make(chan struct{}, 1)}
	if !o.file.Load(&o.kept) || o.kept.Cluster != n.config.Cluster.Number || o.kept.Orders == nil {
		o.kept = savedOrders{n.config.Cluster.Number, r.Current().orders()}
	}
	news := make(chan struct{}, 1)
	r.OnChange(func(*Record) { parallel.Signal(news) })
	n.tasks.Go(func() {
		for {
			select {
			case <-n.ctx.Done():
				return
			case <-news:
			}
			ctx, cancel := context.WithTimeout(n.ctx, 4*readTimeout)
			err := o.reconcile(ctx)
			if cancel(); err != nil && ctxtime.Sleep(n.ctx, tradeEvery) {
				parallel.Signal(news)
			}
		}
	})
	return o
}

// Check is for whoever destroys by the record, after reading it. Once it has succeeded, the current record is
// [Record.Unconfirmed] if it may have gone back, and has the orders that this worker remembers.
func (o *Orders) Check(ctx context.Context) error {
	if err := o.check(ctx); err != nil {
		return err
	}
	return o.reconcile(ctx)
}

// reconcile forgets an order only once it is sure that the record has dropped that without going back.
func (o *Orders) reconcile(ctx context.Context) error {
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	record, known := o.records.Current(), o.kept.Orders
	if record == o.seen {
		return nil
	}
	lacks := func(r *Record) bool { return r.orders().Restored == known.Restored && new(*r).Uphold(known, o.now()) }
	if lacks(record) {
		if err := o.check(ctx); err != nil {
			return err
		}
		record = o.records.Current()
	}
	wentBack := func(r *Record) bool { return r.Unconfirmed() && r.Rewound != known.Rewound && lacks(r) }
	if wentBack(record) {
		if err := o.records.updateWhile(ctx, wentBack, func(r *Record) {
			if wentBack(r) {
				r.Uphold(known, o.now())
			}
		}); err != nil {
			return err
		}
		record = o.records.Current()
	}
	if orders := record.orders(); o.seen == nil || !bytes.Equal(encode(orders), encode(known)) {
		o.kept.Orders = orders
		o.file.Save(o.kept)
	}
	o.seen = record
	return nil
}
