package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/tenant/migrate"
)

const (
	maxKeyBackups = 64
	keysAtOnce    = 16
	sampleWait    = 6 * time.Second
)

// checkMaster refuses a master key unless every worker that answers can unwrap what this one wraps.
func (t *Tenants) checkMaster(ctx context.Context, master string) (m keys.Master, _ error) {
	if _, err := kms.Parse(master); err != nil {
		return m, api.Errorf(api.BadRequest, "%v", err)
	}
	if err := t.refresh(ctx); err != nil {
		return m, err
	}
	if r := t.Record(); len(r.KeyBackups) == 0 && (r.MostUrgentBackup().Due > 0 || r.Backup.Followers > 0) {
		return m, api.Errorf(api.Conflict, "the cluster's backup has no place for keys, so it couldn't copy an encrypted tenant: run `paddock backup run PLACE --keys OTHER-PLACE` once first")
	}
	sample, err := t.Fleet.Ring.NewSample(ctx, master)
	if err != nil {
		return m, api.Errorf(api.BadRequest, "%s can't use %s, so nothing was changed: %v", t.Fleet.Node.Peers().Name(), master, err)
	}
	listing, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	answering, _, err := t.Fleet.tellAll(listing, question{})
	if err != nil {
		return m, noStorage(err)
	}
	return sample.Master, parallel.Each(parallel.All, slices.Sorted(maps.Keys(answering)), func(worker string) error {
		r, err := t.Fleet.askWithin(ctx, sampleWait, worker, question{Sample: &sample})
		if err != nil {
			return api.Errorf(api.Unavailable, "%s didn't say whether it can use %s: %v", worker, master, err)
		} else if r.SampleError != "" {
			return api.Errorf(api.BadRequest, "%s can't use %s, so nothing was changed: %s", worker, master, r.SampleError)
		}
		return nil
	})
}

// EncryptGroup has all of a group's tenants encrypted, in the background. If they are, their keys are wrapped again.
func (t *Tenants) EncryptGroup(ctx context.Context, name string, master api.MasterKey) (api.GroupEncryption, error) {
	group, err := t.findGroup(ctx, name)
	var to keys.Master
	if err == nil {
		to, err = t.checkMaster(ctx, master.KMS)
	}
	if err != nil {
		return api.GroupEncryption{}, err
	}
	var from keys.Sample // so that it is counted even if the group has no key under it
	if earlier := t.Record().Encryption[group].KMS; earlier != "" && !kms.Same(earlier, master.KMS) {
		from, _ = t.Fleet.Ring.NewSample(ctx, earlier) // or else the first key that leaves it has it counted
	}
	if err := t.Fleet.order(ctx, func(r *cluster.Record) error {
		g, now := r.Encryption[group], t.Pages.Clock().Now().UTC()
		if g.KMS == "" {
			g.Since, g.HadPlain = now, r.MayHaveHadTenants(group) // disks may have rows of a tenant that storage no longer has
		}
		keys.Order(r, group, from.Master, to, now)
		if r.Encryption == nil {
			r.Encryption = map[string]cluster.Encryption{}
		}
		r.Encryption[group] = g.Under(master.KMS, g.NextRound(now))
		r.KeyChanges.Note(storage.RecordName) // which is no tenant's, since no key has changed yet
		return nil
	}); err != nil {
		return api.GroupEncryption{}, err
	}
	return describeEncryption(t.Record(), group, t.Pages.Clock().Now()), nil
}

// GroupEncryption says how far that has come.
func (t *Tenants) GroupEncryption(ctx context.Context, name string) (api.GroupEncryption, error) {
	group, err := t.findGroup(ctx, name)
	if err == nil {
		err = t.refresh(ctx)
	}
	return describeEncryption(t.Record(), group, t.Pages.Clock().Now()), err
}

func keyBackups(r *cluster.Record) []api.KeyBackup {
	all := slices.Clone(r.KeyBackups)
	for i := range all {
		all[i].Current = all[i].Changes >= r.KeyChanges.Count && all[i].Era == r.KeyNews().Era
	}
	return all
}

func describeEncryption(r *cluster.Record, group string, now time.Time) api.GroupEncryption {
	g := r.Encryption[group]
	d := api.GroupEncryption{Group: migrate.GroupName(group), KMS: g.KMS, Counted: g.Swept, Left: g.Left, ClearAt: g.ClearAt}
	rotating := g.Rotating()
	if len(g.Earlier) > 0 && !slices.ContainsFunc(g.Earlier, func(master string) bool { return !foundUnused(r, master) }) {
		g.Needing = nil // they have left since the rotation
	}
	d.Rewrapping = rotating || len(g.Needing) > 0
	if g.KMS == "" {
		d.Summary = fmt.Sprintf("The group %s isn't encrypted.", d.Group)
		return d
	}
	said := []string{fmt.Sprintf("The group %s is encrypted under %s.", d.Group, g.KMS)}
	say := func(when bool, format string, args ...any) {
		if when {
			said = append(said, fmt.Sprintf(format, args...))
		}
	}
	say(!g.Swept, "The tenants that it has are being converted.")
	say(g.Left.Plain > 0, "Tenants that are still to be converted: %d.", g.Left.Plain)
	say(g.Left.History > 0, "Tenants with plain history, until the retention has passed: %d.", g.Left.History)
	say(g.Left.Deleted > 0, "Deleted tenants that are plain, until they expire or are purged: %d.", g.Left.Deleted)
	say(len(g.Left.Workers) > 0, "These workers didn't answer, or are still storing a plain tenant: %s. Remove any that is gone for good.", strings.Join(g.Left.Workers, ", "))
	say(rotating, "Its keys are being wrapped again, so keep the earlier master key.")
	say(len(g.Needing) > 0, "Tenants of other groups still have the earlier master key as their own, so keep it. Among them: %s.", strings.Join(g.Needing, ", "))
	for _, e := range r.EarlierKeys {
		if why := whyNeeded(r, e); why != "" && slices.Contains(e.Groups, group) && !rotating && len(g.Needing) == 0 {
			onlyOthers := len(keys.GroupsUnder(r, e)) > 0 || e.Left.Keys > 0 && e.Left.Keys == e.Left.OfOtherGroups
			d.Rewrapping = d.Rewrapping || !onlyOthers
			said = append(said, why)
		}
	}
	say(len(g.Left.Examples) > 0, "Among those that it waits for: %s.", strings.Join(g.Left.Examples, ", "))
	say(g.Left.Trouble != "", "One failure was that of %s.", g.Left.Trouble)
	say(g.ClearAt.After(now), "Storage has no plain copy left, and workers' disks will have none from %s.", g.ClearAt.Format(time.RFC3339))
	say(!g.ClearAt.IsZero() && !g.ClearAt.After(now), "No plain copy is left in the cluster.")
	for _, b := range keyBackups(r) {
		say(!b.Current && g.Rotated, "The keys' backup at %s has yet to follow, so keep the earlier master key.", b.Where)
		say(b.Lost.Count > 0 && g.Rotated, "%s", b.LostSummary())
	}
	d.Summary = strings.Join(said, " ")
	return d
}

// encryptionOf describes the groups that are encrypted.
func encryptionOf(r *cluster.Record, now time.Time) (all []api.GroupEncryption) {
	for _, group := range slices.Sorted(maps.Keys(r.Encryption)) {
		all = append(all, describeEncryption(r, group, now))
	}
	return all
}

func (s survey) judgeEncryption(f *findings) {
	for _, g := range encryptionOf(&s.record, s.now) {
		if g.Left.Trouble != "" {
			f.note("The cluster keeps trying. Check that the workers can use the key service.", "The encryption of the group %s is held up by %s", g.Group, g.Left.Trouble)
		}
	}
}

// Convert has a tenant's writer encrypt it under its group's master key.
func (t *Tenants) Convert(ctx context.Context, name string, id lease.TenantID) error {
	_, err := t.sendTo(ctx, name, id, call.Encrypt, api.MasterKey{})
	return err
}

// Unready is [keys.Sweeper.Unready].
func (f *Fleet) Unready(ctx context.Context) (silent []string, creating map[string][]string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	replies, silent, err := f.tellAll(ctx, question{Creating: true})
	creating = map[string][]string{}
	for worker, r := range replies {
		for _, group := range r.Creating {
			creating[group] = append(creating[group], worker)
		}
	}
	return silent, creating, err
}

// noteKeyChange outlasts its caller, since the change may have been made.
func (t *Tenants) noteKeyChange(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storageWait)
	defer cancel()
	err := t.storeKeyChange(ctx, name)
	if err == nil {
		t.Fleet.announce(ctx)
	}
	return err
}

func (t *Tenants) storeKeyChange(ctx context.Context, name string) error {
	_, err := t.Fleet.Records.Update(ctx, func(r *cluster.Record) error {
		r.KeyChanges.Note(name)
		return nil
	})
	return err
}

// ListKeys returns a page of the records of wrapped keys, for their backup: of all tenants, or of those that have had one name.
// It settles those of one name, which a [keys.Warning] may be about.
func (t *Tenants) ListKeys(ctx context.Context, tenant, after string) (api.StoredList, error) {
	q := storage.Query{Prefix: storage.KeyPrefix, After: after, Limit: maxPage, KeepUnreadable: true}
	if tenant != "" {
		if err := CheckName(tenant); err != nil {
			return api.StoredList{}, err
		}
		q.Prefix = keys.PrefixOf(tenant)
	}
	return read(ctx, func(ctx context.Context) (api.StoredList, error) {
		list := api.StoredList{Names: []api.Stored{}}
		for page, err := range storage.Pages(ctx, t.Storage, q) {
			if err == nil && len(page.Entries) > 0 {
				list.Names, err = parallel.TryMap(ctx, keysAtOnce, page.Entries, func(ctx context.Context, e storage.Entry) (_ api.Stored, err error) {
					if tenant != "" && !e.Head.Deleted && !e.Unreadable {
						e.Head, err = storage.SettledHead(ctx, t.Storage, e.Name)
					}
					return api.Stored{Name: e.Name, Head: e.Head.Append(nil)}, err
				})
			}
			if err != nil || len(list.Names) > 0 {
				return list, err
			}
		}
		return list, nil
	})
}

// KeyChanges says which keys have changed lately.
func (t *Tenants) KeyChanges(ctx context.Context) (cluster.KeyNews, error) {
	err := t.refresh(ctx)
	return t.Record().KeyNews(), err
}

// StoredKey returns one of those.
func (t *Tenants) StoredKey(ctx context.Context, name string) (api.Stored, error) {
	if _, _, ok := keys.Split(name); !ok {
		return api.Stored{}, api.Errorf(api.BadRequest, "%.200q is no key's name", name)
	}
	state, err := t.state(ctx, name)
	if err == nil && state.Head.Lease == 0 {
		err = api.Errorf(api.KeyDenied, "storage has lost the wrapped key %s", name)
	}
	return api.Stored{Name: name, Head: state.Head.Append(nil)}, err
}

// NoteKeyBackup records how far a copy of the wrapped keys has come. Only the operator can have one forgotten, since any may need a master key.
func (f *Fleet) NoteKeyBackup(ctx context.Context, note api.KeyBackup) (api.KeyBackup, error) {
	if note.Where, note.Current = brief(note.Where), false; note.Where == "" || note.EveryS < 0 || note.EveryS > maxTokenLife {
		return note, api.Errorf(api.BadRequest, "a copy of the keys needs a place, and every_s from 0 to %d", maxTokenLife)
	}
	if l := note.Lost; len(l.Tenants) > api.MaxLostNames || len(l.KMS) > api.MaxLostNames ||
		slices.ContainsFunc(l.Tenants, func(name string) bool { return !lease.ValidName(name) }) ||
		slices.ContainsFunc(l.KMS, func(master string) bool { _, err := kms.Parse(master); return err != nil }) {
		return note, api.Errorf(api.BadRequest, "lost may name up to %d tenants, and as many master keys", api.MaxLostNames)
	}
	if slices.ContainsFunc(f.Records.Current().KeyBackups, note.Equal) {
		return note, nil
	}
	return note, f.update(ctx, func(r *cluster.Record) error {
		r.KeyBackups = slices.DeleteFunc(r.KeyBackups, func(b api.KeyBackup) bool { return b.Where == note.Where })
		if len(r.KeyBackups) >= maxKeyBackups {
			return api.Errorf(api.Conflict, "the cluster knows %d places of keys, and takes no more: `paddock status` lists them, and `paddock backup forget-keys` drops one that you have deleted", len(r.KeyBackups))
		}
		r.KeyBackups = append(r.KeyBackups, note)
		return nil
	})
}

// ForgetKeyBackup takes the operator's word that a copy of the wrapped keys has been deleted.
func (f *Fleet) ForgetKeyBackup(ctx context.Context, gone api.KeyBackup) (api.KeyBackup, error) {
	found := false
	return gone, f.update(ctx, func(r *cluster.Record) error {
		is := func(b api.KeyBackup) bool { return b.Where == gone.Where }
		if found = found || slices.ContainsFunc(r.KeyBackups, is); !found {
			return api.Errorf(api.NotFound, "the cluster knows of no keys at %.200q: give the place as `paddock status` has it", gone.Where)
		}
		r.KeyBackups = slices.DeleteFunc(r.KeyBackups, is)
		return nil
	})
}
