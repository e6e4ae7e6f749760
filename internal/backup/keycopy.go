package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage/s3"
	"paddock/internal/worker/keys"
)

// This file copies the cluster's wrapped keys to their place. It needs no key service, and can read no tenant.

const (
	// followedKeys is how long a continuous backup is said to take to follow a shred or a rotation.
	followedKeys = time.Minute
	// A continuous backup compares all keys so often, in case their place has lost some.
	compareKeysEvery = time.Hour
)

// RememberKeys copies the cluster's wrapped keys to the location that a place was given by [WithKeys], if any. Only then does it
// have the place remember that, for all commands. It returns the place as it was before WithKeys.
func RememberKeys(ctx context.Context, c *Cluster, keyed Place) (Place, error) {
	place, location := withoutKeys(keyed)
	if location == "" {
		return place, nil
	}
	if err := claimKeyPlace(ctx, c, keyed); err != nil {
		return nil, err
	}
	if known, _ := keyLocation(ctx, place); known == location { // if that can't be read, it is written again
		return place, nil
	}
	copier := newKeyCopier(c, keyed)
	note, err := copier.catchUp(ctx, api.KeyBackup{})
	if err == nil {
		err = copier.report(ctx, note, 0) // now, so that a cluster restored from the first snapshot knows of the place too
	}
	if err != nil {
		return nil, err
	}
	return place, save(ctx, place, keyPlaceKey, location)
}

// claimKeyPlace marks a place's [keyPlace] as the cluster's, unless it is unfit or another's.
func claimKeyPlace(ctx context.Context, c *Cluster, place Place) error {
	source, err := c.describe(ctx, "cluster")
	if err != nil {
		return err
	}
	p, err := keyFinder(place, nil)(ctx)
	if err != nil {
		return err
	}
	if a, b := strings.TrimSuffix(p.String(), "/")+"/", strings.TrimSuffix(place.String(), "/")+"/"; strings.HasPrefix(a, b) || strings.HasPrefix(b, a) {
		return errors.New("--keys needs a place apart from the data's, or a copy or a lock of that would keep shredded keys too")
	}
	if _, err := p.Get(ctx, s3.IdentityKey); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, errStorage)
	}
	if _, err := surveyFor(ctx, place, source); err != nil {
		return err
	}
	var owner string
	switch err := load(ctx, p, keyOwnerKey, &owner); {
	case errors.Is(err, fs.ErrNotExist):
		return save(ctx, p, keyOwnerKey, source.Storage)
	case err == nil && owner != source.Storage:
		return errors.New("the place that --keys names has the keys of another cluster: choose an empty one")
	default:
		return err
	}
}

// A keyCopier is safe for concurrent use.
type keyCopier struct {
	cluster *Cluster
	open    func(context.Context) (keyPlace, error)
	data    Place // that the keys are for
}

func newKeyCopier(c *Cluster, place Place) keyCopier {
	return keyCopier{c, keyFinder(place, nil), place}
}

// place refuses one that [RememberKeys] hasn't marked, such as a directory on which nothing is mounted.
func (c keyCopier) place(ctx context.Context) (keyPlace, error) {
	p, err := c.open(ctx)
	if err != nil {
		return p, err
	}
	if _, err = p.Get(ctx, keyOwnerKey); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s no longer has the backup's keys: mount it, or start afresh there with --keys", p)
	}
	return p, err
}

// placeIfNeeded returns none if the backup has no place for keys, and the cluster has no key.
func (c keyCopier) placeIfNeeded(ctx context.Context) (keyPlace, error) {
	if p, err := c.place(ctx); !errors.Is(err, errNoKeyPlace) {
		return p, err
	}
	for after := ""; ; {
		page, err := c.cluster.keysOf(ctx, "", after)
		if err != nil || len(page.Names) == 0 {
			return keyPlace{}, err
		}
		for _, stored := range page.Names {
			r, err := parseKey(stored)
			if after = stored.Name; err != nil || r.Live() {
				return keyPlace{}, fmt.Errorf("the cluster has a key of %s, which stays even after a purge until you run `paddock tenant shred`, and so the backup can't give that tenant: %w",
					keys.Record{Name: stored.Name}.TenantName(), errNoKeyPlace)
			}
		}
	}
}

// copyOne comes before the first copy of a tenant that needs the key.
func (c keyCopier) copyOne(ctx context.Context, name string) error {
	p, err := c.place(ctx)
	if err != nil {
		return err
	}
	stored, err := get[api.Stored](ctx, c.cluster, "keys/"+url.PathEscape(name))
	if err != nil {
		return err
	}
	r, err := parseKey(stored)
	if err != nil {
		return err
	}
	return p.keep(ctx, r)
}

// catchUp brings the place up to the cluster's changes, and returns its note for the cluster. Unless it is given
// the note of an earlier call, it compares all keys. The note has no place if the backup has none for keys.
func (c keyCopier) catchUp(ctx context.Context, last api.KeyBackup) (api.KeyBackup, error) {
	changes, err := get[cluster.KeyNews](ctx, c.cluster, "key-changes")
	if err != nil {
		return last, err
	}
	p, err := c.placeIfNeeded(ctx)
	if err != nil {
		return last, err
	} else if p.Place == nil {
		return api.KeyBackup{}, nil
	}
	note := api.KeyBackup{Changes: changes.Count, Era: changes.Era, Lost: last.Lost}
	if note.Where, err = p.name(ctx); err != nil || note.Equal(last) {
		return last, err
	}
	tenants, known := changes.Since(last.Changes)
	if !known || last.Where != note.Where || last.Era != note.Era || last.Lost.Count > 0 { // a shred may have waived a lost one
		note.Lost, err = c.compareAll(ctx, p)
		tenants = changes.Names // a listing of all doesn't wait for a change that has only begun
	}
	for _, tenant := range slices.Compact(slices.Sorted(slices.Values(tenants))) {
		if tenant != "" && !strings.HasPrefix(tenant, ".") { // which only notes an order
			spared, failure := c.compare(ctx, p, tenant, nil)
			if err = errors.Join(err, failure); len(spared) > 0 && !slices.Contains(note.Lost.Tenants, tenant) && err == nil {
				note.Lost, err = c.compareAll(ctx, p)
			}
		}
	}
	if err != nil {
		return last, fmt.Errorf("copy the keys: %w", err)
	}
	return note, nil
}

// compareAll is compare for all names. It returns the keys that only the place has.
func (c keyCopier) compareAll(ctx context.Context, p keyPlace) (api.LostKeys, error) {
	held, err := p.held(ctx)
	if err != nil {
		return api.LostKeys{}, err
	}
	spared, err := c.compare(ctx, p, "", held)
	if err != nil || len(held)+len(spared) == 0 {
		return api.LostKeys{}, err
	}
	return c.lostAmong(ctx, p, held, spared)
}

// held returns, for the hash of each record's name, the sum of its objects' hashes. One that can't be read spoils that sum.
func (p keyPlace) held(ctx context.Context) (map[uint64]uint64, error) {
	held := map[uint64]uint64{}
	var mu sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(probesAtOnce)
	visit := func(object string, tier Tier) error {
		if tier == s3.Archived {
			return nil
		}
		reading.Go(func() error {
			sum, err := xxh3.HashString(object), load(ctx, p, object, new([]byte))
			if ruined(err) { // so the record is compared, and stored again
				sum, err = ^sum, nil
			}
			name, _ := recordIn(object)
			mu.Lock()
			defer mu.Unlock()
			held[xxh3.HashString(name)] += sum
			return err
		})
		return ctx.Err()
	}
	err := errors.Join(p.List(ctx, keysFolder, visit), p.List(ctx, shreddedFolder, visit))
	return held, cmp.Or(reading.Wait(), err)
}

// lostAmong describes the place's keys that the cluster lacks, given the hashes of the names that it didn't list, and those that were spared.
// It shreds one only on a waiver, since nobody has been asked about its tenant's tags.
func (c keyCopier) lostAmong(ctx context.Context, p keyPlace, unlisted map[uint64]uint64, spared []keys.Record) (lost api.LostKeys, _ error) {
	var names []string
	if err := p.List(ctx, keysFolder, func(object string, _ Tier) error {
		name, whole := recordIn(object)
		if _, is := unlisted[xxh3.HashString(name)]; is && whole {
			names = append(names, name)
		}
		return nil
	}); err != nil {
		return lost, err
	}
	records, err := parallel.TryMap(ctx, namesAtOnce, slices.Compact(slices.Sorted(slices.Values(names))), func(ctx context.Context, name string) (keys.Record, error) {
		if lacks, err := c.clusterLacks(ctx, name); !lacks {
			return keys.Record{}, err
		}
		r, err := p.find(ctx, name)
		if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) { // no master key would help, and `backup check` reports it
			return keys.Record{}, nil
		}
		if err != nil || !r.Live() {
			return r, err
		}
		fate, err := c.cluster.fate(ctx, r.TenantName())
		if r.At.Before(fate.Waivers.All) {
			return keys.Record{}, p.keep(ctx, keys.Record{Name: name, Tenant: r.Tenant, At: fate.Waivers.All, Shredded: true})
		}
		return r, err
	})
	if err != nil {
		return lost, err
	}
	add := func(list []string, one string) []string {
		if len(list) == api.MaxLostNames || slices.Contains(list, one) {
			return list
		}
		return append(list, one)
	}
	for _, r := range append(records, spared...) {
		if r.Live() {
			lost = api.LostKeys{Count: lost.Count + 1, Tenants: add(lost.Tenants, r.TenantName()), KMS: add(lost.KMS, r.KMS)}
		}
	}
	return lost, nil
}

func (c keyCopier) clusterLacks(ctx context.Context, name string) (bool, error) {
	_, err := get[api.Stored](ctx, c.cluster, "keys/"+url.PathEscape(name))
	if api.CodeOf(err) == api.KeyDenied {
		return true, nil
	}
	return false, err
}

// compare copies what the place lacks of the keys of one name, or of all, and takes each that the cluster has out of held.
// Only a shred deletes one that the cluster lacks. It returns the place's records of the keys that it has spared a shred,
// that are damaged in the cluster, or that have gone back there to another master key.
func (c keyCopier) compare(ctx context.Context, p keyPlace, tenant string, held map[uint64]uint64) (spared []keys.Record, _ error) {
	var copying errgroup.Group
	copying.SetLimit(namesAtOnce)
	var mu sync.Mutex
	var failure error // one key's trouble doesn't keep the others from being copied or erased
	for after := ""; ; {
		page, err := c.cluster.keysOf(ctx, tenant, after)
		if err != nil || len(page.Names) == 0 {
			_ = copying.Wait()
			slices.SortFunc(spared, func(a, b keys.Record) int { return strings.Compare(a.Name, b.Name) })
			return spared, cmp.Or(err, failure)
		}
		for _, stored := range page.Names {
			r, err := parseKey(stored)
			objects := held[xxh3.HashString(stored.Name)]
			delete(held, xxh3.HashString(stored.Name))
			if after = stored.Name; err == nil && objects == xxh3.HashString(objectOf(r)) {
				continue
			}
			copying.Go(func() error {
				var needed keys.Record
				if err == nil && r.Shredded {
					needed, err = c.stillNeeded(ctx, p, r)
				}
				if damaged := r.Name == ""; damaged || err == nil && !needed.Live() {
					if needed, err = p.keepOrFind(ctx, stored); needed.KMS == r.KMS {
						needed = keys.Record{}
					}
				}
				mu.Lock()
				defer mu.Unlock()
				if needed.Live() {
					spared = append(spared, needed)
				}
				failure = cmp.Or(failure, err)
				return nil
			})
		}
	}
}

// afterRun compares all keys.
func (c keyCopier) afterRun(ctx context.Context, every time.Duration) error {
	note, err := c.catchUp(ctx, api.KeyBackup{})
	if err != nil {
		return err
	}
	return c.report(ctx, note, every)
}

func (c keyCopier) report(ctx context.Context, note api.KeyBackup, every time.Duration) error {
	if note.Where == "" {
		return nil
	}
	note.EveryS = int64(every.Seconds())
	return c.cluster.put(ctx, "keys", note)
}

// follow keeps the place within seconds of the cluster, until ctx ends.
func (c keyCopier) follow(ctx context.Context, log *slog.Logger) {
	var last api.KeyBackup
	for compared, wait := time.Now(), time.Duration(0); ctxtime.Sleep(ctx, wait); {
		if time.Since(compared) > compareKeysEvery {
			last, compared = api.KeyBackup{}, time.Now()
		}
		note, err := c.catchUp(ctx, last)
		if err == nil && !note.Equal(last) {
			err = c.report(ctx, note, followedKeys)
		}
		if wait = batchEvery; err == nil {
			last = note
		} else if wait = progressEvery; ctx.Err() == nil {
			log.Error("the keys' backup is behind, and will be tried again", "error", err)
		}
	}
}

// keyName returns that of the record of an entry's key, or "".
func (e entry) keyName(tenant string) string {
	if m := e.manifest(); m.Encrypted() {
		return keys.NameOf(tenant, m.Key)
	}
	return ""
}
