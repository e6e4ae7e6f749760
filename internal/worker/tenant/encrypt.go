package tenant

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	failover "paddock/internal/base/timing"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/lifecycle"
)

// This file is the writer's part in encryption.

// A tenant whose key is denied, or can't be had, stays open for so long, so that its callers' retries don't each take a lease.
const deniedFor, keylessFor = 2 * time.Second, failover.Promise

// keying is the state of an open tenant's key.
type keying struct {
	givenTo atomic.Uint64 // the sum of the ids of the replicas whose workers have been sent it
	closeAt moment        // set once it couldn't be had
}

// fetchKey asks the key service at once for a tenant that was cold, since its new standbys haven't got the key either.
func (t *tenant) fetchKey(ctx context.Context) error {
	if t.tenure.Inherited() {
		return nil
	}
	head := t.tenure.Head()
	head.Members = nil
	_, err := t.host.cfg.Pages.KeyToOpen(ctx, t.name, head)
	return err
}

// giveKey has the key sent to the standbys whenever they change. One that restarts gets a new replica.
func (t *tenant) giveKey(d *data) {
	key := d.db.Key()
	if key == nil || key.Withdrawn() != nil {
		return
	}
	members, replicas := t.tenure.Members(), uint64(0)
	for _, m := range members {
		replicas += uint64(m.Replica)
	}
	if t.keying.givenTo.Swap(replicas) != replicas {
		t.host.cfg.Keys.Give(key, members)
	}
}

// checkKey refuses whatever would read or change the content of a tenant whose key has been withdrawn.
func (a *attempt) checkKey() error {
	if a.d == nil {
		return nil
	}
	if a.d.db.Key() == nil && a.Op.SQL() {
		return a.t.checkMayBePlain()
	}
	why := a.d.db.Key().Withdrawn()
	if why == nil || a.Op.OpensNothing() || a.Op == call.Sleep || a.Op == call.Delete || a.Op == call.Revoke || a.Op == call.Tail || a.Op == call.NewGrant {
		return nil
	}
	return why
}

// checkMayBePlain refuses a tenant that has gone back to before it got its own master key.
func (t *tenant) checkMayBePlain() error {
	if order, awaited := t.host.cfg.Cluster.Record().AwaitedKeys[t.name]; awaited && order.Tenant == t.id.String() {
		return call.Refuse(api.Unavailable, "the tenant has gone back to before it was encrypted, and takes no SQL until `paddock tenant key set %s %s` has run", t.name, order.KMS)
	}
	return nil
}

// noteKeyless says whether that is the first time.
func (t *tenant) noteKeyless(err error) bool {
	wait := keylessFor
	if api.CodeOf(err) == api.KeyDenied {
		wait = deniedFor
	}
	return t.keying.closeAt.CompareAndSwap(0, int64(t.host.now()+wait))
}

// withoutKey returns the outcome of an opening that has failed for want of the key.
func (a *attempt) withoutKey(err error) error {
	if a.Op.OpensNothing() && a.t.allStored() {
		return call.Refuse(api.Unavailable, "the tenant is about to be cold: %v", err)
	}
	return err
}

// mustClose says whether the tenant has lost its key, or never got it. With commits that only the key can store, it stays, and so does its log.
func (t *tenant) mustClose(now time.Duration) bool {
	if d := t.data.Load(); d != nil {
		return d.db.Key().Withdrawn() != nil
	}
	closeAt := t.keying.closeAt.get()
	return closeAt != 0 && now >= closeAt && t.allStored()
}

// closeKeyless makes such a tenant cold.
func (t *tenant) closeKeyless(ctx context.Context) error {
	if t.data.Load() != nil {
		_, err := t.sleep(ctx, lifecycle.Sleep)
		return err
	}
	if err := t.tenure.AwaitClaim(ctx); err != nil {
		return err
	}
	return t.do(ctx, lifecycle.Purge, func() error { // which reads no data
		if t.data.Load() != nil || !t.allStored() {
			return lifecycle.ErrInUse
		}
		content := t.tenure.Head().Content
		content.SweepAt = lease.SweepNow
		return t.tenure.Sleep(ctx, content)
	})
}

const leftOut = "(left out, since the tenant is encrypted)"

// private returns what may be logged of a value that may quote the tenant's schema or rows.
func (t *tenant) private(value any) any {
	if d := t.data.Load(); d != nil && d.db.Key() != nil {
		return leftOut
	}
	return value
}

// hiddenFailure takes the place of a migration's error in the settings, which are in the clear.
const hiddenFailure = "the tenant is encrypted, so its error isn't stored: `paddock migrate dry-run` shows it"

// encrypt carries out a call.Encrypt request. It returns once the tenant's content is in encrypted files.
func encrypt(ctx context.Context, a *attempt, own api.MasterKey) (call.Answer, error) {
	t := a.t
	if !t.tenure.Inherited() {
		defer t.sleepSoonIfUnused()
	}
	if a.d.db.Key() == nil {
		if err := t.takeKey(ctx, a.d, own.KMS); err != nil {
			return call.Answer{}, err
		}
	}
	if why := t.settings.Load().Migration.Failure; why != "" && !strings.HasSuffix(why, hiddenFailure) {
		if err := a.d.reconfigure(ctx, receipt.Receipt{}, func(s *Settings) {
			if s.Migration.Failure != "" {
				s.Migration.Failure = hiddenFailure
			}
		}); err != nil {
			return call.Answer{}, err
		}
	}
	for {
		head, err := t.saver.checkpoint(ctx)
		if err != nil {
			return call.Answer{}, err
		}
		if m, err := pagefile.ParseManifest(head.Manifest); err != nil || m.EncryptedFrom != pagefile.Converting {
			return a.show(ctx)
		}
	}
}

// takeKey writes nothing with a key until a settled head names it, since a successor goes by that.
func (t *tenant) takeKey(ctx context.Context, d *data, own string) error {
	cfg := &t.host.cfg
	id, err := d.db.NameKey(ctx, crypt.KeyID{}) // an earlier attempt may have come so far
	if err == nil && id == (crypt.KeyID{}) {
		id, err = t.mint(ctx, d, own)
	}
	if err != nil {
		return err
	}
	head, err := t.saver.checkpoint(ctx)
	if err != nil {
		return err
	}
	key, err := cfg.Keys.Key(ctx, t.name, id, nil)
	if err != nil {
		return err
	}
	cfg.Keys.Give(key, head.Members)
	return d.db.Encrypt(ctx, key)
}

func (t *tenant) mint(ctx context.Context, d *data, own string) (crypt.KeyID, error) {
	if err := t.host.cfg.Cluster.Refresh(ctx); err != nil {
		return crypt.KeyID{}, err
	}
	key, err := t.host.cfg.Keys.Mint(ctx, t.name, t.id, keys.Origin{Group: t.member.Group, KMS: own, Converted: true})
	if err != nil {
		return crypt.KeyID{}, err
	}
	if key == nil {
		return crypt.KeyID{}, call.Refuse(api.Conflict, "the tenant's group isn't encrypted")
	}
	return d.db.NameKey(ctx, key.ID())
}
