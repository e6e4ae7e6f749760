package core

import (
	"bytes"
	"testing"
)

func TestASpareMemoryHasNothingOfItsLastUser(t *testing.T) {
	var m machine
	if err := m.start(); err != nil {
		t.Fatal(err)
	}
	used := m.memory
	copy(used, bytes.Repeat([]byte{1}, len(used)))
	m.stop(true)
	got, err := reserve()
	if err != nil || len(got) != len(used) || &got[0] != &used[0] {
		t.Fatalf("the memory wasn't kept: %v", err)
	}
	if at := bytes.IndexByte(got, 1); at >= 0 {
		t.Errorf("byte %d is as it was", at)
	}
}
