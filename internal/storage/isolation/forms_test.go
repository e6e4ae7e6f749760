package isolation

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "dc30c125209896aa", func(q *question) []byte { return q.encode() })
}
