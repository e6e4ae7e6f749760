package provision

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"paddock/internal/base/backoff"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/deleted"
	"paddock/internal/worker/tenant/settings"
)

const (
	// abandonAfter is when the janitor may take an upload for dead, and delete its files.
	abandonAfter = 6 * time.Hour
	// maxTries outlasts rivals that claim the name meanwhile. It is small because two uploads to
	// one name that both stall would fence each other for ever.
	maxTries = 6
	// uploadWait is about how long another creation may go without showing its [progress].
	uploadWait = 3 * time.Second
	// patience is how long a creation waits for storage, apart from its [Allowance].
	patience    = 8 * time.Second
	slowestRate = 256 << 10
)

// Allowance returns the time that storing a database of so many bytes may take.
func Allowance(size int64) time.Duration { return time.Duration(size/slowestRate) * time.Second }

// vacant returns the name's state, if it has no tenant. It claims nothing as a rule, so a name
// that is taken disturbs no writer.
func (p *Provisioner) vacant(ctx context.Context, name string) (storage.State, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state, err := p.storage.Read(ctx, name)
	if err != nil {
		return state, fmt.Errorf("%w: %w", ErrNoStorage, err)
	}
	head := state.Head
	if head.Exists() {
		if head, err = p.Settled(ctx, name); err == nil && head.Exists() {
			err = ErrExists
		}
	}
	return storage.State{Promised: max(state.Promised, head.Lease), Head: head}, err
}

// A Legacy has the idempotency keys that a tenant inherits from an earlier one of its name. The zero Legacy has none.
type Legacy struct {
	Size int64                               // about, in bytes
	Open func(context.Context) io.ReadCloser // from the start
}

// A source has the bytes of a new database.
type source struct {
	open    func() io.Reader // from the start
	verdict func() error     // whether they may be used; asked once they are stored
	origin  Origin
	legacy  Legacy
	// restored says that they are a backup's, so the name may have had tenants in another cluster.
	restored bool
}

// create publishes a first head with the content. If from isn't nil, the content has no files yet.
func (p *Provisioner) create(ctx context.Context, name string, content lease.Content, from *source) (lease.Head, error) {
	seen, err := p.vacant(ctx, name)
	if err != nil {
		return lease.Head{}, err
	}
	return p.contend(ctx, name, seen, seen.Promised, content, from)
}

// contend creates the tenant unless another was born under the name after the lease since. So a
// creation whose tenant has been deleted is never made again. seen is what [Provisioner.vacant] has just found.
func (p *Provisioner) contend(ctx context.Context, name string, seen storage.State, since lease.Number, content lease.Content, from *source) (lease.Head, error) {
	if p.Keys != nil && !storage.IsTemplate(name) {
		defer p.Keys.Creating(content.Settings)()
	}
	wait := patience
	if from != nil {
		wait += Allowance(content.Size + from.legacy.Size)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	fresh := lease.Head{Tenant: lease.NewTenantID(), Content: content}
	for try := 1; ; try++ {
		if try > 1 || due(seen) > 0 {
			var err error
			if seen, err = p.awaitRivals(ctx, name); err != nil {
				return fresh, err
			}
		}
		head, err := p.try(ctx, name, seen, since, fresh, from)
		switch {
		case errors.Is(err, storage.ErrStale) && try < maxTries: // the next try sees whether a refused Publish won after all
		case errors.Is(err, storage.ErrStale):
			return fresh, contested(name, err)
		case err != nil:
			return fresh, err
		case head.Tenant != fresh.Tenant:
			return lease.Head{}, ErrExists
		default:
			return head, nil
		}
	}
}

func contested(name string, err error) error {
	return fmt.Errorf("another request is creating %s too: %w", name, err)
}

// try returns a settled head of whichever tenant got the name.
func (p *Provisioner) try(ctx context.Context, name string, state storage.State, since lease.Number, fresh lease.Head, from *source) (lease.Head, error) {
	taken := func(head lease.Head) bool { return head.Exists() || head.Born > since }
	if taken(state.Head) {
		if head, err := p.Settled(ctx, name); err != nil || taken(head) {
			return head, err
		}
	}
	fresh.Born = state.Promised + 1 // of rivals that saw the same state, at most one gets it
	head, err := p.storage.Claim(ctx, name, fresh.Born)
	if err == nil && (head.Born != 0 || from != nil && from.restored) {
		fresh.Settings, err = p.ofSuccessor(ctx, fresh.Settings)
	}
	if err == nil && head.Cold() && !taken(head) {
		fresh.Manifest, err = p.withKey(ctx, name, fresh, from)
	}
	unswept := head.SweepAt != 0
	switch {
	case err != nil:
		return head, err
	case !head.Cold():
		return head, ErrUnsettled
	case taken(head): // settle it, whether it is ours from an earlier try or a rival's
	case from == nil && head.SweepAt == 0:
		head = fresh
	default:
		// First a tombstone, which frees the files of earlier tenants of this name (F4), and leads
		// the janitor to ours if we die. It must come soon if it would have a deleted tenant's record to make.
		wait := abandonAfter
		if deleted.Pending(head) {
			wait = patience
		}
		head.Deleted, head.SweepAt = true, p.cache.Clock().Now().Add(wait).Unix()
	}
	head.Version = lease.Version{Lease: fresh.Born, Seq: 1}
	if err := p.storage.Publish(ctx, name, head); err != nil || taken(head) {
		return head, err
	}
	return p.replaceTombstone(ctx, name, head, unswept, fresh, from)
}

func (p *Provisioner) ofSuccessor(ctx context.Context, first []byte) ([]byte, error) {
	cutoff, err := call.Cutoff(ctx, p.cache.Clock())
	if err != nil {
		return first, err
	}
	return settings.OfSuccessor(first, cutoff)
}

// withKey returns a new tenant's manifest, with any key that it is to have. It follows each claim, since a shred
// destroys the keys of the creations whose claims it has undone.
func (p *Provisioner) withKey(ctx context.Context, name string, fresh lease.Head, from *source) ([]byte, error) {
	if p.Keys == nil || storage.IsTemplate(name) {
		return fresh.Manifest, nil
	}
	m, err := pagefile.ParseManifest(fresh.Manifest)
	if err == nil {
		m.Key, err = p.Keys.ForNew(ctx, name, fresh, cmp.Or(from, &source{}).origin)
	}
	if !m.Encrypted() {
		return fresh.Manifest, err
	}
	return m.Bytes(), err
}

var rivalPolls = backoff.Policy{First: 8 * time.Millisecond, Last: 125 * time.Millisecond}

// awaitRivals returns the name's state once it has a tenant, or nobody seems to be at work on it.
// A claim undoes all that a rival has done, so creations that didn't wait might all fail.
func (p *Provisioner) awaitRivals(ctx context.Context, name string) (storage.State, error) {
	var last storage.State
	var since time.Time
	share := 0.5 + rand.Float64()/2 // so that those who wait don't all give up together
	for polls := 1; ; polls++ {
		state, err := p.storage.Read(ctx, name)
		if ctx.Err() != nil && due(last) > 0 {
			return state, contested(name, ctx.Err())
		}
		if state.Promised > last.Promised || state.Head.Compare(last.Head.Version) > 0 || since.IsZero() {
			last, since = last.Merge(state), time.Now() //nolint:forbidigo // only for a duration
		}
		if err != nil || state.Head.Exists() || time.Since(since).Seconds() >= share*due(state).Seconds() { //nolint:forbidigo // likewise
			return state, err
		}
		ctxtime.Sleep(ctx, rivalPolls.Pause(polls))
	}
}

// due returns how long the holder of a vacant name's latest claim may still be at work.
func due(state storage.State) time.Duration {
	switch head := state.Head; {
	case state.Promised > head.Lease:
		return storage.RivalWait
	case atWork(head):
		return uploadWait
	}
	return 0
}

// replaceTombstone does the rest under the lease that settled the tombstone. If that was unswept, the janitor had yet to finish with it.
func (p *Provisioner) replaceTombstone(ctx context.Context, name string, tombstone lease.Head, unswept bool, fresh lease.Head, from *source) (_ lease.Head, err error) {
	n := tombstone.Lease
	shown := showProgress(ctx, p.storage, name, tombstone)
	s := storage.Intercept(p.storage, shown.call)
	err = deleted.Keep(ctx, s, name, tombstone, p.cache.Clock().Latest())
	if err == nil && from != nil && deleted.Pending(tombstone) {
		err = shown.putOffJanitor(p.cache.Clock().Now().Add(abandonAfter))
	}
	if err == nil && unswept {
		err = deleted.Outlast(ctx, s, name, tombstone, p.cache.Clock().Now())
	}
	if err == nil && n > 1 {
		err = deleted.Sweep(ctx, s, name, tombstone, storage.MayBeIncomplete) // records lead the janitor to any others
	}
	uploads := err == nil && from != nil
	if uploads {
		if err = p.upload(ctx, name, n, &fresh, from, shown.reader); err == nil {
			err = from.verdict()
		}
	}
	tombstone = shown.stop()
	if err != nil {
		if uploads {
			p.abandon(ctx, name, tombstone)
		}
		return fresh, err
	}
	fresh.Version = lease.Version{Lease: n, Seq: tombstone.Seq + 1}
	return fresh, p.storage.Publish(ctx, name, fresh)
}

// abandon calls the janitor to the files of an upload that failed. If that fails too, the janitor
// comes after abandonAfter.
func (p *Provisioner) abandon(ctx context.Context, name string, tombstone lease.Head) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	tombstone.Seq, tombstone.SweepAt = tombstone.Seq+1, 1
	_ = p.storage.Publish(ctx, name, tombstone)
}

// upload stores the database's bytes, and gives the head their manifest.
func (p *Provisioner) upload(ctx context.Context, name string, n lease.Number, fresh *lease.Head, src *source, shown func(io.Reader) io.Reader) error {
	files, keyed, err := p.cache.UnlockedFiles(ctx, name, *fresh)
	if err != nil {
		return err
	}
	from := bufio.NewReaderSize(shown(src.open()), int(min(fresh.Size, 256<<10)))
	builder := files.NewBuilder(ctx, func() lease.Number { return n })
	defer builder.Close()
	sections := map[string][]pagefile.Block{}
	if src.legacy.Open != nil {
		keys := src.legacy.Open(ctx)
		defer keys.Close()
		expiry, err := receipt.Inherit(bufio.NewReader(shown(keys)), func(name string, section []byte) { sections[name] = builder.Add(section) })
		if err != nil {
			return fmt.Errorf("the earlier tenant's idempotency keys, which a copy under another name wouldn't need: %w", err)
		}
		fresh.SweepAt = (expiry + 999) / 1000 // so that the janitor drops their answers, if the tenant stays cold
	}
	image, err := builder.Rewrite(&pagefile.Image{}, pagefile.Edit{
		Size: fresh.Size, Changed: pagefile.Range(0, pagefile.Count(fresh.Size)),
		Read: func(number uint32, dst *pagefile.Page) error {
			length := min(fresh.Size-int64(number)*pagefile.PageSize, pagefile.PageSize)
			clear(dst[length:])
			_, err := io.ReadFull(from, dst[:length])
			return err
		},
	})
	if err != nil {
		return err
	}
	catalog, _, err := builder.Finish(pagefile.Catalog{Image: image, Sections: sections})
	m := pagefile.NewManifest(catalog, p.cache.Clock().Date())
	m.Key = keyed.Key
	fresh.Manifest = m.Bytes()
	return err
}
