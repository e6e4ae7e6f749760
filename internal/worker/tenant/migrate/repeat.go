package migrate

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/level"
	"paddock/internal/base/sqltext"
)

// These err towards doubt: a word counts even in a comment or a string.
var (
	creation  = regexp.MustCompile(`(?i)^(create\s+((unique|virtual)\s+)?(table|index|view|trigger)|alter\s+table\s+\S+\s+add)\b`)
	tolerance = regexp.MustCompile(`(?i)\b(exists|temp|add\s+(check|constraint))\b`)
	removal   = regexp.MustCompile(`(?i)\b(drop|rename)\b`)
)

// mayRepeat says whether the first step could succeed on a database that has it already. It can't if it creates
// something that must be new, and no step takes anything away.
func (p *Plan) mayRepeat() bool {
	for stmt, rest := sqltext.Cut([]byte(p.Steps[0].SQL)); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		if stmt = sqltext.TrimStart(stmt); creation.Match(stmt) && !tolerance.Match(stmt) {
			return slices.ContainsFunc(p.Steps, func(s Step) bool { return removal.MatchString(s.SQL) })
		}
	}
	return true
}

// builds says whether the first step creates one of the tables, before it alters any as a rebuild does.
func (p *Plan) builds(tables []row) bool {
	for stmt, rest := sqltext.Cut([]byte(p.Steps[0].SQL)); stmt != nil && !sqltext.Starts(stmt, "alter"); stmt, rest = sqltext.Cut(rest) {
		if !sqltext.Starts(stmt, "create", "table") {
			continue
		}
		var name string
		for len(stmt) > 0 {
			n, blank := sqltext.Piece(stmt)
			if word := string(stmt[:n]); word == "(" || strings.EqualFold(word, "as") {
				break
			} else if !blank {
				name = sqltext.Unquote(word)
			}
			stmt = stmt[n:]
		}
		if slices.ContainsFunc(tables, func(t row) bool { return strings.EqualFold(t.key, name) }) {
			return true
		}
	}
	return false
}

// amend replaces a step's SQL. The first step may have failed because tenants have it, and the later ones too. So if it
// no longer fails on those, and rows are at stake, they are in doubt.
func (p *Plan) amend(name, sql string, now time.Time) error {
	i, err := p.index(name)
	if err != nil {
		return err
	}
	guarded := !(&Plan{Steps: p.Steps[:1]}).mayRepeat()
	if !sameText(p.Steps[i].SQL, sql) {
		p.Steps[i].AmendedAt = now.UTC()
	}
	p.Steps[i].revise(func(s *Step) { s.amend(sql) })
	if i == 0 && guarded && p.mayRepeat() && p.Baseline.Has != api.HasNone && level.Has(level.Third) &&
		slices.ContainsFunc(p.Steps, func(s Step) bool { return changesRows(s.SQL) }) {
		p.Scope.Blind = true
	}
	return nil
}
