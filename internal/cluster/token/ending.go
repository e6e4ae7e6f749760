package token

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strconv"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clusterid"
)

// An Ending says that some tokens were ended. Their numbers are never used again, so it holds
// in any history of the cluster, whatever storage has gone back to. It is for a source or for a tenant.
type Ending struct {
	At int64 `json:"at"` // Unix milliseconds, which only decide what is forgotten first

	Kind   call.SourceKind `json:"kind,omitempty"`
	Number int             `json:"number,omitempty"`
	Origin clusterid.ID    `json:"origin,omitzero"` // of a key
	Next   int             `json:"next,omitempty"`  // the admin token's generation afterwards, or the signing key

	// The removal of an issuer has its [nameOf] as the ID, and a cutoff as the epoch. Release 0.6.0 passes those on, but gives neither.
	// With no number, it is only a cutoff: of that name's tokens, or with no ID of every issuer's for tenants.
	Tenant string `json:"tenant,omitempty"`
	ID     string `json:"id,omitempty"`
	Born   uint64 `json:"born,omitempty"`  // the lease that created it
	Epoch  uint64 `json:"epoch,omitempty"` // the first that wasn't ended

	Subject string `json:"subject,omitempty"` // whose tokens alone were ended. Epoch is then that subject's
}

// Latest returns up to so many of the endings, in one order whatever the lists' is.
func Latest(most int, lists ...[]Ending) []Ending {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Ending) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Next, b.Next),
			cmp.Compare(a.ID, b.ID), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Subject, b.Subject))
	})
	all = slices.Compact(all)
	return all[max(len(all)-most, 0):]
}

// EndedSince returns what one change has ended for good. The cutoff is 0 if the time isn't known.
func (r Ring) EndedSince(before Ring, at int64, cutoff uint64) (ended []Ending) {
	if r.Admin != before.Admin {
		ended = append(ended, Ending{At: at, Kind: call.AdminToken, Number: before.Admin, Next: r.Admin})
	}
	for _, t := range before.Named {
		if r.named(t.ID) == nil {
			ended = append(ended, Ending{At: at, Kind: call.NamedToken, Number: t.ID})
		}
	}
	for _, i := range before.Issuers {
		if r.issuer(i.ID) == nil {
			ended = append(ended, Ending{At: at, Kind: call.IssuedToken, Number: i.ID, ID: nameOf(i.Issuer), Epoch: cutoff})
		}
	}
	for _, i := range r.Issuers {
		if before.issuer(i.ID) == nil && i.Cutoff != 0 {
			ended = append(ended, Ending{At: at, Kind: call.IssuedToken, ID: nameOf(i.Issuer), Epoch: i.Cutoff})
		}
	}
	for _, key := range r.Retired {
		if !slices.Contains(before.Retired, key) {
			e := Ending{At: at, Kind: call.SigningKey, Number: key, Next: r.Signing}
			e.Origin = r.origin(e.source())
			ended = append(ended, e)
		}
	}
	return ended
}

// nameOf stands for the tokens that are an issuer's, however often it is added.
func nameOf(i api.Issuer) string {
	sum := sha256.Sum256([]byte(i.URL + "\x00" + i.Audience))
	return base64.RawURLEncoding.EncodeToString(sum[:12])
}

// CutoffOf returns the latest that the endings give an issuer, or 0. A removal that doesn't say whose it was counts
// for all, and one that doesn't say when has the cutoff undated.
func CutoffOf(i api.Issuer, endings []Ending, undated uint64) (cutoff uint64) {
	name := nameOf(i)
	for _, e := range endings {
		if e.Kind == call.IssuedToken && (e.ID == name || e.ID == "" && (e.Number != 0 || i.TenantClaim != "")) {
			cutoff = max(cutoff, cmp.Or(e.Epoch, undated))
		}
	}
	return cutoff
}

// Follows says whether e also ends the tokens that another ending of its tenant's name has left in force. An undelete gives a tenant a new id.
func (e Ending) Follows(other Ending) bool {
	return (e.ID == other.ID || e.Born > other.Born) && e.Epoch > other.Epoch
}

func (e Ending) source() call.Source { return call.Source{Kind: e.Kind, Number: e.Number} }

// End takes out whatever of these the ring still has in force, and says whether it had any.
func (r *Ring) End(endings []Ending) (changed bool) {
	for again := true; again; { // a successor may have been ended too
		again = false
		for _, e := range endings {
			if r.end(e) {
				r.overruled, again, changed = append(slices.Clip(r.overruled), e.source()), true, true
			}
		}
	}
	for at, i := range r.Issuers {
		// An issuer keeps a cutoff that it has, since that may have mended one from a wrong clock.
		if cutoff := CutoffOf(i.Issuer, endings, 0); i.Cutoff == 0 && cutoff != 0 {
			r.Issuers = slices.Clone(r.Issuers)
			r.Issuers[at].Cutoff, changed = cutoff, true
		}
	}
	return changed
}

func (r *Ring) end(e Ending) bool {
	switch {
	case e.Kind == call.AdminToken && r.Admin == e.Number && e.Next > e.Number:
		r.Admin = e.Next
		return true
	case e.Kind == call.NamedToken && r.named(e.Number) != nil:
		return r.Revoke(r.named(e.Number).Name)
	case e.Kind == call.IssuedToken:
		return r.issuer(e.Number) != nil && r.RemoveIssuers(func(i Issuer) bool { return i.ID == e.Number })
	case e.Kind != call.SigningKey || e.Origin != r.origin(e.source()):
		return false
	case r.Signing == e.Number:
		r.Rotate(e.Next)
	}
	return (slices.Contains(r.Older, e.Number) || slices.Contains(r.Withheld, e.Number)) && r.Retire(strconv.Itoa(e.Number)) == nil
}
