package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/lab/ledger"
)

// SmallLedger is the size of the usual tenant.
const SmallLedger = 1_000_000

// parallelism is how many calls run at once while a benchmark is set up or audited.
const parallelism = 64

// A Tenant is one ledger under test.
type Tenant struct {
	Name string
	Book *ledger.Book

	token  string
	writer atomic.Pointer[string] // as of its latest answer
	moves  atomic.Int64
}

// Token returns the tenant's own.
func (t *Tenant) Token() string { return t.token }

// Moves returns how often an answer came from another writer than the one before.
func (t *Tenant) Moves() int64 { return t.moves.Load() }

// Writer returns the worker that gave the tenant's latest answer, or "" before the first.
func (t *Tenant) Writer() string {
	if name := t.writer.Load(); name != nil {
		return *name
	}
	return ""
}

// ForEach calls fn for each number below n, several at a time, until one fails.
func ForEach(ctx context.Context, n int, fn func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(n, parallelism) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				if err := fn(ctx, i); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// Step is ForEach with progress reports. It returns how long the work took. On a cluster that other generators may share,
// fn is called through [Persist], and so must bear being called again.
func (s *Site) Step(ctx context.Context, what string, n int, fn func(context.Context, int) error) (time.Duration, error) {
	var done, attempts, reported atomic.Int64
	start := time.Now()
	err := ForEach(ctx, n, func(ctx context.Context, i int) (err error) {
		attempt := func() error {
			attempts.Add(1)
			return fn(ctx, i)
		}
		if s.Local != nil {
			err = attempt()
		} else {
			err = Persist(ctx, attempt)
		}
		count, period := done.Add(1), int64(time.Since(start)/(5*time.Second))
		if last := reported.Load(); period > last && reported.CompareAndSwap(last, period) {
			s.Log.Printf("%s: %d of %d", what, count, n)
		}
		return err
	})
	took := time.Since(start)
	if err != nil {
		return took, fmt.Errorf("%s: %w", what, err)
	}
	s.Log.Printf("%s: %d in %.1f s, %.0f a second", what, n, took.Seconds(), float64(n)/took.Seconds())
	if again := attempts.Load() - int64(n); again > 0 {
		s.Log.Printf("%s: %d attempts were refused or timed out, and were made again", what, again)
	}
	return took, nil
}

// A Template is a stored ledger that tenants start from.
type Template struct {
	Name    string
	History int64 // its number of entries
}

// Template stores a ledger of about size bytes, changed by the extra SQL, unless the cluster has it.
func (s *Site) Template(ctx context.Context, size int64, extra string) (Template, error) {
	t := Template{fmt.Sprintf("ledger-%d-%x", size, uint32(xxhash.Sum64String(extra))), ledger.EntriesIn(size)}
	var stored []api.Template
	err := Persist(ctx, func() (err error) {
		stored, err = s.Admin.Templates(ctx)
		return err
	})
	if err != nil || slices.ContainsFunc(stored, func(other api.Template) bool { return other.Name == t.Name }) {
		return t, err
	}
	s.Log.Printf("making a ledger of %.1f MB", float64(size)/1e6)
	return t, upload(ctx, size, extra, func(file io.Reader) error {
		_, err := s.Admin.PutTemplate(ctx, t.Name, file)
		return err
	})
}

// Create creates a tenant from the template, unless it exists.
func (s *Site) Create(ctx context.Context, name string, from Template) error {
	return s.CreateIn(ctx, "", name, from)
}

// CreateIn is [Site.Create] for a tenant of a group.
func (s *Site) CreateIn(ctx context.Context, group, name string, from Template) error {
	return ensure(ctx, func() error {
		_, err := s.Admin.CreateTenantWith(ctx, name, api.CreateTenant{Template: from.Name, Group: group})
		return err
	})
}

// Import creates a tenant from a ledger file of about size bytes, changed by the extra SQL, unless it exists.
func (s *Site) Import(ctx context.Context, name string, size int64, extra string) error {
	if _, err := s.Admin.ShowTenant(ctx, name); err == nil {
		return nil
	}
	return upload(ctx, size, extra, func(file io.Reader) error {
		_, err := s.Admin.ImportTenant(ctx, name, file)
		return err
	})
}

// upload makes a ledger file, and has it sent until it is stored.
func upload(ctx context.Context, size int64, extra string, send func(io.Reader) error) error {
	dir, err := os.MkdirTemp("", "paddock-ledger-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "ledger.db")
	if err := ledger.WriteFile(path, size, extra); err != nil {
		return err
	}
	return ensure(ctx, func() error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return send(file)
	})
}

// ensure tries create until the thing exists, whoever made it: generators may race to.
func ensure(ctx context.Context, create func() error) error {
	if err := Persist(ctx, create); client.Code(err) != api.AlreadyExists {
		return err
	}
	return nil
}

// Persist makes a call of a benchmark's set-up or audit, and repeats it while the cluster is too busy for it, since many
// generators together can ask for more than that can do.
func Persist(ctx context.Context, call func() error) error {
	const patience, longestPause = 3 * time.Minute, 8 * time.Second
	start := time.Now()
	for pause := time.Second; ; pause = min(2*pause, longestPause) {
		err := call()
		code := client.Code(err)
		busy := code == api.Unavailable || code == api.Overloaded || code == api.OutcomeUnknown || errors.Is(err, client.ErrOutcomeUnknown)
		if !busy || time.Since(start) > patience || !ctxtime.Sleep(ctx, rand.N(pause)) {
			return err
		}
	}
}

// Tenant gets a token for an existing tenant, without waking it.
func (s *Site) Tenant(ctx context.Context, name string, from Template) (*Tenant, error) {
	token, err := s.Admin.CreateToken(ctx, name, api.CreateToken{})
	number := int(xxhash.Sum64String(name) % 1e12)
	return &Tenant{Name: name, Book: ledger.NewBook(number, from.History), token: token}, err
}

// Ledgers returns n cold tenants of about size bytes, named prefix-0 and so on. It creates those
// that don't exist.
func (s *Site) Ledgers(ctx context.Context, prefix string, n int, size int64) ([]*Tenant, error) {
	template, err := s.Template(ctx, size, "")
	if err != nil {
		return nil, err
	}
	return s.Tenants(ctx, prefix, n, template)
}

// Tenants is Ledgers for any template.
func (s *Site) Tenants(ctx context.Context, prefix string, n int, from Template) ([]*Tenant, error) {
	tenants := make([]*Tenant, n)
	_, err := s.Step(ctx, "creating tenants", n, func(ctx context.Context, i int) (err error) {
		name := fmt.Sprintf("%s-%d", prefix, i)
		if err = s.Create(ctx, name, from); err == nil {
			tenants[i], err = s.Tenant(ctx, name, from)
		}
		return err
	})
	return tenants, err
}

// DB returns the tenant's database, reached with its own token.
func (s *Site) DB(t *Tenant) *client.DB { return s.Admin.Tenant(t.Name).WithToken(t.token) }

// Wake opens the tenants, with one posting each.
func (s *Site) Wake(ctx context.Context, tenants []*Tenant) error {
	_, err := s.Step(ctx, "opening tenants", len(tenants), func(ctx context.Context, i int) error {
		return post(ctx, s.DB(tenants[i]), tenants[i]).Err
	})
	return err
}

// Sleep makes the tenants cold.
func (s *Site) Sleep(ctx context.Context, tenants []*Tenant) error {
	_, err := s.Step(ctx, "putting tenants to sleep", len(tenants), func(ctx context.Context, i int) error {
		_, err := s.Admin.SleepTenant(ctx, tenants[i].Name)
		return err
	})
	return err
}

// Place deals the tenants out to the workers. The balancer leaves them there for 10 minutes.
func (s *Site) Place(ctx context.Context, tenants []*Tenant, workers ...string) error {
	_, err := s.Step(ctx, "placing tenants", len(tenants), func(ctx context.Context, i int) error {
		worker := workers[i%len(workers)]
		_, err := s.Admin.MoveTenant(ctx, tenants[i].Name, worker)
		tenants[i].writer.Store(&worker)
		return err
	})
	return err
}

// Query returns an audit's way to read the tenant.
func (s *Site) Query(t *Tenant) ledger.Query {
	db := s.DB(t)
	return func(ctx context.Context, sql string) ([]client.Row, error) {
		result, err := db.Query(ctx, sql)
		return result.Rows, err
	}
}

// Audit checks every tenant's books against what its postings were told.
func (s *Site) Audit(ctx context.Context, tenants []*Tenant) error {
	_, err := s.Step(ctx, "auditing books", len(tenants), func(ctx context.Context, i int) error {
		if err := tenants[i].Book.Audit(ctx, s.Query(tenants[i])); err != nil {
			return fmt.Errorf("tenant %s: %w", tenants[i].Name, err)
		}
		return nil
	})
	return err
}
