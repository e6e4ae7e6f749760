package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/keys/kms"
	"paddock/internal/worker/restore"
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

// KeyNow returns the master key that the copy's tenant has in a cluster, perhaps only since the backup. It returns the copy's Key
// if the cluster knows of none, or may not say, or if the copy is plain and only the tenant's group has one.
func (c Copy) KeyNow(ctx context.Context, in *Cluster) (keys.Wrapping, error) {
	now := keys.Record{Wrapping: c.Key}
	for after := ""; ; {
		page, err := in.keysOf(ctx, c.name, after)
		if code := api.CodeOf(err); code == api.Forbidden || code == api.NotFound { // release 0.5.0 has no such call
			return c.Key, nil
		} else if err != nil || len(page.Names) == 0 {
			return now.Wrapping, err
		}
		for _, stored := range page.Names {
			r, err := parseKey(stored)
			if after = stored.Name; err == nil && r.Live() && r.Tenant == c.id && (r.Own || c.Key.KMS != "") && r.At.After(now.At) {
				now = r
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
	// absent says that the place was found without its owner's mark, and hasn't been given up. It may lack any key.
	absent  error
	givenUp bool
}

func viewKeys(ctx context.Context, place Place, lent *api.BucketKeys, without []string) (v viewedKeys, err error) {
	if v.place, err = keyFinder(place, lent)(ctx); errors.Is(err, errNoKeyPlace) {
		return viewedKeys{}, nil
	} else if err != nil {
		return v, err
	}
	if v.givenUp = slices.Contains(without, allKeys); !v.givenUp {
		if v.absent = v.checkMark(ctx); !errors.Is(v.absent, restore.ErrDamaged) && v.absent != nil {
			return v, v.absent
		}
	}
	v.shredded, err = v.place.shredded(ctx)
	return v, err
}

// allKeys is the name by which an operator gives up a keys' place that is lost.
const allKeys = storage.KeyPrefix + "all"

// checkMark tells a place that has no keys from a folder on which nothing is mounted.
func (v viewedKeys) checkMark(ctx context.Context) error {
	_, err := v.place.Get(ctx, keyOwnerKey)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s isn't the place of its keys: mount that, or name it with --keys. If it is lost, add --without %s", restore.ErrDamaged, v.place, allKeys)
	}
	return err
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
	return r.RestoredHead(), err == nil, forRestore(err)
}

// KeyNames implements [restore.Backup].
func (v *View) KeyNames(ctx context.Context, after string) iter.Seq2[string, error] {
	if v.keys.place.Place == nil || after != "" && !storage.IsKey(after) {
		return func(func(string, error) bool) {}
	}
	return func(yield func(string, error) bool) {
		for name, err := range v.keys.place.names(ctx, after, v.keys.shredded) {
			if err = cmp.Or(v.keys.absent, err); !yield(name, err) || err != nil {
				return
			}
		}
		err := v.keys.absent
		if err == nil && !v.keys.givenUp { // it may have been unmounted meanwhile
			err = v.keys.checkMark(ctx)
		}
		if err != nil {
			yield("", err)
		}
	}
}
