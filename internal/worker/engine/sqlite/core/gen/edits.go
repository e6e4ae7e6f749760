package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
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
	"_go_func":                   "callFunction",

	"_malloc":      "malloc",
	"_free":        "free",
	"_localtime_r": "localTime",

	"_sqlite3HashFind":           "find",
	"_sqlite3SchemaClear":        "clearSchema",
	"_btreeCursor":               "openCursor",
	"_sqlite3BtreeClearTable":    "clearTable",
	"_sqlite3BtreeBeginTrans":    "beginTransaction",
	"_sqlite3AnalysisLoad":       "readAllStatistics",
	"_whereLoopAddBtree":         "planTable",
	"_resolveP2Values":           "finishProgram",
	"_sqlite3DeleteIndexSamples": "deleteSamples",
	"_sqlite3SetTextEncoding":    "setEncoding",
	"_sqlite3AddDefaultValue":    "addDefault",

	"_sqlite3LockAndPrepare":      "preparePlainly",
	"_sqlite3VdbeReprepareOnBind": "dependOnArgument",
	"_sqlite3Stat4ProbeSetValue":  "probeRange",
	"_stat4ValueFromExpr":         "valueForSamples",

	"_sqlite3CompleteInsertion":  "completeInsertion",
	"_whereLoopAddVirtual":       "planVirtualTable",
	"_sqlite3ViewGetColumnNames": "learnColumns",

	"_jsonPrintf":                "printJSON",
	"_pager_write_changecounter": "stampHeader",
	"_vdbeSorterSort":            "sortRecords",

	"_sqlite3VdbeIntegerAffinity": "makeInteger",
	"_whereLoopAddOr":             "planOr",
	"_windowAggStep":              "stepWindow",

	"_sqlite3ExprCodeGeneratedColumn": "codeGeneratedColumn",
	"_xferCompatibleIndex":            "mayCopyIndex",
	"_substExpr":                      "substitute",
	"_sqlite3ExprAddCollateToken":     "addCollation",
	"_selectWindowRewriteExprCb":      "readUnderWindow",
	"_windowFind":                     "findWindow",
	"_sqlite3WindowLink":              "linkWindow",
	"_sqlite3WalkSelect":              "walkQuery",
	"_computeYMD":                     "computeDay",
	"_re_append":                      "appendToPattern",

	"_sqlite3AuthRead":                 "authorizeColumn",
	"_getRowTrigger":                   "compileTrigger",
	"_sqlite3FkCheck":                  "checkKeys",
	"_sqlite3GenerateConstraintChecks": "checkConstraints",
	"_sqlite3VtabMakeWritable":         "writeVirtualTable",

	"_sqlite3VdbeAddFunctionCall": "addCall",
	"_decimalFunc":                "decimal",
	"_decimalCmpFunc":             "compareDecimals",
	"_decimalAddFunc":             "addDecimals",
	"_decimalSubFunc":             "subtractDecimals",
	"_decimalMulFunc":             "multiplyDecimals",
	"_decimalSumStep":             "sumDecimal",

	"_findOrCreateAggInfoColumn":        "addInput",
	"_whereIsCoveringIndexWalkCallback": "checkCovered",
}

// A patch changes the one place in a function that its pattern marks. If the marked word is a function that is called,
// the new text replaces its name and the bracket. Otherwise it is a statement, which goes before that word's line.
// It may use the names of its own pattern and of the function's earlier ones.
type patch struct {
	function string
	where    pattern
	new      string
}

var patches = []patch{
	{"_randomFunc", "@Xsqlite3_randomness", "random("},
	{"_randomBlob", "@Xsqlite3_randomness", "random("},
	{"_last_insert_rowid", "@Xsqlite3_result_int64", "giveLastRowID("},
	{"_changes", "@Xsqlite3_result_int64", "giveChanges("},
	// OP_NewRowid, where it draws a rowid because the table has the highest there is.
	{"_sqlite3VdbeExec", "@Xsqlite3_randomness ... 0x3fffffffffffffff", "random("},
	// OP_NewRowid, where it has read the counter of an AUTOINCREMENT table, and where it has its result.
	{"_sqlite3VdbeExec", "_sqlite3VdbeMemIntegerify($counter); _ := load64($counter); $rowid = _; @if $rowid == 0x7fffffffffffffff",
		"m.lastSequence = $rowid"},
	{"_sqlite3VdbeExec", "$out := _out2Prerelease($stmt, $op); _ := load32($stmt+_); _ := load32($op+4); _ := load32(_+_<<2); $cursor = _; _ := mem[$cursor+5]", ""},
	{"_sqlite3VdbeExec", ": @store64($cursor+_, 0); mem[$cursor+3] = byte(0); store64($out, $rowid)",
		"$rowid = m.newRowID($op, $cursor, $counter, $rowid)"},
	// OP_Insert, OP_IdxInsert and OP_Delete.
	{"_sqlite3VdbeExec", "@_sqlite3BtreeInsert(_, _+_, _&138", "insertRow($op, "},
	{"_sqlite3VdbeExec", "@_sqlite3BtreeInsert(_, _, _, _); _ =", "insertKey($op, "},
	{"_sqlite3VdbeExec", "mem[$op+2]; _ := @_sqlite3BtreeDelete", "deleteRow("},
	// Where a page that is too full or too empty is given its neighbours. With none, the balance starts at the page itself.
	{"_balance", "$bulk = _&1; $first = 0; _ := load16($parent+_); _ = _; _ := mem[$parent+_]; _ := _; _ = _; $others = _+_; @if $others >= 2 { var _ int32; if $place == 0",
		"if $bulk == 0 && m.splitsAlone(v0, $parent, $place) { $first, $others = $place, 0 }"},
	// OP_Rewind, OP_Last, and OP_SeekGE and its kin: on a table, with a bound above all rowids, and on an index.
	{"_sqlite3VdbeExec", "@_sqlite3BtreeFirst(_, _+_); store32", "scanFromFirst($stmt, $op, "},
	{"_sqlite3VdbeExec", "@_sqlite3BtreeLast(_, _+_); store32", "walkFromLast("},
	{"_sqlite3VdbeExec", "_sqlite3IntFloatCompare ... @_sqlite3BtreeTableMoveto", "walkFromRow("},
	{"_sqlite3VdbeExec", "if _ > 22 ... @_sqlite3BtreeLast", "walkFromLast("},
	{"_sqlite3VdbeExec", "mem[_+3]; _ := @_sqlite3BtreeIndexMoveto", "seekKey("},
	// OP_SeekRowid and OP_NotExists.
	{"_sqlite3VdbeExec", "@_sqlite3BtreeTableMoveto(_, _, 0, _+_); _ = _; store64(_+_, _); store32(_+_, 0)", "seekRow("},
	// lookupName, where a name in double quotes is no column's, and SQLite isn't reading the schema.
	{"_resolveExprStep", "mem[$expr+4]; if _&128 == 0 { goto $noText }; _ := mem[_+_]; if _ != 0 { goto _ }; @_ := load64(_+32); _ = _; _ := mem[$context+26]",
		"if !m.mayBeText($expr, $context) { goto $noText }"},
	// sqlite3FkDropTable, and fkActionTrigger where it has a key's action.
	{"_sqlite3DropTable", "@_sqlite3DeleteFrom", "emptyDropped("},
	{"_sqlite3FkActions", "_fkParentIsModified($parent, $key, _, _); if _ == 0 { goto $next } ... @var _ int32; if $action == 7",
		"if m.skipsAction($parent, $key, $action) { goto $next }"},
	{"_selectExpander", "@_sqlite3LocateTableItem", "selectFrom("},
	{"_sqlite3Insert", "@_sqlite3LocateTableItem", "selectFrom("}, // in xferOptimization
	{"_sqlite3InitOne", "@Xsqlite3_exec", "readSchemaRows("},
	{"_sqlite3Prepare", "@_sqlite3BtreeGetMeta", "readCookie("},
	// Where the compiler looks at an argument: see arguments.go.
	{"_whereEqualScanEst", "@_sqlite3Stat4ProbeSetValue", "probeEqual("},
	{"_computeLimitRegisters", "@_sqlite3ExprIsInteger", "isFixedLimit(v1, "},
	{"_sqlite3Select", "@_sqlite3ExprIsInteger", "isFixedLimit(v1, "},
	{"_sqlite3ExprCompare", "_sqlite3ValueFromExpr ... $literal = _; if $literal == 0 ... @_sqlite3VdbeReprepareOnBind", "compareArgument($literal, "},
	{"_sqlite3ExprCompare", "@_sqlite3VdbeGetBoundValue", "argumentIfEqual($literal, "},
	{"_sqlite3ExprCompare", "@_sqlite3ValueFromExpr", "valueOfLiteral("},
	{"_exprAnalyze", "@_sqlite3VdbeReprepareOnBind(_, _, 0); goto", "readPattern("},
	{"_exprAnalyze", "@_sqlite3VdbeReprepareOnBind(_, _, 0); if", "usePrefix("},
	// Where a lookup of one row looks for a unique index, and count(*) for the smallest.
	{"_sqlite3WhereBegin", "$unique := mem[$index+54]; @if $unique == 0 { goto $skip }; _ := load32($index+36); if _ != 0 { goto $skip }; _ := load16($index+50)", "if m.avoids($index) { goto $skip }"},
	{"_sqlite3Select", "$flags := mem[$index+55]; @if $flags&4 != 0 { goto $skip }; _ := int16(load16($index+48", "if m.avoids($index) { goto $skip }"},
	// Where the ORDER BY of a subquery in FROM is of no use to the query around it.
	{"_sqlite3Select", "load32($source+_); _ := mem[_+18]; if _ == 0 ... @_selectOmitOrderBy", "omitOrderBy($source, "},
	// Where an IN is to be answered by a seek-scan, and where a window's function passes over a row.
	{"_whereLoopAddBtreeIndex", "@_ := load32(_+40); store32(_+40, _|0x100000); $plain:", "if !seekScans { goto $plain }"},
	{"_windowAggStep", "if $counter != 0 { _ := @_sqlite3VdbeAddOp3(_, _, $counter, 0, 1)", "skipWindowRow("},
	// Where the list of an IN is to become an index, and where a column of text may hold numbers.
	{"_sqlite3FindInIndex", "store32(v1+_, 0); _ := @_exprIsConst ... store32(v1+_, $left)", "indexesList($left, "},
	{"_sqlite3ExprTextMayBeNumeric", "$op := mem[v0]; @if $op != _", "$op = m.asColumn(v0, $op)"},
	{"_sqlite3ExprTextMayBeNumeric", "@_sqlite3ExprSkipCollate", "unwrap("},
	// Such a column must be copied before an IN gives it an affinity, even its own.
	{"_sqlite3ExprCodeIN", "$own := _sqlite3ExprAffinity(_); @if $own == _", "$own = 0"},
	// The loops of an aggregate query, without GROUP BY and with.
	{"_sqlite3Select", "_resetAccumulator(v0, $aggregates); _ := @_sqlite3WhereBegin", "loopForAggregates($aggregates, "},
	{"_sqlite3Select", "@_sqlite3WhereBegin(_, _, _, _, _, _, _|_|_, 0)", "loopForAggregates($aggregates, "},
	// Where a compound's column is given the affinity FLEXNUM, and where CREATE TABLE AS takes its columns.
	{"_sqlite3SubqueryColumnTypes", "$first = v2; _ := load32($first+_) ... $item = _<<4", ""},
	{"_sqlite3SubqueryColumnTypes", "@mem[$column+5] = byte(70); goto $done", "if m.termsAgree($first, $item, $column) { goto $done }"},
	{"_sqlite3EndTable", "@_sqlite3ResultSetOfSelect", "columnsOfNewTable("},
	// A function's arguments, and the reading of a new row's column, generated or not.
	{"_sqlite3ExprCodeTarget", "_sqlite3FindFunction(_, _, _, _, 0); $function = _", ""},
	{"_sqlite3ExprCodeTarget", "@_sqlite3ExprCodeExprList(v0, _, _, 0, 2)", "codeArguments($function, "},
	{"_sqlite3ExprCodeTarget", "_sqlite3ExprCodeGeneratedColumn(v0, _, $column, $register) ... @store16($column+_, uint16(_&65151))",
		"m.readNewGenerated(v0, $column, $register)"},
	{"_sqlite3ExprCodeTarget", "&65151)); goto _ }; @_ := mem[$column+5]", "$register = m.readNewColumn(v0, $register, v2)"},
	// The reading of a column from a GROUP BY's sorter, from a partial index's condition, and from its table.
	{"_sqlite3ExprCodeTarget", "mem[_+1]; if _ != 0 { @_ := load32(_+24); _ = _+_*20", "parse, sorted := v0, v1"},
	{"_sqlite3ExprCodeTarget", "load32(v0+16); _ = @_sqlite3VdbeAddOp3(_, 95", "readSorted(parse, sorted, "},
	{"_sqlite3ExprCodeTarget", "load32(v0+84); $constants = _; @if $constants == 0", "if m.needsSubtype(v1) { $constants = 0 }"},
	{"_sqlite3ExprCodeTarget", "load16(v1+32); @_sqlite3ExprCodeGetColumnOfTable", "readColumn(v0, v1, "},
	// Where an index has the value of an argument, but not its subtype.
	{"_sqlite3ExprCodeTarget", "@_sqlite3ExprCanReturnSubtype(v0, v1)", "mayHaveSubtype("},
	{"_analyzeAggregate", "@_sqlite3ExprCanReturnSubtype", "mayHaveSubtype("},
	// Where an aggregate's ORDER BY is found to be its argument.
	{"_analyzeAggregate", "load32(_+8); _ := @_sqlite3ExprCompare", "compareOrderToArgument("},
	// Where a trigger's columns are compared with an UPDATE's, and where a NOT NULL has its policy.
	{"_sqlite3TriggersExist", "@var _ int32; _ := load32(v1+56)", "table := v1"},
	{"_sqlite3TriggersExist", "@_checkColumnOverlap", "firesOn(table, "},
	{"_sqlite3TriggerColmask", "@_checkColumnOverlap", "firesOn(v5, "},
	{"_sqlite3CodeRowTrigger", "@_checkColumnOverlap", "firesOn(v5, "},
	{"_sqlite3GenerateConstraintChecks", "$policy = _; @if $policy == 5 { if _ == 0 { _ := load16", "$policy = m.policyForNull(v0, v1, v6, $policy)"},
	// A SELECT that is a step of a trigger.
	{"_getRowTrigger", "@_sqlite3Select", "codeSelectStep("},
	// Where the check of a unique key is copied, to run again after the triggers of a REPLACE.
	{"_sqlite3GenerateConstraintChecks", "$left = _-_; $at = _*20; _: if $left > 0", ""},
	{"_sqlite3GenerateConstraintChecks", "_ := $stmt; _ := _; $target := $old; if _&1 != 0 { $target = _ }; @_ := load32(_+12)",
		"$target = m.recheckTarget($stmt, $at, $left, $old, $target)"},
	{"_sqlite3GenerateRowIndexDelete", "_sqlite3GenerateIndexKey(v0, $index ... @_sqlite3VdbeAddOp3", "deleteKey($index, "},
	// Where a partial index makes constants of columns, in planning and in compiling.
	{"_whereLoopAddBtree", "$flags := mem[_+_]; @if $flags&32 != 0 { goto $skip }; _ := load32(_); _wherePartIdxExpr", "if writesRowByRow($flags) { goto $skip }"},
	{"_sqlite3WhereBegin", "@_wherePartIdxExpr", "takeAsConstants(v6, "},
	{"_sqlite3BtreeDelete", "@store16(v0+_, uint16(0)); store32(v0+4, _)", "m.forgetDeletedCell(v0)"},
	// Where the subquery of a row's IN loses the columns that no index has, and where it is found fit for that.
	{"_codeEqualityTerm", "_ := load32($query+_); $results = _ ... load32(_+20); _ = _ }", ""},
	{"_codeEqualityTerm", "_ := load32($results); if _ > _ { @_ := load32(_+4)", "m.dropDistinct($query)"},
	{"_exprAnalyze", "if _ != 0 { $flags := mem[_+5]; @if $flags&2 == 0 { goto $unfit } }", "if !isListOfRows($flags) { goto $unfit }"},
	// The test for a compound in the statement, which overlooks those of triggers. Without it, each is looked at.
	{"_selectExpanderWalk", "$flags := mem[_+_]; @if $flags&$compound != 0", "$flags |= $compound"},
	// Where a condition is found fit to be pushed into a subquery.
	{"_pushDownWhereTerms", "@_sqlite3ExprIsSingleTableConstraint", "mayPushDown(v1, "},
	{"_analyzeAggregate", "load32($parse+80) ... @_indexedExprCompare", "compareInAggregate($parse, "},
	// Where a column that an IN searches is taken as constant for an ORDER BY.
	{"_wherePathSatisfiesOrderBy", "load32($item); _ := _sqlite3ExprSkipCollateAndLikely ... _sqlite3WhereFindTerm(_, _, _, _, _, 0); $term = _; if $term == 0 { goto $next } ... == 1 { @_",
		"if m.namesCollation($item) || m.namesCollation($term) { goto $next }"},
	// A subquery for one value, where it tests for DISTINCT. Any term of a compound may have that.
	{"_sqlite3CodeSubselect", "byte(8); $flags := mem[$query+4]; @if $flags&$distinct == 0", "if m.get32($query+selectPrior) != 0 { $flags |= $distinct }"},
	{"_sqlite3CodeSubselect", "@_sqlite3ExprCanReturnSubtype", "clearsSubtype($query, "},
	{"_sqlite3Select", "_ := $window; _ = _; store32(_+48, _); store32(v0+_, _+4) ... _selectWindowRewriteEList", ""},
	{"_sqlite3Select", "store32(_+_, _) }; _ := @_sqlite3SelectNew(v0, _, _, _, _, _, _, 0, 0)", "selectUnderWindow($window, "},
	// OP_SorterInsert reads the first column's type from a record's second byte. It isn't there if the header's size takes two.
	{"_sqlite3VdbeExec", "_sqlite3GetVarint32($record+1, _+_); _ := load32(_+_); $type = _ }; @if $type-1 <= 8", "if m.memory[$record] >= 0x80 { $type = 0 }"},
	{"_jsonEachFilter", "@_jsonArgIsJsonb", "keepBinaryJSON("},
	{"_jsonEachFilter", "@_jsonConvertTextToBlob", "keepTextJSON("},
	// The check of JSONB takes a backslash and a zero byte for an escape, and doesn't look at some hexadecimal digits.
	{"_jsonbValidityCheck", "!= 92 { goto $invalid } ... $c := mem[_]; @_ := _strchr(_, $c)", "if $c == 0 { goto $invalid }"},
	{"_jsonbValidityCheck", "@_jsonUnescapeOneChar", "checkEscape("},
	// RETURNING runs after the insertion, for a virtual table too, whose OP_VUpdate then tells it the rowid.
	{"_sqlite3TriggersExist", "$time := 1; if _ != 0 { $time = $after }; @_ = $time", "$time = $after"},
	{"_sqlite3Insert", "@_sqlite3CodeRowTrigger(v0, _, _, 0, 2", "afterInsertion("},
	{"_sqlite3VdbeExec", "$args, _+_); _ = _; mem[_+88] = byte(_) ... _sqlite3VtabImportErrmsg ... $new := load64(_+_); @store64(_+40, $new)", "m.tellRowID($args, $new)"},
	{"_sqlite3SelectPrep", "@_sqlite3WalkSelect", "addTypes("},
	// Where a join in brackets lists the columns that USING merges, before those of one of its tables.
	{"_selectExpander", "_ = $position+1; if _ >= _ { goto _ }; $flags := mem[$source+62]; @if $flags&$hasUsing == 0", "$flags |= $hasUsing"},
	{"_selectExpander", "$names := load32($source+88); @_ = $names", "$names = m.mergedColumns($source, $position)"},
	// The result of json_set isn't cached with its JSONB, which a fresh parse of that text may spell otherwise.
	{"_jsonReturnString", "$size := load32(v1+8); @if $size == 0", "$size = 0"},
	{"_isDate", "@_strchr(_, 45)", "findSign("},
	// The compiler of REGEXP: where it has read a character, and a range in brackets, which doesn't end in the bracket.
	{"_re_subcompile_string", "@$term = -1; $next:", "var last quantifier"},
	{"_re_subcompile_string", "@switch $c-36", "if last.follow($c, &$term) { goto $next }"},
	{"_re_subcompile_string", "$dash := mem[$text+$at]; @if $dash != 45 { goto $single }", "if m.memory[$text+$at+1] == ']' { goto $single }"},
	{"_re_subcompile_string", "goto $single }; _ = @_re_append(v0, 10", "beginRange("},
	{"_re_subcompile_string", "}; _ = @_re_append(v0, 10, _); goto", "endRange("},
	// Where a float is turned into digits, of which the flag ! allows more.
	{"Xsqlite3_str_vappendf", "$most := 16; if $exact != 0 { $most = 20 }", ""},
	{"Xsqlite3_str_vappendf", "$count := $kept+3; if $kept-16 < -15 { $count = 18 }; @_ = $count", "$count = digitsBeforeRounding($count, $kept, $exact)"},
	// Where a float has its places, and %f is told from %e and %g. For these and the defaults, see dialect.go.
	{"Xsqlite3_str_vappendf", "byte(45); $float = -$float", ""},
	{"Xsqlite3_str_vappendf", "$cut := 0-$places; var _ int32; if _ != 2 ... @_ = $cut", "$float = m.beforePrinting($float, -$cut)"},
	{"_roundFunc", "@Xsqlite3_mprintf", "printRounded("},
	{"_absFunc", "$float := _sqlite3VdbeRealValue ... @Xsqlite3_result_double", "giveAbsolute($float, "},
	{"_sqlite3ColumnDefault", "@_sqlite3ValueFromExpr", "readDefault("},
	{"_sqlite3Pragma", "@_sqlite3ValueFromExpr", "readDefault("},
	{"_valueFromExpr", "$target := _sqlite3AffinityType ... @_valueFromExpr", "readCastOperand($target, "},
	{"_valueFromExpr", "@if $token&255 != _ { goto $text }; _ := load32($value+8); _ = _sqlite3AtoF", "if m.keepsSpelling($value, $token, v3) { goto $text }"},
	// Where an UPDATE computes generated columns: at first, after its BEFORE triggers, and after a NULL was replaced.
	{"_sqlite3Update", "_sqlite3ColumnExpr(_, _); _ := _sqlite3ExprReferencesUpdatedColumn(_, $changes", ""},
	{"_sqlite3Update", "_sqlite3GenerateRowIndexDelete(v0, _, $cursor", ""},
	{"_sqlite3Update", "@_sqlite3ComputeGeneratedColumns(v0, _, _) }; if _ == 0 { goto _ }; _sqlite3TableAffinity", "generateForUpdate($cursor, $changes, "},
	{"_sqlite3Update", "@_sqlite3ComputeGeneratedColumns", "generateForUpdate($cursor, $changes, "},
	{"_sqlite3GenerateConstraintChecks", "@_sqlite3ComputeGeneratedColumns", "generateForUpdate(v3, v11, "},
	// Where sum and its inverse have counted a value.
	{"_sumStep", "@Xsqlite3_aggregate_context", "sumState("},
	{"_sumStep", "Xsqlite3_value_numeric_type(_); $type = _ ... store64($sum+_, _+1); @_ := mem[$sum+32]",
		"if $type != integerType || m.get64($sum+sumReals) != 0 { m.addToSum($sum, m.get32(v2), $type) }"},
	{"_sumInverse", "Xsqlite3_value_numeric_type(_); $type = _; if _ == 0 { goto $done } ... store64($sum+_, _-1); @_ := mem[$sum+32]",
		"if m.takeFromSum($sum, m.get32(v2), $type) { goto $done }"},
}

// apply makes a function's patches. One with no new text only gives names.
func (f *function) apply(patches []patch) error {
	names := map[string]string{}
	for _, p := range patches {
		if p.function != f.name {
			continue
		}
		found, err := p.where.find(words(f.rest), names)
		if err != nil {
			return fmt.Errorf("in %s: %w", f.name, err)
		}
		names = found.names
		text := os.Expand(p.new, func(name string) string { return names[name] })
		before, after := f.rest[:found.marked.at], f.rest[found.marked.at:]
		switch line := strings.LastIndexByte(before, '\n') + 1; {
		case text == "":
		case strings.HasSuffix(before, "m."):
			f.rest = before + text + after[len(found.marked.text+"("):]
		default:
			f.rest = before[:line] + text + "\n" + f.rest[line:]
		}
	}
	return nil
}

var (
	translated   = regexp.MustCompile(`^\((v0\b|\))`) // as the helpers that were written by hand are not
	methodName   = regexp.MustCompile(`\bm\.\w+`)
	inexactMath  = regexp.MustCompile(`\bmath\.(Exp|Log(?:2|10)?|Pow|Atan2|(?:Sin|Cos|Tan|Asin|Acos|Atan)h?)\(`)
	importedCall = regexp.MustCompile(`(?:return )?m\._env\.X(\w+)\(.*\)`)
	tableEntries = regexp.MustCompile(`m\.elements = \[\]\[\]any\{\{(.*)\}\}`)
)

// ftsPatches are for package fts5.
var ftsPatches = []patch{
	// A table's hidden column gives its cursor's number. The count starts again whenever no cursor is open, so that
	// it tells nothing of the connection's past, and two runs of a statement give the same.
	{"_fts5OpenMethod", "store32($global+_, $cursor); store32($cursor+4, $others); @_ := load64($global+$count)",
		"if $others == 0 {\nstore64(mem, uint64(uint32($global))+$count, 0)\n}"},
	// For the same reason, the debugging query '*reads' gives 0, and the 16 bytes that mark a result of fts5_locale() are the same on every connection.
	{"_fts5FilterMethod", "_sqlite3_strnicmp(___memory_base+_, _, 5) ... $reads := load32(_+_); @store64(v0+_, $reads)", "$reads = 0"},
	{"Xsqlite3_extension_init", "_sqlite3_randomness(16, $global+$mark); @_ := load32($global+$mark)",
		"clear(mem[uint32($global)+$mark:][:16])"},
}

// editFTS5 returns that package's code with its patches.
func editFTS5(code string) (string, error) {
	functions := split(code)
	for _, p := range ftsPatches {
		i := slices.IndexFunc(functions, func(f function) bool { return f.name == p.function })
		if i < 0 {
			return "", fmt.Errorf("package fts5 has no function %s", p.function)
		}
		f := &functions[i]
		before := f.name + f.rest
		if err := f.apply([]patch{p}); err != nil {
			return "", err
		}
		code = strings.Replace(code, before, f.name+f.rest, 1)
	}
	return code, nil
}

// everywhere is applied to every function.
var everywhere = strings.NewReplacer(
	":= m.___stack_pointer\n", ":= m.enter()\n",
	"m.___stack_pointer", "m.stackPointer",
	"m.t0", "m.table",
	"*m.memory", "m.memory",
	"m.memImp.Grow(", "m.grow(",
	", maxMem)", ")",
)

func edit(functions []function) error {
	var errs []error
	needed := slices.Sorted(maps.Keys(hooks))
	for _, p := range patches {
		needed = append(needed, p.function)
	}
	for i := range functions {
		f := &functions[i]
		if f.name == "New" {
			*f = functionTable(f.rest)
		}
		needed = slices.DeleteFunc(needed, func(name string) bool { return name == f.name })
		errs = append(errs, f.apply(patches))
		f.rest = inexactMath.ReplaceAllString(f.rest, "rounded.$1(")
		f.rest = importedCall.ReplaceAllString(f.rest, `panic("SQLite called $1, which this build lacks")`)
		f.rest = methodName.ReplaceAllStringFunc(everywhere.Replace(f.rest), redirect)
		if translated.MatchString(f.rest) {
			f.rest = unchecked(f.rest)
		}
	}
	for _, name := range needed {
		errs = append(errs, fmt.Errorf("there is no function %s", name))
	}
	return errors.Join(errs...)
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
