package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/history"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/tags"
)

// This file has what every call that destroys something goes by.

func (t *Tenants) verify(ctx context.Context) error {
	if t.Verify == nil {
		return t.refresh(ctx)
	}
	_, err := read(ctx, func(ctx context.Context) (any, error) { return nil, t.Verify(ctx) })
	return err
}

// checkConfirmed is verify for a call that erases at once what it names. No worker's memory can stand in for the operator's word, since it may have gone back too.
func (t *Tenants) checkConfirmed(ctx context.Context) error {
	if err := t.verify(ctx); err != nil || !t.Record().Unconfirmed() {
		return err
	}
	return api.Errorf(api.Kept, "storage may have gone back, and lost a legal hold: repeat any that `paddock tenant legal-hold` lacks, and run `paddock migrate confirm`")
}

// permit is for a deleted tenant whose record has been claimed.
func (t *Tenants) permit(ctx context.Context, k deleted.Tenant) (tags.Permit, error) {
	return tags.Authority{Passed: t.Pages.Clock().Passed, Reread: t.verify, Record: t.Record}.Permit(ctx, func(r *cluster.Record) (tags.Tenant, error) {
		return history.OfDeleted(k, r)
	})
}

// noteOrder follows one that has been carried out, so that workers notice if storage loses it.
func (t *Tenants) noteOrder(ctx context.Context, order cluster.TenantOrder) error {
	order.At = t.Pages.Clock().Now().UTC()
	if err := t.Fleet.update(ctx, func(r *cluster.Record) error { r.NoteOrder(order); return nil }); err != nil {
		return api.Errorf(api.OutcomeUnknown, "it is done, but the cluster record may lack its note, so repeat it: %v", err)
	}
	return nil
}

// unconfirmed is only a hint, since a cluster may have been so for years, and a roll waits until no problem is left.
func (s survey) unconfirmed() []api.Problem {
	if !s.record.Unconfirmed() {
		return nil
	}
	return []api.Problem{{
		What: "The cluster's settings may have gone back with storage, so no history, tag, deleted tenant or snapshot expires.",
		Do:   "Repeat any legal hold, tag, longer retention or order to encrypt that they lack, and then run `paddock migrate confirm`. Purges, shreds and deletions of tags wait for that too.",
	}}
}

// judgeKeeping names what storage has lost of the orders to keep and to erase.
func (s survey) judgeKeeping(f *findings) {
	var lost []string
	for _, tag := range s.record.LostTags {
		lost = append(lost, fmt.Sprintf("%s of %s (%s)", tag.Name, migrate.GroupName(tag.Group), tag.Time.Format(time.RFC3339Nano)))
	}
	if len(lost) > 0 {
		f.note("Read them from a backup, or make them again with --at-time if the tenants still have their commits of then.", "Groups' tags that were lost when storage went back: %s.", names(lost))
	}
	undone := map[cluster.OrderKind][]string{}
	for _, order := range s.record.Undone {
		undone[order.Kind] = append(undone[order.Kind], cmp.Or(order.Tenant, "(more than are remembered)"))
	}
	for _, o := range []struct {
		kind     cluster.OrderKind
		what, do string
	}{
		{cluster.Shred, "shreds", "After `paddock migrate confirm`, shred each again. If the cluster lacks some, confirm once more to clear the rest of this list."},
		{cluster.SetKey, "orders for their own master keys", "Repeat `paddock tenant key set` for each."},
		{cluster.KeepTag, "later ends of their own tags", "Repeat each `paddock tag keep --tenant` that you ran since. The last 256 are back already."},
	} {
		if len(undone[o.kind]) > 0 {
			f.note(o.do, "Tenants whose %s were undone when storage went back: %s.", o.what, names(undone[o.kind]))
		}
	}
}

// judgeHeads names the damaged heads that any worker has met.
func (s survey) judgeHeads(f *findings) {
	damaged := map[string]string{}
	for _, load := range s.loads {
		maps.Copy(damaged, load.Damaged)
	}
	heads := slices.Sorted(maps.Keys(damaged))
	if len(heads) == 0 {
		return
	}
	why := damaged[heads[0]]
	for i, name := range heads {
		heads[i] = describeHead(name)
	}
	f.note("Put back each one's head in storage from a sound copy, or bring its tenant back from a backup.",
		"These heads can't be read, so their tenants can't be used or backed up, and nothing of them expires: %s (%s).", names(heads), why)
}

func describeHead(name string) string {
	if deleted.IsKey(name) {
		return fmt.Sprintf("%s of the deleted %s", name, deleted.NameIn(name))
	}
	if tenant, _, isKey := keys.Split(name); isKey {
		return fmt.Sprintf("%s with a key of %s", name, tenant)
	}
	return name
}
