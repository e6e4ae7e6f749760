package django

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

func TestTheTimeZonesAreThoseOfThisLevel(t *testing.T) {
	if got := fmt.Sprintf("%x", sha256.Sum256([]byte(zoneFiles)))[:16]; got != "61fbcc725e75a4b2" {
		t.Errorf("their digest is %s. Indexes may depend on them: see CONTRIBUTING.md", got)
	}
	err := fs.WalkDir(zoneArchive(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			_, err = zoneNamed(name)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
	for _, name := range []string{"Local", "Europe", "../UTC", "/etc/localtime", "europe/berlin"} {
		if _, err := zoneNamed(name); err == nil {
			t.Errorf("%s is a zone", name)
		}
	}
}

// A patient sandbox stops a search that has asked so many times.
type patient struct {
	Sandbox
	checks int
}

func (p *patient) Stopped() bool {
	p.checks--
	return p.checks < 0
}

// Where Python's syntax and Go's mean the same, so must the answers.
var otherInGo = regexp.MustCompile(`[^ -~]|\\[^bdDwW.]|\{,|\{0\d|,0\d|\[:|\(\?[a-z]*[a-z-]:|.\(\?[a-z]`)

func FuzzPatternsMatchAsGosDo(f *testing.F) {
	for _, pattern := range []string{`^a(b|c*)+\d{2,3}$`, `(?i)[^A-C\W]x?\b`, `(a*)*b`, `(?=a)(?!ab)`, `((a{99}){99}){99}`, `(){9999999999999999999999}`, `[a`, `\1`} {
		f.Add(pattern, "acc12")
	}
	f.Fuzz(func(t *testing.T, pattern, subject string) {
		ours, err := Compile([]byte(pattern), nil)
		if err != nil {
			return
		}
		got, err := ours.Search(&patient{checks: 100}, text(subject))
		gos, unknown := regexp.Compile(pattern)
		if err != nil || unknown != nil || otherInGo.MatchString(pattern) || otherInGo.MatchString(subject) {
			return
		}
		if want := gos.MatchString(subject); want != (got.Int == 1) {
			t.Errorf("%q in %q gives %d", pattern, subject, got.Int)
		}
	})
}

func TestAPatternThatWouldBacktrackTakesLinearWork(t *testing.T) {
	p, err := Compile([]byte(`(a+)+b`), nil)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := p.Search(&patient{checks: 100}, text(strings.Repeat("a", 100_000))); err != nil || got.Int != 0 {
		t.Error(got, err)
	}
}
