package backup

import (
	"context"
	"math"
	"slices"
	"time"
)

// fanIn layers of one level are merged into one of the next. So a tip has few, however many batches went into it.
const fanIn = 8

const bottom = math.MaxInt // the level of the layer that has every tenant

// A stack is a follower's layers, the oldest first.
type stack []*stacked

type stacked struct {
	*layer
	level   int
	through uint64 // the last batch that it has
	merger  string // the run of the merge that is reading it, if one is
}

func (s stack) layers() (layers []*layer) {
	for _, l := range s {
		layers = append(layers, l.layer)
	}
	return layers
}

// holding returns the layer that has a batch, or nil if that isn't stored yet.
func (s stack) holding(batch uint64) *layer {
	if i := slices.IndexFunc(s, func(l *stacked) bool { return l.through >= batch }); i >= 0 {
		return s[i].layer
	}
	return nil
}

// horizon returns the earliest of a run and those of the merges under way.
func (s stack) horizon(run string) string {
	for _, l := range s {
		if l.merger != "" {
			run = min(run, l.merger)
		}
	}
	return run
}

func (s stack) busy() bool {
	return slices.ContainsFunc(s, func(l *stacked) bool { return l.merger != "" })
}

// due returns neighbours that should be merged now, if there are any.
func (s stack) due(all bool) stack {
	if all && s[0].merger == "" {
		if s.busy() {
			return nil
		}
		return slices.Clone(s)
	}
	for i := 1; i+fanIn <= len(s); i++ {
		if some := s[i : i+fanIn]; !some.busy() && !slices.ContainsFunc(some, func(l *stacked) bool { return l.level > some[fanIn-1].level }) {
			return slices.Clone(some)
		}
	}
	return nil
}

// tidy starts the merges that are due. All layers are merged once they have come as far as a snapshot wants, which
// leaves no trace of the tenants that were deleted by then.
func (f *follower) tidy(ctx context.Context, wanted, reached time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		inputs, run := f.stack.due(f.tidied.Before(wanted) && !reached.Before(wanted)), f.run
		if inputs == nil {
			return
		}
		for _, l := range inputs {
			l.merger = run
		}
		f.tasks.Go(func() { f.merge(ctx, inputs, run, reached) })
	}
}

func (f *follower) merge(ctx context.Context, inputs stack, run string, reached time.Time) {
	last := inputs[len(inputs)-1]
	merged := &stacked{level: bottom, through: last.through}
	all := merge((&source{place: f.place}).layers(ctx, inputs.layers(), ""))
	if inputs[0].level == bottom {
		all = filter(all, func(p piece) bool { return !p.gone })
	} else {
		merged.level = last.level + 1
	}
	var err error
	merged.layer, err = writeLayer(ctx, f.place, run, all)
	f.resignIf(ctx, err)

	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range inputs {
		l.merger = ""
	}
	if err != nil {
		f.warn(ctx, "can't merge batches", err)
		return
	}
	first := slices.Index(f.stack, inputs[0])
	if f.stack = slices.Replace(f.stack, first, first+len(inputs), merged); merged.level == bottom {
		f.tidied = reached
	}
}

func (f *follower) stacks(l *layer) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Contains(f.stack.layers(), l)
}
