package sqltext

import (
	"bytes"
	"math/bits"
)

// A Form is a statement without what changes from one use to the next. It has no comments, has parameters in place
// of literals, and has lists of a few lengths only after IN. Given its slots' values, it means what the statement does.
//
// SQLite names a result's column by its text, and matches the terms of ORDER BY, GROUP BY and ON CONFLICT by
// their expressions. So all those stay as they are written.
type Form struct {
	Text  []byte
	Slots []Slot // one for each parameter
	Args  int    // how many the statement itself takes

	places []place // one for each open bracket, after the statement's own
}

// A Slot says where a parameter's value comes from.
type Slot struct {
	Arg     int    // the statement's argument, if there is no literal
	Literal []byte // an integer, or a string with its quotes
}

// CommentMark is what a form has in place of a comment that follows its last column. If SQLite puts that into
// a column's name, the form doesn't give the statement's answer.
const CommentMark = "/**/"

// A clause is what may be done to the text there.
type clause uint8

const (
	fixed     clause = iota // drop comments
	open                    // take out literals too
	verbatim                // nothing
	insertion               // nothing so far, but VALUES opens it
	target                  // of an upsert: like fixed, but WHERE doesn't open it
)

// A place is the statement, or what is in one pair of brackets.
type place struct {
	clause
	sealed bool // its clause stays what it is

	list               bool // it follows IN, and has had only parameters with commas between them
	textFrom, slotFrom int
}

// Take makes f the form of a query or a change of rows, and says whether it could. Literals in keep stay. The slots
// point into sql. If SQLite refuses the form, only the statement itself can tell whether that is wrong too, and why.
func (f *Form) Take(sql []byte, keep map[string]bool) bool {
	*f = Form{Text: f.Text[:0], Slots: f.Slots[:0], places: append(f.places[:0], place{})}
	if bytes.IndexByte(sql, 0) >= 0 {
		return false
	}
	var last []byte
	for {
		at, gap := &f.places[len(f.places)-1], blanks(sql)
		sql = sql[len(gap):]
		if len(sql) == 0 || sql[0] == ';' {
			if at.clause == verbatim && hasComment(gap) {
				f.Text = append(f.Text, " "+CommentMark...)
			}
			// SQLite takes a comment's start at the very end for two operators, and trims no byte order mark off a name.
			return Classify(sql) == Empty && !bytes.HasSuffix(gap, []byte("/*")) && !bytes.Contains(gap, []byte(byteOrderMark))
		}
		switch {
		case last == nil:
		case at.clause == verbatim && (len(f.places) > 1 || !is(last, "select")) || !hasComment(gap):
			f.Text = append(f.Text, gap...)
		case bytes.IndexByte(gap, '\v') >= 0: // which is white space only after other white space
			return false
		default:
			f.Text = append(f.Text, ' ')
		}
		token := sql[:wholeToken(sql)]
		if token[0] == '-' && startsNumber(sql[1:]) && precedesOperand(last) { // the planner makes nothing of a negated parameter
			token = sql[:1+wholeToken(sql[1:])]
		}
		if !f.add(at, last, token, keep) {
			return false
		}
		last, sql = token, sql[len(token):]
	}
}

func blanks(sql []byte) []byte {
	n := 0
	for n < len(sql) {
		switch c := sql[n]; {
		case c == ' ':
			n++
			continue
		case c > ' ' && c != '-' && c != '/' && c != byteOrderMark[0]:
			return sql[:n]
		}
		more, blank := measure(sql[n:])
		if !blank {
			break
		}
		n += more
	}
	return sql[:n]
}

// precedesOperand is true only of tokens after which a minus is a sign.
func precedesOperand(token []byte) bool {
	return len(token) == 1 && bytes.ContainsAny(token, "(,=<>") || is(token, "between") || is(token, "and")
}

func hasComment(gap []byte) bool { return len(gap) > 1 && bytes.ContainsAny(gap, "-/") }

// add takes a token, unless it is a parameter with a name or a number: the others' numbers depend on those.
func (f *Form) add(at *place, last, token []byte, keep map[string]bool) bool {
	startsItem := len(last) == 1 && (last[0] == '(' || last[0] == ',')
	unsigned := token
	if len(token) > 1 && token[0] == '-' {
		unsigned = token[1:]
	}
	switch c := token[0]; {
	case c == ':' || c == '@' || c == '$' || c == '#' || c == '?' && len(token) > 1:
		return false
	case c == '?':
		f.Slots, f.Text, f.Args = append(f.Slots, Slot{Arg: f.Args}), append(f.Text, '?'), f.Args+1
		at.list = at.list && startsItem
		return true
	case at.clause == open && bindable(unsigned) && (at.list || !commonplace(unsigned)) && !keep[string(unsigned)] &&
		!is(last, "escape"): // with a parameter there, LIKE uses no index
		f.Slots, f.Text = append(f.Slots, Slot{Literal: token}), append(f.Text, '?')
		at.list = at.list && startsItem
		return true
	case c-'0' < 10 && bytes.HasSuffix(f.Text, []byte("?")): // it would pass for that one's number
		return false
	case c == '(':
		at.list = false
		f.places = append(f.places, place{
			clause: at.clause, sealed: at.sealed || at.clause != open && (at.clause != fixed || !is(last, "as")),
			list: at.clause == open && is(last, "in"), textFrom: len(f.Text) + 1, slotFrom: len(f.Slots),
		})
	case c == ')':
		if len(f.places) == 1 {
			return false
		}
		if at.list && !startsItem {
			f.pad(at)
		}
		f.places = f.places[:len(f.places)-1]
	case c == ',':
		at.list = at.list && !startsItem
	default:
		at.list = false
		if (c|0x20)-'a' < 26 {
			at.follow(last, token)
		}
	}
	f.Text = append(f.Text, token...)
	return true
}

// follow moves on to the clause that a word starts. These words are reserved, or else only ever close a clause.
func (p *place) follow(last, word []byte) {
	switch {
	case is(word, "select"), is(word, "returning"):
		p.clause = verbatim
	case p.sealed:
	case is(word, "set"), is(word, "limit"), is(word, "where") && p.clause != target, is(word, "from") && !is(last, "distinct"):
		p.clause = open
	case is(word, "into"):
		p.clause = insertion
	case is(word, "values") && p.clause == insertion:
		p.clause = open
	case is(word, "conflict") && is(last, "on"):
		p.clause = target
	case is(word, "values"), is(word, "group"), is(word, "order"), is(word, "having"), is(word, "window") && p.clause == open:
		p.clause = fixed
	}
}

// pad repeats a list's last value up to a length that is a power of two.
func (f *Form) pad(list *place) {
	count := len(f.Slots) - list.slotFrom
	f.Text = append(f.Text[:list.textFrom], '?')
	for i := 1; i < 1<<bits.Len(uint(count-1)); i++ {
		if f.Text = append(f.Text, ",?"...); i >= count {
			f.Slots = append(f.Slots, f.Slots[len(f.Slots)-1])
		}
	}
}
