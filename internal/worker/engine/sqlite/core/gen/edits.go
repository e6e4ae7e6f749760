package main

import (
	"fmt"
	"regexp"
	"strings"
)

// hooks names the method of package core that each of SQLite's calls of a function goes to instead.
// That method can still call the original.
var hooks = map[string]string{
	"_go_vfs_find":               "findVFS",
	"_go_full_pathname":          "fullPathname",
	"_go_access":                 "access",
	"_go_delete":                 "deleteFile",
	"_go_open":                   "openFile",
	"_go_close":                  "closeFile",
	"_go_read":                   "readFile",
	"_go_write":                  "writeFile",
	"_go_truncate":               "truncateFile",
	"_go_sync":                   "syncFile",
	"_go_file_size":              "fileSize",
	"_go_lock":                   "lockFile",
	"_go_unlock":                 "unlockFile",
	"_go_check_reserved_lock":    "checkReservedLock",
	"_go_file_control":           "controlFile",
	"_go_sector_size":            "sectorSize",
	"_go_device_characteristics": "deviceCharacteristics",
	"_go_randomness":             "seed",
	"_go_current_time_64":        "currentTime",
	"_go_progress_handler":       "progress",
	"_go_authorizer":             "authorize",
	"_go_func":                   "base64Function",

	"_sqlite3HashFind":           "find",
	"_sqlite3SchemaClear":        "clearSchema",
	"_btreeCursor":               "openCursor",
	"_sqlite3BtreeClearTable":    "clearTable",
	"_sqlite3BtreeBeginTrans":    "beginTransaction",
	"_sqlite3AnalysisLoad":       "readAllStatistics",
	"_whereLoopAddBtree":         "planTable",
	"_resolveP2Values":           "finishProgram",
	"_sqlite3DeleteIndexSamples": "deleteSamples",

	"_sqlite3CompleteInsertion":  "completeInsertion",
	"_whereLoopAddVirtual":       "planVirtualTable",
	"_sqlite3ViewGetColumnNames": "learnColumns",

	"_vdbeSorterSort":  "sortRecords",
	"_renameTableTest": "testObject",
}

// A patch replaces text that occurs once in a function.
type patch struct{ function, old, new string }

var patches = []patch{
	{"_randomFunc", "m.Xsqlite3_randomness(", "m.random("},
	{"_randomBlob", "m.Xsqlite3_randomness(", "m.random("},
	// OP_NewRowid, where it has read the counter of an AUTOINCREMENT table, and where it has its result.
	{"_sqlite3VdbeExec", "v37 = t1783\n", "v37 = t1783\nm.lastSequence = v37\n"},
	{"_sqlite3VdbeExec", "l372:\n", "l372:\nv37 = m.newRowID(v5, v4, v1, v37)\n"},
	// OP_Insert, OP_IdxInsert and OP_Delete.
	{"_sqlite3VdbeExec", "m._sqlite3BtreeInsert(t1757,", "m.insertRow(v5, t1757,"},
	{"_sqlite3VdbeExec", "m._sqlite3BtreeInsert(t1446,", "m.insertKey(v5, t1446,"},
	{"_sqlite3VdbeExec", "m._sqlite3BtreeDelete(t1649,", "m.deleteRow(t1649,"},
	// OP_Rewind, OP_Last, and OP_SeekGE and its kin: on a table, with a bound above all rowids, and on an index.
	{"_sqlite3VdbeExec", "t1522 := m._sqlite3BtreeFirst(v17,", "t1522 := m._sqlite3BtreeFirst(m.scan(v0, v5, v17),"},
	{"_sqlite3VdbeExec", "t1543 := m._sqlite3BtreeLast(v4,", "t1543 := m._sqlite3BtreeLast(m.walk(v4),"},
	{"_sqlite3VdbeExec", "m._sqlite3BtreeTableMoveto(t1900,", "m._sqlite3BtreeTableMoveto(m.walk(t1900),"},
	{"_sqlite3VdbeExec", "m._sqlite3BtreeLast(t1894,", "m._sqlite3BtreeLast(m.walk(t1894),"},
	{"_sqlite3VdbeExec", "t1909 := m._sqlite3BtreeIndexMoveto(", "t1909 := m.seekKey("},
	// OP_SeekRowid and OP_NotExists.
	{"_sqlite3VdbeExec", "m._sqlite3BtreeTableMoveto(t1816,", "m.seekRow(t1816,"},
	// lookupName, where a name in double quotes is no column's, and SQLite isn't reading the schema.
	{"_resolveExprStep", "t353 := ", "if !m.mayBeText(v1, v6) {\ngoto l103\n}\nt353 := "},
	// sqlite3FkDropTable, and fkActionTrigger where it has a key's action.
	{"_sqlite3DropTable", "m._sqlite3DeleteFrom(", "m.emptyDropped("},
	{"_sqlite3FkActions", "v16 = p12\n", "v16 = p12\nif m.skipsAction(v16) {\ngoto l1\n}\n"},
	{"_selectExpander", "m._sqlite3LocateTableItem(", "m.selectFrom("},
	{"_sqlite3Insert", "m._sqlite3LocateTableItem(", "m.selectFrom("}, // in xferOptimization
	{"_sqlite3InitOne", "m.Xsqlite3_exec(", "m.readSchemaRows("},
	{"_sqlite3Prepare", "m._sqlite3BtreeGetMeta(", "m.readCookie("},
	{"_malloc", "m.memImp.Grow(int64(v1), maxMem)", "m.grow(int64(v1))"},
}

var (
	translated   = regexp.MustCompile(`^\((v0\b|\))`) // as the helpers that were written by hand are not
	methodName   = regexp.MustCompile(`\bm\.\w+`)
	importedCall = regexp.MustCompile(`(?:return )?m\._env\.X(\w+)\(.*\)`)
	tableEntries = regexp.MustCompile(`m\.elements = \[\]\[\]any\{\{(.*)\}\}`)
)

// everywhere is applied to every function.
var everywhere = strings.NewReplacer(
	":= m.___stack_pointer\n", ":= m.enter()\n",
	"m.___stack_pointer", "m.stackPointer",
	"m.t0", "m.table",
	"*m.memory", "m.memory",
)

func edit(functions []function) ([]function, error) {
	unmet := len(patches) + len(hooks)
	for i := range functions {
		f := &functions[i]
		if f.name == "New" {
			*f = functionTable(f.rest)
		}
		if hooks[f.name] != "" {
			unmet--
		}
		for _, p := range patches {
			if p.function == f.name && strings.Count(f.rest, p.old) == 1 {
				f.rest = strings.Replace(f.rest, p.old, p.new, 1)
				unmet--
			}
		}
		f.rest = importedCall.ReplaceAllString(f.rest, `panic("SQLite called $1, which this build lacks")`)
		f.rest = methodName.ReplaceAllStringFunc(everywhere.Replace(f.rest), redirect)
		if translated.MatchString(f.rest) {
			f.rest = unchecked(f.rest)
		}
	}
	if unmet != 0 {
		return nil, fmt.Errorf("%d hooks or patches don't fit this version of %s", unmet, upstream)
	}
	return functions, nil
}

func redirect(method string) string {
	if hook := hooks[strings.TrimPrefix(method, "m.")]; hook != "" {
		return "m." + hook
	}
	return method
}

// functionTable keeps, of upstream's constructor, the list of what C's function pointers refer to.
func functionTable(constructor string) function {
	entries := strings.ReplaceAll(tableEntries.FindStringSubmatch(constructor)[1], ", ", ",\n")
	return function{name: "functionTable", method: true, rest: "() []any {\nreturn []any{\nnil,\n" + entries + ",\n}\n}\n"}
}
