package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
)

const (
	// Format 1 has no run in its keys, and no entry of it is checked. Formats 1 and 2 have no tips, and no logs.
	format = 3
	// keptFormat is that of snapshots and tips from level 4. An earlier release would prune what [Snapshot.Kept] and legal holds keep.
	keptFormat = 4
	// followedKeptFormat is theirs from level 5. Release 0.6.0 would prune what a tip's [keptIndex] needs, and the last copies of tags.
	followedKeptFormat = 5
)

// formatNow returns that of a snapshot or a tip. It is asked after the cluster record has been read.
func formatNow() int {
	if level.Has(level.Fifth) {
		return followedKeptFormat
	}
	return keptFormat
}

// A Snapshot is the result of one pass over a cluster. Each tenant in it is as it was at some moment of
// that pass, with its history. Or it is what followers had copied at one moment.
type Snapshot struct {
	Format  int               `json:"format"`
	ID      string            `json:"id"`
	Base    string            `json:"base,omitempty"` // the id of the snapshot that it was built on
	Time    time.Time         `json:"time"`           // when the pass began, by the cluster's clock
	Cluster api.StoredCluster `json:"cluster"`
	Tenants index             `json:"tenants"`
	// Templates and the cluster record are read after the tenants, and so have all that those need.
	Templates index `json:"templates"`
	keptIndex
	// Missed are the tenants that couldn't be read. Each is as in the snapshot before, if it was in that.
	Missed []string `json:"missed,omitempty"`
	// Owed are the deleted tenants whose last commits couldn't be read. They aren't in the snapshot.
	Owed []debt `json:"owed,omitempty"`
	// Gaps is only in the progress of a pass. It names tenants that have lost history, which no later pass would find again.
	Gaps []string `json:"gaps,omitempty"`
	// OnlyChanged is only in the progress of a pass too. It says that the pass wasn't a full one, and that no two of its parts overlap.
	OnlyChanged bool `json:"only_changed,omitempty"`
	// Verified says that the entries of its indexes which are checked have passed [auditor.judge]. Up to release 0.4.0 they had passed less.
	Verified bool `json:"verified,omitempty"`
	// Aside names its tenants if it has only copies that were set aside, and not the whole cluster. Time is then when that was.
	Aside []string `json:"aside,omitempty"`

	// Tips, of which the latest claim's comes first, take the place of Tenants for the names in their shares.
	Tips []*tip `json:"tips,omitempty"`
	Pass string `json:"pass,omitempty"` // with tips, the id of the last snapshot without any

	unsaved bool // it isn't among the place's snapshots
	held    *Cut // if it was read from a hold
}

// pass returns the id of the last pass over the cluster, which has made all earlier claims void.
func (s *Snapshot) pass() string {
	if len(s.Tips) > 0 {
		return s.Pass
	}
	return s.ID
}

// verified says whether all that has gone into it is.
func (s *Snapshot) verified() bool {
	return !slices.ContainsFunc(s.Tips, func(t *tip) bool { return !t.Verified }) && (s.Verified || weigh(s.Tips)[nil] == 0)
}

// trusted yields the tenants for a run to build on. Only those from a source that is verified count as checked.
func (s *Snapshot) trusted(ctx context.Context, place Place) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for e, err := range s.tenants(ctx, place) {
			if t := s.owner(e.Name); t == nil && !s.Verified || t != nil && !t.Verified {
				e.Checked = false
			}
			if !yield(e, err) {
				return
			}
		}
	}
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

func (x index) names() (n int) {
	for _, p := range x {
		n += p.Names
	}
	return n
}

func (x index) bytes() (n int64) {
	for _, p := range x {
		n += p.Bytes
	}
	return n
}

// Size returns how many tenants the snapshot has, and the bytes of all its files. Those are estimates if shares overlap.
func (s *Snapshot) Size() (tenants int, bytes int64) {
	for t, weight := range weigh(s.Tips) {
		names, size := s.Tenants.names(), s.Tenants.bytes()
		if t != nil {
			names, size, weight = t.Tenants, t.Bytes, weight*float64(t.Parts)
		}
		tenants, bytes = tenants+int(math.Round(weight*float64(names))), bytes+int64(math.Round(weight*float64(size)))
	}
	return tenants, bytes + s.Templates.bytes() + s.Kept.bytes()
}

// A row is one name in an index.
type row struct {
	Name  string `json:"name"`
	Head  []byte `json:"head"`
	Files []file `json:"files,omitempty"`
	// Checked says that it was found whole, but for any history that is lost for good.
	Checked bool `json:"checked,omitempty"`
	// Tag, if set, is that of a cold head in storage which had this content. See [api.Stored].
	Tag uint64 `json:"tag,omitempty"`
	// Log has the committed records after the head's checkpoint, with their receipts. Only a follower copies any.
	Log [][]byte `json:"log,omitempty"`
	// These are as in [api.Stored].
	DeletedAt time.Time `json:"deleted_at,omitzero"`
	OnlyTags  bool      `json:"only_tags,omitempty"`
	Revived   bool      `json:"revived,omitempty"`
}

func (r row) bytes() (n int64) {
	for _, f := range r.Files {
		n += f.Size
	}
	return n
}

type file struct {
	api.StoredFile
	Run string `json:"run,omitempty"` // that stored it
}

// An entry is a row with its head decoded.
type entry struct {
	row
	head lease.Head
}

func newEntry(r row) (entry, error) {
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

func (e entry) manifest() pagefile.Manifest {
	m, _ := pagefile.ParseManifest(e.head.Manifest) // opening it reports that
	return m
}

// templateName returns that of the template whose files the tenant shares, or "".
func (e entry) templateName() string { return e.manifest().Template.Name }

// asOf returns a time up to which the entry surely has every commit: that of its last.
func (e entry) asOf() time.Time {
	for _, logged := range slices.Backward(e.Log) {
		if date, err := pages.ChangeTime(changeOf(logged)); err == nil { // a record that changes nothing has no time
			return time.UnixMicro(date.Earliest).UTC()
		}
	}
	return time.UnixMicro(e.manifest().Latest.Time.Earliest).UTC()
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
	return decode(key, data, into)
}

func decode(key string, data []byte, into any) error {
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

func newPart(entries []row) (part, []byte, error) {
	data, err := encode(entries)
	sum := sha256.Sum256(data)
	p := part{Hash: hex.EncodeToString(sum[:]), Last: entries[len(entries)-1].Name, Names: len(entries)}
	for _, e := range entries {
		p.Bytes += e.bytes()
	}
	return p, data, err
}

func (p part) read(ctx context.Context, place Place) (listed []piece, _ error) {
	var rows []row
	err := load(ctx, place, p.key(), &rows)
	for _, r := range rows {
		listed = append(listed, piece{row: r})
	}
	return listed, err
}

// entries yields an index's names in order. An error ends the sequence.
func (x index) entries(ctx context.Context, place Place) iter.Seq2[entry, error] {
	return entries((&source{place: place}).index(ctx, x, ""))
}

// from returns the parts that may hold the name or later ones.
func (x index) from(name string) index {
	i, _ := slices.BinarySearchFunc(x, name, func(p part, name string) int { return strings.Compare(p.Last, name) })
	return x[i:]
}

var errNotListed = errors.New("it is not in that snapshot")

// find returns the entry of a tenant or a template.
func (s *Snapshot) find(ctx context.Context, place Place, name string) (entry, error) {
	return (&source{place: place}).find(ctx, s, name)
}

// tenants yields them all in order. An error ends the sequence.
func (s *Snapshot) tenants(ctx context.Context, place Place) iter.Seq2[entry, error] {
	return (&source{place: place}).tenants(ctx, s, "")
}

// ErrEmpty means that a place has no snapshot.
var ErrEmpty = errors.New("there is no finished backup there")

var errRepairing = errors.New("the place lost part of the continuous backup, which isn't all copied again: choose a --snapshot from `paddock backup list`, and check it")

// IDs returns the ids of the place's snapshots, the oldest first.
func IDs(ctx context.Context, place Place) (ids []string, _ error) {
	err := place.List(ctx, snapshotsFolder, func(key string, _ Tier) error {
		id := strings.TrimPrefix(key, snapshotsFolder+"/")
		if _, err := time.Parse(idLayout, id); err == nil {
			ids = append(ids, id)
		}
		return nil
	})
	slices.Sort(ids)
	return ids, err
}

// Newest stands in place of an id for the latest snapshot with all that followers have copied since.
const Newest = "newest"

// Load returns a snapshot. The id "" is [Newest].
func Load(ctx context.Context, place Place, id string) (*Snapshot, error) {
	if _, err := time.Parse(idLayout, id); err == nil || asideID.MatchString(id) {
		if s, err := loadSnapshot(ctx, place, snapshotKey(id)); !errors.Is(err, fs.ErrNotExist) {
			return s, err
		}
		held, err := holds(ctx, place)
		if err != nil {
			return nil, err
		}
		for _, h := range held {
			if s := h.Snapshot; s.ID == id {
				s.held = &h.Cut
				return s, nil
			}
		}
	}
	switch found, err := surveyPlace(ctx, place); {
	case err != nil:
		return nil, err
	case found.newest.Time.IsZero() && len(found.ids) == 0:
		return nil, ErrEmpty
	case id != "" && id != Newest && id != found.newest.ID:
		return nil, fmt.Errorf("there is no snapshot %q: `paddock backup list` shows them", id)
	case found.newest.Time.IsZero():
		return nil, errRepairing
	default:
		return found.newest, nil
	}
}

func loadSnapshot(ctx context.Context, place Place, key string) (*Snapshot, error) {
	s := new(Snapshot)
	var into any = s
	if strings.HasPrefix(key, asidePrefix) {
		into = &hold{Snapshot: s}
	}
	if err := load(ctx, place, key, into); err != nil {
		return nil, err
	}
	return s, checkFormat(key, s.Format)
}

func checkFormat(key string, found int) error {
	if found < 1 || found > followedKeptFormat {
		return fmt.Errorf("%s has format %d, and this release reads formats up to %d", key, found, followedKeptFormat)
	}
	return nil
}
