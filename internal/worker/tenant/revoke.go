package tenant

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/record"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/settings"
)

// A head whose Publish failed may have won, so none may go back behind it.
var errLaterCheckpoint = errors.New("the tenant's files are damaged, and its last checkpoint hasn't been published")

// UnorderedEpochs is the highest that earlier releases draw. Those above it only rise.
const UnorderedEpochs = 1 << 52

// newEpoch goes by the time, or by chance if the clock is behind, so that a tenant that has gone back passes the epochs that it had, and meets none.
func newEpoch(s *Settings) {
	if now := UnorderedEpochs + uint64(max(time.Now().UnixMicro(), 1)); now > s.Epoch {
		s.Epoch = now
	} else {
		s.Epoch += 1 + rand.Uint64N(1<<20)
	}
}

// revoke ends the tenant's tokens, even if its files are damaged: they may be put back.
func revoke(ctx context.Context, a *attempt) (call.Answer, error) {
	if a.d != nil {
		if answer, err := a.reconfigure(ctx, newEpoch); !damaged(err) {
			return answer, err
		}
	}
	if err := a.t.tenure.AwaitClaim(ctx); err != nil {
		return call.Answer{}, err
	}
	if err := a.t.do(ctx, lifecycle.Republish, func() error { return a.t.revokeAsStored(ctx) }); err != nil {
		return call.Answer{}, err
	}
	return a.host.describe(a.t.name, a.t.tenure.Head())
}

// revokeAsStored reads no file, and so has no receipt: another attempt revokes again. It publishes the same
// content with a new epoch, and logs that only if the log would undo it. So a tenant whose head has every commit stays one.
func (t *tenant) revokeAsStored(ctx context.Context) error {
	content := t.tenure.Head().Content
	if d := t.data.Load(); d != nil && d.state.Checkpointed() > content.TXID {
		return errLaterCheckpoint
	}
	stored, err := settings.Read(content.Settings)
	if err != nil {
		return err
	}
	newEpoch(&stored)
	if err := t.logEpoch(content.TXID, stored.Epoch); err != nil {
		return err
	}
	if err := t.tenure.Await(ctx, t.tenure.Last(), false); err != nil {
		return err
	}
	content.Settings = stored.Encode()
	return t.tenure.Publish(ctx, content)
}

// logEpoch replaces the epoch of the settings that are in force, or of the last in the log after the head's txid.
func (t *tenant) logEpoch(after lease.TXID, epoch uint64) error {
	if d := t.data.Load(); d != nil {
		return d.appendSettings(receipt.Receipt{}, func(s *Settings) { s.Epoch = epoch })
	}
	var logged *Settings
	last := t.tenure.Last()
	err := t.log().Outlines(after, last, func(_ lease.TXID, r record.Record) error {
		if r.Settings != nil {
			logged = r.Settings
		}
		return nil
	})
	if err != nil || logged == nil {
		return err
	}
	logged.Epoch = epoch
	return t.tenure.Append(last+1, record.Encode(record.Record{Settings: logged}, nil))
}
