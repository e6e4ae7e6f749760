package httpapi

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/fsutil/fsutiltest"
	"paddock/internal/worker/front/entry"
)

func TestABodyThatTheDiskHasDamagedIsNotRun(t *testing.T) {
	body := strings.Repeat("x", 1<<19) + "has 1000" + strings.Repeat("x", 1<<20)
	for name, damage := range fsutiltest.Damages {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, echoLength)
			c := r.begin(len(body)+1, body)
			r.awaitSpool(func(used int64) bool { return used > entry.SpoolStep })
			damage.At(t, r.SpoolDir, "1000")
			_, _ = c.Write([]byte("x"))
			if got := r.finish(c); got.status != http.StatusServiceUnavailable {
				t.Errorf("got %d %s", got.status, got.body)
			}
		})
	}
}

func TestAnAnswerThatTheDiskHasDamagedNeverEndsCleanly(t *testing.T) {
	for name, damage := range fsutiltest.Damages {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(context.Context, *call.Request) (call.Answer, error) {
				return call.Answer{Body: []byte(strings.Repeat("x", 48<<20) + "has 1000")}, nil // more than sockets hold
			})
			response, err := http.ReadResponse(bufio.NewReader(r.begin(2, "{}")), nil)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			damage.At(t, r.SpoolDir, "1000")
			if got, err := io.ReadAll(response.Body); err == nil || strings.Trim(string(got), "x") != "" {
				t.Errorf("the answer ends with %q, and %v", strings.Trim(string(got), "x"), err)
			}
		})
	}
}
