package core

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
)

// SQLite sorts records by merging linked lists, which was two fifths of a report's time. Where every
// record starts with an integer, or every one with text, a radix sort on that column does most of the
// work. The order is the same, down to records that compare equal.

// fewRecords is the size of a list, in bytes, below which SQLite's own sort is as fast.
const fewRecords = 1024

// A sortEntry is a record, and a number that rises with its first column.
type sortEntry struct {
	key    uint64
	record int32
}

type sortRoom struct{ entries, scratch []sortEntry }

var sortRooms = sync.Pool{New: func() any { return new(sortRoom) }}

// sortRecords sorts the list that a sorter holds in memory, which is no larger than the page cache.
func (m *machine) sortRecords(task, list int32) int32 {
	sorter, buffer := m.get32(task+taskSorter), m.get32(list+listBuffer)
	types, keyInfo := m.memory[sorter+sorterTypes], m.get32(sorter+sorterKeyInfo)
	if types&(allIntegers|allText) == 0 || buffer == 0 || m.get64(list+listBytes) < fewRecords {
		return m._vdbeSorterSort(task, list)
	}
	room := sortRooms.Get().(*sortRoom)
	defer sortRooms.Put(room)

	// The list runs from the newest record to the oldest, which is at the start of the buffer.
	entries := room.entries[:0]
	for record := m.get32(list + listFirst); ; record = buffer + m.get32(record+recordNext) {
		entries = append(entries, sortEntry{record: record})
		if record == buffer {
			break
		}
	}
	slices.Reverse(entries)
	room.entries = entries

	exact := true
	if types&allIntegers != 0 {
		m.integerKeys(entries)
	} else {
		exact = m.textKeys(entries)
	}
	if descending := m.memory[m.get32(keyInfo+keyInfoOrders)] != 0; descending {
		for i := range entries {
			entries[i].key = ^entries[i].key
		}
	}
	return m.linkSorted(task, list, room.sort(), exact && m.get16(keyInfo+keyInfoColumns) == 1)
}

// integerKeys sets each key from a first column that is an integer.
func (m *machine) integerKeys(entries []sortEntry) {
	for i := range entries {
		data := m.memory[entries[i].record+recordData:]
		var value int64
		if serial := data[1]; serial >= 8 {
			value = int64(serial - 8)
		} else {
			stored := data[data[0]:][:[...]int{1: 1, 2, 3, 4, 6, 8, 0}[serial]]
			value = int64(int8(stored[0]))
			for _, b := range stored[1:] {
				value = value<<8 | int64(b)
			}
		}
		entries[i].key = uint64(value ^ math.MinInt64)
	}
}

// textKeys makes each key of the seven bytes after the prefix that all texts share, and of how many
// bytes there are. It says whether equal keys then mean equal texts.
func (m *machine) textKeys(entries []sortEntry) (exact bool) {
	shared := m.firstText(entries[0].record)
	for _, e := range entries {
		text := m.firstText(e.record)
		same := 0
		for same < min(len(shared), len(text)) && shared[same] == text[same] {
			same++
		}
		shared = shared[:same]
	}
	exact = true
	for i := range entries {
		var key [8]byte
		rest := m.firstText(entries[i].record)[len(shared):]
		copy(key[:7], rest)
		key[7], exact = byte(min(len(rest), 8)), exact && len(rest) < 8
		entries[i].key = binary.BigEndian.Uint64(key[:])
	}
	return exact
}

func (m *machine) firstText(record int32) []byte {
	data := m.memory[record+recordData:]
	var serial int
	for _, b := range data[1:] {
		serial = serial<<7 | int(b&0x7f)
		if b < 0x80 {
			break
		}
	}
	return data[data[0]:][:(serial-13)/2]
}

// sort returns the entries by key, with equal ones in their old order.
func (r *sortRoom) sort() []sortEntry {
	r.scratch = slices.Grow(r.scratch[:0], len(r.entries))[:len(r.entries)]
	var varying uint64
	for _, e := range r.entries {
		varying |= e.key ^ r.entries[0].key
	}
	for shift := 0; shift < 64; shift += 8 {
		if byte(varying>>shift) == 0 {
			continue
		}
		var places [256]int
		for _, e := range r.entries {
			places[byte(e.key>>shift)]++
		}
		total := 0
		for digit, count := range places {
			places[digit], total = total, total+count
		}
		for _, e := range r.entries {
			digit := byte(e.key >> shift)
			r.scratch[places[digit]] = e
			places[digit]++
		}
		r.entries, r.scratch = r.scratch, r.entries
	}
	return r.entries
}

// linkSorted makes the entries the list. Unless their order is final, SQLite sorts each run of equal keys.
func (m *machine) linkSorted(task, list int32, entries []sortEntry, final bool) int32 {
	run := m.push()
	defer m.pop()
	code := m._vdbeSorterSort(task, run) // even with no records, which prepares the task for merging
	link := list + listFirst
	for len(entries) > 0 {
		count := 1
		for !final && count < len(entries) && entries[count].key == entries[0].key {
			count++
		}
		first, last := entries[0].record, entries[0].record
		if count > 1 {
			var older int32
			for _, e := range entries[:count] {
				m.set32(e.record+recordNext, older)
				older = e.record
			}
			m.set32(run+listFirst, older)
			code = max(code, m._vdbeSorterSort(task, run))
			first = m.get32(run + listFirst)
			last = first
			for range count - 1 {
				last = m.get32(last + recordNext)
			}
		}
		m.set32(link, first)
		link, entries = last+recordNext, entries[count:]
	}
	m.set32(link, 0)
	return code
}
