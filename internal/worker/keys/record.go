// Package keys keeps tenants' data keys: wrapped in storage, and unwrapped in the memory of the workers that need them.
//
// Each key is a head of its own, beside its tenant's and apart from its files. Invariants:
//   - K1. A key's head is settled before any tenant's head names it.
//   - K2. A wrapped key is replaced only by one that has been seen to unwrap, and only a shred removes one.
//   - K3. A tenant closes only on its key service's own word, after a shred, or if its key's record is damaged. Its log and its wrapped key stay.
//   - K4. A group is found to have no plain copy only by a pass that began once no worker could make a plain tenant in it.
//   - K5. A master key is released only by a count of all keys, which marks it in the cluster record first. Whoever stores a key reads
//     that record afterwards, and takes the mark or the release away if the key needs that master key.
package keys

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/worker/keys/kms"
)

const recordFormat = 1

// A Record is what storage and the keys' backup have of one key. One with neither a wrapped key nor Shredded notes a fork.
type Record struct {
	// Name is the head's: see [NameOf] and [Record.ForkNote].
	Name   string         `json:"-"`
	Tenant lease.TenantID `json:"-"`
	// At rises with each change of the record.
	At       time.Time `json:"at"`
	Shredded bool      `json:"-"`
	// Damage says why the record can't be read. It then has only its name, and perhaps its tenant.
	Damage error `json:"-"`

	Wrapping
	Wrapped []byte `json:"wrapped,omitempty"`
	// By is what really wrapped it. Release 0.6.0 noted none: see [Record.version].
	By kms.Version `json:"by,omitempty"`
	// From is the name of the tenant that this one is a fork of.
	From string `json:"from,omitempty"`
	// LongFork is the name of the fork that the record notes, if its own name has only a digest of that.
	LongFork string `json:"fork,omitempty"`
	// Converted says that the tenant, or the one that it is a copy of, was stored in the clear before it had the key.
	Converted bool `json:"converted,omitempty"`
}

// A Wrapping says which master key wraps a key.
type Wrapping struct {
	KMS string `json:"kms,omitempty"`
	// Own is set if that is the tenant's own. Otherwise it is the one that its group had in that round.
	Own   bool   `json:"own,omitempty"`
	Group string `json:"group,omitempty"`
	Round uint64 `json:"round,omitempty"`
}

// PrefixOf starts the names of all the records of the tenants that have had a name.
func PrefixOf(tenant string) string { return storage.KeyPrefix + tenant + "." }

// NameOf returns that of a key's record.
func NameOf(tenant string, id crypt.KeyID) string { return PrefixOf(tenant) + id.String() }

const forkMark = "fork-"

// maxName is the longest that storage takes.
const maxName = 120

// IsFork says whether the key was made for a copy of a tenant of another name.
func (r Record) IsFork() bool { return r.From != "" && r.From != r.TenantName() }

// ForkNote returns the record that leads from such a key's source to it.
func (r Record) ForkNote() Record {
	tenant, fork := r.From, r.TenantName()
	note := Record{Name: PrefixOf(tenant) + forkMark + fork, At: r.At}
	if len(note.Name) > maxName {
		digest := sha256.Sum256([]byte(fork))
		note.Name, note.LongFork = PrefixOf(tenant)+forkMark+hex.EncodeToString(digest[:16]), fork
	}
	return note
}

// Split returns the two parts of a record's name.
func Split(name string) (tenant, rest string, ok bool) {
	tenant, rest, _ = strings.Cut(strings.TrimPrefix(name, storage.KeyPrefix), ".")
	_, isKey := crypt.ParseKeyID(rest)
	fork, isFork := strings.CutPrefix(rest, forkMark)
	return tenant, rest, storage.IsKey(name) && lease.ValidName(tenant) && (isKey || isFork && lease.ValidName(fork))
}

// ID returns that of the record's key, or the zero KeyID if it notes a fork.
func (r Record) ID() crypt.KeyID {
	_, rest, _ := Split(r.Name)
	if id, ok := crypt.ParseKeyID(rest); ok {
		return id
	}
	return crypt.KeyID{}
}

// Fork returns the name of the fork that the record notes, or "".
func (r Record) Fork() string {
	_, rest, _ := Split(r.Name)
	if fork, is := strings.CutPrefix(rest, forkMark); is {
		return cmp.Or(r.LongFork, fork)
	}
	return ""
}

// TenantName returns the name that the record's tenant has or had.
func (r Record) TenantName() string {
	tenant, _, _ := Split(r.Name)
	return tenant
}

// Live says whether the record has a wrapped key, or may have.
func (r Record) Live() bool { return len(r.Wrapped) > 0 || r.Damage != nil && r.Fork() == "" }

// Head returns the record as a name's first head. That of a shredded key is a tombstone with shorter settings, which has
// the stores erase the heads before it.
func (r Record) Head() lease.Head {
	text, _ := json.Marshal(r) // it has only plain values
	head := lease.Head{Version: lease.Version{Lease: 1, Seq: 1}, Tenant: r.Tenant, Deleted: r.Shredded}
	head.Settings = append([]byte{recordFormat}, text...)
	return head
}

// RestoredHead is [Record.Head] for a restore. Two workers that read the record before and after a rotation leave the later.
func (r Record) RestoredHead() lease.Head {
	head := r.Head()
	head.Seq = uint64(max(r.At.UnixMicro(), 1))
	return head
}

// Parse undoes [Record.Head].
func Parse(name string, head lease.Head) (Record, error) {
	r, in := Record{Name: name, Tenant: head.Tenant, Shredded: head.Deleted}, wire.NewReader(head.Settings)
	in.Version("a wrapped key", recordFormat)
	err := in.Err()
	if err == nil {
		err = json.Unmarshal(in.Rest(), &r)
	}
	if err == nil && r.Fork() == "" && r.Live() == r.Shredded {
		err = errors.New("it has to be either a wrapped key or a shredded one")
	}
	if err != nil {
		r = Record{Name: name, Tenant: head.Tenant, Damage: fmt.Errorf("read %s: %w", name, err)}
	}
	return r, r.Damage
}

func read(ctx context.Context, s storage.Heads, name string) (Record, error) {
	state, err := s.Read(ctx, name)
	switch {
	case err != nil:
		return Record{}, api.Errorf(api.Unavailable, "the tenant's wrapped key can't be read from storage: %v", err)
	case state.Head.Lease == 0:
		return Record{}, api.Errorf(api.KeyDenied, "storage has lost the wrapped key %s: restore the tenant from a backup", name)
	}
	return Parse(name, state.Head)
}

// Scan yields the records whose names have a prefix, shredded and damaged ones too. An error ends it.
// Each wrapped key is settled, since an earlier master key may be destroyed on the strength of it.
func Scan(ctx context.Context, s storage.Heads, prefix string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for page, err := range storage.Pages(ctx, s, storage.Query{Prefix: prefix, Limit: pageSize, KeepUnreadable: true}) {
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, e := range page.Entries {
				if r, err := settled(ctx, s, e); !yield(r, err) || err != nil {
					return
				}
			}
		}
	}
}

var errUnreadableHead = errors.New("storage can't give")

func settled(ctx context.Context, s storage.Heads, e storage.Entry) (Record, error) {
	if e.Unreadable {
		return Record{Name: e.Name, Damage: fmt.Errorf("%w %s", errUnreadableHead, e.Name)}, nil
	}
	if r, _ := Parse(e.Name, e.Head); !r.Live() || e.Doubt == storage.Settled {
		return r, nil
	}
	return settle(ctx, s, e.Name)
}

// settle returns a damaged record as [Scan] does.
func settle(ctx context.Context, s storage.Heads, name string) (Record, error) {
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	head, err := storage.SettledHead(ctx, s, name)
	r, _ := Parse(name, head)
	return r, err
}

const pageSize = 1000

// ShreddedError is what whoever needs a shredded key is told.
func (r Record) ShreddedError() error {
	return api.Errorf(api.KeyDenied, "%s was shredded at %s, so nothing can read it", r.TenantName(), r.At.UTC().Format(time.RFC3339))
}

// version returns "" if only the key service can tell.
func (r Record) version() kms.Version {
	if r.By != "" {
		return r.By
	}
	u, _ := kms.Parse(r.KMS) // a wrong one has no scheme that tells
	return u.VersionOf(r.Wrapped)
}

// Unwrap asks the record's key service for its key, at once, and sets By. Its errors are as those of [Ring.Key].
func (r *Record) Unwrap(ctx context.Context, client *kms.Client) (*crypt.Key, error) {
	if r.Shredded {
		return nil, r.ShreddedError()
	}
	u, err := kms.Parse(r.KMS)
	if err != nil {
		return nil, err
	}
	key, by, err := client.Unwrap(ctx, u, r.Wrapped, r.ID())
	r.By = cmp.Or(by, r.By)
	return key, explain(r.TenantName(), err)
}

// A serviceError is an answer of the API, whose cause is a key service's error.
type serviceError struct {
	answer *api.Error
	cause  error
	tenant string
}

func (e serviceError) Error() string   { return e.answer.Error() }
func (e serviceError) Unwrap() []error { return []error{e.answer, e.cause} }

func explain(tenant string, err error) error {
	switch {
	case err == nil:
		return nil
	case kms.Refused(err):
		return serviceError{api.Errorf(api.KeyDenied, "the key of %s can't be used: %v", tenant, err), err, tenant}
	}
	return serviceError{api.Errorf(api.Unavailable, "the key service of %s can't be used just now: %v", tenant, err), err, tenant}
}
