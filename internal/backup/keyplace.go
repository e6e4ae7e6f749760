package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/s3"
	"paddock/internal/worker/keys"
)

// This file is the place that has the wrapped keys. It is apart from the data's, which may be locked, and it keeps no history:
// one copy of each key, until that is shredded. Any backup of the cluster, however old, is read with it.

const (
	keyPlaceKey    = "key-place" // in the data's place: where that is
	keyOwnerKey    = "cluster"
	keyNameKey     = "name" // see [keyPlace.name]
	keysFolder     = "keys"
	shreddedFolder = "shredded"
	keyFolders     = 256
)

var errNoKeyPlace = errors.New("it is encrypted, and the backup has no place for keys: give `paddock backup run` one with --keys")

// keyedPlace is a place whose keys aren't where it remembers.
type keyedPlace struct {
	Place
	keys string
}

// WithKeys returns the place, with its wrapped keys at another location unless that is "".
func WithKeys(place Place, location string) Place {
	if location == "" {
		return place
	}
	if !strings.Contains(location, "://") {
		location, _ = filepath.Abs(location) // opening it reports that
	}
	return keyedPlace{place, location}
}

// withoutKeys undoes [WithKeys], and returns the location that it was given.
func withoutKeys(place Place) (_ Place, location string) {
	if keyed, ok := place.(keyedPlace); ok {
		return keyed.Place, keyed.keys
	}
	return place, ""
}

// keyLocation returns "" if the place has none.
func keyLocation(ctx context.Context, place Place) (location string, _ error) {
	if _, location = withoutKeys(place); location != "" {
		return location, nil
	}
	if err := load(ctx, place, keyPlaceKey, &location); !errors.Is(err, fs.ErrNotExist) {
		return location, err
	}
	return "", nil
}

// A keyPlace has each key as keys/XX/TENANT/ID.TIME, and in its place shredded/TENANT.ID once it is destroyed.
type keyPlace struct{ Place }

// name is what the cluster knows the place by. A directory keeps its first, which has a host's name, when another host or container
// mounts it. A copy of it is another place.
func (p keyPlace) name(ctx context.Context) (string, error) {
	d, is := p.Place.(*directory)
	if !is {
		return p.String(), nil
	}
	mark, err := os.Stat(filepath.Join(d.root, keyOwnerKey))
	if err != nil {
		return "", err
	}
	type naming struct {
		Name, Root string
		Inode      uint64 // of its owner's mark
	}
	was, now := naming{}, naming{d.String(), d.root, mark.Sys().(*syscall.Stat_t).Ino}
	if err := load(ctx, p, keyNameKey, &was); err != nil && !destroyed(err) {
		return "", err
	}
	if was.Root == now.Root && was.Inode == now.Inode {
		return was.Name, nil
	}
	return now.Name, save(ctx, p, keyNameKey, now)
}

// keyFinder returns a function that opens a place's [keyPlace], until that has succeeded.
func keyFinder(place Place, lent *api.BucketKeys) func(context.Context) (keyPlace, error) {
	var mu sync.Mutex
	var opened keyPlace
	var at string
	return func(ctx context.Context) (keyPlace, error) {
		location, err := keyLocation(ctx, place)
		if err == nil && location == "" {
			err = errNoKeyPlace
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil || location == at {
			return opened, err
		}
		found, err := openPlace(ctx, location, lent)
		if err != nil {
			return keyPlace{}, fmt.Errorf("the place of the backup's keys, which --keys can replace: %w", err)
		}
		opened, at = keyPlace{found}, location
		return opened, nil
	}
}

func keyFolder(tenant string) uint64 { return xxh3.HashString(tenant) % keyFolders }

func tenantFolder(tenant string) string {
	return fmt.Sprintf("%s/%02x/%s", keysFolder, keyFolder(tenant), tenant)
}

// objectOf returns the key of the object that holds a record. Those of one record sort by its changes.
func objectOf(r keys.Record) string {
	if r.Shredded {
		return shreddedObject(r.Name)
	}
	return fmt.Sprintf("%s%019d", copyPrefix(r.Name), r.At.UnixMicro())
}

// copyPrefix starts the keys of the objects that have a record's wrapped key.
func copyPrefix(name string) string {
	tenant, id, _ := keys.Split(name)
	return tenantFolder(tenant) + "/" + id + "."
}

func shreddedObject(name string) string {
	return shreddedFolder + "/" + strings.TrimPrefix(name, storage.KeyPrefix)
}

// recordIn returns the name of the record that an object has, or is a half-written file of.
func recordIn(object string) (name string, whole bool) {
	base, _, partial := strings.Cut(path.Base(object), ".partial-")
	if name = storage.KeyPrefix + base; !strings.HasPrefix(object, shreddedFolder) {
		id, _, _ := strings.Cut(base, ".")
		name = keys.PrefixOf(path.Base(path.Dir(object))) + id
	}
	_, _, valid := keys.Split(name)
	return name, valid && !partial
}

// objects returns those that have a record's wrapped key, the latest last.
func (p keyPlace) objects(ctx context.Context, name string) (objects []string, _ error) {
	tenant, _, _ := keys.Split(name)
	err := p.List(ctx, tenantFolder(tenant), func(object string, _ Tier) error {
		if of, _ := recordIn(object); of == name {
			objects = append(objects, object)
		}
		return nil
	})
	slices.Sort(objects)
	return objects, err
}

func isPartial(object string) bool {
	_, whole := recordIn(object)
	return !whole
}

func (p keyPlace) read(ctx context.Context, name, object string) (keys.Record, error) {
	var head []byte
	if err := load(ctx, p, object, &head); err != nil {
		return keys.Record{}, err
	}
	return parseKey(api.Stored{Name: name, Head: head})
}

func parseKey(stored api.Stored) (keys.Record, error) {
	in := wire.NewReader(stored.Head)
	head := lease.ReadHead(in)
	if _, _, valid := keys.Split(stored.Name); !valid || in.Close() != nil {
		return keys.Record{}, fmt.Errorf("%.200q %w", stored.Name, errDamaged)
	}
	r, err := keys.Parse(stored.Name, head)
	if err != nil {
		return keys.Record{}, fmt.Errorf("%s %w: %w", stored.Name, errDamaged, err)
	}
	return r, nil
}

// find returns [fs.ErrNotExist] if the place has neither the key, nor word that it was shredded.
func (p keyPlace) find(ctx context.Context, name string) (r keys.Record, err error) {
	for range 3 { // a rotation or a shred may take the object that was listed
		if r, err = p.read(ctx, name, shreddedObject(name)); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		objects, unlisted := p.objects(ctx, name)
		if objects = slices.DeleteFunc(objects, isPartial); unlisted != nil {
			return r, unlisted
		}
		if len(objects) == 0 {
			return r, fmt.Errorf("the keys' backup at %s lacks %s: %w", p, name, fs.ErrNotExist)
		}
		if r, err = p.read(ctx, name, objects[len(objects)-1]); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return r, err
}

// errRevived means that storage has gone back to before a shred.
var errRevived = errors.New("was shredded, but the cluster has it again, since storage has gone back: shred that tenant again")

// keep makes the place have a record, unless it has a later one. It erases the earlier, and never brings back a shredded key.
func (p keyPlace) keep(ctx context.Context, r keys.Record) error {
	if err := p.keepLatest(ctx, r); !errors.Is(err, errHasLater) {
		return err
	}
	return nil
}

// keepOrFind is keep for what the cluster gives. If that is damaged, or the place has a later record, it returns any that the place has.
func (p keyPlace) keepOrFind(ctx context.Context, stored api.Stored) (keys.Record, error) {
	if r, damage := parseKey(stored); damage == nil {
		if err := p.keepLatest(ctx, r); !errors.Is(err, errHasLater) {
			return keys.Record{}, err
		}
	}
	r, err := p.find(ctx, stored.Name)
	if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) { // a run misses the tenant, and `backup check` reports it
		return keys.Record{}, nil
	}
	return r, err
}

var errHasLater = errors.New("the place has a later record")

func (p keyPlace) keepLatest(ctx context.Context, r keys.Record) error {
	objects, err := p.objects(ctx, r.Name)
	if err != nil {
		return err
	}
	if r.Shredded { // the mark comes after the versions have gone, since it says that this is done
		if err := p.erase(ctx, r.Name, append(objects, copyPrefix(r.Name)+"0")); err != nil { // even with no object, a bucket may have versions
			return err
		}
		if err := p.put(ctx, r); err != nil {
			return err
		}
		if objects, err = p.objects(ctx, r.Name); err != nil { // a copy that was made meanwhile may have missed the mark
			return err
		}
		return p.erase(ctx, r.Name, objects)
	}
	whole := slices.DeleteFunc(slices.Clone(objects), isPartial)
	if len(whole) > 0 && whole[len(whole)-1] > objectOf(r) {
		return errHasLater
	}
	if _, err := p.read(ctx, r.Name, objectOf(r)); err != nil {
		if err := p.put(ctx, r); err != nil {
			return err
		}
	}
	// Only now, so that of this and a shred beside it, one sees the other.
	if _, err := p.Get(ctx, shreddedObject(r.Name)); err == nil {
		return errors.Join(fmt.Errorf("the key %s %w", r.Name, errRevived), p.erase(ctx, r.Name, append(objects, objectOf(r))))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return p.erase(ctx, r.Name, slices.DeleteFunc(objects, func(object string) bool { return object == objectOf(r) }))
}

func (p keyPlace) put(ctx context.Context, r keys.Record) error {
	data, err := encode(r.Head().Append(nil))
	if err != nil {
		return err
	}
	return putReadable(ctx, p, objectOf(r), data)
}

// erase deletes some of a record's objects, with the versions that a bucket keeps.
func (p keyPlace) erase(ctx context.Context, name string, objects []string) (err error) {
	for i := 0; i < len(objects) && err == nil; i++ {
		if bucket, ok := p.Place.(s3.Bucket); ok {
			err = bucket.Erase(ctx, objects[i], copyPrefix(name))
		} else {
			err = p.Delete(ctx, objects[i])
		}
	}
	return err
}

// shredded returns the names of the keys that were.
func (p keyPlace) shredded(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	return names, p.List(ctx, shreddedFolder, func(object string, _ Tier) error {
		if name, whole := recordIn(object); whole {
			names[name] = true
		}
		return nil
	})
}

// names yields those of all records, with the shredded ones that it is given, in an order of its own. It goes on after a name, unless that is "".
func (p keyPlace) names(ctx context.Context, after string, shredded map[string]bool) iter.Seq2[string, error] {
	folderOf := func(name string) uint64 { return keyFolder(keys.Record{Name: name}.TenantName()) }
	return func(yield func(string, error) bool) {
		var folder uint64
		if after != "" {
			folder = folderOf(after)
		}
		for after := after; folder < keyFolders; folder, after = folder+1, "" {
			var names []string
			for name := range shredded {
				if folderOf(name) == folder {
					names = append(names, name)
				}
			}
			if err := p.List(ctx, fmt.Sprintf("%s/%02x", keysFolder, folder), func(object string, _ Tier) error {
				if name, whole := recordIn(object); whole {
					names = append(names, name)
				}
				return nil
			}); err != nil {
				yield("", err)
				return
			}
			for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
				if name > after && !yield(name, nil) {
					return
				}
			}
		}
	}
}
