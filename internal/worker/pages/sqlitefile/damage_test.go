package sqlitefile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"paddock/internal/base/fsutil"
	"paddock/internal/base/fsutil/fsutiltest"
)

func TestAnUploadThatTheDiskHasDamagedIsNeitherReadNorBlamed(t *testing.T) {
	for name, damage := range fsutiltest.Damages {
		dir := t.TempDir()
		f, err := Receive(bytes.NewReader(sample(func(*Header) {})), 8192, 0, dir)
		if err != nil {
			t.Fatal(err)
		}
		damage.At(t, dir, "\x07\x07")
		err = f.Check(t.Context(), func(_ context.Context, file io.ReaderAt, size int64) error {
			_, err := io.ReadAll(io.NewSectionReader(file, 0, size))
			return err
		})
		if !errors.Is(err, fsutil.ErrTempFile) || errors.Is(err, ErrInvalid) || f.Close() != nil {
			t.Errorf("%s: the check gave %v", name, err)
		}
	}
}
