package convert_test

import (
	"bytes"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/fsutil"
)

func TestAdoptNamesWhatNeedsTheApplicationsOwnCode(t *testing.T) {
	e := newConverter(t)
	for builtIn, schema := range map[string]string{
		"nocase": "CREATE TABLE t(a); CREATE INDEX by_a ON t(a COLLATE nocase); INSERT INTO t VALUES ('x')",
		"length": "CREATE TABLE t(a); CREATE INDEX by_a ON t(length(a)); INSERT INTO t VALUES ('x')",
	} {
		content := bytes.ReplaceAll(newTenant(t, e, schema).file(t), []byte(builtIn), []byte("theirs"))
		file, err := fsutil.CreateTemp(t.TempDir(), "upload")
		must(t, err)
		_, err = file.Write(content)
		must(t, err)
		for _, allowMissing := range []bool{false, true} {
			_, err := e.Adopt(t.Context(), file, int64(len(content)), api.Import{AllowMissing: allowMissing})
			if err == nil || !strings.Contains(err.Error(), `theirs, used by the index "by_a".`) {
				t.Errorf("in place of %s: %v", builtIn, err)
			}
		}
		must(t, file.Close())
	}
}
