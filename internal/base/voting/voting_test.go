package voting

import (
	"strings"
	"testing"
)

func TestWhatAGroupBears(t *testing.T) {
	for _, c := range []struct {
		group, without string
		want           bool
	}{
		{"abc", "a", true}, {"abc", "ab", false}, {"abc", "au", true},
		{"abcuvw", "au", true}, {"abcuvw", "uv", true}, {"abcuvw", "ab", false}, {"abcuvw", "uvw", false},
	} {
		if Bears(strings.Split(c.group, ""), strings.Split(c.without, "")) != c.want {
			t.Errorf("want %+v", c)
		}
	}
}

func TestHoldersStayFirst(t *testing.T) {
	group := Sorted(strings.Split("zxycab", ""))
	for store, want := range map[string]string{"y": "zxabc", "a": "bcxyz"} {
		if got := strings.Join(Peers(group, store), ""); got != want {
			t.Errorf("the peers of %s are %s, not %s", store, got, want)
		}
	}
}
