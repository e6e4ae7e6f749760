package migrate

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A tag's export has a proof, and may be made again from a backup or in a restored cluster. So its list of migrations
// depends neither on the clock nor on what has become of the plan since the tag was made.

// ForTag returns the plan by which the export of a tag that was made at a time lists its migrations. An import judges
// that file as it does any that was exported then.
func (p *Plan) ForTag(made time.Time) *Plan {
	then := &Plan{Group: p.Group, Steps: slices.Clone(p.Steps[:p.AddedBy(made)]), undated: true}
	if len(then.Steps) > 0 {
		then.Baseline, then.Scope = p.Baseline, p.Scope
	}
	for i := range then.Steps {
		s := &then.Steps[i]
		if s.Paused, s.Only = false, nil; s.Since.After(made) {
			s.Version, s.Rollback = 0, 0
		}
	}
	return then
}

// rowDate returns the SQL for the date of a row which is added to a copy's list.
func (p *Plan) rowDate() string {
	if p.undated {
		return `'1970-01-01 00:00:00'`
	}
	return dateNow
}

// Recipe sums up what the list of a copy depends on, apart from its content. It is 0 if the copy gets none.
func (p *Plan) Recipe(at Progress) uint64 {
	if !p.Concerns(at) {
		return 0
	}
	sum := xxh3.New()
	fmt.Fprintf(sum, "%q %#v", p.Group, at.OfCopy())
	for _, s := range p.Steps {
		fmt.Fprintf(sum, " %q %d %d %d", s.Name, s.Digest, s.Version, s.Rollback)
	}
	return sum.Sum64() | 1
}
