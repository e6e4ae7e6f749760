package sqlite

import (
	"fmt"
	"strconv"
	"strings"
)

type pragma struct{ name, arg string }

type pragmaClass uint8

const (
	ignored        pragmaClass = iota // like an unknown PRAGMA, unless pragmaQuery or setSwitch knows it
	inspects                          // only reads
	headerField                       // writes if it has an argument
	maintains                         // may write
	tunes                             // can be read; setting it succeeds and does nothing
	tunesAndEchoes                    // the same, and setting it returns the value that holds
	forbidden
)

var pragmaClasses = func() map[string]pragmaClass {
	classes := map[string]pragmaClass{}
	for class, names := range map[pragmaClass]string{
		inspects: `collation_list compile_options database_list foreign_key_check foreign_key_list freelist_count
			function_list index_info index_list index_xinfo integrity_check module_list page_count pragma_list
			quick_check table_info table_list table_xinfo`,
		headerField: `application_id user_version`,
		maintains:   `incremental_vacuum optimize`,
		tunes: `auto_vacuum cache_size cache_spill cell_size_check checkpoint_fullfsync encoding fullfsync page_size
			read_uncommitted schema_version synchronous temp_store trusted_schema writable_schema`,
		tunesAndEchoes: `analysis_limit busy_timeout journal_size_limit locking_mode max_page_count
			mmap_size secure_delete threads wal_autocheckpoint`,
		forbidden: `data_store_directory temp_store_directory`,
	} {
		for name := range strings.FieldsSeq(names) {
			classes[name] = class
		}
	}
	return classes
}()

func (p pragma) switchIndex() int {
	for i, s := range switches {
		if s.pragma == p.name {
			return i
		}
	}
	return -1
}

// allTables is the bit with which PRAGMA optimize looks at every table, and not only at those that
// the connection has queried, for whichever tenant.
const allTables = 0x10000

// optimizeMask reads the argument of PRAGMA optimize.
func optimizeMask(arg string) int64 {
	if arg == "" {
		return 0xfffe // SQLite's default
	}
	base := 10
	if digits, hex := strings.CutPrefix(strings.ToLower(arg), "0x"); hex {
		arg, base = digits, 16
	}
	whole, _, _ := strings.Cut(arg, ".")
	mask, _ := strconv.ParseInt(whole, base, 32) // as in SQLite, what isn't a number is 0
	return mask
}

// optimizesAll says whether arg is one that pragmaQuery writes.
func optimizesAll(arg string) bool { return arg == strconv.FormatInt(optimizeMask(arg)|allTables, 10) }

// pragmaQuery returns the query, if any, that gives the result of a PRAGMA that the authorizer
// kept from SQLite.
func (c *Conn) pragmaQuery(p pragma) string {
	switch {
	case p.name == "journal_mode":
		// Applications check for this answer, and it is how a tenant behaves: readers never block.
		return `SELECT 'wal' AS journal_mode`
	case p.name == "wal_checkpoint":
		return `SELECT 0 AS busy, 0 AS log, 0 AS checkpointed`
	case p.name == "data_version":
		return fmt.Sprintf(`SELECT %d AS data_version`, c.on.TXID)
	case p.name == "hard_heap_limit", p.name == "soft_heap_limit": // SQLite's own would tell what others have left
		return fmt.Sprintf(`SELECT %d AS %s`, c.limits.heapBytes(), p.name)
	case p.name == "optimize":
		return fmt.Sprintf(`PRAGMA optimize(%d)`, optimizeMask(p.arg)|allTables)
	case pragmaClasses[p.name] == tunesAndEchoes:
		return "PRAGMA " + p.name
	}
	return ""
}

// switched returns the session as a PRAGMA leaves it. Only one that sets a switch changes anything.
// As in SQLite, foreign_keys can't change inside a transaction.
func (c *Conn) switched(p pragma) Session {
	s, i := *c.on.Session, p.switchIndex()
	if p.name == "foreign_keys" {
		s.AskedKeysOff = !c.db.Boolean(p.arg)
	}
	if i < 0 || p.name == "foreign_keys" && c.InTransaction() {
		return s
	}
	s.Settings &^= 1 << i
	if c.db.Boolean(p.arg) != switches[i].on {
		s.Settings |= 1 << i
	}
	return s
}

// SessionAfter returns the session that a PRAGMA would leave, without running it.
func (c *Conn) SessionAfter(sql []byte) (after Session, err error) {
	err = c.safely(func() error {
		s, err := c.prepare(sql)
		if err == nil {
			after = c.switched(s.pragma)
		}
		c.finish()
		return err
	})
	return after, err
}

// ForgetsKeys says whether a PRAGMA would turn defer_foreign_keys off while keys are broken, which SQLite then never reports.
func (c *Conn) ForgetsKeys(sql []byte) (bool, error) {
	if !c.on.Session.Defers() || !c.db.HasBrokenKeys() {
		return false, nil
	}
	after, err := c.SessionAfter(sql)
	return err == nil && !after.Defers(), err
}
