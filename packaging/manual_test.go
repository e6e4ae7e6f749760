package packaging

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"testing"
)

func TestThePackagedManualLinksOnlyToWhatItHas(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "./copy-manual", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	manual, link, links := os.DirFS(dir), regexp.MustCompile(`\]\(([^:#)]+)[#)]`), 0
	code := regexp.MustCompile("(?ms)^ *```.*?^ *```")
	err := fs.WalkDir(manual, ".", func(page string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		text, err := fs.ReadFile(manual, page)
		source, sourceErr := fs.ReadFile(os.DirFS(".."), page)
		if !slices.EqualFunc(code.FindAll(text, -1), code.FindAll(source, -1), bytes.Equal) {
			t.Errorf("%s: a code block was altered", page)
		}
		for _, found := range link.FindAllStringSubmatch(code.ReplaceAllString(string(text), ""), -1) {
			links++
			if _, err := fs.Stat(manual, path.Join(path.Dir(page), found[1])); err != nil {
				t.Errorf("%s: %v", page, err)
			}
		}
		return errors.Join(err, sourceErr)
	})
	if err != nil || links == 0 {
		t.Fatalf("found %d links: %v", links, err)
	}
}
