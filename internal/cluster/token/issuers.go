package token

import (
	"errors"
	"fmt"
	"slices"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/cluster/issuer"
)

const (
	maxIssuers   = 16
	issuerPrefix = "issuer:" // and its URL name an issuer's token in commits and in the audit log
)

// An Issuer is one as the ring knows it. With its keys there, a worker that starts while the issuer is down takes its tokens.
type Issuer struct {
	api.Issuer
	ID   int         `json:"id"` // random, as a named token's is
	Keys issuer.Keys `json:"keys"`
	// Cutoff ends its tokens from before then. Release 0.6.0 ignores it, and drops it if it changes the ring. [Ring.End] brings it back.
	Cutoff uint64 `json:"cutoff,omitempty"`
}

// AddIssuer puts one in force, unless that has happened already.
func (r *Ring) AddIssuer(i Issuer) error {
	switch {
	case r.issuer(i.ID) != nil:
		return nil
	case slices.ContainsFunc(r.Issuers, func(other Issuer) bool { return other.URL == i.URL && other.Audience == i.Audience }):
		return api.Errorf(api.AlreadyExists, "the cluster has that issuer with that audience: remove it first")
	case len(r.Issuers) >= maxIssuers:
		return api.Errorf(api.Conflict, "a cluster can have at most %d issuers", maxIssuers)
	}
	r.Issuers = append(slices.Clip(r.Issuers), i)
	return nil
}

// RemoveIssuers ends those that match, and reports whether there were any.
func (r *Ring) RemoveIssuers(matches func(Issuer) bool) bool {
	before := len(r.Issuers)
	r.Issuers = slices.DeleteFunc(slices.Clone(r.Issuers), matches)
	return len(r.Issuers) < before
}

// CutOff ends the tokens that some issuers have made so far.
func (r *Ring) CutOff(matches func(Issuer) bool, cutoff uint64) {
	r.Issuers = slices.Clone(r.Issuers)
	for i := range r.Issuers {
		if matches(r.Issuers[i]) {
			r.Issuers[i].Cutoff = cutoff
		}
	}
}

// SetKeys gives an issuer later keys.
func (r *Ring) SetKeys(id int, keys issuer.Keys) {
	r.Issuers = slices.Clone(r.Issuers)
	if i := r.issuer(id); i != nil && keys.Set != i.Keys.Set && keys.Fetched.After(i.Keys.Fetched) {
		i.Keys = keys
	}
}

func (r *Ring) issuer(id int) *Issuer {
	if i := slices.IndexFunc(r.Issuers, func(i Issuer) bool { return i.ID == id }); i >= 0 {
		return &r.Issuers[i]
	}
	return nil
}

var errNoIssuer = errors.New("`paddock issuer list` doesn't have")

// issuerOf returns the one that a token is for. One that is for two is refused, since they may allow it different things.
func (r *Ring) issuerOf(t issuer.Token) (found *Issuer, _ error) {
	for i := range r.Issuers {
		if !t.IsFor(r.Issuers[i].Issuer) {
			continue
		}
		if found != nil {
			return nil, errors.New("it has two of the cluster's audiences")
		}
		found = &r.Issuers[i]
	}
	if found == nil {
		return nil, fmt.Errorf("%w %v", errNoIssuer, t)
	}
	return found, nil
}

// An unknownKeyError refuses a token that later keys of its issuer's might take.
type unknownKeyError struct {
	token  issuer.Token
	issuer *Issuer
}

func (*unknownKeyError) Error() string { return issuer.ErrUnknownKey.Error() }

// verifyIssued is [Authority.verify] for an issuer's token.
func (a *Authority) verifyIssued(t issuer.Token, ring *Ring) (v verified, _ error) {
	from, err := ring.issuerOf(t)
	if err != nil {
		return v, err
	}
	if a.mustAskFirst(from) {
		return v, &unknownKeyError{t, from}
	}
	keys := a.KeysOf(from)
	id, err := t.Verify(from.Issuer, keys, a.Clock.Now())
	if errors.Is(err, issuer.ErrUnknownKey) {
		return v, &unknownKeyError{t, from}
	} else if err != nil {
		return v, err
	}
	if call.EpochAt(id.Issued) < from.Cutoff {
		return v, errors.New("since it was made, its issuer was removed, or the cluster has gone back to a backup or a copy: ask the issuer for a new one")
	}
	v.keys, v.Tenant, v.Expires = keys.Set, id.Tenant, id.Expires.Unix()
	v.Subject, v.Rights, v.Issued = id.Subject, id.Rights, call.EpochAt(id.Issued)
	v.Source = call.Source{Kind: call.IssuedToken, Number: from.ID, Expires: v.Expires, Token: issuerPrefix + from.URL, Key: id.Key}
	if id.Tenant == "" {
		v.Source.Subject = id.Subject
		v.takeScopes(&Named{NamedToken: api.NamedToken{Scopes: id.Scopes}})
	}
	return v, nil
}
