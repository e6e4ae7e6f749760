package engine_test

import (
	"fmt"
	"regexp"
	"strings"

	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/sqlite"
)

// Where plain SQLite ignores or forgets a switch, Paddock refuses what would do harm without it. This is a model of the
// manual's rules for that. It asks only the plain database, so a refusal must come exactly where it is due. The plain
// database doesn't run a refused statement, so later answers show whether that changed anything.
type switches struct {
	forgotten txn.Switch // by closing a stream that had them
	waived    txn.Switch // of those, for the rest of the request
	ignored   bool       // the open transaction's last PRAGMA foreign_keys was OFF
	legacy    bool       // the stream set legacy_alter_table outside a transaction
}

// reconnect closes the stream, and checks what the tenant remembers of it.
func (tw *twin) reconnect() {
	if tw.ask("PRAGMA foreign_keys") == "0" {
		tw.forgotten |= txn.KeysOff
	}
	if tw.legacy {
		tw.forgotten |= txn.LegacyAlter
	}
	tw.client.send(closeStream)
	tw.plain.Reconnect()
	tw.streamState, tw.switches = streamState{}, switches{forgotten: tw.forgotten}
	for _, s := range []txn.Switch{txn.KeysOff, txn.LegacyAlter} {
		if want := tw.forgotten&s != 0; tw.notes.Has(s) != want {
			tw.t.Fatalf("after a close the tenant remembers %q. That should have %s: %t", tw.notes.Pragmas(), s.Pragma(), want)
		}
	}
}

// heedRefusal does as the error advises, so that real cascades are compared again.
func (tw *twin) heedRefusal() {
	if tw.refused = false; tw.forgotten == 0 && !tw.madeTemp {
		return
	}
	tw.reconnect()
	for _, setting := range []string{"foreign_keys=ON", "legacy_alter_table=OFF"} {
		equal(tw.t, tw.once("PRAGMA /* for all clients */ "+setting), "")
	}
	tw.forgotten = 0
	equal(tw.t, tw.notes, "")
}

// followSwitch is told of each statement before the plain database runs it.
func (tw *twin) followSwitch(sql string) {
	inside := tw.plain.InTransaction()
	tw.ignored = tw.ignored && inside
	switch value, keys := strings.CutPrefix(sql, "PRAGMA foreign_keys = "); {
	case keys && inside:
		tw.ignored = value == "off"
	case keys && value != "off" && tw.ask("PRAGMA foreign_keys") == "1":
		tw.waived |= txn.KeysOff
	case sql == "PRAGMA legacy_alter_table = on":
		tw.legacy = tw.legacy || !inside
	case sql == "PRAGMA legacy_alter_table = off":
		tw.legacy = false
	}
}

const legacyRefusal = "SQLITE_MISUSE: SQLITE_MISUSE: PRAGMA legacy_alter_table=ON was sent by itself"

func (tw *twin) refusesDrop(sql string) bool {
	return tw.forgotten&txn.LegacyAlter != 0 && strings.HasPrefix(sql, "DROP TABLE") && tw.ask("PRAGMA legacy_alter_table") == "0"
}

var (
	cascadeRefusal = "SQLITE_CONSTRAINT: " + sqlite.ErrKeyAction.Message
	// These are the only statements drawn that can set off a key's action.
	removesParent = regexp.MustCompile(`^(?:DELETE FROM|INSERT OR REPLACE INTO) (parents|folders)\D*?(\d+|\?)`)
)

func (tw *twin) refusesCascade(sql string, args []any) bool {
	match := removesParent.FindStringSubmatch(sql)
	if match == nil || !tw.ignored && tw.forgotten&^tw.waived&txn.KeysOff == 0 {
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
