package outbox

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "f6adc2ecad0b1b71", func(q *Question) []byte { return q.Encode() })
	leveltest.Keeps(t, "5630c5e5a36b5970", func(i *Item) []byte { return i.append(beginPage(0, 1, true, 2)) })
}
