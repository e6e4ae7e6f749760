package migrationfile

import (
	"fmt"
	"strings"
)

// placeholders are the words, in lower case, of the comments that tools write where they have left a step out of their SQL.
var placeholders = []struct{ tool, words string }{
	{"Django", "this operation cannot be written as sql"},
	{"Django", "performs operation that cannot be written as sql"},
	{"Drizzle", "we do not generate automatic migration for that"},
	{"Drizzle", "if you want to run this migration please uncomment this code"},
}

// CheckWhole refuses SQL, as [Up] returns it, in which a tool's comment stands for a step. It is no part of Up, since a folder
// must stay readable if an earlier release has added such a file.
func CheckWhole(sql string) error {
	line := 1
	for piece, blank := range pieces([]byte(sql)) {
		if blank {
			comment := strings.ToLower(strings.Join(strings.Fields(string(piece)), " "))
			for _, p := range placeholders {
				if strings.Contains(comment, p.words) {
					return fmt.Errorf("line %d: a comment of %s's stands for a step that it didn't write as SQL, so that step would never run; "+
						"replace the comment with the step's SQL, or remove it if the step isn't needed", line, p.tool)
				}
			}
		}
		line += strings.Count(string(piece), "\n")
	}
	return nil
}
