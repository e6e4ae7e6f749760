package backup

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync"

	"paddock/api"
)

// A Problem is a tenant or a template that can't be restored whole.
type Problem struct {
	Name string `json:"name"`
	What string `json:"what"`
}

// Check reads every file of the snapshot, and compares it with its checksum. With pages it also puts
// together each tenant's every page, as a restore would.
func (r *Reader) Check(ctx context.Context, pages bool) (problems []Problem, _ error) {
	var mu sync.Mutex
	budget := newBudget()
	check := func(ctx context.Context, e entry) error {
		err := budget.each(ctx, e.Files, func(ctx context.Context, file *api.StoredFile) error {
			_, err := e.readFile(ctx, r.place, *file)
			return err
		})
		if isTemplate := strings.HasPrefix(e.Name, "."); err == nil && pages && !isTemplate {
			err = r.read(ctx, e, api.Point{}, func(c Copy) error {
				_, err := io.Copy(io.Discard, c)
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
	err := slices.Concat(r.snapshot.Templates, r.snapshot.Tenants).each(ctx, r.place, check)
	slices.SortFunc(problems, func(a, b Problem) int { return strings.Compare(a.Name, b.Name) })
	return problems, err
}
