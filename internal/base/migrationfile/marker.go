package migrationfile

import (
	"regexp"
	"strings"
	"unicode"
)

// A marker is what a comment says about the SQL after it.
type marker int

const (
	prose       marker = iota
	up                 // a tool's own mark
	down               // likewise
	soleDown           // likewise, of a tool that has no up mark
	garbled            // a tool's mark, with more after it than the tool allows
	toolsOwn           // it marks no half, but only a tool writes it
	wordUp             // the bare word, on a line of its own
	wordDown           // likewise
	wordUndo           // words that people put above the way back, and that no tool reads
	likeUndo           // prose that begins with such a word, or has it behind SQL
	unsupported        // it changes how the tool runs the file
)

// The first that matches counts.
var toolMarkers = []struct {
	tool string
	is   marker
	text *regexp.Regexp
}{
	{"goose", up, regexp.MustCompile(`^\+ ?goose up$`)},
	{"goose", down, regexp.MustCompile(`^\+ ?goose down$`)},
	{"sql-migrate", up, regexp.MustCompile(`^\+ ?migrate up( notransaction)?$`)},
	{"sql-migrate", down, regexp.MustCompile(`^\+ ?migrate down( notransaction)?$`)},
	{"dbmate", up, regexp.MustCompile(`^migrate: ?up( transaction:\S+)?$`)},
	{"dbmate", down, regexp.MustCompile(`^migrate: ?down( transaction:\S+)?$`)},
	{"Play", up, regexp.MustCompile(`^!ups$`)},
	{"Play", down, regexp.MustCompile(`^!downs$`)},
	{"Atlas", up, regexp.MustCompile(`^migration\.sql --$`)},
	{"Atlas", down, regexp.MustCompile(`^down\.sql --$`)},
	{"MyBatis", soleDown, regexp.MustCompile(`^// ?@undo$`)},
	{"tern", soleDown, regexp.MustCompile(`^create above / drop below`)},
	{"", garbled, regexp.MustCompile(`^(\+ ?(goose|migrate) |migrate:)(up|down)\b`)},
	{"", wordUndo, regexp.MustCompile(`^(migrate ?:|goose) down\b`)},
	{"", toolsOwn, regexp.MustCompile(`^(> statement-breakpoint|liquibase formatted sql)`)},
	{"", unsupported, regexp.MustCompile(`^(\+\s*goose\s+envsub\s+on|atlas:(checkpoint|delimiter|import)|checks(/\S+)?\.sql --$|preconditions\b.*:|changeset\s.*\b(dbms|context|contextfilter|labels|ignore|runalways|runonchange):)`)},
}

var undoStart = regexp.MustCompile(`^(down|downgrade|undo|roll ?back|revert)\b`)

// toolOf returns the tool whose up mark a file has, or "".
func toolOf(text string) string {
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		if !strings.HasPrefix(line, "--") {
			continue
		}
		if is, tool := markerOf(line, true); is == up {
			return tool
		}
	}
	return ""
}

func markerOf(comment string, ownLine bool) (_ marker, tool string) {
	text := strings.ToLower(strings.Join(strings.Fields(strings.TrimLeft(comment, "- \t")), " "))
	for _, m := range toolMarkers {
		if m.text.MatchString(text) {
			return m.is, m.tool
		}
	}
	word := strings.TrimFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	otherwise := prose
	if undoStart.MatchString(word) {
		otherwise = likeUndo
	}
	if !ownLine {
		return otherwise, ""
	}
	bare := !strings.ContainsFunc(text, unicode.IsDigit) // unlike "2. Down" and "down 10%"
	switch word := strings.TrimPrefix(strings.TrimSuffix(word, " migration"), "migrate "); {
	case word == "up" && bare:
		return wordUp, ""
	case word == "down" && bare:
		return wordDown, ""
	case word == "down", word == "undo", word == "rollback", word == "revert":
		return wordUndo, ""
	}
	return otherwise, ""
}
