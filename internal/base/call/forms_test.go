package call

import (
	"testing"

	"paddock/internal/base/level/leveltest"
)

func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	leveltest.Keeps(t, "78f5a74922e18352", func(q *Request) []byte {
		q.Grant.Rebuilds = false // 0.5.0 has no such token, and refuses it
		return q.AppendHeader(nil)
	})
	leveltest.Keeps(t, "6cc650ca3391b6f1", func(a *Answer) []byte { return AppendReplyHeader(nil, *a, nil) })
	leveltest.Keeps(t, "68ee227b3a5f9539", func(r *Refusal) []byte { return AppendReplyHeader(nil, Answer{}, r) })
}
