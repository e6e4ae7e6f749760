package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/tenant/migrate"
)

// A choice is a selector that has been checked.
type choice struct {
	filter
	prefix string
	names  []string // in order, each once
	// leftBehind is how many of a tag's tenants no listing finds, since only a backup has them.
	leftBehind int
}

// A filter is the part of a choice that goes by heads.
type filter struct {
	Named bool    `json:"named"` // so each tenant must exist, and may be a branch
	Group *string `json:"group"`
	// Tags has the tag at which each group is read. It leaves out all other tenants.
	Tags map[string]cluster.TagID `json:"tags,omitempty" leveltest:"zero"`
}

func choose(s api.Selector) (choice, error) {
	ways := slices.DeleteFunc([]bool{s.All, s.Group != "", s.Prefix != "", len(s.Tenants) > 0}, func(given bool) bool { return !given })
	bad := slices.IndexFunc(s.Tenants, func(name string) bool { return !lease.ValidName(name) })
	switch {
	case len(ways) != 1:
		return choice{}, api.Errorf(api.BadRequest, "choose the tenants in exactly one way: all, a group, a prefix, or a list of at least one")
	case s.Prefix != "" && !lease.ValidName(s.Prefix):
		return choice{}, api.Errorf(api.BadRequest, "no tenant's name can start with %.80q: names have only a-z, 0-9, '-' and '_'", s.Prefix)
	case bad >= 0:
		return choice{}, api.Errorf(api.BadRequest, "%.80q can't be a tenant's name", s.Tenants[bad])
	case len(s.Tenants) > api.MaxQueryTenants:
		return choice{}, api.Errorf(api.TooLarge, "the list has %d tenants, and the limit is %d", len(s.Tenants), api.MaxQueryTenants)
	}
	return choice{filter: filter{Named: len(s.Tenants) > 0}, prefix: s.Prefix, names: slices.Compact(slices.Sorted(slices.Values(s.Tenants)))}, nil
}

// wants says whether a tenant that exists is chosen.
func (f filter) wants(m migrate.Membership) bool {
	return f.Named || !m.Branch && (f.Group == nil || m.Group == *f.Group)
}

// countMigrations returns how many each group has, if any, and how often those were amended.
func countMigrations(record *cluster.Record) (counts, amendments map[string]int) {
	counts, amendments = map[string]int{}, map[string]int{}
	for _, plan := range migrate.Plans(record) {
		if len(plan.Steps) > 0 {
			counts[plan.Group], amendments[plan.Group] = len(plan.Steps), plan.Amendments(len(plan.Steps))
		}
	}
	return counts, amendments
}

// A position is how far a query has come. As text it is the last name, and then each group's count of migrations when the
// query began, as in acme@:5,directory:2. The default group has no name there. A count of amendments, if any, follows a dot.
type position struct {
	after      string
	migrations map[string]int // nil if the text has only a name
	amendments map[string]int
}

// maxPosition is several times as long as one that names every group.
const maxPosition = 64 << 10

func parsePosition(text string) (p position, _ error) {
	if len(text) > maxPosition {
		return p, api.Errorf(api.BadRequest, "a query can't go on after a text of %d bytes: give what the interrupted query said", len(text))
	}
	name, counts, counted := strings.Cut(text, "@")
	valid := name == "" || lease.ValidName(name)
	if p.after = name; counted {
		p.migrations, p.amendments = map[string]int{}, map[string]int{}
	}
	for count := range strings.FieldsFuncSeq(counts, func(c rune) bool { return c == ',' }) {
		group, digits, _ := strings.Cut(count, ":")
		digits, amended, _ := strings.Cut(digits, ".")
		n, err := strconv.ParseUint(digits, 10, 31)
		p.migrations[group], valid = int(n), valid && err == nil
		n, err = strconv.ParseUint(cmp.Or(amended, "0"), 10, 31)
		p.amendments[group], valid = int(n), valid && err == nil
	}
	if !valid {
		return p, api.Errorf(api.BadRequest, "a query can't go on after %.200q: give a tenant's name, or what the interrupted query said", text)
	}
	return p, nil
}

func (p position) String() string {
	var counts []string
	for _, group := range slices.Sorted(maps.Keys(p.migrations)) {
		counts = append(counts, strings.TrimSuffix(fmt.Sprintf("%s:%d.%d", group, p.migrations[group], p.amendments[group]), ".0"))
	}
	return p.after + "@" + strings.Join(counts, ",")
}
