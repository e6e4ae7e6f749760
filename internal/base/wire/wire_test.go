package wire

import "testing"

func TestAReaderThatFailsGivesNoVersion(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]byte{"": 0, "\x00": 0, "\x01": 1, "\x03": 3, "\x04": 0} {
		r := NewReader([]byte(text))
		if got := r.VersionUpTo("a record", 3); got != want || (r.Err() == nil) != (want > 0) {
			t.Errorf("%q has version %d (%v), want %d", text, got, r.Err(), want)
		}
	}
}
