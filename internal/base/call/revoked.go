package call

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"paddock/api"
	"paddock/internal/base/lease"
)

// ByName says whether the grant is for whichever tenant has the name when the request is sent.
func (g Grant) ByName() bool {
	return (g.Admin || g.Source.Kind == IssuedToken) && g.ID == lease.TenantID{}
}

// A Validity is what a tenant judges its tokens by.
type Validity struct {
	ID      lease.TenantID
	Epoch   uint64  // tokens of any other are revoked
	Revoked Revoked `json:",omitempty"`
}

// Floor returns the epoch of the last revocation that has ended a subject's tokens, with or without all others.
func (v Validity) Floor(subject string) uint64 { return max(v.Epoch, v.Revoked.Epoch(subject)) }

// Check says why a tenant's token is no longer valid for the tenant that has its name now. Any administrator's is.
func (g Grant) Check(v Validity) error {
	switch {
	case g.Admin:
	case g.Source.Kind == IssuedToken:
		if g.Issued < v.Floor(g.Subject) {
			return Refuse(api.Unauthorized, "since this token was made, those of the subject %q were revoked, or another tenant has taken the name; ask its issuer for a new one", g.Subject)
		}
	case g.ID != v.ID:
		return Refuse(api.Unauthorized, "the token is for an earlier tenant of this name, which was deleted; make a new token")
	case g.Epoch != v.Epoch:
		return Refuse(api.Unauthorized, "the token was revoked; make a new one")
	case g.Issued < v.Revoked.Epoch(g.Subject):
		return Refuse(api.Unauthorized, "the tokens of the subject %q were revoked; make a new one", g.Subject)
	}
	return nil
}

// Revoked has the subjects whose tokens were ended since all of the tenant's were. Each entry is a hash of a subject, and the
// epoch that was drawn for its last revocation. A head holds it, so it is short and has no names.
type Revoked string

const (
	// MaxRevoked is how many subjects it can have.
	MaxRevoked = 256

	hashBytes, entryBytes = 8, 16
)

// Whole says whether it has one entry or more, and no part of another.
func (r Revoked) Whole() bool { return r != "" && len(r)%entryBytes == 0 }

// find returns where a subject's entry is, or else the end.
func (r Revoked) find(subject string) (at int, hash [hashBytes]byte) {
	sum := sha256.Sum256([]byte(subject))
	for at+entryBytes <= len(r) && string(r[at:at+hashBytes]) != string(sum[:hashBytes]) {
		at += entryBytes
	}
	return at, [hashBytes]byte(sum[:])
}

// Epoch returns that of a subject's last revocation, or 0.
func (r Revoked) Epoch(subject string) uint64 {
	if r == "" || subject == "" {
		return 0
	}
	at, _ := r.find(subject)
	if at+entryBytes > len(r) {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(r[at+hashBytes : at+entryBytes]))
}

// Latest returns the highest epoch that any subject has.
func (r Revoked) Latest() (epoch uint64) {
	for at := 0; at+entryBytes <= len(r); at += entryBytes {
		epoch = max(epoch, binary.BigEndian.Uint64([]byte(r[at+hashBytes:at+entryBytes])))
	}
	return epoch
}

// CheckRoom refuses a subject for which the list has no room.
func (r Revoked) CheckRoom(subject string) error {
	if at, _ := r.find(subject); subject != "" && at == len(r) && at >= MaxRevoked*entryBytes {
		return Refuse(api.Conflict, "the tenant remembers %d revoked subjects, which is the limit: revoke all of its tokens, which empties that list", MaxRevoked)
	}
	return nil
}

// With returns the list after a subject's revocation.
func (r Revoked) With(subject string, epoch uint64) Revoked {
	at, hash := r.find(subject)
	return r[:at] + Revoked(binary.BigEndian.AppendUint64(hash[:], epoch)) + r[min(at+entryBytes, len(r)):]
}

// MarshalText implements [encoding.TextMarshaler].
func (r Revoked) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(r)), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (r *Revoked) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	*r = Revoked(b)
	return err
}
