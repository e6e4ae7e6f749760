package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"paddock/api"
	"paddock/internal/base/migrationfile"
	"paddock/internal/base/sqlcall"
)

// Only three things add to what a tenant has: a step that its writer runs, an operator's word, and the list with which its
// content came. Any other table can only be grounds for a hold.

// evidence is what a database's tables say of a plan.
type evidence struct {
	tables set
	listed set
	none   bool // it has no table, or its list says that it has no step
	// altered means that the tenant's own SQL has changed the list, which then shows nothing as applied.
	altered bool
	foreign string // the other group that its list is of, which likewise shows nothing
	shows   steps  // those in the list
	stray   string // a row of the list that is no step, and isn't from before the first

	hasTool bool // it has another tool's table of migrations
	tool    migrationfile.Reading
	// minded means that this is a framework's table, to which steps add rows, and that the next step checks it: see [Plan.RunMindful].
	minded bool
}

func (p *Plan) readEvidence(q Query, s Standing) (e evidence, err error) {
	if e.tables, err = q.tables(); err == nil && e.tables[listTable] && s.listCounts() {
		e.listed, err = q.list()
	}
	if err == nil {
		e.tool, e.hasTool, err = p.readTools(q, e.tables)
	}
	if err == nil && e.tables[sharedTable] && s.Level < len(p.Steps) && p.Steps[s.Level].Mindful {
		var lists []frameworkList
		lists, err = p.frameworkLists(q, "")
		e.minded = slices.ContainsFunc(lists, func(l frameworkList) bool { return l.Table == sharedTable })
	}
	if err != nil {
		return e, during("reading "+listTable+", or another tool's list", err)
	}
	e.none = len(e.tables) == 0 || e.listed[p.beforeRow()]
	e.altered, e.foreign = s.altered(e.listed), foreign(e.listed, p.Group)
	rest := maps.Clone(e.listed)
	for i, step := range p.Steps {
		if rest[step.Name] {
			e.shows = e.shows.with(i)
			delete(rest, step.Name)
		}
	}
	for _, name := range rest.sorted() {
		remark := strings.HasPrefix(name, beforeMark) || strings.HasPrefix(name, groupMark) || strings.HasPrefix(name, versionTagRow)
		if !remark && !p.precedes(name) {
			e.stray = strconv.Quote(name)
			break
		}
	}
	return e, nil
}

func (p *Plan) readTools(q Query, tables set) (all migrationfile.Reading, found bool, _ error) {
	read := set{}
	for _, tool := range migrationfile.Tools {
		if !tables[tool.Table] || read[tool.Table] {
			continue
		}
		values, err := q(fmt.Sprintf(`WITH listed(key, ended) AS (%s) SELECT substr(CAST(key AS TEXT), 1, %d), iif(ended, 'yes', '') FROM listed LIMIT %d`,
			tool.Rows, maxKey, maxRows))
		if failure, failed := errors.AsType[*sqlcall.Error](err); failed && strings.HasPrefix(failure.Message, "no such column") {
			continue // the table is another tool's
		} else if err != nil {
			return all, found, err
		}
		rows, files := make([]migrationfile.Row, len(values)), make([]migrationfile.File, len(p.Steps))
		for i, v := range values {
			rows[i].Key, _ = v[0].(string)
			rows[i].Ended = v[1] == "yes"
		}
		for i := range p.Steps {
			files[i] = p.Steps[i].file()
		}
		all, read[tool.Table] = all.Or(tool.Reader(files)(rows)), true
	}
	return all, len(read) > 0, nil
}

func (p *Plan) precedes(name string) bool { return migrationfile.Precedes(name, p.Steps[0].Name) }

// Locate returns the progress of a tenant after a look at its list. That adds to its level only until Paddock's first
// step, and holds the tenant if it leaves in doubt whether that has its next step.
func (p *Plan) Locate(q Query, at Progress) (Progress, error) {
	lost, err := p.listsLostSteps(q, at)
	switch {
	case err != nil:
		return at, err
	case lost || p.Astray(at) || at.trail == 0 && at.basis == byCount && at.Level > len(p.Steps):
		return p.retrace(q, at, lost)
	case len(p.Steps) == 0 || at.unsure && (!at.listCounts() || at.pin == lostPin):
		return at, nil
	case !at.listCounts() && at.Level >= len(p.Steps):
		return p.pinTools(q, at)
	}
	e, err := p.readEvidence(q, at.Standing)
	if err != nil {
		return at, err
	}
	before := at.Standing
	if at.basis == byList && at.Level > 0 && (e.foreign != "" || at.pin == lostPin && e.stray == "" && e.shows.end() <= at.Level) {
		at.basis, at.pin = byCount, 0 // an operator has said what it has of this plan, and its list has nothing to add
		return p.Locate(q, at)
	}
	if at.listCounts() && e.foreign == "" && at.pin != lostPin {
		at = p.adopt(e, at)
		at.trail, at.digest = p.traced(before, at.Standing), p.digested(before, at.Standing)
	}
	at.versionTags = e.firstPin(at.Standing, before.basis)
	if at.Level < len(p.Steps) && at.doubt == "" {
		if at.doubt = e.doubt(at, before.Level, p.Steps[at.Level].Name); at.doubt != "" {
			at.unsure = true
			at = at.held(cmp.Or(at.hold, api.HeldUnclear), at.Level+1)
		}
	}
	if at.versionTags.toolPin() != 0 && (at.doubt != "" || at.cleared > at.Level) { // an operator must speak, or has spoken, for these rows
		at.versionTags = at.versionTags.without(at.versionTags.toolPin()).with(toolPinOf(e.tool.Strays))
	}
	at.unvouched = at.unvouched && (at.unsure || at.Level == 0 && !e.none)
	at, err = p.settle(e, at)
	return p.overruling(e, at), err
}

// adopt counts the steps that the list shows.
func (p *Plan) adopt(e evidence, at Progress) Progress {
	mirrored, digests := at, digestsIn(e.listed)
	if at.basis == byOldCount {
		at.Level, at.basis = 0, byList
	}
	for i := at.Level; i < len(p.Steps) && !e.altered; i++ {
		if e.shows.has(i) {
			at.ahead, at.versionTags = at.ahead.with(i), p.asListed(at.versionTags, i, e.listed, digests[p.Steps[i].Name])
		}
	}
	at = at.reach(0)
	switch {
	case at.Level < min(mirrored.Level, len(p.Steps)):
		at.unsure, at.Failure, at.Attempt = true, "", 0
		at = at.held(api.HeldUnlisted, mirrored.Level)
	case at.Level == mirrored.Level:
		at.Failure, at.Attempt = mirrored.Failure, mirrored.Attempt
	}
	if at.Level > 0 && e.stray == "" && !e.altered { // or else it may list steps that are about to be added
		at.basis = byCount
	}
	return at.reach(0)
}

// toolApplied is in a doubt that a row of the step itself has raised. Tenants have stored it, so it must stay as it is.
const toolApplied = " suggests that another tool has applied "

// doubt says why a tenant may have its next step already, or "". So many were counted before this look.
func (e evidence) doubt(at Progress, counted int, next string) string {
	switch {
	case e.wentOn(at) && e.tool.Begun > at.Level:
		return e.tool.Table + " has changed since the last --has, and" + toolApplied + next + ", or part of it"
	case e.wentOn(at) && e.tool.Strays != 0 && !e.minded:
		return e.tool.Table + " has changed since the last --has, and has a row that is none of the migrations, so its tool may have applied " + next
	case at.Level < at.cleared:
	case e.foreign != "":
		return "it lists the migrations of the group " + strconv.Quote(e.foreign) + ", so nothing says whether it has " + next
	case e.listed[unsureRow]:
		return "it was exported from a tenant that may have had " + next
	case at.pin == lostPin:
		return "its content is from before the count's history, so nothing says for certain whether it has " + next
	case e.altered && (at.pin != noRows || e.shows.end() > at.Level):
		return "its own SQL has changed " + listTable + ", which therefore doesn't say whether it has " + next
	case e.shows != "" && e.stray != "":
		return listTable + " has the row " + e.stray + ", which is none of the migrations"
	case e.shows.end() > at.Level && (counted == 0 || counted < at.Level):
		return listTable + " has later migrations, and lacks " + next
	case e.tool.Begun > at.Level:
		return e.tool.Table + toolApplied + next + ", or part of it"
	case at.versionTags.toolPin() != 0 && e.tool.Strays != 0 && !e.minded && !at.versionTags.has(toolPinOf(e.tool.Strays)):
		return e.tool.Table + " has a row that is none of the migrations, and that nobody has spoken for, so its tool may have applied " + next + " as it was before an edit"
	case at.basis == byTools && e.tool.Count < at.Level && e.tool.Doubt != "":
		return e.tool.Doubt
	case at.origin.doubtful() && !e.none:
		return "it has tables, and nothing says whether it has " + next
	}
	return ""
}
