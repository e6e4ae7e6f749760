package tenant

import (
	"context"
	"errors"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/worker/record"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/settings"
)

// A head whose Publish failed may have won, so none may go back behind it.
var errLaterCheckpoint = errors.New("the tenant's files are damaged or storage is full, and its last checkpoint hasn't been published")

// endTokens ends a subject's, or with none all. Epochs rise, except that the end of all tokens undoes what a fast clock has
// left. That revives none: the tenant's own must have the very epoch, and an issuer's are from before the cutoff.
func endTokens(s *Settings, subject string, cutoff uint64) {
	switch last := max(s.Epoch, s.Revoked.Latest()); {
	case subject != "":
		s.Revoked = s.Revoked.With(subject, call.EpochAfter(max(s.Epoch, s.Revoked.Epoch(subject)), cutoff))
	case call.Misdated(last, cutoff):
		s.Epoch, s.Revoked = cutoff, ""
	default:
		s.Epoch, s.Revoked = call.EpochAfter(last, cutoff), ""
	}
}

// revoke ends the tenant's tokens, even if its files are damaged: they may be put back.
func revoke(ctx context.Context, a *attempt) (call.Answer, error) {
	if len(a.Body) == 0 {
		return revokeOf(ctx, a, "")
	}
	return withBody(revokeOf)(ctx, a)
}

func revokeOf(ctx context.Context, a *attempt, subject string) (call.Answer, error) {
	cutoff, err := call.Cutoff(ctx, a.host.cfg.Clock)
	if err != nil {
		return call.Answer{}, err
	}
	if a.d != nil {
		if err := a.t.settings.Load().Revoked.CheckRoom(subject); err != nil {
			return call.Answer{}, err
		}
		if answer, err := a.reconfigure(ctx, func(s *Settings) { endTokens(s, subject, cutoff) }); !damaged(err) && !errors.Is(err, storage.ErrFull) {
			return answer, err
		}
	}
	if err := a.t.tenure.AwaitClaim(ctx); err != nil {
		return call.Answer{}, err
	}
	if err := a.t.do(ctx, lifecycle.Republish, func() error { return a.t.revokeAsStored(ctx, subject, cutoff) }); err != nil {
		return call.Answer{}, err
	}
	return a.host.describe(a.t.name, a.t.tenure.Head())
}

// revokeAsStored reads no file, and so has no receipt: another attempt revokes again. It publishes the same
// content with a new epoch, and logs that only if the log would undo it. So a tenant whose head has every commit stays one.
func (t *tenant) revokeAsStored(ctx context.Context, subject string, cutoff uint64) error {
	content := t.tenure.Head().Content
	if d := t.data.Load(); d != nil && d.state.Checkpointed() > content.TXID {
		return errLaterCheckpoint
	}
	stored, err := settings.Read(content.Settings)
	if err != nil {
		return err
	}
	logged, err := t.lastSettings(content.TXID)
	if err != nil {
		return err
	}
	if logged != nil { // which may have revocations that the head lacks
		stored.Epoch, stored.Revoked = logged.Epoch, logged.Revoked
	}
	if err := stored.Revoked.CheckRoom(subject); err != nil {
		return err
	}
	endTokens(&stored, subject, cutoff)
	if err := t.logEpochs(logged, &stored); err != nil {
		return err
	}
	if err := t.tenure.Await(ctx, t.tenure.Last(), false); err != nil {
		return err
	}
	content.Settings = stored.Encode()
	return t.tenure.Publish(ctx, content)
}

// lastSettings returns those that are in force, or else the last in the log after the head's txid, or else nil.
func (t *tenant) lastSettings(after lease.TXID) (logged *Settings, err error) {
	if t.data.Load() != nil {
		return t.settings.Load(), nil
	}
	err = t.log().Outlines(after, t.tenure.Last(), func(_ lease.TXID, r record.Record) error {
		if r.Settings != nil {
			logged = r.Settings
		}
		return nil
	})
	return logged, err
}

// logEpochs gives those settings, if there are any, the revocations of others.
func (t *tenant) logEpochs(last, of *Settings) error {
	change := func(s *Settings) { s.Epoch, s.Revoked = of.Epoch, of.Revoked }
	if d := t.data.Load(); d != nil {
		return d.appendSettings(receipt.Receipt{}, change)
	}
	if last == nil {
		return nil
	}
	change(last)
	return t.tenure.Append(t.tenure.Last()+1, record.Encode(record.Record{Settings: last}, nil))
}
