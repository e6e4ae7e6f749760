package nemesis

import (
	"context"
	"fmt"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/lab/verify/history"
)

const lateReplies = "late-replies"

// replyDelay gives others the time to wake a tenant or create it anew, and to write to it.
const replyDelay = 700 * time.Millisecond

// DelayReplies has storage's replies to tenants' heads reach every worker late, and says whether the cluster recovered.
func (n *Nemesis) DelayReplies(ctx context.Context, length time.Duration) bool {
	f := history.Fault{Kind: lateReplies, Victims: n.Names("worker"), Detail: fmt.Sprint("by ", replyDelay)}
	delay := func(by time.Duration) {
		for _, worker := range f.Victims {
			n.Plan(worker, func(p *fault.Plan) { p.ReplyDelay = by })
		}
	}
	return n.Record(ctx, f, func(*history.Fault) {
		delay(replyDelay)
		ctxtime.Sleep(ctx, length)
		delay(0)
	})
}
