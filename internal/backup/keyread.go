package backup

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"net/url"

	lru "github.com/hashicorp/golang-lru/v2"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/tenant/deleted"
)

// This file gives a backup's wrapped keys to those who read it.

// A keyReader is the pages.Keys of a [Reader]. It calls the key services itself.
type keyReader struct {
	open   func(context.Context) (keyPlace, error)
	client kms.Client
	held   *lru.Cache[crypt.KeyID, *crypt.Key]
}

func newKeyReader(place Place) *keyReader {
	held, _ := lru.New[crypt.KeyID, *crypt.Key](8 * namesAtOnce) // only a size of 0 fails
	return &keyReader{open: keyFinder(place, nil), held: held}
}

func (k *keyReader) Held(id crypt.KeyID) *crypt.Key {
	key, _ := k.held.Get(id)
	return key
}

func (k *keyReader) find(ctx context.Context, name string) (keys.Record, error) {
	p, err := k.open(ctx)
	if err != nil {
		return keys.Record{}, err
	}
	return p.find(ctx, name)
}

// recordOf returns the zero Record if the entry isn't encrypted.
func (k *keyReader) recordOf(ctx context.Context, e entry) (keys.Record, error) {
	if name := e.keyName(deleted.NameIn(e.Name)); name != "" {
		return k.find(ctx, name)
	}
	return keys.Record{}, nil
}

func (k *keyReader) Key(ctx context.Context, name string, id crypt.KeyID, _ []lease.Member) (*crypt.Key, error) {
	r, err := k.find(ctx, keys.NameOf(deleted.NameIn(name), id))
	if err != nil {
		return nil, err
	}
	key, err := r.Unwrap(ctx, &k.client)
	if err == nil {
		crypt.EncryptScratch()
		k.held.Add(id, key)
	}
	return key, err
}

// KeyNow returns the master key that the copy's tenant has as its own in a cluster, perhaps only since the backup.
// It returns the copy's Key if the cluster knows of none, or may not say.
func (c Copy) KeyNow(ctx context.Context, in *Cluster) (keys.Wrapping, error) {
	for after := ""; ; {
		page, err := in.keysOf(ctx, c.name, after)
		if code := api.CodeOf(err); code == api.Forbidden || code == api.NotFound { // release 0.5.0 has no such call
			return c.Key, nil
		} else if err != nil || len(page.Names) == 0 {
			return c.Key, err
		}
		for _, stored := range page.Names {
			r, err := parseKey(stored)
			if after = stored.Name; err == nil && r.Live() && r.Tenant == c.id && r.Own {
				return r.Wrapping, nil
			}
		}
	}
}

// keysOf returns a page of the records of one name's keys, or of all.
func (c *Cluster) keysOf(ctx context.Context, tenant, after string) (api.StoredList, error) {
	return get[api.StoredList](ctx, c, "keys?tenant="+url.QueryEscape(tenant)+"&after="+url.QueryEscape(after))
}

// viewedKeys are those of a [View]. The zero value has none.
type viewedKeys struct {
	place    keyPlace
	shredded map[string]bool
}

func viewKeys(ctx context.Context, place Place, lent *api.BucketKeys) (v viewedKeys, err error) {
	if v.place, err = keyFinder(place, lent)(ctx); errors.Is(err, errNoKeyPlace) {
		return viewedKeys{}, nil
	} else if err == nil {
		v.shredded, err = v.place.shredded(ctx)
	}
	return v, err
}

// Key implements [restore.Backup].
func (v *View) Key(ctx context.Context, name string) (_ lease.Head, ok bool, _ error) {
	if v.keys.place.Place == nil {
		return lease.Head{}, false, nil
	}
	r, err := v.keys.place.find(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return lease.Head{}, false, nil
	}
	head := r.Head()
	head.Seq = uint64(max(r.At.UnixMicro(), 1)) // two workers that read it before and after a rotation leave the later
	return head, err == nil, forRestore(err)
}

// KeyNames implements [restore.Backup].
func (v *View) KeyNames(ctx context.Context, after string) iter.Seq2[string, error] {
	if v.keys.place.Place == nil || after != "" && !storage.IsKey(after) {
		return func(func(string, error) bool) {}
	}
	return v.keys.place.names(ctx, after, v.keys.shredded)
}
