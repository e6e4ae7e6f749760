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
)

const (
	format = 1

	snapshotsFolder = "snapshots"
	partsFolder     = "index"
	filesFolder     = "files"
	progressKey     = "progress"

	idLayout = "20060102T150405.000Z"
)

// A Snapshot is the result of one pass over a cluster. Each tenant in it is as it was at some moment of
// that pass, with its history.
type Snapshot struct {
	Format  int               `json:"format"`
	ID      string            `json:"id"`
	Time    time.Time         `json:"time"` // when the pass began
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
	Hash  string `json:"hash"` // SHA-256 of the stored object, and its name
	Last  string `json:"last"`
	Names int    `json:"names"`
	Bytes int64  `json:"bytes"` // of their files
}

func endsPart(name string) bool { return xxh3.HashString(name)%256 == 0 }

func (p part) key() string { return partsFolder + "/" + p.Hash }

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

// An entry is one name in an index.
type entry struct {
	api.Stored
	head lease.Head
}

func newEntry(stored api.Stored) (entry, error) {
	in := wire.NewReader(stored.Head)
	e := entry{stored, lease.ReadHead(in)}
	if err := in.Close(); err != nil {
		return e, fmt.Errorf("the head of %s: %w", stored.Name, err)
	}
	return e, nil
}

// fileKey goes by the tenant's id, since a later tenant of the name may have files of the same names.
func (e entry) fileKey(file string) string {
	id := e.head.Tenant.String()
	return filesFolder + "/" + id[:2] + "/" + id + "-" + file
}

func (e entry) readFile(ctx context.Context, place Place, file api.StoredFile) ([]byte, error) {
	data, err := place.Get(ctx, e.fileKey(file.Name))
	if err == nil && xxh3.Hash(data) != file.Hash {
		err = fmt.Errorf("%s is damaged", e.fileKey(file.Name))
	}
	if err != nil {
		return nil, fmt.Errorf("a file of %s: %w", e.Name, err)
	}
	return data, nil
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
		return fmt.Errorf("%s is damaged: %w", key, err)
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

func newPart(entries []api.Stored) (part, []byte, error) {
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
			var listed []api.Stored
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

// ErrEmpty means that a place has no snapshot.
var ErrEmpty = errors.New("there is no finished backup there")

// IDs returns the ids of the place's snapshots, the oldest first.
func IDs(ctx context.Context, place Place) (ids []string, _ error) {
	err := place.List(ctx, snapshotsFolder, func(key string, _ time.Time) error {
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
	if s.Format != format {
		return nil, fmt.Errorf("%s has format %d, and this release reads format %d", key, s.Format, format)
	}
	return s, nil
}
