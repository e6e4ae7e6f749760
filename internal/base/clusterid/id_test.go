package clusterid

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"pdk-00000000000000ff", "0123456789ABCDEF", "pdk-0000000000000000", "pdk-ff", "+123456789abcdef", "", "pdk-pdk-000000000001"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := Parse(text); err == nil && (id.Number == 0 || !strings.EqualFold(id.String(), text)) {
			t.Errorf("%q was taken for %v", text, id)
		}
	})
}

func TestOnlyAdoptedClustersShareASecretsKey(t *testing.T) {
	secret := []byte("a secret for tests only")
	a, b := Draw(), Draw()
	if again, err := Parse(a.String()); again != a || err != nil {
		t.Errorf("%v came back as %v: %v", a, again, err)
	}
	if bytes.Equal(a.Key(secret), b.Key(secret)) || bytes.Equal(a.Key(secret), secret) || !bytes.Equal(OfFirstRelease(secret).Key(secret), secret) {
		t.Error("the keys don't follow the ids")
	}
}

// Every token of a cluster would end if these changed.
func TestDerivationsNeverChange(t *testing.T) {
	secret := []byte("a secret for tests only")
	if got := fmt.Sprintf("%v %.8x", OfFirstRelease(secret), ID{Number: 1}.Key(secret)); got != "14a552c46991e39a e4fc16ea0609ce5a" {
		t.Error(got)
	}
}
