package migrate

import (
	"math"
	"slices"
	"strings"

	"paddock/api"
)

// Two groups may well have migrations of the same name, such as 0001_init. So a list says whose it is, in a row that
// no step can have. One without that row is the default group's. Another group's list shows nothing as applied.

const groupMark = "(group "

// marked returns the rows of a list with those names.
func (p *Plan) marked(names []string) []string {
	if p.Group == "" || len(names) == 0 {
		return names
	}
	return append(names, groupMark+p.Group+")")
}

// foreign returns the name of the group that a list is of, or "" if it is empty or the given group's.
func foreign(listed set, group string) string {
	own := group == "" || len(listed) == 0
	for _, row := range listed.sorted() {
		if name, marks := strings.CutPrefix(row, groupMark); marks && name != group+")" {
			return GroupName(strings.TrimSuffix(name, ")"))
		} else if marks {
			own = true
		}
	}
	if own {
		return ""
	}
	return api.DefaultGroup
}

// CheckOrigin refuses a file that lists the migrations of another group than the one that a user has named.
func CheckOrigin(q Query, name string) error {
	group := storedName(name)
	listed, _ := q.list() // most files have none
	if other := foreign(listed, group); other != "" {
		return api.Errorf(api.Conflict, "the file lists the migrations of the group %q, and the tenant would be in %s. Name that group with --group, "+
			"or say with --has NAME which of the migrations of %[2]s the file has, or --has %s", other, GroupName(group), api.HasNone)
	}
	return nil
}

// CheckHas refuses a file that lists more migrations than its importer has said. Either may be wrong.
func (p *Plan) CheckHas(q Query, has string) error {
	stated, err := p.Imported(has)
	if err != nil {
		return err
	}
	found, _ := p.Locate(q, stated) // one that can't be read takes no step
	more := p.names(found.Standing)[stated.Level:]
	if listed, _ := q.list(); len(p.Steps) == 0 && foreign(listed, p.Group) == "" {
		more = slices.DeleteFunc(listed.sorted(), func(name string) bool { return !validName.MatchString(name) })
	}
	if tables, err := q.tables(); err == nil {
		if tool, _, _ := p.readTools(q, tables); tool.Count > stated.Level {
			more = append(more, p.Steps[tool.Count-1].Name)
		}
	}
	if len(more) == 0 {
		return nil
	}
	return api.Errorf(api.Conflict, "the file lists %s as applied, in %s or in its tool's table, and --has says %s. If the file is right, say --has %[1]s. "+
		"If not, delete the rows that are wrong from that table, and import it again", more[len(more)-1], listTable, has)
}

// OfBranch is the progress of a branch's content in the eyes of a plan. Anything may have been run on it.
var OfBranch = Progress{Standing: Standing{unsure: true}, until: math.MaxInt32}
