package engine

import (
	"fmt"
	"regexp"
	"strings"

	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine/sqlite"
)

var missingCode = regexp.MustCompile(`no such collation sequence: (.+)$|(?:unknown|no such) function: (.+?)(?:\(\))?$`)

// explainMissing adds, to the error of a file that needs its application's own function or collation, the
// objects that use it and what to do.
func explainMissing(conn *sqlite.Conn, err error) error {
	found := missingCode.FindStringSubmatch(err.Error())
	if found == nil {
		return err
	}
	name := strings.ToValidUTF8(found[1]+found[2], "")
	var schema table
	const list = "SELECT type, name, sql FROM sqlite_schema WHERE type IN ('table', 'index') AND sql NOT NULL"
	if _, listErr := conn.Execute(&hrana.Step{SQL: hrana.SQL{Text: []byte(list)}}, &schema); listErr != nil {
		return err
	}
	mentions := regexp.MustCompile(`(?i)\W` + regexp.QuoteMeta(name) + `(\W|$)`)
	var users []string
	for _, object := range schema {
		if mentions.MatchString(fmt.Sprint(object[2])) {
			users = append(users, fmt.Sprintf("the %v %q", object[0], object[1]))
		}
	}
	return fmt.Errorf("%w. It is used by %s, and Paddock has only SQLite's own functions and collations. "+
		"In a copy of the file, with the application that defines it, drop or rebuild those without it", err, strings.Join(users, " and "))
}
