package delivery

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"paddock/api"
)

// A failure is an attempt that got no successful answer. It is in doubt unless it never had a
// connection, or a worker says that it wasn't applied (E4).
type failure struct {
	err       error
	transient bool // another attempt may fare better
	inDoubt   bool // this attempt may have been applied
	untrusted bool // the worker's certificate was refused
}

// broken classifies an attempt that got no whole answer.
func broken(err error) *failure {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return &failure{err: err, transient: true, untrusted: true}
	}
	return &failure{err: err, transient: true, inDoubt: !isDialError(err) && !errors.Is(err, errNoConn)}
}

// workersRefusal returns the refusal in a reply, or nil if Paddock didn't make it. Gateways have JSON
// with codes too, even the same ones. Only Paddock's repeats both fields in a third.
func workersRefusal(reply Reply) *api.Error {
	var body struct {
		api.Error
		Text string `json:"error"`
	}
	if json.Unmarshal(reply.Body, &body) == nil && body.Text == body.Error.Error() && reply.Status == body.Code.Status() {
		return &body.Error
	}
	return nil
}

// refused classifies a worker's refusal.
func refused(refusal *api.Error) *failure {
	switch code := refusal.Code; code {
	case api.Unavailable, api.Overloaded:
		return &failure{err: refusal, transient: true}
	case api.KeyExpired:
		return &failure{err: refusal}
	default: // a code that only a later release knows has the status of those in doubt
		return &failure{err: refusal, transient: code == api.OutcomeUnknown, inDoubt: code.Status() == http.StatusGatewayTimeout}
	}
}

// foreign classifies the answer of a gateway, which may have passed the request on, whatever it says.
func foreign(workerURL string, status int) *failure {
	return &failure{
		err:       fmt.Errorf("%s answered %d %s, and not as a Paddock worker would", workerURL, status, http.StatusText(status)),
		transient: status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout,
		inDoubt:   true,
	}
}
