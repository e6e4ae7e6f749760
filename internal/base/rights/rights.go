// Package rights says what a token may do with a tenant's tables.
package rights

import (
	"fmt"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Actions are a set of the things that can be done with a table's rows.
type Actions uint8

// The actions.
const (
	Read Actions = 1 << iota
	Insert
	Update
	Delete

	Write = Insert | Update | Delete
)

var actionNames = []string{"read", "insert", "update", "delete"}

func (a Actions) String() string {
	var names []string
	for i, name := range actionNames {
		if a&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// AnyTable stands for every table, those that are made later too.
const AnyTable = "*"

const (
	maxName = 255
	// MaxBytes bounds the text of a token's rights, which travels with each request.
	MaxBytes = 3000
)

// Rights are [Full], or else a list of tables with their actions. No list may change the schema, since a new trigger could do anything.
// Equal lists are equal strings: a mark, and then in order each table's actions, the length of its name, and the name in lower case.
type Rights string

const (
	// Full allows everything.
	Full Rights = ""
	// None allows only what needs no table's rows.
	None Rights = "L"
	// NoSchema allows everything but a change of the schema.
	NoSchema = None + Rights(rune(Read|Write)) + "\x01" + AnyTable
)

// actionThenTable finds "a:read,b:read", which would otherwise be a right on a table named "a:read,b".
var actionThenTable = regexp.MustCompile(`(?i):\s*(read|insert|update|delete)[\s,;].*:`)

// Parse returns the list that texts like "entries:read,insert" add up to.
func Parse(texts []string) (Rights, error) {
	tables, size := map[string]Actions{}, 0
	for _, text := range texts {
		if size += len(text); size > MaxBytes {
			return None, fmt.Errorf("the rights take over %d bytes: write %s for all tables", MaxBytes, AnyTable)
		}
		colon := strings.LastIndexByte(text, ':')
		if actionThenTable.MatchString(text) {
			return None, fmt.Errorf("%.80q seems to name two tables: give each separately", text)
		}
		if colon < 1 || colon > maxName || !utf8.ValidString(text) || strings.ContainsRune(text, 0) {
			return None, fmt.Errorf("%.80q is not a right: write a table and its actions, like entries:read,insert", text)
		}
		for name := range strings.SplitSeq(text[colon+1:], ",") {
			i := slices.Index(actionNames, Fold(strings.TrimSpace(name)))
			if i < 0 {
				return None, fmt.Errorf("in %.80q, %.20q is not one of the actions %s", text, name, strings.Join(actionNames, ", "))
			}
			tables[Fold(text[:colon])] |= 1 << i
		}
	}
	return listOf(tables), nil
}

func listOf(tables map[string]Actions) Rights {
	list := []byte(None)
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		actions := tables[name]
		if name != AnyTable {
			actions &^= tables[AnyTable]
		}
		if actions != 0 {
			list = append(append(list, byte(actions), byte(len(name))), name...)
		}
	}
	return Rights(list)
}

// Fold returns a name as SQLite compares it: only ASCII has two cases.
func Fold(name string) string {
	folded := []byte(name)
	for i, c := range folded {
		if c-'A' < 26 {
			folded[i] |= 0x20
		}
	}
	return string(folded)
}

// tables yields a list's. It ends early if the list is malformed.
func (r Rights) tables() iter.Seq2[string, Actions] {
	return func(yield func(string, Actions) bool) {
		for at := len(None); at+2 <= len(r); {
			end := at + 2 + int(r[at+1])
			if end > len(r) || !yield(string(r[at+2:end]), Actions(r[at])) {
				return
			}
			at = end
		}
	}
}

// On returns the actions that are allowed on a table, whose name is folded. For [AnyTable] it returns those that all tables have.
func (r Rights) On(table string) (allowed Actions) {
	if r == Full {
		return Read | Write
	}
	for name, actions := range r.tables() {
		if name == table || name == AnyTable {
			allowed |= actions
		}
	}
	return allowed
}

// ReadsAll says whether every table may be read.
func (r Rights) ReadsAll() bool { return r.On(AnyTable)&Read != 0 }

// Within returns what both a list and other rights allow.
func (r Rights) Within(other Rights) Rights {
	tables := map[string]Actions{}
	for _, list := range []Rights{r, other} {
		for name := range list.tables() {
			tables[name] = r.On(name) & other.On(name)
		}
	}
	return listOf(tables)
}

// Texts returns what [Parse] would make this list of.
func (r Rights) Texts() (texts []string) {
	for name, actions := range r.tables() {
		texts = append(texts, name+":"+actions.String())
	}
	return texts
}
