package nemesis

import "testing"

func TestPanicsAreFoundInALog(t *testing.T) {
	for line, want := range map[string]int{
		"panic: runtime error: index out of range [3] with length 3":      1,
		"fatal error: concurrent map writes":                              1,
		"SIGSEGV: segmentation violation":                                 1,
		"WARNING: DATA RACE":                                              1,
		"2027/01/05 12:00:00 http: panic serving 127.0.0.1:4000: NaN":     1,
		`{"level":"panic","msg":"tocommit(9) is out of range"}`:           1,
		"panic({0x1c0ffee, 0x2a})\n\t/usr/lib/go/src/runtime/panic.go:78": 0, // a frame of one that is counted already
		`level=ERROR msg="the disk failed" error="input/output error"`:    0,
	} {
		if got := panics("level=INFO msg=serving\n" + line + "\n"); len(got) != want {
			t.Errorf("in %q, found %q", line, got)
		}
	}
}
