package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// A Code names why a whole request was refused. SQL errors come inside a 200 instead.
type Code string

// Worth sending again.
const (
	Unavailable    Code = "UNAVAILABLE"     // not applied, and it never will be
	Overloaded     Code = "OVERLOADED"      // not applied, and it never will be
	OutcomeUnknown Code = "OUTCOME_UNKNOWN" // perhaps applied: send it again with the same key
)

// Not worth sending again unchanged. This send wasn't applied.
const (
	BadRequest       Code = "BAD_REQUEST"
	BadDatabase      Code = "BAD_DATABASE" // an uploaded SQLite file can't be used
	OutOfRange       Code = "OUT_OF_RANGE" // a txid or a time outside the tenant's history
	Unauthorized     Code = "UNAUTHORIZED" // no token, or one that is invalid, expired or revoked
	Forbidden        Code = "FORBIDDEN"    // a valid token that doesn't allow this
	NotFound         Code = "NOT_FOUND"
	TenantNotFound   Code = "TENANT_NOT_FOUND"
	TemplateNotFound Code = "TEMPLATE_NOT_FOUND"
	NodeNotFound     Code = "NODE_NOT_FOUND"
	MethodNotAllowed Code = "METHOD_NOT_ALLOWED"
	AlreadyExists    Code = "ALREADY_EXISTS"
	Conflict         Code = "CONFLICT"        // the cluster's state doesn't allow this now
	Kept             Code = "KEPT"            // a legal hold or a tag keeps what the call would destroy
	WouldLoseData    Code = "WOULD_LOSE_DATA" // see [RemoveNode]
	TooLarge         Code = "TOO_LARGE"
	KeyReused        Code = "KEY_REUSED"   // the same key came with a different body
	AnswerLost       Code = "ANSWER_LOST"  // an earlier send of this key ran, and its answer was too large to keep
	KeyExpired       Code = "KEY_EXPIRED"  // an earlier send of this key may have been applied
	KeyDenied        Code = "KEY_DENIED"   // the key that encrypts the tenant is denied, wrong or shredded
	StartAfresh      Code = "START_AFRESH" // a feed can't go on from that cursor
)

// Status returns the HTTP status that goes with the code.
func (c Code) Status() int {
	switch c {
	case Unavailable:
		return http.StatusServiceUnavailable
	case Overloaded:
		return http.StatusTooManyRequests
	case BadRequest, BadDatabase, OutOfRange:
		return http.StatusBadRequest
	case Unauthorized:
		return http.StatusUnauthorized
	case Forbidden:
		return http.StatusForbidden
	case NotFound, TenantNotFound, TemplateNotFound, NodeNotFound:
		return http.StatusNotFound
	case MethodNotAllowed:
		return http.StatusMethodNotAllowed
	case AlreadyExists, Conflict, Kept, WouldLoseData:
		return http.StatusConflict
	case KeyDenied:
		return http.StatusLocked
	case StartAfresh:
		return http.StatusGone
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case KeyReused:
		return http.StatusUnprocessableEntity
	default:
		return http.StatusGatewayTimeout
	}
}

// An Error is the body of every refusal.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// ExtendedCode is only that of a failed statement, such as SQLITE_CONSTRAINT_UNIQUE, and may be empty.
	ExtendedCode Code `json:"extended_code,omitempty"`
	// Shed marks an [Overloaded] that comes from all the worker's requests, and not from one tenant's limit.
	// A client should then send that worker fewer at once.
	Shed bool `json:"shed,omitempty"`
}

// NeedsDeadline is the message of the [BadRequest] for a call that nothing can undo, and that has no [HeaderDeadline].
const NeedsDeadline = "nothing can undo this call, so it needs the header " + HeaderDeadline +
	": the Unix time in milliseconds, a few seconds after that of GET /v1/time, from which it must no longer run"

// Late is the message of the [Unavailable] for a call that has missed its [HeaderDeadline].
const Late = "the call arrived after its deadline, so it was not run"

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf returns the code of the Error in err's chain, or "" if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// MarshalJSON adds the field "error", the only one that libSQL's Go client shows.
func (e *Error) MarshalJSON() ([]byte, error) {
	type fields Error
	return json.Marshal(struct {
		*fields
		Text string `json:"error"`
	}{(*fields)(e), e.Error()})
}
