package restore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"
	"testing/synctest"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

// patchyData gives each file once, and one not at all until it is mended.
type patchyData struct {
	Data
	left map[string]chan []byte
}

func (d patchyData) ReadFile(_ context.Context, file string) ([]byte, error) {
	select {
	case data := <-d.left[file]:
		return data, nil
	default:
		return nil, ErrDamaged
	}
}

func newQuietStage() *stage {
	s := newStage("", nil)
	s.cfg.Revive = func(_ context.Context, f Found, _ func() (lease.Number, error)) (lease.Content, error) {
		return f.Head.Content, nil
	}
	return s
}

func TestANameThatIsTriedAgainKeepsTheFilesThatAreStored(t *testing.T) {
	t.Parallel()
	s, data := newQuietStage(), patchyData{left: map[string]chan []byte{"2-1": make(chan []byte, 1), "2-2": make(chan []byte, 1)}}
	s.acme.Files, s.acme.Data = []storage.File{{Name: "2-1", Size: 5}, {Name: "2-2", Size: 5}}, data
	c := s.newCopier(&source{&opened{Backup: s}, s.record.Restore})
	for i, file := range s.acme.Files {
		data.left[file.Name] <- []byte("books")
		if _, err := c.restore(t.Context(), s.acme); (err == nil) != (i == 1) {
			t.Fatalf("try %d gave %v", i, err)
		}
	}
	if files, err := s.heads.ListFiles(t.Context(), "acme"); err != nil || len(files) != 2 {
		t.Errorf("storage has %v, %v", files, err)
	}
}

func TestATemplateThatATenantHasReadStaysWhenItIsGivenUp(t *testing.T) {
	t.Parallel()
	s := newQuietStage()
	s.acme.Name = storage.TemplatePrefix + "ledger"
	s.adoptions.TryAcquire(adoptionsAtOnce) // as by tenants that all need its pages for their first checkpoints
	if err := s.ReadFile(t.Context(), s.acme.Name, "2-1", 0, make([]byte, 5)); err != nil {
		t.Fatal(err)
	}
	s.record.Restore.Without = []string{s.acme.Name}
	s.copy(t)
	if err := s.heads.ReadFile(t.Context(), s.acme.Name, "2-1", 0, make([]byte, 5)); err != nil {
		t.Errorf("the tenant has lost the pages that it shares: %v", err)
	}
}

// withTemplate is a stage's backup, and one template.
type withTemplate struct {
	*stage
	template Found
}

func (b withTemplate) Find(ctx context.Context, name string) (Found, bool, error) {
	if storage.IsTemplate(name) {
		return b.template, true, nil
	}
	return b.stage.Find(ctx, name)
}

func newTemplateStage() (withTemplate, *copier) {
	s := newQuietStage()
	b := withTemplate{s, s.acme}
	b.template.Name, b.template.Head.Tenant, b.template.Data = storage.TemplatePrefix+"ledger", lease.NewTenantID(), cutShort{}
	s.acme.Head.Manifest = pagefile.Manifest{Template: pagefile.Owner{Name: b.template.Name, ID: b.template.Head.Tenant}}.Bytes()
	s.opened.Store(&opened{Backup: b})
	return b, s.newCopier(&source{s.opened.Load(), s.record.Restore})
}

// cutShort has only three bytes of each file.
type cutShort struct{ patchyData }

func (cutShort) ReadAt(_ context.Context, _ string, offset int64, dst []byte) error {
	if _, err := strings.NewReader("boo").ReadAt(dst, offset); err != nil {
		return ErrDamaged
	}
	return nil
}

func TestATenantThatWasAskedForKeepsWhatIsLeftOfItsTemplate(t *testing.T) {
	t.Parallel()
	b, c := newTemplateStage()
	_, asked := b.Read(t.Context(), "acme")
	b.record.Restore.Without = []string{b.template.Name}
	_, restored := c.restore(t.Context(), b.template)
	data := make([]byte, 3)
	if err := errors.Join(asked, restored, b.heads.ReadFile(t.Context(), b.template.Name, "2-1", 0, data)); err != nil || string(data) != "boo" {
		t.Errorf("the template's file has %q: %v", data, err)
	}
}

func TestATenantIsNotRestoredOntoItsTemplatesNamesake(t *testing.T) {
	t.Parallel()
	b, c := newTemplateStage()
	b.acme.Head.Manifest = pagefile.Manifest{Template: pagefile.Owner{Name: b.template.Name, ID: lease.NewTenantID()}}.Bytes()
	if _, err := c.restore(t.Context(), b.acme); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "a later template") {
		t.Errorf("its restore gave %v", err)
	}
}

// A row is a backup with one share of names.
type row struct {
	Backup
	names []Found
}

func (row) KeyNames(context.Context, string) iter.Seq2[string, error] {
	return func(func(string, error) bool) {}
}

func (r row) After(context.Context, bool, string) iter.Seq2[Found, error] {
	return func(yield func(Found, error) bool) {
		for _, f := range r.names {
			if !yield(f, nil) {
				return
			}
		}
	}
}

func TestOneDamagedNameStopsNoOtherOfItsShare(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, backup := newQuietStage(), row{}
		for i := range 2 * namesAtOnce {
			s.acme.Name = fmt.Sprintf("t%03d", i)
			backup.names = append(backup.names, s.acme)
		}
		backup.names[0].Data = patchyData{}
		w := &round{Restorer: s.Restorer, record: s.record, copier: s.newCopier(&source{&opened{Backup: backup}, s.record.Restore})}
		p, err := w.batch(t.Context(), 0, progress{})
		if err != nil || p.Failed != 1 || p.Tenants != len(backup.names)-1 {
			t.Errorf("the batch gave %+v, %v", p, err)
		}
		for i, f := range backup.names {
			if state, err := s.heads.Read(t.Context(), f.Name); err != nil || state.Head.Exists() != (i > 0) {
				t.Errorf("%s has %+v, %v", f.Name, state, err)
			}
		}
	})
}
