package core

// Where SQLite keeps the fields that the hooks use, in bytes from the start of each structure. The generator reads
// each number off SQLite's code and rewrites it here, so a new one needs a witness in gen/layout.go.
const (
	sqliteVersion = 3_055_000

	heapUsed = 629584 // the address of SQLITE_STATUS_MEMORY_USED

	// sqlite3
	dbDatabases      = 16 // aDb, whose first is the main one
	dbFlags          = 24 // mDbFlags
	schemaKnown      = 16 // one of those
	dbSwitches       = 32 // flags
	dbAutocommit     = 81
	dbFloatDigits    = 94
	dbChanges        = 104
	dbTotalChanges   = 112
	dbInitBusy       = 201
	dbModuleCount    = dbModules + hashCount
	dbModules        = 412
	dbCollationCount = dbCollations + hashCount
	dbCollations     = 456

	// Hash
	hashCount = 4

	// Db
	databaseName   = 0
	databaseBtree  = 4
	databaseSchema = 12
	databaseSize   = 16

	// Schema
	schemaCookie      = 0
	schemaTables      = 8
	schemaIndexes     = 24
	schemaForeignKeys = 56
	schemaFormat      = 76
	schemaFlags       = 78
	schemaLoaded      = 1 // one of those
	schemaSize        = 84

	// InitData
	initDB      = 0
	initMessage = 4
	initCode    = 12
	initMaxPage = 24

	// Table
	tableName                        = 0
	tableColumns                     = 4
	tableKey                         = 32 // iPKey
	tableColumnCount                 = 34
	tableIndexes                     = 8
	tableRoot                        = 20
	tableFlags                       = 28
	hasStat1, withoutRowID, hasStat4 = 0x10, 0x80, 0x2000 // some of those
	eponymous                        = 0x8000             // another
	tableRows                        = 38
	defaultRows                      = 200 // a million, as a LogEst
	tableRowSize                     = 40
	tableKind                        = 43
	ordinaryTable, virtualTable      = 0, 1 // two of those

	// Column
	columnAffinity   = 5
	flexibleAffinity = 70 // a value of that
	columnFlags      = 10
	isVirtual        = 32 // one of those
	columnSize       = 12

	// Select, ExprList and AggInfo
	unionAll             = 136 // a value of the first byte
	selectRows           = 2
	selectFlags          = 4
	isDistinct           = 1      // one of those
	hasTypes             = 128    // another
	fixedLimit           = 0x4000 // another
	selectSources        = 24
	selectOrder          = 40
	selectPrior          = 44
	selectResults        = 20
	selectNext           = 48
	firstItem            = 8
	aggregateGroups      = 20
	aggregateInputs      = 24 // aCol
	aggregateInputCount  = 28
	aggregateFunctions   = 36
	forDistinctAggregate = 1280 // flags of the loop that feeds those

	// AggInfo_col
	inputExpr     = 4
	inputCursor   = 8
	inputPosition = 12
	inputField    = 16 // in the sorter
	inputSize     = 20

	// Index
	indexName          = 0
	indexTable         = 12
	indexNext          = 20
	indexRoot          = 44
	indexRowSize       = 48
	indexKeyColumns    = 50
	indexColumns       = 52
	indexFlags         = 55
	indexHasStat1      = 0x80 // one of those
	indexSampleCount   = 60
	indexSampleRoom    = 64
	indexSampleColumns = 68
	indexAverages      = 72
	indexSamples       = 76
	indexExactCounts   = 80

	// IndexSample
	sampleKey     = 0
	sampleKeySize = 4
	sampleCounts  = 8 // three arrays
	sampleSize    = 20

	// FKey
	keyChild      = 0
	keyParentName = 8
	keyNext       = 12 // of the same parent
	keyPrevious   = 16

	// WhereLoopBuilder, WhereInfo, WhereLoop and SrcList
	builderQuery     = 0
	builderLoop      = 8
	querySources     = 4
	loopSource       = 16
	firstSourceTable = 16
	sourceSize       = 48
	firstSourceJoin  = 20
	leftOfRightJoin  = 1 << 6 // one of its flags: JT_LTORJ
	firstSourceFlags = 22
	isCTE            = 2 // one of those
	firstSourceQuery = 52
	firstSourceCTE   = 44

	// Window
	windowName      = 0
	windowBase      = 4
	windowPartition = 8
	windowOrder     = 12
	windowLink      = 32 // ppThis

	// ReCompiled and DateTime
	patternText     = 0
	patternPosition = 4
	patternSize     = 8
	patternReader   = 24
	dateHasJulian   = 40
	dateHasDay      = 41
	dateHasTime     = 42

	// SumCtx
	sumInteger    = 16
	sumInexact    = 32
	sumOverflowed = 33
	sumSize       = 40

	// JsonParse
	jsonText     = 12
	jsonTextSize = 20
	jsonOwnsText = 36

	// PgHdr
	pageData = 4

	// Mem
	valueFlags = 16
	isReal     = 8 // one of those
	valueDB    = 20

	// CteUse
	cteUses = 0

	// Parse
	parseStmt         = 8
	parseSelfTable    = 56 // iSelfTab
	parseIndexedExprs = 80

	// Expr and NameContext
	columnExpr        = 168 // a value of the first byte
	collateExpr       = 114 // another
	ifNullRowExpr     = 179 // another
	functionExpr      = 172 // another
	variableExpr      = 157 // another
	floatExpr         = 154 // another
	exprName          = 8
	exprLeft          = 12
	exprRight         = 16
	exprColumn        = 32
	exprCursor        = 28
	exprInput         = 34 // iAgg
	exprAggregates    = 40
	exprList          = 20
	exprTable         = 44
	exprFlags         = 4
	fromSchema        = 0x40000000 // one of those: EP_FromDDL
	contextFlags      = contextThirdFlags - 2
	contextThirdFlags = 26      // the third byte of those
	inDefinition      = 0x10000 // one of those: NC_IsDDL

	// Vdbe
	stmtOps     = 104
	stmtOpCount = 108
	stmtExpired = 152
	stmtFrame   = 208

	// VdbeFrame and Trigger
	frameTrigger   = 24  // token
	deleteToken    = 129 // the event of one
	insertToken    = 128 // another
	updateToken    = 130 // another
	triggerReturns = 10
	triggerNext    = 36
	triggerName    = 0

	// SortSubtask, VdbeSorter, SorterList, SorterRecord and KeyInfo
	taskSorter           = 12
	sorterKeyInfo        = 28
	sorterTypes          = 68
	allIntegers, allText = 1, 2 // two of those
	listFirst            = 0
	listBuffer           = 4
	listBytes            = sorterListBytes - sorterList
	sorterList           = 40
	sorterListBytes      = 48
	recordNext           = 4
	recordData           = 8
	keyInfoColumns       = 6
	keyInfoOrders        = 16

	// FuncDef
	functionName  = 32
	functionFlags = 4
	functionData  = 8

	// sqlite3_context
	callFunction = 4
	callStmt     = 12
	callOp       = 16

	// VdbeOp
	opP4Type       = 1
	opP5           = 2
	p5Updates      = 4      // one of its flags, in an OP_Insert
	p5AddsKey      = 1 << 8 // one that SQLite doesn't use: see completeInsertion
	opP2           = 8
	opP3           = 12
	opP4           = 16
	opSize         = 20
	p4Table        = 251 // a value of the first
	opTransaction  = 2   // an opcode
	opDelete       = 131 // another
	opPureFunc     = 66  // another
	opIdxInsert    = 140 // another
	opString       = 118 // another: OP_String8
	opFkCounter    = 162 // another
	opShallowCopy  = 82  // another
	opResultRow    = 85  // another
	opClearSubtype = 184 // another
	opSetSubtype   = 186 // another

	// VdbeCursor and BtCursor
	cursorSeekResult  = 28
	cursorBtCursor    = 36
	btCursorBtree     = 8
	btCursorRoot      = 64
	btCursorPayload   = btCursorCell + cellPayload
	btCursorLocalSize = btCursorCell + cellLocalSize
	btCursorCell      = 32
	btCursorState     = 0
	cursorValid       = 0 // a value of the last
	btCursorHints     = 3
	seeksEqual        = 2 // one of those
	btCursorShared    = 20
	btCursorPage      = 116

	// BtShared and MemPage
	sharedUsableSize  = 40
	sharedPages       = 48
	nodeOverflows     = 12
	nodeCells         = 24
	nodeOverflowPlace = 28
	nodeOverflowCell  = 36
	nodeData          = 56

	// CellInfo
	cellPayload   = 8
	cellLocalSize = 16

	// UnpackedRecord
	unpackedBias     = 22 // default_rc
	unpackedSawEqual = 26

	// BtreePayload
	payloadKey      = 0
	payloadKeySize  = 8
	payloadData     = 16
	payloadDataSize = 28
)

func (m *machine) mainBtree() int32 { return m.get32(m.get32(m.db+dbDatabases) + databaseBtree) }

func (m *machine) tempBtree() int32 {
	return m.get32(m.get32(m.db+dbDatabases) + databaseSize + databaseBtree)
}

func (m *machine) mainSchema() int32 { return m.get32(m.get32(m.db+dbDatabases) + databaseSchema) }
