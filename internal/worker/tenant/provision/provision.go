// Package provision creates tenants and templates: it stores their first content, and publishes
// their first head.
package provision

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"paddock/api"
	"paddock/internal/base/crypt"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/sqlitefile"
)

// TemplatePrefix is what a template's name in storage starts with.
const TemplatePrefix = storage.TemplatePrefix

const (
	// maxTemplates bounds the templates' heads kept in memory.
	maxTemplates = 1024
	// checkFirst is the size up to which a file is checked before storage hears of it.
	checkFirst = 16 << 20
)

var (
	// ErrExists means that the name is taken.
	ErrExists = errors.New("that name is taken")
	// ErrUnsettled means that the name has an open tenant whose lease is being taken over, so that
	// only its writer can say for sure that it exists. After a creation the outcome is unknown, and the
	// head has the id that the new tenant would have.
	ErrUnsettled = storage.ErrUnsettled
	// ErrNoStorage means that a creation didn't begin.
	ErrNoStorage = errors.New("storage doesn't answer")
	// ErrNoTemplate means that no template has the name.
	ErrNoTemplate = errors.New("no such template")
)

// An Editor has SQLite change a file before it is stored. Each method returns the file's new size.
type Editor interface {
	// Load runs a dump on an empty database.
	Load(ctx context.Context, dump io.Reader, file *fsutil.TempFile, size int64, how api.Import) (int64, error)
	// Adopt refuses a file that needs what Paddock lacks, and rebuilds what another SQLite may have computed otherwise.
	Adopt(ctx context.Context, file *fsutil.TempFile, size int64, how api.Import) (int64, error)
	// RefuseList refuses a file that has a list of migrations for which nobody vouches.
	RefuseList(ctx context.Context, file *fsutil.TempFile, size int64, how api.Import) (int64, error)
	// Forget removes the traces of deleted rows from a template's tables.
	Forget(ctx context.Context, file *fsutil.TempFile, size int64) (int64, error)
}

// A Provisioner is safe for concurrent use. Each of its ways to create a tenant takes the Settings
// of the first head, and returns that head once it is settled.
type Provisioner struct {
	storage storage.Storage
	cache   *pages.Cache
	tempDir string
	check   sqlitefile.Checker
	Editor  Editor // without one, a file is stored as it comes
	// Admit, if set, may refuse the file of an import before anything is stored.
	Admit func(context.Context, *io.SectionReader, api.Import) error

	Keys Keys // without them, every tenant is plain

	mu        sync.Mutex
	templates map[string]lease.Head // they never change
}

// Keys decides which new tenants are encrypted.
type Keys interface {
	// Creating comes before the creation of a tenant with those settings, and done after its last call to storage.
	Creating(settings []byte) (done func())
	// ForNew stores a key for a tenant that is to be encrypted, and otherwise returns the zero KeyID.
	ForNew(ctx context.Context, name string, head lease.Head, from Origin) (crypt.KeyID, error)
}

// An Origin is what bears on a new tenant's key, beside its group.
type Origin struct {
	KMS string // its own master key
	// Tenant and Key are of the tenant that it is a copy of.
	Tenant string
	Key    crypt.KeyID
}

// New returns a provisioner that keeps uploads in tempDir while check looks at them.
func New(s storage.Storage, cache *pages.Cache, tempDir string, check sqlitefile.Checker) *Provisioner {
	return &Provisioner{storage: s, cache: cache, tempDir: tempDir, check: check, templates: map[string]lease.Head{}}
}

// Empty creates a tenant with an empty database.
func (p *Provisioner) Empty(ctx context.Context, name string, settings []byte) (lease.Head, error) {
	manifest := pagefile.NewManifest(pagefile.Block{}, p.cache.Clock().Date())
	return p.create(ctx, name, lease.Content{Manifest: manifest.Bytes(), Settings: settings}, nil)
}

// FromTemplate creates a tenant that shares a template's files, so nothing is copied.
func (p *Provisioner) FromTemplate(ctx context.Context, name, template string, settings []byte) (lease.Head, error) {
	head, err := p.template(ctx, template)
	if err != nil {
		return lease.Head{}, err
	}
	manifest, err := pagefile.ParseManifest(head.Manifest)
	if err != nil {
		return lease.Head{}, fmt.Errorf("template %s: %w", template, err)
	}
	manifest = manifest.Instance(pagefile.Owner{Name: TemplatePrefix + template, ID: head.Tenant}, p.cache.Clock().Date())
	return p.create(ctx, name, lease.Content{Size: head.Size, Manifest: manifest.Bytes(), Settings: settings}, nil)
}

// FromFile creates a tenant from an SQLite file or a dump, of up to how.MaxBytes. One that isn't sound creates nothing.
func (p *Provisioner) FromFile(ctx context.Context, name string, body io.Reader, how api.Import, settings []byte) (lease.Head, error) {
	return p.FromFileIf(ctx, name, body, how, settings, ctx.Err)
}

// FromFileIf is [Provisioner.FromFile], but calls last once only the new head is left to publish. An error of that creates nothing.
func (p *Provisioner) FromFileIf(ctx context.Context, name string, body io.Reader, how api.Import, settings []byte, last func() error) (lease.Head, error) {
	var legacy Legacy
	if how.WithKeys {
		keys, size, err := p.receiveLegacy(body)
		if err != nil {
			return lease.Head{}, err
		}
		defer keys.Close()
		legacy = Legacy{size, func(context.Context) io.ReadCloser { return io.NopCloser(io.NewSectionReader(keys, 0, size)) }}
	}
	file, err := p.receive(ctx, name, body, how)
	if err != nil {
		return lease.Head{}, err
	}
	defer file.Close()
	if p.Admit != nil {
		if err := p.Admit(ctx, io.NewSectionReader(file, 0, file.Size), how); err != nil {
			return lease.Head{}, err
		}
	}

	// Checking takes about as long as storing, so a large file goes through both at once.
	checking, stop := context.WithCancel(ctx)
	verdict := sync.OnceValue(func() error { return file.Check(checking, p.check) })
	defer verdict() //nolint:errcheck // only waits, so that the file isn't closed under the check
	defer stop()
	if file.Size > checkFirst {
		go verdict() //nolint:errcheck // the upload asks again
	} else if err := verdict(); err != nil {
		return lease.Head{}, err
	}
	return p.create(ctx, name, lease.Content{Size: file.Size, Settings: settings}, &source{
		open: func() io.Reader { return io.NewSectionReader(file, 0, file.Size) },
		verdict: func() error {
			if err := verdict(); err != nil {
				return err
			}
			return last()
		},
		origin:   Origin{KMS: how.KMS},
		legacy:   legacy,
		restored: how.FromBackup,
	})
}

// receiveLegacy takes the keys that come before an upload's database.
func (p *Provisioner) receiveLegacy(body io.Reader) (_ *fsutil.TempFile, size int64, _ error) {
	file, err := fsutil.CreateTemp(p.tempDir, "keys")
	if err != nil {
		return nil, 0, err
	}
	spool := bufio.NewWriter(file)
	counted := &io.LimitedReader{R: io.TeeReader(body, spool), N: math.MaxInt64}
	if _, err = receipt.Inherit(counted, func(string, []byte) {}); err == nil {
		err = spool.Flush()
	} else if file.Err() == nil && api.CodeOf(err) == "" {
		err = api.Errorf(api.BadRequest, "the upload doesn't begin with idempotency keys: %v", err)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, math.MaxInt64 - counted.N, nil
}

// receive makes a file of an upload, that is ready to be checked and stored.
func (p *Provisioner) receive(ctx context.Context, name string, body io.Reader, how api.Import) (*sqlitefile.File, error) {
	if _, err := p.vacant(ctx, name); err != nil {
		return nil, err
	}
	how.MaxBytes = min(how.MaxBytes, pagefile.MaxSize)
	body, isDump, err := sqlitefile.Unpack(body)
	if err != nil {
		return nil, err
	}
	database := body
	if isDump = isDump && p.Editor != nil; isDump {
		database = bytes.NewReader(sqlitefile.Empty())
	}
	file, err := sqlitefile.Receive(database, how.MaxBytes, how.FloatDigits, p.tempDir)
	if err != nil || p.Editor == nil {
		return file, err
	}
	if isDump {
		file.Size, err = p.Editor.Load(ctx, body, file.TempFile, file.Size, how)
	} else {
		file.Size, err = p.Editor.Adopt(ctx, file.TempFile, file.Size, how)
	}
	if err == nil && file.MayBeReplica {
		file.Size, err = p.Editor.RefuseList(ctx, file.TempFile, file.Size, how)
	}
	if err != nil {
		defer file.Close()
		return nil, cmp.Or(ctx.Err(), file.Blame(err))
	}
	return file, nil
}

// Fork creates a tenant with a scrubbed copy of a snapshot, which owes nothing to its source afterwards.
// The name counts as taken if a tenant was born under it after the lease since, even a deleted one.
// verdict has the last word, once the name is claimed and the copy stored.
func (p *Provisioner) Fork(ctx context.Context, name string, since lease.Number, from *pages.Snapshot, settings []byte, legacy Legacy, verdict func() error) (lease.Head, error) {
	seen, err := p.vacant(ctx, name)
	if err != nil {
		return lease.Head{}, err
	}
	return p.contend(ctx, name, seen, since, lease.Content{Size: from.Size(), Settings: settings}, &source{
		open:    func() io.Reader { return sqlitefile.Scrubbed(from.Reader(ctx), from.Size()) },
		verdict: verdict,
		origin:  Origin{Tenant: from.Name(), Key: from.Key().ID()},
		legacy:  legacy,
	})
}

// PutTemplate stores an SQLite file as a template, for good, without the remains of its deleted rows.
func (p *Provisioner) PutTemplate(ctx context.Context, template string, body io.Reader, how api.Import) (lease.Head, error) {
	file, err := p.receive(ctx, TemplatePrefix+template, body, how)
	if err != nil {
		return lease.Head{}, err
	}
	defer file.Close()
	if err := file.Check(ctx, p.check); err != nil {
		return lease.Head{}, err
	}
	if p.Editor != nil {
		if file.Size, err = p.Editor.Forget(ctx, file.TempFile, file.Size); err != nil {
			return lease.Head{}, file.Blame(fmt.Errorf("can't clear it of deleted rows: %w", err))
		}
	}
	return p.create(ctx, TemplatePrefix+template, lease.Content{Size: file.Size}, &source{
		open:    func() io.Reader { return sqlitefile.Scrubbed(file, file.Size) },
		verdict: ctx.Err,
	})
}

// template returns a template's head. It settles the head first (S3): tenants will depend on its
// files, which a head that was only read doesn't protect.
func (p *Provisioner) template(ctx context.Context, template string) (lease.Head, error) {
	p.mu.Lock()
	head, ok := p.templates[template]
	p.mu.Unlock()
	if ok {
		return head, nil
	}
	head, err := p.Settled(ctx, TemplatePrefix+template)
	if err != nil {
		return head, err
	}
	if !head.Exists() {
		return head, fmt.Errorf("%w: %s", ErrNoTemplate, template)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.templates) >= maxTemplates {
		clear(p.templates)
	}
	p.templates[template] = head
	return head, nil
}

// Settled is [storage.SettledHead].
func (p *Provisioner) Settled(ctx context.Context, name string) (lease.Head, error) {
	return storage.SettledHead(ctx, p.storage, name)
}
