package engine

import (
	"testing"
	"time"
)

func TestLongSQLIsRememberedUntilItRunsShortOrIsOld(t *testing.T) {
	var l longSQL
	const report, posting = 7, 7 + 256 // which share a place
	l.add(report, time.Second)
	if !l.any(2*time.Second) || l.any(time.Minute) || !l.has(report) || l.has(posting) || l.has(0) {
		t.Error("it doesn't know only the report")
	}
	l.remove(posting)
	if !l.has(report) {
		t.Error("the posting removed the report")
	}
	l.remove(report)
	if l.has(report) {
		t.Error("the report stays")
	}
}
