package migrate

import (
	"context"
	"strings"

	"paddock/api"
	"paddock/internal/storage"
)

// templates knows what each template's tables show of one plan. It reads each once, when it is first asked.
type templates struct {
	fleet *Fleet
	plan  *Plan
	read  map[string]inspected
}

type inspected struct {
	at  Progress
	err error
}

func (f *Fleet) templates(plan *Plan) *templates {
	own := *plan
	own.Baseline, own.forTemplates = api.Baseline{}, true
	return &templates{fleet: f, plan: &own, read: map[string]inspected{}}
}

// complete returns a tenant's progress, or its template's if no writer has looked at its tables yet.
func (t *templates) complete(ctx context.Context, e storage.Entry, at Progress) (Progress, error) {
	if at != (Progress{Standing: Standing{pin: at.pin}, past: at.past}) || at.pin == 0 && at.past != "" {
		return at, nil
	}
	name := templateOf(e.Head)
	if name == "" {
		return at, nil
	}
	return t.progress(ctx, name)
}

// progress takes a template's name in storage.
func (t *templates) progress(ctx context.Context, name string) (Progress, error) {
	template, known := t.read[name]
	if !known {
		ctx, cancel := context.WithTimeout(ctx, storageWait)
		defer cancel()
		state, err := t.fleet.Storage.Read(ctx, name)
		if err == nil {
			template.at, err = t.fleet.Local.Inspect(ctx, name, state.Head, t.plan)
		}
		if err != nil {
			template.err = api.Errorf(api.Unavailable, "reading the template %s: %v", strings.TrimPrefix(name, storage.TemplatePrefix), err)
		}
		t.read[name] = template
	}
	return template.at, template.err
}

// having returns the templates whose progress passes a test. One that can't be read is left out, since no tenant of it would serve.
func (t *templates) having(ctx context.Context, has func(Progress) bool) (names []string, _ error) {
	for e, err := range storage.ScanReadable(ctx, t.fleet.Storage, storage.TemplatePrefix) {
		if err != nil {
			return nil, api.Errorf(api.Unavailable, "listing templates: %v", err)
		}
		if !e.Head.Exists() {
			continue
		}
		if at, _ := t.progress(ctx, e.Name); has(at) {
			names = append(names, strings.TrimPrefix(e.Name, storage.TemplatePrefix))
		}
	}
	return names, nil
}
