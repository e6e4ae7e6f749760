package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"paddock/api"
	"paddock/internal/base/migrationfile"
	"paddock/internal/base/sqlcall"
)

// A tenant can put anything into its tables, so only so much of one is read.
const (
	maxRows = 50_000
	maxKey  = 200
)

// A Query runs one statement on a database. Its own failure is a *sqlcall.Error.
type Query func(sql string) ([][]any, error)

// A row stands for one migration in a table.
type row struct {
	key   string
	ended bool
}

// rows runs a SELECT of keys, and of whether each has ended.
func (q Query) rows(sql string) ([]row, error) {
	values, err := q(fmt.Sprintf(`WITH listed(key, ended) AS (%s) SELECT substr(CAST(key AS TEXT), 1, %d), iif(ended, 'yes', '') FROM listed LIMIT %d`,
		sql, maxKey, maxRows))
	rows := make([]row, len(values))
	for i, v := range values {
		rows[i].key, _ = v[0].(string)
		rows[i].ended = v[1] == "yes"
	}
	return rows, err
}

func hasKey(rows []row, key string) bool {
	return slices.ContainsFunc(rows, func(r row) bool { return r.key == key })
}

// A reading is what one table says of a plan.
type reading struct {
	tool
	shows    steps  // as applied
	suspects steps  // may have been applied, or in part
	stray    string // a row that stands for no step that it shows
}

// pair gives each step the first row that it matches. A row stands for one step at most, since a
// later migration may have an earlier one's text. The first rows may be from before the plan begins.
func (p *Plan) pair(t tool, rows []row, early func(i int) bool) reading {
	r, free := reading{tool: t}, map[string][]int{}
	for i, row := range rows {
		free[row.key] = append(free[row.key], i)
	}
	paired := make([]bool, len(rows))
	for i, step := range p.Steps {
		keys := t.keys(step)
		k := slices.IndexFunc(keys, func(key string) bool { return len(free[key]) > 0 })
		if k < 0 {
			continue
		}
		first := free[keys[k]][0]
		free[keys[k]] = free[keys[k]][1:]
		if rows[first].ended {
			r.shows, paired[first] = r.shows.with(i), true
		} else {
			r.suspects = r.suspects.with(i)
		}
	}
	for i, row := range rows {
		if !paired[i] && (!row.ended || !early(i)) {
			r.stray = strconv.Quote(row.key)
			break
		}
	}
	return r
}

// precedes says whether a key has a number, and that is below the number of the plan's first step.
func (p *Plan) precedes(key string) bool {
	return numbered.MatchString(key) && migrationfile.CompareVersions(key, p.Steps[0].Name) < 0
}

// readHashes reads Drizzle's table. That has a row for each file, in the order of their numbers, which start at 0000.
// A row has the file's hash, and the time when the file was made, which is never before a time in its name.
func readHashes(p *Plan, t tool, rows []row) reading {
	made := make([]string, len(rows))
	for i := range rows {
		rows[i].key, made[i], _ = strings.Cut(rows[i].key, " ")
	}
	place := func(s Step) int {
		if match := drizzleName.FindStringSubmatch(s.Name); match != nil {
			n, _ := strconv.Atoi(match[1])
			return n
		}
		return -1
	}
	first := place(p.Steps[0])
	none := func(int) bool { return false }
	late := rows[min(max(first, 0), len(rows)):]
	r := p.pair(t, late, none)
	shows, begin := p.inOrder(t, late, r.shows)
	if first < 0 && begin > 0 && begin+shows.count() < len(late) { // no number says that the plan begins there, nor do the later rows
		shows = ""
	}
	r.shows = shows
	if first < 0 {
		begins := timeOf(p.Steps[0])
		r.stray = p.pair(t, rows, func(i int) bool { return shows != "" && i < begin || made[i] != "" && made[i] < begins }).stray
	}
	// A row from before the plan may be of an earlier file with a step's text, or the step's own if the numbers have a gap.
	known := p.pair(t, rows, none).shows
	for i, step := range p.Steps {
		if n := place(step); !r.shows.has(i) && (known.has(i) || known != "" && 0 <= n && n < len(rows) && r.stray != "") {
			r.suspects = r.suspects.with(i)
		}
	}
	return r
}

// inOrder returns those of the steps whose rows follow the rows of the steps before them, and the place of the first such row.
func (p *Plan) inOrder(t tool, rows []row, matched steps) (kept steps, begin int) {
	next := 0
	for i, step := range p.Steps {
		if !matched.has(i) {
			continue
		}
		keys := t.keys(step)
		if n := slices.IndexFunc(rows[next:], func(r row) bool { return slices.Contains(keys, r.key) }); n >= 0 {
			if kept == "" {
				begin = n
			}
			kept, next = kept.with(i), next+n+1
		}
	}
	return kept, begin
}

// readVersions reads diesel's table, which has only versions. One that is no timestamp could be an unrelated file's.
func readVersions(p *Plan, t tool, rows []row) reading {
	r := p.pair(t, rows, func(i int) bool { return p.precedes(rows[i].key) })
	matched := r.shows
	r.shows = ""
	for i, step := range p.Steps {
		switch {
		case !matched.has(i):
		case len(t.keys(step)[0]) >= len("20060102150405"):
			r.shows = r.shows.with(i)
		default:
			r.suspects = r.suspects.with(i)
		}
	}
	return r
}

// readLastVersion reads golang-migrate's table, which has only the number of the last file that it began. That speaks
// for the steps up to the one that it names. Any other lower number may be of a file that the tool never saw.
func readLastVersion(p *Plan, t tool, rows []row) reading {
	r := reading{tool: t}
	if len(rows) == 0 {
		return r
	}
	last := rows[0]
	named := slices.IndexFunc(p.Steps, func(s Step) bool { return t.wrote(s) && number(s.Name) == number(last.key) })
	for i, step := range p.Steps {
		switch {
		case !t.wrote(step) || migrationfile.CompareVersions(step.Name, last.key) > 0:
		case i < named || i == named && last.ended:
			r.shows = r.shows.with(i)
		default:
			r.suspects = r.suspects.with(i)
		}
	}
	if !last.ended || named < 0 && !p.precedes(last.key) {
		r.stray = strconv.Quote(last.key)
	}
	return r
}

// evidence is what all of a database's tables say of a plan.
type evidence struct {
	tables []row
	none   bool // it has no table, or its list says that it has no step
	listed []row
	// altered means that the tenant's own SQL has changed the list, which then shows nothing as applied.
	altered bool
	foreign string // the other group that its list is of; no table then shows anything as applied
	list    reading
	tools   []reading
	// unfinished means that some tool has begun a migration, and not ended it.
	unfinished bool
}

const readingLists = "reading " + listTable + ", or another tool's list"

var listTool = tool{table: listTable, keys: named("")}

func (p *Plan) readEvidence(q Query, withList bool) (e evidence, _ error) {
	tables, err := q.tables()
	if err == nil && withList && hasKey(tables, listTable) {
		e.listed, err = q.list()
		e.foreign = foreign(e.listed, p.Group)
		e.list = p.pair(listTool, e.listed, func(i int) bool {
			key := e.listed[i].key
			return p.precedes(key) || strings.HasPrefix(key, beforeMark) || strings.HasPrefix(key, groupMark) || strings.HasPrefix(key, markRow)
		})
	}
	if err != nil {
		return e, err
	}
	e.tables, e.none = tables, len(tables) == 0 || hasKey(e.listed, p.beforeRow())
	for _, t := range tools {
		if !hasKey(tables, t.table) {
			continue
		}
		rows, err := q.rows(t.rows)
		e.unfinished = e.unfinished || slices.ContainsFunc(rows, func(r row) bool { return !r.ended })
		failure, failed := errors.AsType[*sqlcall.Error](err)
		switch {
		case failed && strings.HasPrefix(failure.Message, "no such column"): // the table is another tool's
		case err != nil:
			return e, err
		case t.read != nil:
			e.tools = append(e.tools, t.read(p, t, rows))
		default:
			e.tools = append(e.tools, p.pair(t, rows, func(i int) bool { return p.precedes(rows[i].key) }))
		}
	}
	return e, nil
}

func (e evidence) toolShows(step int) bool {
	return slices.ContainsFunc(e.tools, func(r reading) bool { return r.shows.has(step) })
}

// Locate returns the progress of a tenant after a look at its tables. They add to its level only until
// Paddock's first step. At any time they hold it, if they leave in doubt whether it has its next step.
func (p *Plan) Locate(q Query, at Progress) (Progress, error) {
	lost, err := p.listsLostSteps(q, at)
	if err != nil {
		return at, err
	}
	if lost || p.Astray(at) || at.trail == 0 && at.basis == byCount && at.Level > len(p.Steps) {
		return p.retrace(q, at, lost)
	}
	if len(p.Steps) == 0 || at.basis == byCount && (at.Level >= len(p.Steps) || at.unsure) || at.pin == lostPin && at.unsure {
		return at, nil
	}
	e, err := p.readEvidence(q, at.basis == byTables || at.basis == byOldCount)
	if err != nil {
		return at, during(readingLists, err)
	}
	before := at.Standing
	e.altered = at.altered(e.listed)
	switch {
	case e.foreign != "" && at.basis == byTables && at.Level > 0: // an operator has said what it has of this plan
		at.basis, at.pin = byCount, 0
		return p.Locate(q, at)
	case e.foreign != "":
	case at.pin == lostPin: // no table counts, but the list may hold it until it has no row beyond what an operator has named
		if at.Level > 0 && e.list.stray == "" && e.list.shows.end() <= at.Level {
			at.basis, at.pin, e.altered = byCount, 0, false
		}
	case at.basis != byCount:
		at = p.adopt(e, at)
		at.trail = p.traced(before, at.Standing)
	}
	if at.Level < len(p.Steps) && at.Level >= at.cleared && at.doubt == "" {
		if at.doubt = p.doubt(e, at, before.Level); at.doubt != "" {
			at.unsure = true
			at = at.held(cmp.Or(at.hold, api.HeldUnclear), at.Level+1)
		}
	}
	at.unvouched = at.unvouched && (at.unsure || at.Level == 0 && !e.none)
	return p.settle(e, at)
}

// adopt counts the steps that the tables show.
func (p *Plan) adopt(e evidence, at Progress) Progress {
	mirrored := at
	if at.basis == byOldCount {
		at.Level, at.basis = 0, byTables
	}
	// A file that lists migrations was a tenant's, whose tools' rows may have counted for nothing. So those can
	// fill its gaps, and beyond them only hold it.
	toolsEnd := len(p.Steps)
	if at.Level == 0 && at.basis == byTables && !e.altered && (e.list.shows != "" || e.none || hasKey(e.listed, unsureRow)) {
		toolsEnd = e.list.shows.end()
	}
	for i := at.Level; i < len(p.Steps); i++ {
		if e.list.shows.has(i) && !e.altered {
			at.ahead, at.marks = at.ahead.with(i), p.asListed(at.marks, i, e.listed)
		} else if i < toolsEnd && e.toolShows(i) {
			at.ahead, at.marks = at.ahead.with(i), p.asOfNow(at.marks, i)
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
	if at.Level == 0 || e.list.stray != "" || e.altered { // which may be of steps that are about to be added
		return at
	}
	at.basis = byTools
	for i := range min(at.Level, len(p.Steps)) {
		if !e.toolShows(i) { // so Paddock ran it, here or in the source of a copy, or an operator has spoken for it
			at.basis = byCount
		}
	}
	return at.reach(0)
}

// toolApplied is in a doubt that a row of the step itself has raised. Tenants have stored it, so it must stay as it is.
const toolApplied = " suggests that another tool has applied "

// doubt says why the tenant may have its next step already, or "". Its level was counted before this look.
func (p *Plan) doubt(e evidence, at Progress, counted int) string {
	next := p.Steps[at.Level]
	switch {
	case e.foreign != "":
		return "it lists the migrations of the group " + strconv.Quote(e.foreign) + ", so nothing says whether it has " + next.Name
	case hasKey(e.listed, unsureRow):
		return "it was exported from a tenant that may have had " + next.Name
	case at.pin == lostPin:
		return "its content is from before the count's history, so nothing says for certain whether it has " + next.Name
	case e.altered && (at.pin != noRows || e.list.shows.end() > at.Level):
		return "its own SQL has changed " + listTable + ", which therefore doesn't say whether it has " + next.Name
	case e.list.shows != "" && e.list.stray != "":
		return listTable + " has the row " + e.list.stray + ", which is none of the migrations"
	case e.list.shows.end() > at.Level && (counted == 0 || counted < at.Level):
		return listTable + " has later migrations, and lacks " + next.Name
	}
	for _, r := range e.tools {
		switch {
		case r.shows.has(at.Level) || r.suspects.has(at.Level):
			return r.table + toolApplied + next.Name + ", or part of it"
		case at.basis == byCount || r.shows == "" && !r.wrote(next):
		case r.stray != "":
			return r.table + " has the row " + r.stray + ", which is unfinished or none of the migrations"
		case r.shows.end() > at.Level:
			return r.table + " has later migrations, and lacks " + next.Name
		}
	}
	if at.origin.doubtful() && !e.none {
		return "its tables may be from elsewhere, and no list that Paddock can read says whether it has " + next.Name
	}
	return ""
}
