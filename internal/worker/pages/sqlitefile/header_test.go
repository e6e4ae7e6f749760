package sqlitefile

import (
	"math"
	"testing"
)

func TestASupersedingHeaderIsBeyondBothThoughTheirCountersWrap(t *testing.T) {
	const last = math.MaxUint32
	for _, c := range []struct{ own, replaced, want uint32 }{{3, 7, 8}, {7, 3, 8}, {last, 0, 1}, {0, last, 1}, {last - 1, 2, 3}, {last, last, 0}} {
		for _, at := range []int{schemaCookieAt, changeCounterAt} {
			var h, replaced Header
			h.setField(at, c.own)
			replaced.setField(at, c.replaced)
			if h.Supersede(&replaced); h.field(at) != c.want {
				t.Errorf("%+v: the field at %d is %d", c, at, h.field(at))
			}
		}
	}
}
