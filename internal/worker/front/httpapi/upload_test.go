package httpapi

import (
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"paddock/api"
)

func TestAnUploadThatFailsToArriveIsNoBadDatabase(t *testing.T) {
	for cause, says := range map[error]string{os.ErrDeadlineExceeded: "stood still", io.ErrUnexpectedEOF: "broke off"} {
		_, err := io.ReadAll(upload{io.MultiReader(strings.NewReader("CREATE TABLE"), iotest.ErrReader(cause))})
		if api.CodeOf(err) != api.BadRequest || !strings.Contains(err.Error(), says) {
			t.Errorf("%v became %v", cause, err)
		}
	}
}
