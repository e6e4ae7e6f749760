package devtest

import (
	"flag"
	"strconv"
	"testing"
)

// SetParallel changes the default of -parallel, which is the number of cores: too few for tests that
// mostly wait on a small machine, and too many clusters on a large one. Call it before [Main].
func SetParallel(tests int) {
	if err := flag.Set("test.parallel", strconv.Itoa(tests)); err != nil {
		panic(err)
	}
}

var runLong bool

// Long skips a test unless the tag "long" is set, as it is in CI. It is for those that would take the suite
// past 15 minutes on two cores, or a package past Go's limit of 10. The race detector's suite, which lacks the tag, runs them too.
func Long(t *testing.T) {
	t.Helper()
	if !runLong {
		t.Skip("needs -tags faults,long")
	}
}
