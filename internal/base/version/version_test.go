package version

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestEverythingHasTheReleasesNumber(t *testing.T) {
	t.Parallel()
	if got, _, _ := strings.Cut(String(), "+"); got != number {
		t.Errorf("this build calls itself %q, want %s", String(), number)
	}
	for path, pattern := range map[string]string{
		"CHANGELOG.md":                 `\n## (\d\S*)`,
		"clients/js/package.json":      `"version": "(.*)"`,
		"clients/js/package-lock.json": `"version": "(.*)"`,
	} {
		text, err := os.ReadFile("../../../" + path)
		if got := regexp.MustCompile(pattern).FindSubmatch(text); got == nil || string(got[1]) != number {
			t.Errorf("%s has %q (%v), want %s", path, got, err, number)
		}
	}
}
