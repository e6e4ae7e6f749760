package devcluster

import (
	"os"
	"testing"
)

func TestOnlyAProgramWithoutInitMayFailIt(t *testing.T) {
	t.Chdir(t.TempDir())
	c := &Cluster{Nodes: []*Node{{}}, layout: &layout{Config: Config{Binary: "sh"}}}
	for complaint, fails := range map[string]bool{`unknown command "init" for "paddock"`: false, "no store answers": true} {
		if err := os.WriteFile("init", []byte("echo '"+complaint+"'; exit 1"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := c.runInit(t.Context(), nil); (err != nil) != fails {
			t.Errorf("after %q, the error is %v", complaint, err)
		}
	}
}
