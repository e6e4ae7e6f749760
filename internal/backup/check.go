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
)

// A Problem is a tenant or a template that can't be restored whole.
type Problem struct {
	Name string `json:"name"`
	What string `json:"what"`
}

// Check reads every file of the snapshot, compares it with its checksum, and judges each copy as a run does.
// With pages it also puts together each tenant's every page, as a restore would.
func (r *Reader) Check(ctx context.Context, pages bool) (problems []Problem, err error) {
	auditor, err := newAuditor(r.place)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, auditor.close()) }()
	var mu sync.Mutex
	budget := newBudget()
	check := func(ctx context.Context, e entry) error {
		q := audited{entry: e, template: r.files.entry(e.templateName()), atHand: newSmallFiles()}
		err := budget.each(ctx, e.Files, func(ctx context.Context, f *file) error {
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
		if err == nil && (pages || len(e.Log) > 0) && !isTemplate(e.Name) { // only a replay checks a log
			err = r.read(ctx, e, api.Point{}, func(c Copy) (err error) {
				if pages {
					_, err = io.Copy(io.Discard, c)
				}
				return err
			})
		}
		if err != nil && ctx.Err() == nil {
			mu.Lock()
			defer mu.Unlock()
			problems = append(problems, Problem{e.Name, err.Error()})
		}
		return ctx.Err()
	}
	err = cmp.Or(each(ctx, r.snapshot.Templates.entries(ctx, r.place), check), each(ctx, r.snapshot.tenants(ctx, r.place), check))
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
