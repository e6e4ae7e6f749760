package migrate

import (
	"encoding/binary"
	"fmt"
)

// An odd version tag is one fact about the version in which a database took a step, and an even one is a [versionTags.toolPin]. 0 is none.
type versionTag uint32

// versionTagRow begins the row with which a copy's list carries a version tag.
const versionTagRow = "(version "

func (m versionTag) row() string { return fmt.Sprintf("%s%08x)", versionTagRow, uint32(m)) }

// versionTags is a set, in order and with four bytes for each, so that standings can be compared.
type versionTags string

func (s versionTags) at(i int) versionTag {
	return versionTag(binary.BigEndian.Uint32([]byte(s[4*i : 4*i+4])))
}

// find returns the offset at which a version tag is, or belongs.
func (s versionTags) find(m versionTag) (offset int, found bool) {
	for i := range len(s) / 4 {
		if s.at(i) >= m {
			return 4 * i, s.at(i) == m
		}
	}
	return len(s), false
}

func (s versionTags) has(m versionTag) bool {
	_, found := s.find(m)
	return found
}

func (s versionTags) with(m versionTag) versionTags {
	i, found := s.find(m)
	if found || m == 0 {
		return s
	}
	return s[:i] + versionTags(binary.BigEndian.AppendUint32(nil, uint32(m))) + s[i:]
}

func (s versionTags) without(m versionTag) versionTags {
	if i, found := s.find(m); found {
		return s[:i] + s[i+4:]
	}
	return s
}

// toggled returns the version tags that just one of two sets has.
func (s versionTags) toggled(by versionTags) versionTags {
	for i := range len(by) / 4 {
		if m := by.at(i); s.has(m) {
			s = s.without(m)
		} else {
			s = s.with(m)
		}
	}
	return s
}

func (s versionTags) rows() (rows []string) {
	for i := range len(s) / 4 {
		rows = append(rows, s.at(i).row())
	}
	return rows
}

// versionTagsIn returns those that a list has rows for.
func versionTagsIn(listed set) (s versionTags) {
	for row := range listed {
		var m versionTag
		if _, err := fmt.Sscanf(row, versionTagRow+"%x)", &m); err == nil {
			s = s.with(m)
		}
	}
	return s
}
