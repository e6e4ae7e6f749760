package restore

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"testing/synctest"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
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

// A row is a backup with one share of names.
type row struct {
	Backup
	names []Found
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
