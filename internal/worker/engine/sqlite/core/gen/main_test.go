package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	files, err := generate("..")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range files {
		got, err := os.ReadFile(filepath.Join("..", name))
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s isn't what go generate writes (%v)", name, err)
		}
	}
}

func TestLayoutFollowsItsWitnesses(t *testing.T) {
	const source = "package core\n\nconst (\n\ta, b = 0x10, 8 // two\n\tc    = 0\n)\n"
	if got, err := updateLayout(source, map[string]string{"a": "16", "b": "4"}); string(got) != strings.Replace(source, "8", "4", 1) {
		t.Errorf("got %s, %v", got, err)
	}
	if _, err := updateLayout(source, map[string]string{"a": "16"}); err == nil {
		t.Error("a number with no witness passed")
	}
}

func TestAPatternMustMatchInOneWay(t *testing.T) {
	code := words("t0 := int32(load32(mem, uint64(uint32(v1))+8))\nm._free(t0)\nt1 := int32(load32(mem, uint64(uint32(v1))+12))")
	for p, want := range map[pattern]string{"$t := load32(_+$at); _free($t)": "8", "_free ... load32(v1+$at)": "12", "load32(v1+$at)": "", "load64(v1+$at)": ""} {
		if found, err := p.find(code, map[string]string{}); found.names["at"] != want || (err != nil) != (want == "") {
			t.Errorf("%s gave %v, %v", p, found.names, err)
		}
	}
}
