package admin

import (
	"context"
	"fmt"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/tenant/settings"
)

// Revoke ends all the tokens that the tenant has so far.
func (t *Tenants) Revoke(ctx context.Context, name string) error { return t.revoke(ctx, name, "") }

// RevokeSubject ends those of one subject.
func (t *Tenants) RevokeSubject(ctx context.Context, name, subject string) error {
	if err := api.CheckSubject("a subject", subject); err != nil {
		return err
	}
	return t.revoke(ctx, name, subject)
}

func (t *Tenants) revoke(ctx context.Context, name, subject string) error {
	var body any // with none, as release 0.5.0 sends it
	if subject != "" {
		body = subject
	}
	began := time.Now() //nolint:forbidigo // only for how long the call has waited
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if _, err := t.change(ctx, began, name, call.Revoke, body); err != nil {
		return err
	}
	after, err := t.state(ctx, name)
	if err != nil {
		return api.Errorf(api.OutcomeUnknown, "the tokens are revoked, but only storage knows that, so try again: %v", err)
	}
	if ending, known := endingOf(name, subject, after.Head, t.Fleet.Tokens.Clock.Now().UnixMilli()); known && ending.Epoch > call.UnorderedEpochs {
		if t.Fleet.Node.SpreadEndings(ctx, ending); t.Fleet.hasTenantsIssuer() {
			call.Outwait(ctx, t.Fleet.Tokens.Clock, ending.Epoch)
		}
	}
	return nil
}

// endingOf describes the end of all tokens, or all of a subject's, from before those that a head has in force.
func endingOf(name, subject string, head lease.Head, at int64) (_ token.Ending, known bool) {
	settings, err := settings.Read(head.Settings)
	epoch := settings.Validity(head.Tenant).Floor(subject)
	return token.Ending{At: at, Tenant: name, ID: head.Tenant.String(), Born: uint64(head.Born), Epoch: epoch, Subject: subject}, err == nil && head.Exists()
}

// AcceptLoss is [Fleet.AcceptLoss]. If storage may have gone back, it then repeats the revocations that tenants have lost.
func (t *Tenants) AcceptLoss(ctx context.Context, _ string, which api.AcceptLoss) (api.AcceptedLoss, error) {
	accepted, err := t.Fleet.AcceptLoss(ctx, "", which)
	if err != nil || len(which.Tenants) > 0 {
		return accepted, err
	}
	err = parallel.Each(maxAccepting, t.Fleet.Node.GatherEndings(ctx), func(ending token.Ending) error {
		if err := t.revokeAgain(ctx, ending); err != nil {
			return fmt.Errorf("the revoked tokens of %s may work again: %w", ending.Tenant, err)
		}
		return nil
	})
	if err == nil && (which.Stores || t.Fleet.Records.Current().Unconfirmed()) {
		if err = t.Fleet.endIssuedTokens(ctx); err != nil {
			err = fmt.Errorf("an issuer's tokens may open the tenant of a name's other holder: %w", err)
		}
	}
	if err != nil {
		return accepted, api.Errorf(api.OutcomeUnknown, "the loss was accepted, but %v. Try again", err)
	}
	return accepted, nil
}

func (t *Tenants) revokeAgain(ctx context.Context, ending token.Ending) error {
	state, err := t.state(ctx, ending.Tenant)
	stored, known := endingOf(ending.Tenant, ending.Subject, state.Head, 0)
	if err != nil || !known {
		return err
	}
	if stored.Epoch != ending.Epoch && call.Misdated(stored.Epoch, call.EpochAt(t.Fleet.Tokens.Clock.Now())) { // so a lower epoch may have followed it
		return t.revoke(ctx, ending.Tenant, ending.Subject)
	}
	if !ending.Follows(stored) {
		return nil
	}
	if now, err := t.validity(ctx, ending.Tenant); err == nil && now.Floor(ending.Subject) >= ending.Epoch { // its log has kept the revocation
		return nil
	}
	return t.revoke(ctx, ending.Tenant, ending.Subject)
}
