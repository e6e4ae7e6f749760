package loan

import (
	"testing"
	"time"
)

func TestAStandbyRestsOnlyWhileMostLoansAreRecalled(t *testing.T) {
	t.Parallel()
	for recalledOfFour, rests := range []bool{false, false, false, true, true} {
		var r Record
		for i := range 3 * recordLength {
			if r.Lent(time.Hour); i%4 < recalledOfFour {
				r.Recalled()
			}
		}
		if r.Offers(time.Hour) == rests || !r.Offers(time.Hour+restFor) {
			t.Errorf("with %d loans in four recalled, the record is %+v", recalledOfFour, r)
		}
	}
}
