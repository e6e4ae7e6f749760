package keys

import (
	"context"
	"errors"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

var errNoRecord = errors.New("the key's record has gone")

// aboveAnyClaim is the lease of a shred whose head can't be read, and so can't be claimed. Each change of a key takes about one.
const aboveAnyClaim = 1 << 24

// Shred destroys a wrapped key (K2). The caller has listed it, and then made sure by a claim of the name that no tenant has it or can get it.
func (r *Ring) Shred(ctx context.Context, record Record) (shredded Record, _ error) {
	if errors.Is(record.Damage, errUnreadableHead) {
		shredded = Record{Name: record.Name, At: r.cfg.Clock.Now().UTC(), Shredded: true}
		head := shredded.Head()
		head.Lease = aboveAnyClaim
		return shredded, r.cfg.Storage.Publish(ctx, record.Name, head)
	}
	_, err := storage.Update(ctx, r.cfg.Storage, record.Name, func(_ lease.Number, head lease.Head) (_ lease.Head, err error) {
		if head.Lease == 0 {
			return head, errNoRecord
		}
		if shredded, err = Parse(record.Name, head); err == nil && shredded.Shredded { // a damaged one is replaced too
			return head, nil
		}
		shredded = Record{Name: record.Name, Tenant: head.Tenant, At: r.after(shredded.At), Shredded: true, Converted: shredded.Converted}
		return shredded.Head(), nil
	})
	return shredded, err
}
