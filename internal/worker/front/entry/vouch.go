package entry

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/worker/admit"
)

// Only the tenant knows whether its token was revoked. A socket and an upload take of its share of the memory
// before its writer sees them, so they ask it first.

const (
	// vouchedFor is how long an upload relies on the tenant's last word.
	vouchedFor = 5 * time.Second
	// fewUploads may be under way at once with no such word, if each is small and quick.
	fewUploads = 16
)

// holders are all who have a tenant's tokens, or one subject's, from between two revocations.
type holders struct {
	id    lease.TenantID
	epoch uint64

	tenant, subject string
	issued          uint64
}

// vouch asks the tenant, if the token is a tenant's.
func (r *request) vouch() error {
	if r.Grant.Admin {
		return nil
	}
	return r.entry.CheckGrant(r.ctx, r.caller.Tenant, r.Grant)
}

// checkToken answers [sqlcall.CheckToken].
func (r *request) checkToken() {
	if err := r.vouch(); err != nil {
		r.abort(nil, err)
		return
	}
	var name string
	switch {
	case r.Grant.Admin:
	case r.Grant.ByName():
		name = r.caller.Tenant + "/"
	default:
		name = fmt.Sprint(r.Grant.ID, "/", r.Grant.Epoch)
	}
	holder := sha256.Sum256(fmt.Appendf(nil, "%q %#v", r.caller.Tenant, r.Grant.Holder()))
	r.end(call.Answer{Body: hrana.TokenAccepted(name, hex.EncodeToString(holder[:16]))}, nil)
}

// whileKeyHolds cuts a long answer short once an issuer has withdrawn the key of its token. A writer on another worker doesn't know that key.
func (r *request) whileKeyHolds(answer call.Answer) call.Answer {
	if rest := answer.Rest; rest != nil && r.Grant.Source.Key != "" {
		tokens, source := r.entry.Tokens, r.Grant.Source
		answer.Rest = func(to io.Writer) error {
			return rest(call.GuardedWriter{Writer: to, Check: func() error { return tokens.CheckKey(source) }})
		}
	}
	return answer
}

// A guardedUpload ends when its token does.
type guardedUpload struct {
	Upload
	request *request
	began   time.Time
	crowded bool
	read    int
	refusal error
}

func (u *guardedUpload) Read(b []byte) (int, error) {
	if u.refusal = u.check(); u.refusal != nil {
		return 0, u.refusal
	}
	n, err := u.Upload.Read(b)
	u.read += n
	return n, err
}

func (u *guardedUpload) check() error {
	r := u.request
	if err := r.entry.Tokens.Recheck(r.Grant.Source); err != nil {
		return err
	}
	if u.read <= admit.FreeBody || r.file == nil && !u.crowded && time.Since(u.began) < vouchedFor {
		return nil
	}
	who := holders{r.Grant.ID, r.Grant.Epoch, r.caller.Tenant, r.Grant.Subject, r.Grant.Issued}
	if at, ok := r.entry.vouched.Get(who); ok && time.Since(at) < vouchedFor {
		return nil
	}
	err := r.vouch()
	if err == nil {
		r.entry.vouched.Put(who, time.Now())
	}
	return err
}

// readGuarded is readBody for as long as the token holds.
func (r *request) readGuarded(from Upload) error {
	u := guardedUpload{Upload: from, request: r, began: time.Now(), crowded: r.entry.uploads.Add(1) > fewUploads}
	defer r.entry.uploads.Add(-1)
	if err := r.readBody(&u); u.refusal == nil {
		return err
	}
	return u.refusal
}
