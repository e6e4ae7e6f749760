package hrana

import (
	"bytes"
	"slices"
	"strconv"

	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/txn"
)

// One stock client forgets its baton after a timeout or a broken connection, but keeps the last base_url. So a transaction
// has a name, which stands at the end of its batons and can be put into a URL. Unlike a baton, a name holds nothing of
// the stream, and is good for nothing but to end it, with a token that could have opened it.

const (
	nameSign     = "/" // which is no letter of URL-safe base64
	nameBase     = 36
	maxNameBytes = 13
)

// AppendName ends the baton of a transaction with its name. The stream is 0 if no writer holds it any more.
func AppendName(baton []byte, stream uint64) []byte {
	return strconv.AppendUint(append(baton, nameSign...), stream, nameBase)
}

// CutName splits a baton into what precedes its name, and that name, which is empty outside a transaction.
func CutName(baton []byte) (rest, name []byte) {
	rest, name, _ = bytes.Cut(baton, []byte(nameSign))
	return rest, name
}

// ParseName returns the stream that a name stands for.
func ParseName(name []byte) (stream uint64, ok bool) {
	stream, err := strconv.ParseUint(string(name), nameBase, 64)
	return stream, err == nil && len(name) <= maxNameBytes
}

// RefuseBeginning answers a body with an error, if it may leave a transaction of its own open. Otherwise it returns nil.
// The stream stays as it was. The error is inside an answer, since that client shows only the status of a pipeline that is refused.
func (b *Body) RefuseBeginning(code, message string) []byte {
	if mark, _ := CutMark(b.Baton); mark == Open || mark == Aborted || len(b.Requests) == 0 {
		return nil
	}
	var plan txn.Plan
	plan.Start(new(txn.State), false)
	new(sqlcall.Planner).Add(&plan, 0, &b.Requests[0], nil)
	if mayStopInside := plan.Begins && b.Requests[0].Type == sqlcall.Sequence; !plan.Open() && !mayStopInside {
		return nil
	}
	why := sqlcall.NewError(code, message)
	a := standIn{lost: why, refused: why}
	a.answer.Reset(nil, b.Cursor)
	if a.requests(b.Requests); a.overflows() {
		a.answer.Reset(nil, b.Cursor)
		a.unread(min(len(b.Requests), maxUnreadRequests))
	}
	return a.answer.Finish(b.Baton)
}

// droppedBaton, with a name after it, stands in for the baton that a client has dropped. Nobody has signed it, so no
// writer runs its request, and [Abort] answers.
const droppedBaton = string(Aborted) + nameSign

// Dropped returns the stream whose baton the client has dropped, if this is what stands in for that one.
func Dropped(baton []byte) (stream uint64, ok bool) {
	name, ok := bytes.CutPrefix(baton, []byte(droppedBaton))
	if !ok {
		return 0, false
	}
	return ParseName(name)
}

// Reattach takes the first [HeadBytes] of a body that was sent to a transaction's URL. If those have no baton,
// it returns them with one that says that the client has dropped it. A later baton in the body overrides that one.
func Reattach(head, name []byte) []byte {
	at := bytes.IndexByte(head, '{') + 1
	if at == 0 || len(leadingBaton(head)) > 0 {
		return head
	}
	return slices.Concat(head[:at], []byte(`"baton":"`+droppedBaton), name, []byte(`",`), head[at:])
}

// EndBytes is as much of the end of a pipeline's answer as [Rebase] needs, if base_url has at most half as many.
const EndBytes = 4 << 10

const baseField = `,"base_url":`

// Rebase gives another base_url to the end of a pipeline's answer, or to a cursor's first line without its line feed.
// baseURL hears the name of the transaction that the stream is left in, if any, and returns "" for none. The result is
// answer[:keep], followed by ending.
func Rebase(answer []byte, baseURL func(name []byte) string) (keep int, ending []byte) {
	keep = len(answer) - len(baseField+"null}")
	if !bytes.HasSuffix(answer, []byte(baseField+"null}")) {
		keep = bytes.LastIndex(answer, []byte(baseField))
	}
	if keep < 0 {
		return len(answer), nil
	}
	var name []byte
	if baton, quoted := bytes.CutSuffix(answer[max(keep-maxNameBytes-len(nameSign+`"`), 0):keep], []byte(`"`)); quoted {
		_, name = CutName(baton[bytes.LastIndexByte(baton, '"')+1:])
	}
	url := baseURL(name)
	if url == "" && string(answer[keep:]) == baseField+"null}" {
		return len(answer), nil
	}
	return keep, append(jsonstr.AppendOptional([]byte(baseField), []byte(url)), '}')
}
