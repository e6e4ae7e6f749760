package backup

import (
	"context"
	"fmt"
	"sync"
)

// A shelf has the templates that a copier has brought to the place, or found there. They never change.
type shelf struct {
	scanning sync.Mutex
	lacked   map[string]string // for each that a scan didn't bring, its run

	mu      sync.Mutex
	index   index
	entries map[string]entry
}

func (s *shelf) all() index {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index
}

func (s *shelf) get(name string) entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.entries[name]
}

// shelve takes an index of templates. Unless that is verified, none of them counts as checked.
func (c *copier) shelve(ctx context.Context, x index, verified bool) error {
	entries := map[string]entry{}
	for e, err := range x.entries(ctx, c.place) {
		if err != nil {
			return placeError{err}
		}
		e.Checked = e.Checked && verified
		entries[e.Name] = e
	}
	c.shelf.mu.Lock()
	defer c.shelf.mu.Unlock()
	c.shelf.index, c.shelf.entries = x, entries
	return nil
}

// template returns a template once the place has it whole. If it hasn't, that takes a scan, of which a run makes one for each name.
func (c *copier) template(ctx context.Context, name, run string) (entry, error) {
	if e := c.shelf.get(name); name == "" || e.Checked {
		return e, nil
	}
	c.shelf.scanning.Lock()
	defer c.shelf.scanning.Unlock()
	if !c.shelf.get(name).Checked && c.shelf.lacked[name] != run {
		if _, err := c.scanTemplates(ctx, run); err != nil {
			return entry{}, err
		}
	}
	if e := c.shelf.get(name); e.Checked {
		return e, nil
	}
	c.shelf.lacked[name] = run
	return entry{}, fmt.Errorf("%s can't be read, or storage has no trace of it", name)
}

// scanTemplates copies those that the shelf lacks, and returns the names that it missed.
func (c *copier) scanTemplates(ctx context.Context, run string) (missed []string, _ error) {
	p := newPass(c, &Snapshot{ID: run}, c.shelf.all())
	if err := p.scan(ctx, "templates", func(yield func(entry, error) bool) {
		for e, err := range c.shelf.all().entries(ctx, c.place) {
			if !yield(c.shelf.get(e.Name), err) {
				return
			}
		}
	}, &p.next.Templates); err != nil {
		return nil, err
	}
	return p.next.Missed, c.shelve(ctx, p.next.Templates, true)
}
