package hint

import "testing"

func TestCacheIsBoundedAndNeverWrong(t *testing.T) {
	const size, puts = 640, 10_000
	c := New[int, int](size)
	for i := range puts {
		c.Put(i, -i)
		if _, ok := c.Get(i); !ok {
			t.Fatalf("%d was forgotten at once", i)
		}
	}
	kept := 0
	for i := range puts {
		if value, ok := c.Get(i); ok {
			kept++
			if value != -i {
				t.Fatalf("%d gave %d", i, value)
			}
		}
	}
	if kept != size {
		t.Fatalf("it kept %d entries, want %d", kept, size)
	}
}
