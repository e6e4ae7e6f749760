package engine_test

import (
	"fmt"
	"regexp"
	"strings"

	"paddock/internal/worker/engine/sqlite"
)

// Where plain SQLite ignores foreign_keys=OFF, Paddock refuses what would do harm without it. This is a model of the
// manual's rule for that. It asks only the plain database, so a refusal must come exactly where it is due. The plain
// database doesn't run a refused statement, so later answers show whether that changed anything.

// reconnect closes the stream.
func (tw *twin) reconnect() {
	tw.client.send(closeStream)
	tw.plain.Reconnect()
	tw.streamState = streamState{}
}

// followSwitch is told of each statement before the plain database runs it.
func (tw *twin) followSwitch(sql string) {
	inside := tw.plain.InTransaction()
	tw.ignored = tw.ignored && inside
	if value, keys := strings.CutPrefix(sql, "PRAGMA foreign_keys = "); keys && inside {
		tw.ignored = value == "off"
	}
}

var (
	cascadeRefusal = "SQLITE_CONSTRAINT: " + sqlite.ErrKeyAction.Message
	// These are the only statements drawn that can set off a key's action.
	removesParent = regexp.MustCompile(`^(?:DELETE FROM|INSERT OR REPLACE INTO) (parents|folders)\D*?(\d+|\?)`)
)

func (tw *twin) refusesCascade(sql string, args []any) bool {
	match := removesParent.FindStringSubmatch(sql)
	if match == nil || !tw.ignored {
		return false
	}
	has := func(children, key string) bool {
		found, _ := tw.plain.Run(fmt.Sprintf("SELECT 1 FROM %s p, %s c WHERE p.id = c.%s AND p.id = %s", match[1], children, key, match[2]), args...)
		return found != "" && tw.ask("PRAGMA foreign_key_list("+children+")") != ""
	}
	switch {
	case tw.ask("PRAGMA foreign_keys") == "0", tw.ask("PRAGMA query_only") == "1":
		return false
	case match[1] == "parents":
		return has("children", "parent") || has("extra", "a")
	}
	restricted := tw.ask("PRAGMA defer_foreign_keys") == "0" && has("pins", "folder")
	return !restricted && has("notes", "folder")
}

func (tw *twin) ask(sql string) string {
	rows, err := tw.plain.Run(sql)
	must(tw.t, err)
	return rows
}
