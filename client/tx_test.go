package client

import (
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/hrana"
)

func TestARefusedCommitIsRunAgainOnlyIfThatCanHelp(t *testing.T) {
	t.Parallel()
	const commit = `{"baton":"+b","requests":[{"type":"execute","stmt":{"sql":"COMMIT"}}]}`
	for code, helps := range map[api.Code]bool{api.Unavailable: true, api.Overloaded: true, api.Conflict: false, api.TooLarge: false} {
		answer, _ := hrana.Abort([]byte(commit), nil, false, hrana.Refusal{Code: string(code), Message: "the cause"})
		reply, err := hrana.DecodeReply(answer)
		if err != nil {
			t.Fatal(err)
		}
		lost := reply.Results[0].Error
		if advised := strings.Contains(lost.Message, "run it again"); advised != helps {
			t.Errorf("after %s, the advice is %q", code, lost.Message)
		}
		if repeated := worthRepeating(&api.Error{Code: api.Code(lost.Code), Message: lost.Message}); repeated != helps {
			t.Errorf("after %s, Transact runs it again: %v", code, repeated)
		}
	}
}
