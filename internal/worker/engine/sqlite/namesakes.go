package sqlite

import (
	"slices"
	"strings"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/django"
	"paddock/internal/worker/engine/sqlite/core"
)

// A Namesake is a definition's call of a function that Paddock computes as Django does, and any other program may define otherwise.
type Namesake struct {
	Function string
	Caller   Definition
}

// Namesakes returns those of a schema. Django's own has none, since each of its connections has the same functions.
func Namesakes(schema []Definition) (found []Namesake) {
	tables := map[string]bool{} // whose names come before brackets too
	for _, d := range schema {
		tables[core.Fold(d.Table)] = true
	}
	if tables["django_migrations"] {
		return nil
	}
	for _, d := range schema {
		words, first := wordsOf(d.SQL), len(found)
		for i := 1; i < len(words); i++ {
			if words[i] != "(" {
				continue
			}
			call := Namesake{sqltext.Unquote(words[i-1]), d}
			if isCommonName(call.Function) && !tables[call.Function] && !slices.Contains(found[first:], call) {
				found = append(found, call)
			}
		}
	}
	return found
}

// UnmarkedPatterns returns the definitions of a schema of Django's in which Paddock would read a REGEXP otherwise than Django does: see [django.IsPattern].
func UnmarkedPatterns(schema []Definition) (found []Definition) {
	if !slices.ContainsFunc(schema, func(d Definition) bool { return core.Fold(d.Table) == "django_migrations" }) {
		return nil
	}
	for _, d := range schema {
		words := wordsOf(d.SQL)
		for i := 1; i < len(words); i++ {
			if words[i-1] == "regexp" && !django.IsPattern([]byte(sqltext.Unquote(words[i]))) {
				found = append(found, d)
				break
			}
		}
	}
	return found
}

// isCommonName says whether one of Django's functions has this name, which doesn't say so.
func isCommonName(name string) bool {
	return name == "any_value" || slices.ContainsFunc(django.Measures, func(m django.Measure) bool { return m.Name == name }) ||
		!strings.HasPrefix(name, "django_") && slices.ContainsFunc(django.Functions, func(f django.Function) bool { return f.Name == name })
}
