package backup

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"

	"paddock/internal/storage"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
)

const auditMemory = 32 << 20

// An auditor compares entries' files with what their heads need. It reads their catalogs from the place.
type auditor struct {
	storage.Storage // only ReadFile is called
	place           Place
	budget          budget
	dir             string
	cache           *pages.Cache
	open            sync.Map // *audited, by name
}

// fresh has some small files that were just copied, by name, so that an audit needn't fetch them back.
type fresh map[string][]byte

func (f fresh) offer(name string, data []byte) {
	if len(f) < filesAtOnce && len(data) <= 1<<20 {
		f[name] = data
	}
}

// An audited entry keeps the last file that was read, since a checkpoint's catalog and log mostly share one.
type audited struct {
	entry
	fresh fresh
	mu    sync.Mutex
	last  string
	data  []byte
}

func newAuditor(place Place) (_ *auditor, err error) {
	a := &auditor{place: place, budget: newBudget()}
	if a.dir, err = os.MkdirTemp("", "paddock-backup-"); err != nil {
		return nil, err
	}
	if a.cache, err = pages.NewCache(pages.Config{Storage: a, Dir: a.dir, MemoryBytes: auditMemory, DiskBytes: auditMemory}); err != nil {
		return nil, errors.Join(err, os.RemoveAll(a.dir))
	}
	return a, nil
}

func (a *auditor) close() error { return errors.Join(a.cache.Close(), os.RemoveAll(a.dir)) }

func (a *auditor) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte) (err error) {
	found, ok := a.open.Load(name)
	if !ok {
		return storage.ErrNoFile
	}
	e := found.(*audited)
	e.mu.Lock()
	defer e.mu.Unlock()
	if data, ok := e.fresh[file]; ok {
		e.last, e.data = file, data
	} else if e.last != file {
		e.last = ""
		if e.data, err = e.readNamed(ctx, a.place, file); err != nil {
			return err
		}
		e.last = file
	}
	if n, _ := bytes.NewReader(e.data).ReadAt(dst, offset); n < len(dst) {
		return e.lacks(file)
	}
	return nil
}

// A verdict says what of an entry can't be restored, and why.
type verdict struct {
	needs            pagefile.Needs
	content, history error
}

// audit takes the history up to the checkpoint known for whole.
func (a *auditor) audit(ctx context.Context, e entry, known pagefile.Link, fresh fresh) verdict {
	v := verdict{needs: pagefile.Needs{}}
	sizes, largest := make(map[string]int64, len(e.Files)), int64(0)
	for _, f := range e.Files {
		sizes[f.Name], largest = f.Size, min(max(largest, f.Size), bytesAtOnce)
	}
	if v.content = a.budget.Acquire(ctx, largest); v.content != nil {
		return v
	}
	defer a.budget.Release(largest)
	a.open.Store(e.Name, &audited{entry: e, fresh: fresh})
	defer a.open.Delete(e.Name)
	lacking := func(err error) error {
		for _, name := range slices.Sorted(maps.Keys(v.needs)) {
			if sizes[name] < v.needs[name] {
				return e.lacks(name)
			}
		}
		return err
	}
	if v.content = lacking(a.cache.AddLatest(ctx, v.needs, e.Name, e.head)); v.content == nil {
		v.history = lacking(a.cache.AddHistory(ctx, v.needs, e.Name, e.head, known))
	}
	return v
}
