package picker

import "testing"

func TestAWriterWithoutTLSIsNotPreferredToWorkersWithIt(t *testing.T) {
	for _, c := range []struct {
		given        []string
		writer, want string
	}{
		{[]string{"https://a"}, "http://w", "https://a"},
		{[]string{"HTTPS://a"}, "http://w", "HTTPS://a"},
		{[]string{"https://a"}, "https://w", "https://w"},
		{[]string{"https://a", "http://b"}, "http://w", "http://w"},
	} {
		if got := New(c.given, nil, nil).Pick(c.writer).URL; got != c.want {
			t.Errorf("given %q, with the writer %s, it picks %s", c.given, c.writer, got)
		}
	}
}
