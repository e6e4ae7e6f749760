package core

import "testing"

func TestLayoutIsThisVersions(t *testing.T) {
	var m machine
	if got := m.Xsqlite3_libversion_number(); got != sqliteVersion {
		t.Fatalf("SQLite is now %d: check each offset in layout.go, and then change this test", got)
	}
}
