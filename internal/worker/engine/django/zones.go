package django

import (
	"archive/zip"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"sync"
	"time"

	"paddock/internal/base/sqlcall"
)

// zoneFiles is release 2026c of the IANA's time zone database, which is in the public domain. Indexes may depend on it,
// so every worker must have the same, whatever its host has. CONTRIBUTING.md says how to take a later one.
//
//go:embed zoneinfo.zip
var zoneFiles string

var (
	zoneArchive = sync.OnceValue(func() fs.FS {
		archive, _ := zip.NewReader(strings.NewReader(zoneFiles), int64(len(zoneFiles))) // a test reads it
		return archive
	})
	zones sync.Map // those that have been used, by name
)

const longestZone = 100 // bytes

func zoneNamed(name string) (*time.Location, error) {
	if zone, known := zones.Load(name); known {
		return zone.(*time.Location), nil
	}
	data, err := fs.ReadFile(zoneArchive(), name)
	if err != nil {
		return nil, fmt.Errorf("there is no time zone %q", name)
	}
	zone, err := time.LoadLocationFromTZData(name, data)
	if err == nil {
		zones.Store(name, zone)
	}
	return zone, err
}

var (
	plainOffset = regexp.MustCompile(`^(\d\d|\d\d?:\d\d?)$`)
	otherOffset = regexp.MustCompile(`^(\pN|T\pN)\pN|:`)
	errOffset   = errors.New("a time zone's offset must be like +03:00")
	errNaive    = errors.New("a time zone needs a date with a time, and the zone in which that is stored")
)

// cutOffset splits a name such as UTC+03:00. Like Django, it also takes Etc/GMT+10 for ten hours east, and Etc/GMT+9 for nine hours west.
func cutOffset(name string) (zone string, offset time.Duration, _ error) {
	for i, sign := range []string{"+", "-"} {
		at := strings.LastIndex(name, sign)
		switch rest := name[at+1:]; {
		case at < 0:
		case plainOffset.MatchString(rest):
			n, _ := numbers(strings.Split(rest+":0", ":")...) // digits
			if n[0] > 23 || n[1] > 59 {
				return "", 0, errOffset
			}
			return name[:at], time.Duration((1-2*i)*(60*n[0]+n[1])) * time.Minute, nil
		case otherOffset.MatchString(rest):
			return "", 0, errOffset
		}
	}
	return name, 0, nil
}

func offsetAt(t time.Time, zone *time.Location) time.Duration {
	_, seconds := t.In(zone).Zone()
	return time.Duration(seconds) * time.Second
}

// instantOf returns when a zone's clocks read so. If they did twice or never, the offset from before their change counts.
func instantOf(reading time.Time, zone *time.Location) time.Time {
	before, after := offsetAt(reading.Add(-day), zone), offsetAt(reading.Add(day), zone)
	if offsetAt(reading.Add(-before), zone) != before && offsetAt(reading.Add(-after), zone) == after {
		return reading.Add(-after)
	}
	return reading.Add(-before)
}

// inZone converts m to the wanted zone from the one in which it is stored. Either may be NULL.
func (m moment) inZone(wanted, stored value) (moment, error) {
	for _, name := range []value{wanted, stored} {
		if !isNull(name) && (name.Type != sqlcall.Text || len(name.Bytes) == 0 || len(name.Bytes) > longestZone) {
			return m, errors.New("a time zone must be a name")
		}
	}
	if isNull(wanted) && isNull(stored) {
		return m, nil
	}
	if isNull(stored) || !m.hasClock {
		return m, errNaive
	}
	from, err := zoneNamed(string(stored.Bytes))
	if err != nil || isNull(wanted) || string(wanted.Bytes) == from.String() {
		return m, err
	}
	name, offset, err := cutOffset(string(wanted.Bytes))
	if m.Time = m.Add(offset); err == nil && !inRange(m.Time) {
		err = errRange
	}
	if err != nil || name == "" || name == from.String() {
		return m, err
	}
	to, err := zoneNamed(name)
	if err != nil {
		return m, err
	}
	instant := instantOf(m.Time, from)
	if m.Time = instant.Add(offsetAt(instant, to)); !inRange(instant) || !inRange(m.Time) {
		return m, errRange
	}
	return m, nil
}
