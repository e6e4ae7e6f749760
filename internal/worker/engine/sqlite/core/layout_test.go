package core

import "testing"

func TestLayoutIsThisVersions(t *testing.T) {
	var m machine
	if got := m.Xsqlite3_libversion_number(); got != 3_055_000 {
		t.Fatalf("SQLite is now %d: check each offset in layout.go, and then change this test", got)
	}
}
