package shell

import (
	"strings"
	"testing"

	"paddock/internal/base/sqltext"
)

func TestARowWithALargeBlobStillLooksLikeADumps(t *testing.T) {
	blob := "X'" + strings.Repeat("ab", largeBlob) + "'"
	for _, values := range []string{blob, blob + ",1", "1," + blob} {
		sent := withBlobArguments("INSERT INTO logo VALUES(" + values + ");")
		if len(sent.Args) != 1 || !sqltext.IsDumpRow([]byte(sent.SQL)) {
			t.Errorf("sent %.60s with %d arguments", sent.SQL, len(sent.Args))
		}
	}
}
