package api

import "time"

// IssuerScopePrefix goes before the name of a scope in an issuer's token, so that no role of another service's passes for one.
const IssuerScopePrefix = "paddock:"

// An Issuer is an OpenID Connect provider whose tokens the cluster takes. POST /v1/issuers adds one.
// It has either a TenantClaim or a ScopeClaim.
type Issuer struct {
	URL      string `json:"url"`      // just as its tokens' claim "iss" has it
	Audience string `json:"audience"` // that their claim "aud" must have

	// TenantClaim is the claim that names the tenant which a token opens. The token can then do anything with rows, and nothing with the schema.
	TenantClaim string   `json:"tenant_claim,omitempty"`
	Allow       []string `json:"allow,omitzero"`         // limits it further, as [CreateToken.Allow] does
	RightsClaim string   `json:"rights_claim,omitempty"` // and so does the list in this claim, which it must then have
	Schema      bool     `json:"schema,omitempty"`       // gives it full rights instead

	// ScopeClaim is the claim that lists an operator's scopes. Only those among Scopes count.
	ScopeClaim string  `json:"scope_claim,omitempty"`
	Scopes     []Scope `json:"scopes,omitempty"`
}

// A KnownIssuer is one that has been added.
type KnownIssuer struct {
	Issuer
	Keys    []string  `json:"keys"`    // their ids, as the worker that answers knows them
	Fetched time.Time `json:"fetched"` // when it last had them from the issuer
}

// An IssuerList answers GET /v1/issuers.
type IssuerList struct {
	Issuers []KnownIssuer `json:"issuers"`
}
