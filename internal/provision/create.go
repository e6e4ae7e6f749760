package provision

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"paddock/internal/fault"
	"paddock/internal/lease"
	"paddock/internal/pagefile"
	"paddock/internal/storage"
)

const (
	// abandonAfter is when the janitor may take an upload for dead, and delete its files.
	abandonAfter = 6 * time.Hour
	// maxTries outlasts a janitor that claims the name meanwhile. It is small because two long
	// uploads to one name would fence each other for ever.
	maxTries = 3
	// A creation gives storage this long, and a second more for each slowestRate bytes that it stores.
	patience    = 8 * time.Second
	slowestRate = 256 << 10
)

// vacant returns the name's latest lease, if it has no tenant. It claims nothing as a rule, so a name
// that is taken disturbs no writer.
func (p *Provisioner) vacant(ctx context.Context, name string) (lease.Number, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state, err := p.storage.Read(ctx, name)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNoStorage, err)
	}
	head := state.Head
	if head.Exists() {
		if head, err = p.Settled(ctx, name); err == nil && head.Exists() {
			err = ErrExists
		}
	}
	return max(state.Promised, head.Lease), err
}

// A source has the bytes of a new database.
type source struct {
	open    func() io.Reader // from the start
	verdict func() error     // whether they may be used; asked once they are stored
}

// create publishes a first head with the content. If from isn't nil, the content has no manifest yet.
func (p *Provisioner) create(ctx context.Context, name string, content lease.Content, from *source) (lease.Head, error) {
	since, err := p.vacant(ctx, name)
	if err != nil {
		return lease.Head{}, err
	}
	return p.contend(ctx, name, since, content, from)
}

// contend creates the tenant unless another was born under the name after the lease since. So a
// creation whose tenant has been deleted is never made again.
func (p *Provisioner) contend(ctx context.Context, name string, since lease.Number, content lease.Content, from *source) (lease.Head, error) {
	wait := patience
	if from != nil {
		wait += time.Duration(content.Size/slowestRate) * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	fresh := lease.Head{Tenant: lease.NewTenantID(), Content: content}
	for try := 1; ; try++ {
		head, err := p.try(ctx, name, since, fresh, from)
		switch {
		case errors.Is(err, storage.ErrStale) && try < maxTries:
		case err != nil:
			return fresh, err
		case head.Tenant != fresh.Tenant:
			return lease.Head{}, ErrExists
		default:
			return head, nil
		}
	}
}

// try returns a settled head of whichever tenant got the name.
func (p *Provisioner) try(ctx context.Context, name string, since lease.Number, fresh lease.Head, from *source) (lease.Head, error) {
	taken := func(head lease.Head) bool { return head.Exists() || head.Born > since }
	head, err := storage.Update(ctx, p.storage, name, func(n lease.Number, head lease.Head) (lease.Head, error) {
		switch fresh.Born = n; {
		case !head.Cold():
			return head, ErrUnsettled
		case taken(head):
			return head, nil // settle it, whether it is ours from an earlier try or a rival's
		case from == nil && head.SweepAt == 0:
			return fresh, nil
		}
		// First a tombstone, which frees the files of earlier tenants of this name (F4), and leads
		// the janitor to ours if we die.
		sweep := lease.Content{SweepAt: fault.Now().Add(abandonAfter).Unix()}
		return lease.Head{Tenant: head.Tenant, Born: head.Born, Deleted: true, Content: sweep}, nil
	})
	if err != nil || taken(head) {
		return head, err
	}
	if fresh, err = p.replaceTombstone(ctx, name, head, fresh, from); !errors.Is(err, storage.ErrStale) {
		return fresh, err
	}
	// A refused Publish may have won after all.
	if head, err = p.Settled(ctx, name); err != nil || taken(head) {
		return head, err
	}
	return head, fmt.Errorf("another request is creating %s too: %w", name, storage.ErrStale)
}

// replaceTombstone does the rest under the lease that settled the tombstone.
func (p *Provisioner) replaceTombstone(ctx context.Context, name string, tombstone, fresh lease.Head, from *source) (_ lease.Head, err error) {
	n := tombstone.Lease
	if n > 1 {
		err = pagefile.DeleteAll(ctx, p.storage, name, n)
	}
	if err == nil && from != nil {
		if fresh.Manifest, err = p.upload(ctx, name, n, fresh, from.open()); err == nil {
			err = from.verdict()
		}
		if err != nil {
			p.abandon(ctx, name, tombstone)
		}
	}
	if err != nil {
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

// upload stores the database's bytes, and returns their manifest.
func (p *Provisioner) upload(ctx context.Context, name string, n lease.Number, fresh lease.Head, from io.Reader) ([]byte, error) {
	files, _, err := p.cache.Files(name, fresh)
	if err != nil {
		return nil, err
	}
	from = bufio.NewReaderSize(from, int(min(fresh.Size, 256<<10)))
	builder := files.NewBuilder(ctx, func() lease.Number { return n })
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
		return nil, err
	}
	catalog, _, err := builder.Finish(pagefile.Catalog{Image: image})
	return pagefile.NewManifest(catalog, fault.Now().UnixMicro()).Bytes(), err
}
