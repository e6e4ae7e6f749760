package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"maps"
	"slices"
	"strings"
)

// A witness is a place in one of SQLite's functions that shows some of the numbers in package core's layout.go.
// Its pattern has their names.
type witness struct {
	function string
	where    pattern
}

var witnesses = []witness{
	{"Xsqlite3_libversion_number", "return $sqliteVersion"},
	{"Xsqlite3_free", "_ := load32($heapUsed); store32($heapUsed, _-_); _ := load32($count); store32($count, _-1)"},

	// sqlite3, Db, Schema and Hash
	{"_sqlite3ResetAllSchemasOfConnection", "$at = $databaseSchema; _: ... load32(v0+$dbDatabases); _ := load32(_+$at) ... $at = $at+$databaseSize"},
	{"_sqlite3ResetAllSchemasOfConnection", "load32(v0+$dbFlags); store32(v0+$dbFlags, _&"},
	{"Xsqlite3_txn_state", "<<4|$databaseBtree"},
	{"Xsqlite3_db_config", "load64(v0+$dbSwitches)"},
	{"Xsqlite3_get_autocommit", "mem[v0+$dbAutocommit]"},
	{"Xsqlite3_changes64", "load64(v0+$dbChanges)"},
	{"Xsqlite3_total_changes64", "load64(v0+$dbTotalChanges)"},
	{"_sqlite3VdbeMemStringify", "load32(v0+$valueDB); _ = _; var _ int32; if _ != 0 { _ := mem[_+$dbFloatDigits]; _ = _ } else { _ = 17"},
	{"_sqlite3ReadSchema", "mem[_+$dbInitBusy]; if _ != 0 { goto _ }; _ := _sqlite3Init"},
	{"_sqlite3VtabCreateModule", "_ := _sqlite3HashInsert(v0+$dbModules, _, _); _ = _"},
	{"_sqlite3FindCollSeq", "$hash = v0+$dbCollations; _ := _sqlite3HashFind($hash"},
	{"_sqlite3HashInsert", "Xsqlite3_free(_); _ := load32(v0+$hashCount)"},
	{"_sqlite3FindTable", "_sqlite3HashFind(_+$schemaTables"},
	{"_sqlite3FindIndex", "_sqlite3HashFind(_+$schemaIndexes"},
	{"_sqlite3FkReferences", "_sqlite3HashFind(_+$schemaForeignKeys"},
	{"_sqlite3InitOne", "store16(_+$schemaFlags, uint16(_|$schemaLoaded)); _ = 0"},

	// InitData
	{"_corruptSchema", "load32(v0+$initMessage); store32(_, _); _ := _sqlite3ReportError ... store32(_+$initCode"},
	{"_sqlite3InitCallback", "_sqlite3GetUInt32(_, _); if _ != 0 { _ := load32(_); _ := load32(v0+$initMaxPage)"},

	// Table, Index, IndexSample and FKey
	{"_sqlite3OpenTable", "mem[_+$tableFlags]; if _&$withoutRowID == 0 { _ := load32(_+$tableRoot) ... load32(_+$indexRoot); _ = _sqlite3VdbeAddOp3"},
	{"_sqlite3StartTable", "store32($table, _); store16($table+$tableRows, uint16($defaultRows))"},
	{"_sqlite3LocateTable", "mem[$table+$tableKind] = byte($virtualTable) ... store32($table+28, _|$eponymous)"},
	{"_sqlite3PrimaryKeyIndex", "v0 = v0+$tableIndexes; _: ... v0 = v0+$indexNext"},
	{"_analysisLoader", "load16(_+$indexKeyColumns); _ = _+1; _ := load32(_+$indexExactCounts)"},
	{"_analysisLoader", "store16(_+$indexFlags, uint16(_|$indexHasStat1))"},
	{"_analysisLoader", "store16(_+$tableRowSize, uint16(_)); _ := load32(_+28); store32(_+28, _|$hasStat1); _:"},
	{"_estimateIndexWidth", "load16(v0+$indexColumns) ... store16(v0+$indexRowSize"},
	{"_sqlite3DeleteIndexSamples", "load32(v1+$indexSamples); _ = _; _ := load32(v1+$indexSampleCount) ... _sqlite3DbFree(_, _); _ = _+$sampleSize"},
	{"_sqlite3AnalysisLoad", "store32(_+$indexAverages, _+_); _ := load32(_+12); _ = _; _ := load32(_+28); store32(_+28, _|$hasStat4)"},
	{"_sqlite3AnalysisLoad", "load32(_+$indexSampleRoom); if _ >= _ { goto _ }; _ := load32(_+$indexSampleColumns)"},
	{"_sqlite3AnalysisLoad", "Xsqlite3_column_text(_, 1); _ := load32(_+$sampleCounts) ... Xsqlite3_column_bytes(_, 4) ... store32(_+$sampleKeySize"},
	{"_sqlite3DeleteTable", "load32($key+$keyNext); _ = _; _ := load32($key+$keyPrevious) ... load32(_+$keyParentName); _ = _sqlite3HashInsert"},

	// The planner's, and the compiler's
	{"_whereLoopAddBtree", "load32(_+$querySources); _ := load32(v0+$builderLoop); _ = _; _ := mem[_+$loopSource]; _ = _+_*$sourceSize; _ = _+_; _ := load32(_+$firstSourceTable)"},
	{"_sqlite3Select", "mem[$source+$firstSourceFlags]; if _&$isCTE != 0 { _ := load32($source+$firstSourceCTE); _ := mem[_+18]; if _ == 0 ... _selectOmitOrderBy"},
	{"_whereLoopAddOr", "*48; _ := mem[_+$firstSourceJoin]; if _&16 != 0"},
	{"_sqlite3GetVdbe", "load32(v0+$parseStmt); _ = _; if _ == 0"},
	{"_fixExprCb", "store32(v1+$exprFlags, _|$fromSchema)"},
	{"_sqlite3ResolveSelfReference", "store32(_+$context, v0); store32(_+_, _|$inDefinition)"},
	{"_resolveExprStep", "mem[_+$contextThirdFlags]; _ := _; var _ int32; if _&1 != 0 { if _&0x50000001"},
	{"Xsqlite3_user_data", "load32(_+$functionData); return"},
	{"_windowAggStep", "mem[_+$functionFlags]; if _&32 != 0 ... _sqlite3ExprNNCollSeq"},
	{"_sqlite3ExprTextMayBeNumeric", "if _ != $columnExpr ... load32(v0+$exprTable); _ := load32(_+$tableColumns); _ := mem[_+_*$columnSize"},
	{"_sqlite3SubqueryColumnTypes", "load16(v1+$tableColumnCount)"},
	{"_sqlite3SubqueryColumnTypes", "load32(_+$selectResults); _ := load32(_+_+$firstItem); _ := _sqlite3ExprDataType(_); _ = _|_; _ := load32(_+$selectNext); _ = _; goto"},
	{"_sqlite3SubqueryColumnTypes", "!= 36 { goto _ }; mem[_+$columnAffinity] = byte($flexibleAffinity)"},
	{"_sqlite3ExprCodeGeneratedColumn", "mem[v2+$columnFlags]; if _&$isVirtual == 0"},
	{"_sqlite3Select", "_ := load32($all+$aggregateFunctions); _ = _; _ := load32(_+8); if _ < 0 ... _sqlite3ExprListAppend ... if _ != 0 { _ = $forDistinctAggregate }"},
	{"_sqlite3ExprCodeTarget", "_sqlite3VdbeAddOp3(_, $opShallowCopy, _, v2, 0); _ = _sqlite3VdbeAddOp3(_, 88"},
	{"_sqlite3ExprCodeTarget", "load32(v1+12); _sqlite3ExprCode(v0, _, v2); _ = _sqlite3VdbeAddOp3(_, $opClearSubtype, v2, 0, 0)"},
	{"_finalizeAggFunctions", "_sqlite3VdbeAddOp3(_, $opSetSubtype, _, _+_, 0); _ = _-1"},
	{"_analyzeAggregate", "load32(_+$parseIndexedExprs); _ = _; if _ == 0 { goto _ }; _ := load32(v0+16)"},
	{"_findOrCreateAggInfoColumn", "_ = v1+$aggregateInputCount; _ := load32(v1+$aggregateInputs)"},
	{"_findOrCreateAggInfoColumn", "*$inputSize ... load32(v2+$exprCursor); _ := v0; _ = _; store32(_+$inputCursor, _); store32(_+$inputField, -1)" +
		"... store32(_+$inputPosition, _); store32(_+$inputExpr, v2) ... load32(v1+$aggregateGroups)"},
	{"_findOrCreateAggInfoColumn", "store32(v2+$exprAggregates, v1) ... store16(v2+$exprInput"},
	{"_multiSelectByMergeKeyInfo", "load32(v1+$selectOrder)"},
	{"_sqlite3VdbeMultiLoad", "_sqlite3VdbeAddOp3(v0, $opResultRow, v1"},
	{"_sqlite3ExprTextMayBeNumeric", "load16(v0+$exprColumn)"},
	{"_sqlite3FunctionSearch", "load32(v0+$functionName); _ := _sqlite3StrICmp"},
	{"_sqlite3ExprFunction", "_sqlite3ExprAlloc(_, $functionExpr"},
	{"_sqlite3ExprCodeTarget", "load32(v1+$exprName); _ := _sqlite3FindFunction(_, _, _, _, 0); _ = _"},
	{"_sqlite3WindowChain", "load32(v1+$windowBase); _ = _; if _ == 0 ... _windowFind"},
	{"_sqlite3WindowChain", "_sqlite3ExprListDup(_, _, 0); store32(v1+$windowPartition, _); _ := load32(v2+$windowOrder)"},
	{"_sqlite3WindowLink", "store32(v1+$windowLink, _); store32(v0+60, v1)"},
	{"_sqlite3WalkSelect", "load32(v1+$selectSources); _ = _; if _ == 0 { goto _ }; _ = _+40"},
	{"_selectAddSubqueryTypeInfo", "store32(v1+4, _|$hasTypes); _ := load32(v1+_); _ = _; v1 = _+$firstSourceQuery"},
	{"_sqlite3TriggersExist", "load32(_+$triggerNext); _ = _; _ := 0"},
	{"_sqlite3TriggersExist", "mem[v0+$triggerReturns]; if _ == 0"},
	{"_sumInverse", "mem[v0+$sumInexact]; if _ == 0 { _ := load64(v0+$sumInteger); store64"},
	{"_sumInverse", "mem[v0+$sumOverflowed]; if _ == 0 { goto"},
	{"_sumStep", "Xsqlite3_aggregate_context(v0, $sumSize)"},
	{"_re_subcompile_string", "-1; _: _ := load32(v0+$patternReader); _ := t0"},
	{"_re_subcompile_re", "load32(v0+$patternPosition); _ = _; _ := load32(v0+$patternSize); if"},
	{"_computeYMD", "mem[v0+$dateHasDay]; if _ == 0 { var _ int32; _ := mem[v0+$dateHasJulian]"},
	{"_computeHMS", "mem[v0+$dateHasTime] = byte(1)"},
	{"_pushDownWhereTerms", "if _ != $unionAll { _ = 1 }; var _ int32; if _ != 139"},
	{"_pushDownWhereTerms", "_ := load32(v1+$selectPrior); if _ != 0 { _ = v1"},
	{"_sqlite3CodeSubselect", "byte(8); _ := mem[_+$selectFlags]; if _&$isDistinct == 0"},
	{"_substExpr", "store32(v1+$exprLeft, _); _ := load32(v1+$exprRight); _ := _substExpr(v0, _); store32(v1+$exprRight, _); _ := load32(v1+$exprList)"},
	{"_substExpr", "if _ != $ifNullRowExpr { switch"},
	{"_sqlite3ExprAddCollateToken", "_sqlite3ExprAlloc(_, $collateExpr"},
	{"_estimateIndexWidth", "<<1; _ := load32(v0+$indexTable)"},
	{"_jsonParseReset", "mem[v0+$jsonOwnsText] = byte(0); store32(v0+$jsonTextSize, 0); store32(v0+$jsonText, 0)"},

	// Vdbe, VdbeOp, VdbeFrame and Mem
	{"_sqlite3VdbeAddOp3", "store32(v0+$stmtOpCount, _+1); _ := load32(v0+$stmtOps); v0 = _+_*$opSize; store32(v0+$opP4, 0); store32(v0+$opP3, v4); store32(v0+$opP2, v3)" +
		"... store16(v0+$opP5, uint16(0)) ... mem[v0+$opP4Type] = byte(0)"},
	{"_sqlite3ExpirePreparedStatements", "mem[_+$stmtExpired] ="},
	{"_computeLimitRegisters", "_sqlite3LogEst ... store16(v1+$selectRows, uint16(_)); _ := load32(v1+4); store32(v1+4, _|$fixedLimit)"},
	{"_exprAnalyze", "_sqlite3VdbeReprepareOnBind(_, _, 0); goto _ }; if _ != $opString"},
	{"_stat4ValueFromExpr", "if _ != $variableExpr { goto _ }; _ := mem[_+_]; if _&128"},
	{"_valueFromExpr", "if _&255 != $floatExpr { goto _ }; _ := load32(_+8); _ = _sqlite3AtoF"},
	{"_sqlite3SchemaGet", "_sqlite3DbMallocZero(0, $schemaSize); v1 = _; store32"},
	{"_sqlite3SchemaGet", "_ := mem[v1+$schemaFormat]; if _ == 0"},
	{"_sqlite3ReadSchema", "load32(_+24); store32(_+24, _|$schemaKnown)"},
	{"_resolveP2Values", "case $opTransaction: _ := load32(_+_); if _ == 0"},
	{"_sqlite3CompleteInsertion", "_sqlite3VdbeAddOp4Int(_, $opIdxInsert, _, _, _, _); _ := load32"},
	{"_sqlite3GenerateRowDelete", "_sqlite3GenerateRowIndexDelete(v0, v1, v3, v4, 0, v10); _ = _sqlite3VdbeAddOp3(_, $opDelete"},
	{"_sqlite3GenerateRowDelete", "_sqlite3CodeRowTrigger(v0, v2, $deleteToken, 0, 1"},
	{"_sqlite3Insert", "_sqlite3TriggersExist(v0, _, $insertToken, 0"},
	{"_sqlite3Update", "_sqlite3TriggersExist(v0, _, $updateToken, v2"},
	{"_sqlite3NotPureFunc", "load32(v0+$callStmt) ... load32(v0+$callOp) ... if _ != $opPureFunc ... load32(v0+$callFunction); _ := load32(_+32)"},
	{"_sqlite3ExprCodeGetColumnOfTable", "store32(v0+$parseSelfTable, v2+1)"},
	{"_sqlite3ExprCodeGetColumnOfTable", "load16(v1+$tableKey)"},
	{"_fkScanChildren", "mem[_+24]; _ = _sqlite3VdbeAddOp3(_, $opFkCounter, _, _, 0); if"},
	{"_sqlite3VdbeExec", "mem[_+1]; if _ != $p4Table { goto _ } ... mem[_+2]; if _&$p5Updates != 0 { goto _ }; _sqlite3VdbePreUpdateHook(_, _, 18"},
	{"_sqlite3VdbeExec", "load32(v0+$stmtFrame); _ = _; store32(v0+$stmtFrame, $frame); store32($frame+4"},
	{"_sqlite3VdbeExec", "load32(_+20); store32($frame+$frameTrigger, _); _ = $frame+"},
	{"_sqlite3VdbeMemRealify", "store16(v0+$valueFlags, uint16(_&_|$isReal))"},

	// Cursors, records and pages
	{"_sqlite3VdbeExec", "load32($cursor+$cursorBtCursor) ... load32($cursor+$cursorSeekResult); _ = _ } else { _ = 0 }; _ := _sqlite3BtreeInsert"},
	{"_sqlite3VdbeExec", "$hints := mem[_+$btCursorHints]; _ := _sqlite3BtreeIndexMoveto ... = $hints&$seeksEqual"},
	{"_btreeCursor", "store32(v4+$btCursorRoot, v1) ... store32(v4+$btCursorBtree, v0)"},
	{"_balance", "load32(v0+$btCursorPage); $page = _; _ = _ ... _ := mem[$page+$nodeOverflows]; if _ == 0 { _ = 0; _ := load32($page+_); _ := load32(v0+$btCursorShared); _ := load32(_+$sharedUsableSize)"},
	{"_balance", "_ := load16($page+$nodeOverflowPlace); _ = _; _ := load16($page+$nodeCells); if _ != _ ... _allocateBtreePage ... _ := load32($page+$nodeOverflowCell)"},
	{"_allocateBtreePage", "load32(v0+$sharedPages); _ = _; _ := load32(v0+12); _ := _; _ = _; _ := load32(_+$nodeData)"},
	{"_sqlite3BtreeIntegerKey", "load64(v0+$btCursorCell)"},
	{"_btreeParseCellPtrIndex", "+1; store32(_+$cellPayload, _) ... store16(v2+$cellLocalSize"},
	{"_sqlite3BtreeInsert", "load32(v1+$payloadData); _ = _; var _ int32; _ := load32(v1+$payloadDataSize)"},
	{"_sqlite3BtreeInsert", "load64(v1+$payloadKeySize)"},
	{"_sqlite3VdbeRecordCompareWithSkip", "mem[v2+$unpackedSawEqual] = byte(1); _ := int8(mem[v2+$unpackedBias])"},
	{"_pager_write_changecounter", "load32(v0+$pageData); store32(_+96"},

	// The sorter
	{"_vdbeSorterSort", "load32(v0+$taskSorter); _ := _; _ = _; _ := load32(_+$sorterKeyInfo); _ := load16(_+$keyInfoColumns)" +
		"... mem[_+$sorterTypes]; _ = _; if _&$allIntegers != 0 ... if _&$allText != 0"},
	{"_vdbeSorterSort", "load32(v1+$listBuffer); _ = _; if _ != 0 ... load32(_+$recordNext)"},
	{"_vdbeSorterFlushPMA", "load64(v0+$sorterListBytes); _vdbeSorterExtendFile ... _vdbeSorterSort(v0+_, v0+$sorterList)"},
	{"_vdbeSorterMerge", ": _ = v2+$recordData"},
	{"_vdbeSorterCompareInt", "load32(_+$keyInfoOrders); _ := mem[_]; _ := _; if _ != 0"},
}

// readLayout returns what the witnesses' names stand for. It must come before any edit.
func readLayout(functions []function) (map[string]string, error) {
	var errs []error
	layout, code := map[string]string{}, map[string][]word{}
	for _, w := range witnesses {
		if i := slices.IndexFunc(functions, func(f function) bool { return f.name == w.function }); i >= 0 && code[w.function] == nil {
			code[w.function] = words(functions[i].rest)
		}
		found, err := w.where.find(code[w.function], map[string]string{})
		if err != nil {
			errs = append(errs, fmt.Errorf("in %s: %w", w.function, err))
		}
		maps.Copy(layout, found.names)
	}
	return layout, errors.Join(errs...)
}

// updateLayout returns layout.go with this release's numbers. Each needs a witness, unless it is 0: the code shows
// no offset for a structure's first field.
func updateLayout(source string, layout map[string]string) ([]byte, error) {
	file, err := parser.ParseFile(token.NewFileSet(), "layout.go", source, 0)
	if err != nil {
		return nil, err
	}
	var errs []error
	var updated strings.Builder
	copied := 0
	for node := range ast.Preorder(file) {
		spec, _ := node.(*ast.ValueSpec)
		for i := 0; spec != nil && i < len(spec.Values); i++ {
			literal, _ := spec.Values[i].(*ast.BasicLit)
			switch name := spec.Names[i].Name; {
			case literal == nil || literal.Value == "0":
			case layout[name] == "":
				errs = append(errs, fmt.Errorf("%s has no witness in gen/layout.go", name))
			case number(layout[name]) != number(literal.Value):
				updated.WriteString(source[copied:literal.Pos()-file.FileStart] + layout[name])
				copied = int(literal.End() - file.FileStart)
			}
		}
	}
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	return format.Source([]byte(updated.String() + source[copied:]))
}
