package backup

import "testing"

func TestACopyDoesNotCoverAShorterHistoryThatWentAnotherWay(t *testing.T) {
	var was, earlier, other entry
	was.Log, earlier.Log, other.Log = [][]byte{{1}, {2}, {3}}, [][]byte{{1}, {2}}, [][]byte{{1}, {4}}
	if !was.covers(was, was.end()) || !was.covers(earlier, was.end()) || !earlier.covers(was, was.end()) {
		t.Error("known commits would be copied again")
	}
	if was.covers(other, was.end()) {
		t.Error("the other history would be left out")
	}
	if stored := (entry{}); stored.covers(other, was.end()) || stored.covers(other, earlier.end()) {
		t.Error("the other history would be left out by a follower whose records are beyond its stored head")
	}
}
