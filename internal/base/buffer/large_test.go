package buffer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func freedBytes() int {
	freeList.Lock()
	defer freeList.Unlock()
	return freeList.bytes
}

func TestSlicesInUseNeverShareMemoryAndTheFreeListEmpties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		KeepAtMost(16 * Piece)
		random := rand.New(rand.NewPCG(1, 2))
		var held, want [6][]byte
		reused := 0
		for step := range 400 {
			i, more := random.IntN(len(held)), bytes.Repeat([]byte{byte(step)}, random.IntN(3*Piece))
			before := freedBytes()
			if len(held[i]) > 4*Piece {
				Release(held[i])
				before, held[i], want[i] = freedBytes(), Take(len(more)), nil
			}
			held[i], want[i] = Append(Regrow(held[i], len(more)/2), more), append(want[i], more...)
			if freedBytes() < before {
				reused++
			}
			for i := range held {
				if !bytes.Equal(held[i], want[i]) || freedBytes() > 16*Piece {
					t.Fatalf("after step %d, slice %d has changed, or the shelf has grown to %d bytes", step, i, freedBytes())
				}
			}
		}
		time.Sleep(2*freeListLife + time.Millisecond)
		synctest.Wait()
		if reused < 20 || freedBytes() != 0 {
			t.Errorf("%d slices were reused, and %d bytes stay on the shelf", reused, freedBytes())
		}
	})
}
