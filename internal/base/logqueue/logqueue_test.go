package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderCostsOneWaitAndOnlyTheLinesThatDontFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, out := io.Pipe()
		w, start := New(out), time.Now()
		defer close(w.lines)
		for i := range 1 + maxLines + 7 {
			fmt.Fprintln(w, i)
		}
		if took := time.Since(start); took != patience {
			t.Errorf("writing took %v", took)
		}
		read := bufio.NewScanner(r)
		for i := range 1 + maxLines {
			if read.Scan(); read.Text() != fmt.Sprint(i) {
				t.Fatalf("line %d is %q", i, read.Text())
			}
		}
		if read.Scan(); !strings.HasSuffix(read.Text(), "lines=7") {
			t.Errorf("the last line is %q", read.Text())
		}
	})
}

func TestALineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		w := New(&out)
		defer close(w.lines)
		if fmt.Fprintln(w, "last words"); out.String() != "last words\n" {
			t.Errorf("the log has %q", &out)
		}
	})
}
