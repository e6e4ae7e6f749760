package django

import (
	"bytes"
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"paddock/internal/base/sqlcall"
)

// IsPattern says whether the pattern of a REGEXP is Python's. It is if it begins with flags, such as (?i), or (?u),
// which changes nothing. SQLite's own REGEXP refuses those, so no pattern has two meanings.
func IsPattern(pattern []byte) bool { return bytes.HasPrefix(pattern, []byte("(?")) }

// A Pattern is one of Python's regular expressions. It follows all ways through itself at once, so it never backtracks.
// Go's own package reads \b, \d, \w and $ otherwise, can't look ahead, and can't be interrupted.
type Pattern struct {
	source string
	steps  []step // the first is the end
	start  int
}

// A step is a place in a pattern. It has at most one of its first three fields.
type step struct {
	takes func(rune) bool             // one character
	holds func(s []byte, at int) bool // at this position
	ahead *lookahead                  // likewise
	next  []int
}

type lookahead struct {
	start int
	want  bool
}

// Compile returns last itself, which may be nil, if that has the same source.
func Compile(source []byte, last *Pattern) (*Pattern, error) {
	if last != nil && last.source == string(source) {
		return last, nil
	}
	switch {
	case len(source) > maxSteps:
		return nil, errLongPattern
	case !utf8.Valid(source):
		return nil, errNotUTF8
	}
	p := &Pattern{source: string(source), steps: []step{{}}}
	whole, err := parse(p.source)
	if err != nil {
		return nil, err
	}
	if p.start = whole(p, 0); p.full() {
		return nil, errLongPattern
	}
	return p, nil
}

// Search says whether the pattern matches anywhere in a value, which isn't NULL.
func (p *Pattern) Search(s Sandbox, v sqlcall.Value) (sqlcall.Value, error) {
	if isGarbled(v) {
		return value{}, errNotUTF8
	}
	run := search{Pattern: p, sandbox: s, subject: v.Bytes}
	switch v.Type {
	case sqlcall.Integer:
		run.subject = strconv.AppendInt(nil, v.Int, 10)
	case sqlcall.Float:
		run.subject = []byte(spellFloat(v.Float))
	case sqlcall.Blob:
		return value{}, errType
	}
	switch found := run.from(p.start, 0, false); {
	case run.stopped:
		return value{}, ErrStopped
	case found:
		return integer(1), nil
	}
	return integer(0), nil
}

// ErrStopped follows [Sandbox.Stopped].
var ErrStopped = errors.New("interrupted")

// spellFloat writes as Python's str does.
func spellFloat(x float64) string {
	if size := math.Abs(x); size >= 1e16 || size != 0 && size < 1e-4 {
		return strings.ToLower(strings.TrimPrefix(strconv.FormatFloat(x, 'e', -1, 64), "+"))
	}
	if x == math.Trunc(x) {
		return strconv.FormatFloat(x, 'f', 1, 64)
	}
	return strconv.FormatFloat(x, 'f', -1, 64)
}

type search struct {
	*Pattern
	sandbox Sandbox
	subject []byte
	work    int
	stopped bool
}

const workBetweenChecks = 20_000

// from says whether there is a way from a step to the end, beginning at a position or, unless it is anchored, after that.
func (s *search) from(start, at int, anchored bool) bool {
	seen := make([]int32, len(s.steps)) // 1 + the last position at which each step was reached
	s.work += len(seen) / 16
	for due, waiting := []int{start}, []int(nil); len(due) > 0; {
		for waiting = waiting[:0]; len(due) > 0; {
			i := due[len(due)-1]
			if due = due[:len(due)-1]; i == 0 || s.mustStop() {
				return true
			}
			if int(seen[i]) == at+1 {
				continue
			}
			seen[i] = int32(at + 1)
			switch here := &s.steps[i]; {
			case here.takes != nil:
				waiting = append(waiting, i)
			case here.holds != nil && !here.holds(s.subject, at):
			case here.ahead != nil && s.from(here.ahead.start, at, true) != here.ahead.want:
			default:
				due = append(due, here.next...)
			}
		}
		c, size := utf8.DecodeRune(s.subject[at:])
		if at += size; size == 0 {
			break
		}
		for _, i := range waiting {
			if s.steps[i].takes(c) {
				due = append(due, s.steps[i].next...)
			}
		}
		if !anchored {
			due = append(due, start)
		}
	}
	return false
}

func (s *search) mustStop() bool {
	if s.work++; s.work > workBetweenChecks && !s.stopped {
		s.work, s.stopped = 0, s.sandbox.Stopped()
	}
	return s.stopped
}

func isWord(c rune) bool  { return c == '_' || unicode.IsLetter(c) || unicode.IsNumber(c) }
func isSpace(c rune) bool { return unicode.IsSpace(c) || '\x1c' <= c && c <= '\x1f' }

func atStart(_ []byte, at int) bool     { return at == 0 }
func atLineStart(s []byte, at int) bool { return at == 0 || s[at-1] == '\n' }
func atEnd(s []byte, at int) bool       { return at == len(s) }
func atLineEnd(s []byte, at int) bool   { return at == len(s) || s[at] == '\n' }
func atLastLineEnd(s []byte, at int) bool {
	return at+1 >= len(s) && atLineEnd(s, at)
}

func atBoundary(s []byte, at int) bool {
	before, _ := utf8.DecodeLastRune(s[:at])
	after, _ := utf8.DecodeRune(s[at:])
	return isWord(before) != isWord(after)
}

// offBoundary never holds in an empty text, as up to Python 3.13.
func offBoundary(s []byte, at int) bool { return len(s) > 0 && !atBoundary(s, at) }
