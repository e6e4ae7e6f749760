package standby

import (
	"fmt"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
)

// Each record changes a few bytes in six pages, as a posting does. The log is in memory, so this leaves out its reads.
func BenchmarkApply(b *testing.B) {
	for _, batch := range []int{1, batchRecords} {
		b.Run(fmt.Sprint("batches of ", batch), func(b *testing.B) {
			w := newRig(b).newWorld(b)
			w.write(100, noise(0, 12*pages.PageSize))
			for i := range b.N {
				for page := range int64(6) {
					w.check(w.writer.DB.Writer().WriteAt(w.ctx, noise(uint64(i), 40), 2*page*pages.PageSize+100+int64(i%90)*40))
				}
				w.commit(nil, false)
			}
			w.taken = 1
			w.survey()
			b.ResetTimer()
			for w.taken < w.Last() {
				w.taken = min(w.taken+lease.TXID(batch), w.Last())
				w.copies.catchUp(w.copies.lookup(w.name))
			}
		})
	}
}
