package token

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clusterid"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/patience"
)

var (
	secret = []byte("a secret for tests only")
	acme   = Claims{Tenant: "acme", Grant: call.Grant{ID: lease.TenantID{1}, Epoch: 4, ReadOnly: true, Source: call.Source{Kind: call.SigningKey}}}
)

func authority(stored *Ring) *Authority {
	return New(secret, func(context.Context) (Ring, error) { return *stored, nil })
}

func issue(t testing.TB, a *Authority, key int, c Claims) string {
	t.Helper()
	text, err := a.Issue(key, c)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func expect(t *testing.T, a *Authority, text string, valid bool) {
	t.Helper()
	for range 2 { // the second time from the cache
		if _, err := a.Check(t.Context(), []byte(text)); valid && err != nil || !valid && api.CodeOf(err) != api.Unauthorized {
			t.Fatalf("%s: got %v, want valid = %v", text, err, valid)
		}
	}
}

func TestClaimsComeBack(t *testing.T) {
	a := authority(&Ring{})
	for _, want := range []Claims{acme, {Monitor: true}, {Tenant: "b", Grant: call.Grant{Rebuilds: true}}, {Tenant: "b", Expires: time.Now().Unix() + 3600}} {
		want.Source = call.Source{Kind: call.SigningKey, Expires: want.Expires}
		if want.Monitor {
			want.Source.Token = "monitoring"
		}
		if got, err := a.Check(t.Context(), []byte(issue(t, a, 0, want))); err != nil || got != want {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestInvalidTokens(t *testing.T) {
	a, other := authority(&Ring{}), New([]byte("another cluster's secret"), nil)
	unsigned := jwt.NewWithClaims(jwt.SigningMethodNone, payload{Access: monitor})
	unsigned.Header["kid"] = "0"
	none, _ := unsigned.SignedString(jwt.UnsafeAllowNoneSignatureType)
	mine, theirs := strings.Split(issue(t, a, 0, acme), "."), strings.Split(issue(t, a, 0, Claims{Tenant: "b"}), ".")
	for _, text := range []string{
		"", none, other.Admin(0), issue(t, other, 0, acme), a.Admin(0) + "x", a.Admin(1),
		mine[0] + "." + theirs[1] + "." + mine[2],
		issue(t, a, 0, Claims{}),
		issue(t, a, 0, Claims{Tenant: "acme", Expires: time.Now().Unix() - 1}),
	} {
		expect(t, a, text, false)
	}
}

func TestKeyRotation(t *testing.T) {
	var ring Ring
	a := authority(&ring)
	old, fresh := issue(t, a, 0, acme), issue(t, a, 1, acme)
	expect(t, a, fresh, false) // another cluster with this secret made it
	if err := ring.Retire("0"); api.CodeOf(err) != api.Conflict {
		t.Fatalf("retiring the signing key: %v", err)
	}
	ring.Rotate(1)
	expect(t, a, fresh, true) // before this worker has heard of the key
	a.SetRing(ring)
	expect(t, a, old, true)
	if err := ring.Retire("0"); err != nil {
		t.Fatal(err)
	}
	a.SetRing(ring)
	expect(t, a, old, false)
	expect(t, a, fresh, true)
}

func TestAdminRotation(t *testing.T) {
	var stored Ring
	a := authority(&stored)
	expect(t, a, Admin(secret), true)
	stored.Admin = 1
	expect(t, a, a.Admin(1), true) // before this worker has heard of it
	a.SetRing(stored)
	expect(t, a, Admin(secret), false)
}

func TestANewerAdminTokenWaitsOnlyBrieflyForStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a *Authority
		a = New(secret, func(ctx context.Context) (Ring, error) {
			if !ctxtime.Sleep(ctx, 3*time.Second) {
				return Ring{}, ctx.Err()
			}
			a.SetRing(Ring{Admin: 1})
			return Ring{Admin: 1}, nil
		})
		start := time.Now()
		if _, err := a.Check(t.Context(), []byte(a.Admin(1))); api.CodeOf(err) != api.Unavailable || time.Since(start) >= time.Second {
			t.Errorf("got %v after %s", err, time.Since(start))
		}
		time.Sleep(3 * time.Second)
		expect(t, a, a.Admin(1), true) // the read went on
		time.Sleep(time.Minute)
	})
}

func TestBadTokensBarelyReachStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads atomic.Int64
		a := New(secret, func(context.Context) (Ring, error) { reads.Add(1); return Ring{Admin: 1}, nil })
		a.SetRing(Ring{Admin: 1})
		other := New([]byte("another cluster's secret"), nil)
		for _, text := range []string{a.Admin(0), other.Admin(2), issue(t, other, 9, acme)} {
			expect(t, a, text, false)
		}
		if reads.Load() != 0 {
			t.Fatal("an old or a forged token had storage read")
		}
		var clients sync.WaitGroup
		for i := range 1000 {
			clients.Go(func() { expect(t, a, a.Admin(2+i), false) })
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		if reads.Load() > 15 {
			t.Errorf("a second of tokens from the future had storage read %d times", reads.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestANewerAdminTokenIsNotJudgedByAnEarlierRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored atomic.Int64
		a := New(secret, func(context.Context) (Ring, error) {
			defer time.Sleep(50 * time.Millisecond)
			return Ring{Admin: int(stored.Load())}, nil
		})
		go func() { _, _ = a.Check(t.Context(), []byte(a.Admin(9))) }()
		synctest.Wait()
		stored.Store(1)
		expect(t, a, a.Admin(1), true)
		time.Sleep(time.Minute)
	})
}

func FuzzCheck(f *testing.F) {
	a := authority(&Ring{})
	tenant := issue(f, a, 0, acme)
	f.Add(tenant)
	f.Add(a.Admin(0))
	f.Fuzz(func(t *testing.T, text string) {
		claims, err := a.Check(t.Context(), []byte(text))
		if err == nil && claims != acme && text != a.Admin(0) {
			t.Fatalf("%q, which was never issued, allows %+v", text, claims)
		}
	})
}

func TestARestoredRingTakesTheTokensOfEachClusterThatItsKeysCameFrom(t *testing.T) {
	of := func(id clusterid.ID, ring Ring) *Authority {
		a := New(id.Key(secret), func(context.Context) (Ring, error) { return ring, nil })
		a.KeyOf = func(id clusterid.ID) []byte { return id.Key(secret) }
		a.SetRing(ring)
		return a
	}
	first, second, third := clusterid.OfFirstRelease(secret), clusterid.Draw(), clusterid.Draw()
	once := Ring{}.Restored(first, true)
	a := of(third, Ring{})
	ofFirst, ofSecond, own := issue(t, of(first, Ring{}), 0, acme), issue(t, of(second, once), once.Signing, acme), issue(t, a, 0, acme)
	for _, step := range []struct {
		ring  Ring
		valid []string
	}{{Ring{}, []string{own}}, {once.Restored(second, true), []string{ofFirst, ofSecond}}, {once.Restored(second, false), nil}} {
		a.SetRing(step.ring)
		for _, text := range []string{own, ofFirst, ofSecond, Admin(first.Key(secret))} {
			if _, err := a.CheckNow([]byte(text)); (err == nil) != slices.Contains(step.valid, text) {
				t.Errorf("with %+v, %s gave %v", step.ring, text, err)
			}
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	a := authority(&Ring{})
	text := issue(b, a, 0, acme)
	b.Run("cached", func(b *testing.B) {
		for bytes := []byte(text); b.Loop(); {
			_, _ = a.Check(b.Context(), bytes)
		}
	})
	b.Run("signature", func(b *testing.B) {
		for b.Loop() {
			_, _ = a.verify(text, &Ring{})
		}
	})
}

func TestOnlyAKeyThatThereWasCanBeRetired(t *testing.T) {
	var ring Ring
	ring.Rotate(ring.NextKey())
	if err := ring.Retire("1"); api.CodeOf(err) != api.NotFound {
		t.Errorf("a number between two keys got %v", err)
	}
	for range 2 {
		if err := ring.Retire("0"); err != nil {
			t.Error(err)
		}
	}
}

// Release 0.5.0 would take the other scope, and let the tool's statements cascade.
func TestASchemaToolsNamedTokenRunsSQLWithoutThatScope(t *testing.T) {
	var ring Ring
	if err := ring.Add(Named{NamedToken: api.NamedToken{Name: "tool", Scopes: []api.Scope{api.ScopeRebuild, api.ScopeSQL}}, ID: 7}); err != nil {
		t.Fatal(err)
	}
	a := authority(&ring)
	a.SetRing(ring)
	c, err := a.Check(t.Context(), []byte(a.Named(7)))
	if err != nil || !c.Admin || !c.Rebuilds || c.Allows(api.ScopeSQL) {
		t.Errorf("got %+v with %+v, %v", c, c.Named, err)
	}
}

func TestAnyoneCanReadATokensPatience(t *testing.T) {
	a, claims := authority(&Ring{}), acme
	for _, want := range []time.Duration{0, time.Millisecond, 90 * time.Second, patience.Most} {
		claims.PatienceMS = want.Milliseconds()
		text := issue(t, a, 0, claims)
		if expect(t, a, text, true); patience.OfToken([]byte(text)) != want {
			t.Errorf("got %v, want %v", patience.OfToken([]byte(text)), want)
		}
	}
}
