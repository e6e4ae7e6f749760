package workload

import (
	"fmt"
	"testing"

	"paddock/internal/worker/engine/enginetest"
	"paddock/internal/worker/record"
)

func TestOnlyShortFillersCompress(t *testing.T) {
	t.Parallel()
	db := enginetest.NewPlain(t)
	for _, size := range []int{shortFiller - 1, longFiller / 4, longFiller - 1} {
		body, err := db.Run(fmt.Sprintf("SELECT %s FROM (SELECT 123456 AS mark, %d AS size) AS one", fillerOf("one"), size))
		if err != nil || len(body) < 8*size {
			t.Fatalf("size %d gave %d bytes, %v", size, len(body), err)
		}
		if encoded := record.Encode(record.Record{Change: []byte(body)}, nil); (len(encoded) < 8*size) != (size < shortFiller) {
			t.Errorf("a filler of size %d compresses to %d bytes", size, len(encoded))
		}
	}
}
