package rights

import (
	"strings"
	"testing"
)

func TestEqualListsAreEqualStrings(t *testing.T) {
	for text, want := range map[string]string{
		"b:read;A:Insert, read;a:read": "a:read,insert;b:read", "a:read,update;*:read": "*:read;a:update", "a:b:delete": "a:b:delete", "É:read": "É:read",
	} {
		got, err := Parse(strings.Split(text, ";"))
		if same, _ := Parse(strings.Split(want, ";")); err != nil || got != same || strings.Join(got.Texts(), ";") != want {
			t.Errorf("%q gave %q and %v", text, got.Texts(), err)
		}
	}
	if all, _ := Parse([]string{"*:read,insert,update,delete"}); all != NoSchema {
		t.Errorf("every right on every table is %q", all)
	}
}

func TestWhatIsNoRightIsRefused(t *testing.T) {
	for _, text := range []string{"", "a", ":read", "a:", "a:write", "a:read,b:read", "a\x00:read", strings.Repeat("a", 256) + ":read"} {
		if got, err := Parse([]string{text}); err == nil || got == Full {
			t.Errorf("%q gave %q", text, got.Texts())
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("a:read,insert;*:update")
	f.Fuzz(func(t *testing.T, text string) {
		Rights(text).On("a") // a malformed list must not panic
		got, err := Parse(strings.Split(text, ";"))
		other, _ := Parse([]string{"*:read", "a:insert", "b:delete"})
		for _, table := range []string{"a", "b", "c", AnyTable} {
			if both := got.Within(other); both.On(table) != got.On(table)&other.On(table) || both != other.Within(got) {
				t.Errorf("%q within %q is %q", got.Texts(), other.Texts(), both.Texts())
			}
		}
		if again, _ := Parse(got.Texts()); got == Full || err == nil && again != got {
			t.Errorf("%q gave %q, and that %q", text, got, again)
		}
	})
}
