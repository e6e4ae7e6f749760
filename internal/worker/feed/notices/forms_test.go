package notices

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "d979bb1b24d77ca7", func(q *question) []byte { return q.encode() })
	leveltest.Keeps(t, "c99355a578a8cf36", func(p *page) []byte { return p.encode() })
	leveltest.Keeps(t, "39d66b31b9f92a59", func(e *entry) []byte { return e.append(nil) })
}
