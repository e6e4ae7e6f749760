package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/tags"
)

// A Problem is a tenant or a template that can't be restored whole.
type Problem struct {
	Name string `json:"name"`
	What string `json:"what"`
}

// Check reads every file of the snapshot, compares it with its checksum, and judges each copy as a run does.
// With pages it also puts together each tenant's every page, as a restore would, and unwraps the deleted tenants' keys. Only that needs the key services.
// It passes over the tenants that have been shredded.
func (r *Reader) Check(ctx context.Context, pages bool) ([]Problem, error) {
	auditor := newAuditor(r.place)
	budget := newBudget()
	if r.record.Encrypts() { // its absence is no fault of the data's place
		if _, err := r.keys.open(ctx); err != nil && !errors.Is(err, errNoKeyPlace) {
			return nil, err
		}
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	problems, err := (&source{place: r.place}).problems(ctx, r.snapshot, func(ctx context.Context, e entry) error {
		q := audited{entry: e, template: findTemplate(e.manifest().Template, r.files.entry), atHand: newSmallFiles()}
		key, err := r.keys.recordOf(ctx, e)
		if err != nil || key.Shredded {
			return err
		}
		err = budget.each(ctx, e.Files, func(ctx context.Context, f *file) error {
			data, err := e.readFile(ctx, r.place, *f)
			q.atHand.offer(f.Name, data)
			return err
		})
		if err == nil {
			v := auditor.judge(ctx, q)
			if err = v.content; v.history != nil {
				err = fmt.Errorf("part of its history: %w", v.history)
			}
		}
		if err == nil && (pages || len(e.Log) > 0 && !key.Live()) && lease.ValidName(e.Name) { // only a replay checks a log
			err = r.read(ctx, e, api.Point{}, tags.Tag{}, func(c Copy) (err error) {
				if pages {
					_, err = io.Copy(io.Discard, c)
				}
				return err
			})
		}
		if err == nil && pages && key.Live() && !lease.ValidName(e.Name) { // a deleted tenant's tags have been judged, but need its key too
			_, err = r.keys.Key(ctx, e.Name, key.ID(), nil)
		}
		if api.CodeOf(err) == api.Unavailable { // and neither is a key service's
			giveUp(err)
		}
		return err
	})
	return problems, cmp.Or(context.Cause(ctx), err)
}

// unsound returns the names whose files are as they were copied, but don't give their content. It passes over those that were given up.
func (v *View) unsound(ctx context.Context, without []string) ([]Problem, error) {
	auditor := newAuditor(v.place)
	v.giveUp(without)
	return v.problems(ctx, v.snapshot, func(ctx context.Context, e entry) error {
		if v.leavesOut(ctx, e) {
			return nil
		}
		q := audited{entry: e, atHand: newSmallFiles()}
		q.template = findTemplate(e.manifest().Template, func(name string) entry {
			template, _ := v.find(ctx, v.snapshot, name) // or else the verdict says that it is lacking
			return template
		})
		if err := auditor.judge(ctx, q).content; errors.Is(err, pagefile.ErrCorrupt) || errors.Is(err, storage.ErrNoFile) {
			return err
		}
		return nil
	})
}

// problems returns what check says of each of the snapshot's templates and tenants, in order.
func (src *source) problems(ctx context.Context, s *Snapshot, check func(context.Context, entry) error) (problems []Problem, _ error) {
	var mu sync.Mutex
	visit := func(ctx context.Context, e entry) error {
		if err := check(ctx, e); err != nil && ctx.Err() == nil {
			mu.Lock()
			defer mu.Unlock()
			problems = append(problems, Problem{e.Name, err.Error()})
		}
		return ctx.Err()
	}
	err := cmp.Or(each(ctx, entries(src.index(ctx, s.Templates, "")), visit), each(ctx, src.tenants(ctx, s, ""), visit), each(ctx, entries(src.index(ctx, s.Kept, "")), visit))
	slices.SortFunc(problems, func(a, b Problem) int { return strings.Compare(a.Name, b.Name) })
	return problems, err
}

// each runs visit for the entries side by side, and stops at the first error.
func each(ctx context.Context, entries iter.Seq2[entry, error], visit func(context.Context, entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(namesAtOnce)
	for e, err := range entries {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return visit(ctx, e) })
	}
	return group.Wait()
}
