package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/restore"
)

// A templateSet has the templates that a copier has brought to the place, or found there. They never change. But if storage loses one, its name may be
// used again. The earlier one is then retired: it stays under its name and its id, for the copies that were made from it.
type templateSet struct {
	scanning sync.Mutex
	lacked   map[lease.TenantID]string // for each that a scan didn't bring, its run

	mu      sync.Mutex
	index   index
	entries map[string]entry
}

func (s *templateSet) all() index {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index
}

func (s *templateSet) get(name string) entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.entries[name]
}

func retiredName(template pagefile.Owner) string { return template.Name + "." + template.ID.String() }

// nameInUse returns the name that a template had in storage.
func nameInUse(name string) string {
	own, _, _ := strings.Cut(strings.TrimPrefix(name, storage.TemplatePrefix), ".")
	return storage.TemplatePrefix + own
}

func isRetired(name string) bool { return storage.IsTemplate(name) && nameInUse(name) != name }

// findTemplate returns the template with that name and id, of those that get gives by name, or none.
func findTemplate(wanted pagefile.Owner, get func(name string) entry) entry {
	if wanted.Name != "" {
		for _, name := range []string{wanted.Name, retiredName(wanted)} {
			if e := get(name); e.head.Tenant == wanted.ID {
				return e
			}
		}
	}
	return entry{}
}

// takeTemplates takes an index of templates. Unless that is verified, none of them counts as checked.
func (c *copier) takeTemplates(ctx context.Context, x index, verified bool) error {
	entries, err := c.templatesIn(ctx, x)
	if err != nil {
		return err
	}
	for name, e := range entries {
		e.Checked = e.Checked && verified
		entries[name] = e
	}
	c.templates.mu.Lock()
	defer c.templates.mu.Unlock()
	c.templates.index, c.templates.entries = x, entries
	return nil
}

func (c *copier) templatesIn(ctx context.Context, x index) (map[string]entry, error) {
	entries := map[string]entry{}
	for e, err := range x.entries(ctx, c.place) {
		if err != nil {
			return nil, placeError{err}
		}
		entries[e.Name] = e
	}
	return entries, nil
}

// template returns a template once the place has it whole. If it hasn't, that takes a scan, of which a run makes one for each template.
func (c *copier) template(ctx context.Context, wanted pagefile.Owner, run string) (entry, error) {
	find := func() entry { return findTemplate(wanted, c.templates.get) }
	if e := find(); wanted.Name == "" || e.Checked {
		return e, nil
	}
	c.templates.scanning.Lock()
	defer c.templates.scanning.Unlock()
	if !find().Checked && c.templates.lacked[wanted.ID] != run {
		if _, err := c.scanTemplates(ctx, run); err != nil {
			return entry{}, err
		}
	}
	if e := find(); e.Checked {
		return e, nil
	}
	c.templates.lacked[wanted.ID] = run
	return entry{}, fmt.Errorf("%s, from which it was made, is lost or can't be read", wanted.Name)
}

// scanTemplates copies those that the place lacks, and returns the names that it missed.
func (c *copier) scanTemplates(ctx context.Context, run string) (missed []string, _ error) {
	before, err := c.templatesIn(ctx, c.templates.all())
	if err != nil {
		return nil, err
	}
	p := newPass(c, &Snapshot{ID: run}, c.templates.all())
	if err := p.scan(ctx, "templates", func(yield func(entry, error) bool) {
		for _, name := range slices.Sorted(maps.Keys(before)) {
			if !isRetired(name) && !yield(c.templates.get(name), nil) {
				return
			}
		}
	}, &p.next.Templates); err != nil {
		return nil, err
	}
	now, err := c.templatesIn(ctx, p.next.Templates)
	if err != nil {
		return nil, err
	}
	inUse := len(now)
	for name := range before {
		if e := c.templates.get(name); now[name].head.Tenant != e.head.Tenant {
			e.Name = retiredName(pagefile.Owner{Name: nameInUse(name), ID: e.head.Tenant})
			now[e.Name] = e
		}
	}
	if len(now) > inUse {
		var all []row
		for _, name := range slices.Sorted(maps.Keys(now)) {
			all = append(all, now[name].row)
		}
		p.next.Templates = nil
		if err := p.addPart(ctx, all, &p.next.Templates); err != nil {
			return nil, err
		}
	}
	return p.next.Missed, c.takeTemplates(ctx, p.next.Templates, true)
}

// restoredName returns the name that a retired template gets in a restored cluster, where a later one has its own.
func restoredName(template pagefile.Owner) string {
	return fmt.Sprintf("%s%.47s-%.16s", storage.TemplatePrefix, strings.TrimPrefix(nameInUse(template.Name), storage.TemplatePrefix), template.ID)
}

// findRestored returns the retired template that is restored under a name.
func (v *View) findRestored(ctx context.Context, name string) (entry, error) {
	for e, err := range entries(v.index(ctx, v.snapshot.Templates, "")) {
		if err != nil || isRetired(e.Name) && restoredName(pagefile.Owner{Name: e.Name, ID: e.head.Tenant}) == name {
			e.Name = name
			return e, err
		}
	}
	return entry{}, errNotListed
}

// redirected returns a tenant whose head names its template as that is restored.
func (v *View) redirected(ctx context.Context, e entry) (entry, error) {
	m := e.manifest()
	if m.Template.Name == "" {
		return e, nil
	}
	retired, known := v.retired.Load(m.Template)
	if !known {
		_, err := v.find(ctx, v.snapshot, retiredName(m.Template))
		if err != nil && !errors.Is(err, errNotListed) && !errors.Is(forRestore(err), restore.ErrDamaged) { // whoever needs the template reports that
			return e, err
		}
		retired = err == nil
		v.retired.Store(m.Template, retired)
	}
	if retired.(bool) {
		m.Template.Name = restoredName(m.Template)
		e.head.Manifest = m.Bytes()
	}
	return e, nil
}
