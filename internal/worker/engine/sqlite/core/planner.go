package core

import (
	"encoding/binary"
	"strings"
)

// With a catalog, SQLite doesn't read statistics either. A table gets those of the current database
// just before the planner weighs the ways to search it, and [Compiled] tells the caller that it did.

// Statistics are a table's rows in sqlite_stat1 and sqlite_stat4.
type Statistics struct {
	Summaries []Summary
	Samples   []Sample
}

// A Summary is a row of sqlite_stat1. Index is empty in the row of a table that has none.
type Summary struct{ Index, Counts string }

// A Sample is a row of sqlite_stat4.
type Sample struct{ Index, Equal, Less, DistinctLess, Key string }

// estimates is what statistics change in a table.
type estimates struct {
	of uint64 // the reading of the catalog whose statistics it has; 0 for none

	rowSize uint16 // these two as they are without any
	indexes []indexDefaults
}

type indexDefaults struct {
	at             int32
	rowSize, flags uint16
}

func (m *machine) defaultEstimates(table int32) *estimates {
	e := &estimates{rowSize: m.get16(table + tableRowSize)}
	for index := m.get32(table + tableIndexes); index != 0; index = m.get32(index + indexNext) {
		e.indexes = append(e.indexes, indexDefaults{index, m.get16(index + indexRowSize), m.get16(index + indexFlags)})
	}
	return e
}

// readAllStatistics is how SQLite ends the parsing of a schema.
func (m *machine) readAllStatistics(db, database int32) int32 {
	if m.catalog != nil {
		return ok
	}
	return m._sqlite3AnalysisLoad(db, database)
}

// planTable lists the ways to search one table of a query.
func (m *machine) planTable(builder int32, prerequisites int64) int32 {
	table := m.plannedTable(builder)
	if e := m.parsed.tables[table]; e != nil {
		if m.compiled != nil {
			m.compiled.Planned = true
		}
		m.estimate(table, e)
	}
	if m.doubts != nil {
		restore := m.hideDoubted(m.plannedSource(builder))
		code := m._whereLoopAddBtree(builder, prerequisites)
		restore() // not deferred, since after a panic the memory may be gone
		return code
	}
	return m._whereLoopAddBtree(builder, prerequisites)
}

func (m *machine) plannedTable(builder int32) int32 {
	return m.get32(m.plannedSource(builder) + firstSourceTable)
}

// plannedSource returns the query's list of sources, shifted so that the planned one is its first.
func (m *machine) plannedSource(builder int32) int32 {
	sources := m.get32(m.get32(builder+builderQuery) + querySources)
	position := int32(m.memory[m.get32(builder+builderLoop)+loopSource])
	return sources + sourceSize*position
}

// estimate gives a table the statistics of the current catalog's database, as sqlite3AnalysisLoad would.
func (m *machine) estimate(table int32, e *estimates) {
	of := m.catalog.reading
	if !m.catalog.Analyzed || m.compiled != nil && m.compiled.args == nil {
		of = 0
	}
	if e.of == of {
		return
	}
	e.of = of
	var statistics Statistics
	if of != 0 {
		statistics = m.host.Statistics(Fold(m.peekString(m.get32(table + tableName))))
	}

	m.set16(table+tableRows, defaultRows)
	m.set16(table+tableRowSize, e.rowSize)
	m.set32(table+tableFlags, m.get32(table+tableFlags)&^(hasStat1|hasStat4))
	for _, index := range e.indexes {
		m.deleteSamples(m.db, index.at)
		m.set16(index.at+indexRowSize, index.rowSize)
		m.set16(index.at+indexFlags, index.flags)
	}
	for _, summary := range statistics.Summaries {
		if summary.Index == "" || m.indexNamed(table, e, summary.Index) != 0 {
			m.addSummary(table, summary)
		}
	}
	for _, index := range e.indexes {
		if m.get16(index.at+indexFlags)&indexHasStat1 == 0 {
			m._sqlite3DefaultRowEst(index.at)
		}
	}
	for samples := statistics.Samples; len(samples) > 0; {
		count := 1
		for count < len(samples) && samples[count].Index == samples[0].Index {
			count++
		}
		m.addSamples(table, m.indexNamed(table, e, samples[0].Index), samples[:count])
		samples = samples[count:]
	}
	for _, index := range e.indexes {
		m.Xsqlite3_free(m.get32(index.at + indexExactCounts))
		m.set32(index.at+indexExactCounts, 0)
	}
}

// indexNamed returns one of a table's indexes, or 0. The key of a table WITHOUT ROWID has the table's name.
func (m *machine) indexNamed(table int32, e *estimates, name string) int32 {
	name = Fold(name)
	if name == Fold(m.peekString(m.get32(table+tableName))) {
		return m._sqlite3PrimaryKeyIndex(table)
	}
	for _, index := range e.indexes {
		if name == Fold(m.peekString(m.get32(index.at+indexName))) {
			return index.at
		}
	}
	return 0
}

func (m *machine) addSummary(table int32, summary Summary) {
	const rowAt = 16
	state := m.push()
	m.set32(state, m.db)
	m.set32(state+4, m.get32(m.get32(m.db+dbDatabases)+databaseName))
	text := m.newRow(state+rowAt, m.peekString(m.get32(table+tableName)), summary.Index, summary.Counts)
	if summary.Index == "" {
		m.set32(state+rowAt+4, 0)
	}
	m._analysisLoader(state, 3, state+rowAt, 0)
	m.Xsqlite3_free(text)
	m.pop()
}

// addSamples lays out an index's samples as SQLite does, but with their keys in the same allocation.
func (m *machine) addSamples(table, index int32, samples []Sample) {
	if index == 0 || m.get32(index+indexSamples) != 0 {
		return
	}
	columns := int32(m.get16(index + indexColumns))
	if m.get32(table+tableFlags)&withoutRowID != 0 && index == m._sqlite3PrimaryKeyIndex(table) {
		columns = int32(m.get16(index + indexKeyColumns))
	}
	count, countsSize := int32(len(samples)), 8*columns
	headsSize := (count*sampleSize + 7) &^ 7
	const slack = 8 // SQLite may read past a damaged key
	size := int(headsSize) + int(countsSize)*(1+3*len(samples))
	for _, s := range samples {
		size += len(s.Key) + slack
	}
	sample := m.allocateZeros(size)
	next := sample + headsSize + countsSize
	m.set32(table+tableFlags, m.get32(table+tableFlags)|hasStat4)
	m.set32(index+indexSamples, sample)
	m.set32(index+indexSampleCount, count)
	m.set32(index+indexSampleRoom, inOneAllocation)
	m.set32(index+indexSampleColumns, columns)
	m.set32(index+indexAverages, sample+headsSize)
	for _, s := range samples {
		for i, counts := range [...]string{s.Equal, s.Less, s.DistinctLess} {
			m.set32(sample+sampleCounts+4*int32(i), next)
			decodeCounts(m.bytes(next, countsSize), counts)
			next += countsSize
		}
		m.set32(sample+sampleKey, next)
		m.set32(sample+sampleKeySize, int32(len(s.Key)))
		next += int32(copy(m.memory[next:], s.Key) + slack)
		sample += sampleSize
	}
	m._initAvgEq(index)
}

// decodeCounts reads numbers that are set apart by spaces, as far as there is room for them.
func decodeCounts(room []byte, text string) {
	for ; len(room) > 0 && text != ""; room = room[8:] {
		var count uint64
		for ; text != "" && text[0]-'0' <= 9; text = text[1:] {
			count = 10*count + uint64(text[0]-'0')
		}
		binary.LittleEndian.PutUint64(room, count)
		text = strings.TrimPrefix(text, " ")
	}
}

// inOneAllocation marks addSamples' work, in a field that only SQLite's own loading uses.
const inOneAllocation = -1

func (m *machine) deleteSamples(db, index int32) {
	if m.get32(index+indexSampleRoom) == inOneAllocation {
		m.set32(index+indexSampleCount, 0) // so no key is freed by itself
	}
	m._sqlite3DeleteIndexSamples(db, index)
}
