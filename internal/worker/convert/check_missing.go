package convert

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

var noTokenizer = regexp.MustCompile(`no such tokenizer: (.+)$`)

// lacks has, for each kind of thing that SQLite may lack, the error that names one, and how SQL that uses it goes.
var lacks = []struct {
	kind  string
	error *regexp.Regexp
	usage string
}{
	{"function", regexp.MustCompile(`(?:(?:unknown|no such) function:|wrong number of arguments to function) (.+?)(?:\(\))?$`), `\W%s(\W|$)`},
	{"collation", regexp.MustCompile(`no such collation sequence: (.+)$`), `\W%s(\W|$)`},
	{"module", regexp.MustCompile(`no such module: (.+)$`), `\W%s(\W|$)`},
	{"tokenizer", noTokenizer, `\W%s\W`},
	// Any other table that is missing was dropped, and is as missing where the file comes from.
	{"table-valued function", regexp.MustCompile(`no such table: (?:main\.)?(.+)$`), `(\bfrom\s+|\bjoin\s+|,\s*)%s\s*\(`},
}

// refuseForeign is [check.refuseMissing], and also wants allowMissing for any [sqlite.Namesake] or [sqlite.UnmarkedPatterns], unless Paddock has written the file last.
func (c *check) refuseForeign(allowMissing, own bool) error {
	if err := c.refuseMissing(allowMissing); err != nil || allowMissing || own {
		return err
	}
	rows, err := c.query("SELECT type, name, tbl_name, sql FROM main.sqlite_schema WHERE sql NOT NULL")
	if err != nil {
		return err
	}
	schema := make([]sqlite.Definition, len(rows))
	for i, row := range rows {
		schema[i] = sqlite.Definition{Kind: fmt.Sprint(row[0]), Name: fmt.Sprint(row[1]), Table: fmt.Sprint(row[2]), SQL: fmt.Sprint(row[3])}
	}
	if unmarked := sqlite.UnmarkedPatterns(schema); len(unmarked) > 0 {
		return api.Errorf(api.BadDatabase, "the %s %q has a REGEXP that Django reads as Python does, and Paddock as SQLite does, where \\w is only ASCII. "+
			"In Django, begin the pattern with (?u), and migrate the file. If SQLite's reading will do, or this is a tenant's dump, import it with --allow-missing",
			unmarked[0].Kind, unmarked[0].Name)
	}
	var calls []string
	for _, n := range sqlite.Namesakes(schema) {
		calls = append(calls, fmt.Sprintf("%s, used by the %s %q", n.Function, n.Caller.Kind, n.Caller.Name))
	}
	if len(calls) == 0 {
		return nil
	}
	return api.Errorf(api.BadDatabase, "the file calls functions that its application defined: %s. Paddock's of those names are Django's, "+
		"whose hashes are lowercase hexadecimal text. If the application's give the same results, or this is a tenant's dump, import it with --allow-missing. "+
		"Otherwise, in a copy of the file, drop those objects, or make them again without those calls", strings.Join(calls, "; "))
}

// refuseMissing names what the file needs and Paddock lacks. With allowMissing, only its indexes, CHECKs and the tokenizers of stored text count,
// without which it can't be examined.
func (c *check) refuseMissing(allowMissing bool) error {
	schema, err := c.query("SELECT type, name, sql, format('main.\"%%w\"', name), rootpage FROM main.sqlite_schema WHERE sql NOT NULL")
	if err != nil {
		return explainSchema(err)
	}
	var needs []string
	// probe passes over SQL errors that name nothing, such as that of writing to a view.
	probe := func(format string, args ...any) sqlite.Table {
		if err != nil {
			return nil
		}
		rows, failure := c.query(format, args...)
		if need := needOf(schema, failure); need != "" && !slices.Contains(needs, need) {
			needs = append(needs, need)
		} else if _, own := errors.AsType[*sqlcall.Error](failure); !own || c.Conn().Broken() || unparsed.MatchString(failure.Error()) {
			err = failure
		}
		return rows
	}
	const compile = "EXPLAIN QUERY PLAN "
	probe(compile + "PRAGMA integrity_check")
	essential := len(needs) > 0
	for _, object := range schema {
		// FTS5 looks for its tokenizer only when it has text to split, and only a search names it.
		if module, _, _ := alter.VirtualTableOf(fmt.Sprint(object[2])); module == "fts5" && object[4] == int64(0) {
			const search = "SELECT 1 FROM %s('word') LIMIT 1"
			if _, failure := c.query(search, object[3]); noTokenizer.MatchString(fmt.Sprint(failure)) {
				_, unchecked := c.query("PRAGMA quick_check(%s)", sqltext.QuoteName(fmt.Sprint(object[1])))
				if essential = essential || unchecked != nil; unchecked != nil || !allowMissing {
					probe(search, object[3])
				}
			}
		}
		if name := object[3]; !allowMissing && (object[0] == "table" || object[0] == "view") && !strings.HasPrefix(fmt.Sprint(object[1]), "sqlite_") {
			probe(compile+"SELECT DISTINCT * FROM %s", name)
			probe(compile+"INSERT INTO %s DEFAULT VALUES", name)
			probe(compile+"DELETE FROM %s", name)
			const columns = `SELECT group_concat(format('"%%w" = NULL', name)) FROM pragma_table_info('%s', 'main')`
			if set := probe(columns, strings.ReplaceAll(fmt.Sprint(object[1]), "'", "''")); len(set) > 0 {
				probe(compile+"UPDATE %s SET %v", name, set[0][0])
			}
		}
	}
	if len(needs) == 0 {
		return explainSchema(err)
	}
	otherwise := ""
	if !essential {
		otherwise = " Or import it with --allow-missing, and the statements that need those will fail."
	}
	return api.Errorf(api.BadDatabase, "the file needs what Paddock lacks: %s. In a copy of the file, with the application that made it, "+
		"drop those objects, or make them again without it.%s", strings.Join(needs, "; "), otherwise)
}

// needOf returns what an error shows to be lacking, with the objects that use it, or "".
func needOf(schema sqlite.Table, err error) string {
	for _, lack := range lacks {
		found := lack.error.FindStringSubmatch(fmt.Sprint(err))
		if found == nil {
			continue
		}
		name := strings.ToValidUTF8(found[1], "")
		uses := regexp.MustCompile("(?i)" + fmt.Sprintf(lack.usage, regexp.QuoteMeta(name)))
		var users []string
		for _, object := range schema {
			if uses.MatchString(fmt.Sprint(object[2])) {
				users = append(users, fmt.Sprintf("the %v %q", object[0], object[1]))
			}
		}
		if len(users) > 0 {
			return fmt.Sprintf("the %s %s, used by %s", lack.kind, name, strings.Join(users, " and "))
		}
	}
	return ""
}

var (
	unparsed    = regexp.MustCompile(`malformed database schema \((.+)\) - `)
	randomRowID = regexp.MustCompile(`(?i)unknown table option: random|near "rowid": syntax error`)
)

// explainSchema names libSQL's syntax, where that is why a schema can't be read.
func explainSchema(err error) error {
	if err == nil || !randomRowID.MatchString(err.Error()) {
		return err
	}
	table := "a table"
	if found := unparsed.FindStringSubmatch(err.Error()); found != nil {
		table = fmt.Sprintf("the table %q", found[1])
	}
	return api.Errorf(api.BadDatabase, "%s has libSQL's RANDOM ROWID, which Paddock lacks: in a dump of the database, remove those two words, and import that", table)
}
