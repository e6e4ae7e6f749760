package client

import (
	"database/sql/driver"
	"fmt"
	"strings"
	"time"
)

// writtenLayout is RFC 3339 in UTC with a fixed width, so that texts sort as their times do. Its "-00:00" is that
// standard's way to say that the local zone isn't known. Other programs write Z or +00:00, so their text is left alone.
const writtenLayout = "2006-01-02T15:04:05.000000000-00:00"

func spellTime(t time.Time) (string, error) {
	if t = t.UTC(); t.Year() < 0 || t.Year() > 9999 {
		return "", fmt.Errorf("the time %v is outside the years 0 to 9999", t)
	}
	return t.Format(writtenLayout), nil
}

// timeLayouts are those that the client writes or has written, and those of SQLite's own functions. Each
// takes fractions of a second. Without a zone, the time is UTC.
var timeLayouts = []string{writtenLayout, time.RFC3339, time.DateTime, time.DateOnly, "2006-01-02T15:04:05", time.DateTime + "Z07:00"}

// asTime returns the time that a value spells, or else the value.
func asTime(value any) any {
	if text, ok := value.(string); ok {
		for _, layout := range timeLayouts {
			if t, err := time.Parse(layout, text); err == nil {
				return t
			}
		}
	}
	return value
}

// timeOrValue chooses a value's type for package sql, which can scan a time into a string but no
// string into a time. In a column that isn't declared for times, text counts as a time only if
// it is exactly what the client writes, or what 0.2.0 wrote.
func timeOrValue(value any, declared string) any {
	text, ok := value.(string)
	if !ok || len(text) < len(time.DateOnly) || text[4] != '-' {
		return value
	}
	declared = strings.ToUpper(declared)
	if strings.HasPrefix(declared, "DATE") || strings.HasPrefix(declared, "TIMESTAMP") {
		return asTime(value)
	}
	for _, layout := range []string{writtenLayout, time.RFC3339Nano} {
		if t, err := time.Parse(layout, text); err == nil && t.Format(layout) == text {
			return t
		}
	}
	return value
}

// A TimeNotText is a time that package sql of Go 1.26 must not scan into a string. That package would spell it
// otherwise than it is stored, and the string would no longer find its row. It scans into a [time.Time] or a
// [database/sql.NullTime] as usual. Only an any or a program's own Scanner ever sees this type, and none does with Go 1.27.
type TimeNotText time.Time

// unlessRespelled returns value, but as a [TimeNotText] if it is a time that package sql would spell otherwise than stored.
func unlessRespelled(value, stored any) any {
	if t, ok := value.(time.Time); ok && t.Format(time.RFC3339Nano) != stored {
		return TimeNotText(t)
	}
	return value
}

// Value lets the time be passed back as an argument.
func (t TimeNotText) Value() (driver.Value, error) { return time.Time(t), nil }

func (t TimeNotText) String() string { return time.Time(t).String() }

// MarshalText spells the time as a [time.Time] does, in JSON too.
func (t TimeNotText) MarshalText() ([]byte, error) { return time.Time(t).MarshalText() }
