package patience

import "testing"

func FuzzAnyTokenDeclaresAPatienceWithinTheLimit(f *testing.F) {
	f.Add([]byte("x.eyJwYXRpZW5jZSI6OTk5OTk5OTk5OTk5.y"))
	f.Add([]byte("x.eyJwYXRpZW5jZSI6LTEsInN1YiI6.y"))
	f.Fuzz(func(t *testing.T, token []byte) {
		if got := OfToken(token); got < 0 || got > Most {
			t.Errorf("got %v", got)
		}
	})
}
