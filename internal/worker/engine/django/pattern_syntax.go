package django

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	maxSteps   = 10_000
	maxNesting = 20
)

var errLongPattern = errors.New("the pattern is too long")

// A part adds its steps to a pattern, leading on to next, and returns the first of them.
type part func(p *Pattern, next int) (first int)

func (p *Pattern) full() bool { return len(p.steps) > maxSteps }

func (p *Pattern) add(s step, next ...int) int {
	s.next = next
	p.steps = append(p.steps, s)
	return len(p.steps) - 1
}

func single(s step) part { return func(p *Pattern, next int) int { return p.add(s, next) } }

// repetition takes a negative most for no limit. Each copy adds a step, so the limit on those bounds the work.
func repetition(each part, least, most int) part {
	return func(p *Pattern, next int) int {
		first := next
		if most < 0 {
			first = p.add(step{})
			again := each(p, first)
			p.steps[first].next = []int{again, next}
		}
		for i := least; i < most && !p.full(); i++ {
			first = p.add(step{}, each(p, first), next)
		}
		for i := 0; i < least && !p.full(); i++ {
			first = each(p, first)
		}
		return first
	}
}

type parser struct {
	rest  string
	flags string
	depth int
	err   error
}

var (
	flagsSyntax  = regexp.MustCompile(`^\(\?([imsu]+)\)`)
	groupSyntax  = regexp.MustCompile(`^\((\?[:=!]|\?P<[A-Za-z_]\w*>)?`)
	repeatSyntax = regexp.MustCompile(`^(?:[*+?]|\{(\d+)\}|\{(\d*),(\d*)\})`)
)

func parse(source string) (part, error) {
	p := &parser{rest: source}
	for flags := p.match(flagsSyntax); flags != nil; flags = p.match(flagsSyntax) {
		p.flags += flags[1]
	}
	whole := p.alternatives()
	if p.rest != "" {
		p.fail()
	}
	return whole, p.err
}

func (p *parser) fail() {
	p.err = cmp.Or(p.err, fmt.Errorf("the pattern is wrong before %.20q, or has what the server lacks: "+
		"backreferences, lookbehind, possessive forms, or flags other than i, m and s at its start", p.rest))
	p.rest = ""
}

func (p *parser) has(flag string) bool { return strings.Contains(p.flags, flag) }

func (p *parser) skip(prefix string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, prefix)
	return found
}

func (p *parser) match(syntax *regexp.Regexp) []string {
	found := syntax.FindStringSubmatch(p.rest)
	if found != nil {
		p.skip(found[0])
	}
	return found
}

func (p *parser) next() rune {
	c, size := utf8.DecodeRuneInString(p.rest)
	if p.rest = p.rest[size:]; size == 0 {
		p.fail()
	}
	return c
}

func (p *parser) alternatives() part {
	var ways [][]part
	for more := true; more; more = p.skip("|") {
		var parts []part
		for p.rest != "" && p.rest[0] != '|' && p.rest[0] != ')' {
			parts = append(parts, p.repeated(p.atom()))
		}
		ways = append(ways, parts)
	}
	return func(into *Pattern, next int) int {
		firsts := slices.Repeat([]int{next}, len(ways))
		for i, parts := range ways {
			for _, each := range slices.Backward(parts) {
				firsts[i] = each(into, firsts[i])
			}
		}
		for len(firsts) > 2 { // no step leads to more than two, so that steps measure a search's work
			firsts = append(firsts[2:], into.add(step{}, firsts[0], firsts[1]))
		}
		return into.add(step{}, firsts...)
	}
}

func (p *parser) repeated(each part, repeatable bool) part {
	found := p.match(repeatSyntax)
	if found == nil {
		return each
	}
	p.skip("?") // a lazy one matches the same texts
	bounds := map[string][2]string{"*": {"0", "-1"}, "+": {"1", "-1"}, "?": {"0", "1"}}[found[0]]
	least, _ := strconv.Atoi(cmp.Or(bounds[0], found[1], found[2], "0")) // one that is too large fills the pattern
	most, _ := strconv.Atoi(cmp.Or(bounds[1], found[1], found[3], "-1"))
	if !repeatable || most >= 0 && most < least {
		p.fail()
	}
	return repetition(each, least, most)
}

var anchors = map[string]func([]byte, int) bool{`\A`: atStart, `\Z`: atEnd, `\b`: atBoundary, `\B`: offBoundary}

func (p *parser) atom() (_ part, repeatable bool) {
	if holds := anchors[p.rest[:min(2, len(p.rest))]]; holds != nil {
		p.rest = p.rest[2:]
		return single(step{holds: holds}), false
	}
	if opening := p.match(groupSyntax); opening != nil {
		return p.group(opening[1]), true
	}
	var s step
	switch c := p.rest[0]; {
	case repeatSyntax.MatchString(p.rest):
		p.fail()
	case p.skip("^"), p.skip("$"):
		s.holds = map[byte]func([]byte, int) bool{'^': atStart, '$': atLastLineEnd}[c]
		if p.has("m") {
			s.holds = map[byte]func([]byte, int) bool{'^': atLineStart, '$': atLineEnd}[c]
		}
	case p.skip("."):
		all := p.has("s")
		s.takes = func(c rune) bool { return all || c != '\n' }
	case p.skip("["):
		s.takes = p.class()
	default:
		c, kind := p.character()
		s.takes = (&class{ranges: [][2]rune{{c, c}}, folds: p.has("i")}).has
		if kind != nil {
			s.takes = kind
		}
	}
	return single(s), s.takes != nil
}

func (p *parser) group(kind string) part {
	if p.depth++; p.depth > maxNesting {
		p.err = cmp.Or(p.err, errLongPattern)
		p.fail()
	}
	inner := p.alternatives()
	if p.depth--; !p.skip(")") {
		p.fail()
	}
	if kind != "?=" && kind != "?!" {
		return inner
	}
	return func(into *Pattern, next int) int {
		return into.add(step{ahead: &lookahead{inner(into, 0), kind == "?="}}, next)
	}
}

var kinds = map[rune]func(rune) bool{'d': unicode.IsDigit, 's': isSpace, 'w': isWord}

// character reads one character, or the escape for a kind of them.
func (p *parser) character() (c rune, kind func(rune) bool) {
	escape := p.rest
	if c = p.next(); c != '\\' {
		return c, nil
	}
	switch c = p.next(); {
	case c > unicode.MaxASCII || !unicode.IsLetter(c) && !unicode.IsDigit(c):
	case kinds[c] != nil:
		kind = kinds[c]
	case kinds[c|0x20] != nil:
		others := kinds[c|0x20]
		kind = func(c rune) bool { return !others(c) }
	default: // Go has the same escapes for single characters
		var err error
		if c, _, p.rest, err = strconv.UnquoteChar(escape, 0); err != nil {
			p.rest = escape
			p.fail()
		}
	}
	return c, kind
}

// A class is a set of characters.
type class struct {
	ranges         [][2]rune
	kinds          []func(rune) bool
	folds, negated bool
}

// maxClass bounds the work for one character.
const maxClass = 200

func (p *parser) class() func(rune) bool {
	set := &class{folds: p.has("i"), negated: p.skip("^")}
	for n := 0; p.err == nil && (n == 0 || !p.skip("]")); n++ {
		low, kind := p.character()
		high, highKind := low, kind
		ranged := !strings.HasPrefix(p.rest, "-]") && p.skip("-")
		if ranged {
			high, highKind = p.character()
		}
		switch {
		case n == maxClass:
			p.err = errLongPattern
		case ranged && (kind != nil || highKind != nil || high < low):
			p.fail()
		case kind != nil:
			set.kinds = append(set.kinds, kind)
		default:
			set.ranges = append(set.ranges, [2]rune{low, high})
		}
	}
	return set.has
}

// Python takes these for one letter, though Unicode doesn't.
const dottedAndDotless = "iIİı"

func (s *class) has(c rune) bool {
	found := s.spans(c) || slices.ContainsFunc(s.kinds, func(kind func(rune) bool) bool { return kind(c) })
	if s.folds && strings.ContainsRune(dottedAndDotless, c) {
		found = found || strings.ContainsFunc(dottedAndDotless, s.spans)
	} else if s.folds {
		for other := unicode.SimpleFold(c); other != c && !found; other = unicode.SimpleFold(other) {
			found = s.spans(other)
		}
	}
	return found != s.negated
}

func (s *class) spans(c rune) bool {
	return slices.ContainsFunc(s.ranges, func(r [2]rune) bool { return r[0] <= c && c <= r[1] })
}
