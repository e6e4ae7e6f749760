package tenant

import (
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
)

func TestATenantThatHasGoneBackPassesTheEpochsOfRapidRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lost, copied Settings
		for range 100 {
			endTokens(&lost, "", call.EpochAt(time.Now()))
			time.Sleep(time.Millisecond)
		}
		if endTokens(&copied, "", call.EpochAt(time.Now())); copied.Epoch <= lost.Epoch {
			t.Errorf("%d follows %d", copied.Epoch, lost.Epoch)
		}
	})
}

func TestANewEpochIsAboveAllEarlierOnes(t *testing.T) {
	now := time.Now()
	for _, first := range []uint64{0, call.UnorderedEpochs, call.EpochAt(now), call.EpochAt(now.Add(30 * time.Second))} {
		s := Settings{Epoch: first}
		for i := range 100 {
			before := s.Epoch
			if endTokens(&s, "", call.EpochAt(now.Add(time.Duration(i)*time.Second))); s.Epoch <= max(before, call.UnorderedEpochs) {
				t.Fatalf("%d follows %d", s.Epoch, before)
			}
		}
	}
}

func TestRevokingAllTokensUndoesAFastClocksEpochAndRevivesNone(t *testing.T) {
	now := time.Now()
	issued := func(at time.Time) call.Grant {
		return call.Grant{Source: call.Source{Kind: call.IssuedToken}, Subject: "ann", Issued: call.EpochAt(at)}
	}
	for _, subject := range []string{"", "ann"} {
		var s Settings
		endTokens(&s, subject, call.EpochAt(now.Add(24*time.Hour)))
		own := call.Grant{Epoch: s.Epoch, Subject: "ann", Issued: s.Revoked.Epoch("ann")}
		again := s
		if endTokens(&again, "ann", call.EpochAt(now)); own.Check(again.Validity(own.ID)) == nil {
			t.Error("a subject's own token has outlasted its revocation")
		}
		endTokens(&s, "", call.EpochAt(now))
		v := s.Validity(own.ID)
		if own.Check(v) == nil || issued(now.Add(-time.Second)).Check(v) == nil || issued(now.Add(time.Second)).Check(v) != nil {
			t.Errorf("after a misdated revocation of %q, it has %+v", subject, v)
		}
	}
}
