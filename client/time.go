package client

import (
	"strings"
	"time"
)

// timeLayouts are the one that the client writes, and those of SQLite's own functions. Each also
// takes fractions of a second. Without a zone, the time is UTC.
var timeLayouts = []string{time.RFC3339, time.DateTime, time.DateOnly, "2006-01-02T15:04:05", time.DateTime + "Z07:00"}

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
// scanning that into a string gives the same text back.
func timeOrValue(value any, declared string) any {
	text, ok := value.(string)
	if !ok || len(text) < len(time.DateOnly) || text[4] != '-' {
		return value
	}
	declared = strings.ToUpper(declared)
	if strings.HasPrefix(declared, "DATE") || strings.HasPrefix(declared, "TIMESTAMP") {
		return asTime(value)
	}
	if t, err := time.Parse(time.RFC3339, text); err == nil && t.Format(time.RFC3339Nano) == text {
		return t
	}
	return value
}
