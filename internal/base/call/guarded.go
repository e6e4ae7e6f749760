package call

import "io"

// A GuardedWriter takes nothing once its check fails.
type GuardedWriter struct {
	io.Writer
	Check func() error
}

func (w GuardedWriter) Write(p []byte) (int, error) {
	if err := w.Check(); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}
