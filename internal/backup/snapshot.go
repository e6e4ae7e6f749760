package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

const (
	// Format 1 has no run in its keys, and no entry of it is checked.
	format = 2
)

// A Snapshot is the result of one pass over a cluster. Each tenant in it is as it was at some moment of
// that pass, with its history.
type Snapshot struct {
	Format  int               `json:"format"`
	ID      string            `json:"id"`
	Base    string            `json:"base,omitempty"` // the id of the snapshot that it was built on
	Time    time.Time         `json:"time"`           // when the pass began, by the cluster's clock
	Cluster api.StoredCluster `json:"cluster"`
	Tenants index             `json:"tenants"`
	// Templates and the cluster record are read after the tenants, and so have all that those need.
	Templates index `json:"templates"`
	// Missed are the tenants that couldn't be read. Each is as in the snapshot before, if it was in that.
	Missed []string `json:"missed,omitempty"`
}

// An index lists names in order, in parts. A name decides by itself whether a part ends with it, so
// snapshots share the parts in which nothing has changed.
type index []part

type part struct {
	Hash  string `json:"hash"`          // SHA-256 of the stored object
	Run   string `json:"run,omitempty"` // that stored it
	Last  string `json:"last"`
	Names int    `json:"names"`
	Bytes int64  `json:"bytes"` // of their files
}

func endsPart(name string) bool { return xxh3.HashString(name)%256 == 0 }

func (p part) key() string { return withRun(partsFolder+"/"+p.Hash, p.Run) }

// Size returns how many tenants the snapshot has, and the bytes of all its files.
func (s *Snapshot) Size() (tenants int, bytes int64) {
	for _, p := range s.Tenants {
		tenants += p.Names
	}
	for _, p := range slices.Concat(s.Tenants, s.Templates) {
		bytes += p.Bytes
	}
	return tenants, bytes
}

// A record is one name in an index.
type record struct {
	Name  string `json:"name"`
	Head  []byte `json:"head"`
	Files []file `json:"files,omitempty"`
	// Checked says that its files were compared with what its head needs.
	Checked bool `json:"checked,omitempty"`
}

type file struct {
	api.StoredFile
	Run string `json:"run,omitempty"` // that stored it
}

// An entry is a record with its head decoded.
type entry struct {
	record
	head lease.Head
}

func newEntry(r record) (entry, error) {
	in := wire.NewReader(r.Head)
	e := entry{r, lease.ReadHead(in)}
	if err := in.Close(); err != nil {
		return e, fmt.Errorf("the head of %s: %w", r.Name, err)
	}
	return e, nil
}

// fileKey goes by the tenant's id, since a later tenant of the name may have files of the same names.
func (e entry) fileKey(f file) string {
	id := e.head.Tenant.String()
	return withRun(filesFolder+"/"+id[:2]+"/"+id+"-"+f.Name, f.Run)
}

var errDamaged = errors.New("is damaged")

func (e entry) readFile(ctx context.Context, place Place, f file) ([]byte, error) {
	data, err := place.Get(ctx, e.fileKey(f))
	if err == nil && xxh3.Hash(data) != f.Hash {
		err = fmt.Errorf("%s %w", e.fileKey(f), errDamaged)
	}
	if err != nil {
		return nil, fmt.Errorf("a file of %s: %w", e.Name, err)
	}
	return data, nil
}

// readNamed reads a file that the entry's head leads to.
func (e entry) readNamed(ctx context.Context, place Place, name string) ([]byte, error) {
	i := slices.IndexFunc(e.Files, func(f file) bool { return f.Name == name })
	if i < 0 {
		return nil, e.lacks(name)
	}
	return e.readFile(ctx, place, e.Files[i])
}

func (e entry) lacks(file string) error {
	return fmt.Errorf("%w: the snapshot lacks file %s of %s", storage.ErrNoFile, file, e.Name)
}

// asOf returns a time up to which the entry surely has every commit: that of its last.
func (e entry) asOf() time.Time {
	m, _ := pagefile.ParseManifest(e.head.Manifest) // opening it reports that
	return time.UnixMicro(m.Latest.Time.Earliest).UTC()
}

// Neither fails without options.
var (
	compressor, _   = zstd.NewWriter(nil)
	decompressor, _ = zstd.NewReader(nil)
)

// encode returns compressed JSON, with a checksum.
func encode(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	return compressor.EncodeAll(text, nil), err
}

func load(ctx context.Context, place Place, key string, into any) error {
	data, err := place.Get(ctx, key)
	if err != nil {
		return err
	}
	text, err := decompressor.DecodeAll(data, nil)
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		return fmt.Errorf("%s %w: %w", key, errDamaged, err)
	}
	return nil
}

func save(ctx context.Context, place Place, key string, value any) error {
	data, err := encode(value)
	if err != nil {
		return err
	}
	return place.Put(ctx, key, data)
}

func newPart(entries []record) (part, []byte, error) {
	data, err := encode(entries)
	sum := sha256.Sum256(data)
	p := part{Hash: hex.EncodeToString(sum[:]), Last: entries[len(entries)-1].Name, Names: len(entries)}
	for _, e := range entries {
		for _, file := range e.Files {
			p.Bytes += file.Size
		}
	}
	return p, data, err
}

// entries yields an index's names in order. An error ends the sequence.
func (x index) entries(ctx context.Context, place Place) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for _, p := range x {
			var listed []record
			if err := load(ctx, place, p.key(), &listed); err != nil {
				yield(entry{}, err)
				return
			}
			for _, stored := range listed {
				if e, err := newEntry(stored); !yield(e, err) || err != nil {
					return
				}
			}
		}
	}
}

// from returns the parts that may hold the name or later ones.
func (x index) from(name string) index {
	i, _ := slices.BinarySearchFunc(x, name, func(p part, name string) int { return strings.Compare(p.Last, name) })
	return x[i:]
}

var errNotListed = errors.New("it is not in that snapshot")

func (x index) find(ctx context.Context, place Place, name string) (entry, error) {
	for e, err := range x.from(name).entries(ctx, place) {
		if err != nil || e.Name == name {
			return e, err
		}
		if e.Name > name {
			break
		}
	}
	return entry{}, fmt.Errorf("%s: %w", name, errNotListed)
}

// find returns the entry of a tenant or a template.
func (s *Snapshot) find(ctx context.Context, place Place, name string) (entry, error) {
	if strings.HasPrefix(name, storage.TemplatePrefix) {
		return s.Templates.find(ctx, place, name)
	}
	return s.Tenants.find(ctx, place, name)
}

// ErrEmpty means that a place has no snapshot.
var ErrEmpty = errors.New("there is no finished backup there")

// IDs returns the ids of the place's snapshots, the oldest first.
func IDs(ctx context.Context, place Place) (ids []string, _ error) {
	err := place.List(ctx, snapshotsFolder, func(key string) error {
		id := strings.TrimPrefix(key, snapshotsFolder+"/")
		if _, err := time.Parse(idLayout, id); err == nil {
			ids = append(ids, id)
		}
		return nil
	})
	slices.Sort(ids)
	return ids, err
}

// Load returns a snapshot, or for the id "" the latest.
func Load(ctx context.Context, place Place, id string) (*Snapshot, error) {
	ids, err := IDs(ctx, place)
	switch {
	case err != nil:
		return nil, err
	case len(ids) == 0:
		return nil, ErrEmpty
	case id == "":
		id = ids[len(ids)-1]
	case !slices.Contains(ids, id):
		return nil, fmt.Errorf("there is no snapshot %q: `paddock backup list` shows them", id)
	}
	return loadSnapshot(ctx, place, snapshotsFolder+"/"+id)
}

func loadSnapshot(ctx context.Context, place Place, key string) (*Snapshot, error) {
	s := new(Snapshot)
	if err := load(ctx, place, key, s); err != nil {
		return nil, err
	}
	if s.Format < 1 || s.Format > format {
		return nil, fmt.Errorf("%s has format %d, and this release reads formats up to %d", key, s.Format, format)
	}
	return s, nil
}
