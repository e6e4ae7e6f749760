package sqltext

import (
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

func FuzzLimitedNumbersParametersAsSQLiteDoes(f *testing.F) {
	f.Add("?, :a, ?5, ?, :a, '?', $b, @c, #d, ?2 -- ?")
	f.Add("1) OR (1")
	f.Fuzz(func(t *testing.T, list string) {
		l, ok := ParseLimited([]byte("DELETE FROM t RETURNING " + list + "\nLIMIT 1"))
		db, err := sqlite3.Open(":memory:")
		if err != nil || db.Exec("CREATE TABLE t(a)") != nil {
			t.Fatal(err)
		}
		defer db.Close()
		plain, rest, err := db.Prepare("DELETE FROM t RETURNING " + list)
		if err != nil {
			return
		}
		defer plain.Close()
		var names []string
		for i := range plain.BindCount() {
			names = append(names, plain.BindName(i+1))
		}
		if ok && rest == "" && !slices.Equal(l.Params, names) {
			t.Errorf("got %q, want %q", l.Params, names)
		}
	})
}

func TestLookingForALimitCopiesNothing(t *testing.T) {
	sql := []byte("UPDATE t SET a = 1" + strings.Repeat(" IS DISTINCT FROM 1", 1000))
	if allocations := testing.AllocsPerRun(5, func() { ParseLimited(sql) }); allocations > 10 {
		t.Errorf("it took %v allocations", allocations)
	}
}
