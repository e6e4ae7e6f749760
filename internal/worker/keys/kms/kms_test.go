package kms

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"paddock/internal/base/crypt"
	"paddock/internal/worker/keys/kms/kmstest"
)

// wrapped has a new key wrapped, and returns a function that unwraps it and expects that error. errOther stands for any that refuses nothing.
func wrapped(t *testing.T, master string) (expect func(what string, want error)) {
	t.Helper()
	u, err := Parse(master)
	if err != nil {
		t.Fatal(err)
	}
	key := crypt.NewKey()
	blob, by, err := new(Client).Wrap(t.Context(), u, key)
	if err != nil || bytes.Contains(blob, key.Secret()) || by == "" || !slices.Contains([]Version{"", by}, u.VersionOf(blob)) {
		t.Fatalf("wrapping gave %q, %v", blob, err)
	}
	changed := bytes.Clone(blob)
	changed[len(changed)/2] = map[bool]byte{true: 'B', false: 'A'}[changed[len(changed)/2] == 'A']
	_, _, changedErr := new(Client).Unwrap(t.Context(), u, changed, key.ID())
	_, _, otherErr := new(Client).Unwrap(t.Context(), u, blob, crypt.NewKey().ID())
	if !errors.Is(changedErr, ErrWrong) || !errors.Is(otherErr, ErrWrong) {
		t.Errorf("a changed byte gave %v, and another key's record %v", changedErr, otherErr)
	}
	return func(what string, want error) {
		t.Helper()
		got, _, err := new(Client).Unwrap(t.Context(), u, blob, key.ID())
		if err != nil && !Refused(err) {
			err = errors.Join(errOther, err)
		}
		if !errors.Is(err, want) || err == nil && !bytes.Equal(got.Secret(), key.Secret()) {
			t.Errorf("%s gave %v, want %v", what, err, want)
		}
	}
}

var errOther = errors.New("an ordinary error")

func TestOnlyVaultsOwnWordIsADenial(t *testing.T) {
	v := kmstest.StartVault(t, "books", "old", "gone")
	v.Use(t)
	books, old, gone := wrapped(t, "hashivault://books?rate=5"), wrapped(t, "hashivault://old"), wrapped(t, "hashivault://gone")
	v.Deny("books")
	books("a policy", ErrDenied)
	v.Deny()
	books("lifting that", nil)
	v.Write("transit/keys/old/rotate")
	old("a rotation", nil)
	v.Write("transit/keys/old/config", "min_decryption_version", 2)
	old("retiring the version", ErrRetired)
	v.Destroy("gone")
	gone("a deletion", ErrDenied)
	t.Setenv("VAULT_TOKEN", "")
	books("a proxy that hasn't logged in", errOther)
	t.Setenv("VAULT_TOKEN", v.BareToken())
	v.Deny("books")
	books("a policy, for a token that may not look itself up", ErrDenied)
	v.Deny()
	t.Setenv("VAULT_TOKEN", v.Token)
	v.Write("transit/keys/gone")
	gone("a new key of that name", ErrWrong)
	v.Unmount()
	books("removing the engine", ErrDenied)
	v.Write("auth/token/revoke", "token", v.Token)
	books("a token that has ended", errOther)
	v.Write("sys/seal")
	books("a sealed Vault", errOther)

	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "permission denied", http.StatusForbidden) }))
	defer gateway.Close()
	t.Setenv("VAULT_ADDR", gateway.URL)
	books("a gateway's page", errOther)
	t.Setenv("VAULT_ADDR", "")
	books("no address", errOther)
}

func TestOnlyTheWordOfAWSIsADenial(t *testing.T) {
	a := kmstest.StartAWS(t)
	expect := wrapped(t, a.URL("alias/books"))
	for code, want := range map[string]error{
		"": nil, "AccessDeniedException": ErrDenied, "DisabledException": ErrDenied, "NotFoundException": ErrDenied,
		"KMSInvalidStateException: arn:aws:kms:eu-west-1:1:key/a is pending deletion.": ErrDenied, "KMSInvalidStateException: arn:aws:kms:eu-west-1:1:key/a is pending import.": ErrDenied,
		"KMSInvalidStateException: the external key store proxy denied access to the operation": ErrDenied, "KMSInvalidStateException: the external key store proxy is busy": errOther,
		"ThrottlingException": errOther, "ExpiredTokenException": errOther, "UnrecognizedClientException": errOther, "KeyUnavailableException": errOther,
	} {
		a.Fail("alias/books", code)
		before := a.Calls()
		if expect(code, want); a.Calls() != before+1 {
			t.Errorf("%s led to %d calls", code, a.Calls()-before)
		}
	}
}

func TestNoCallSharesItsConnection(t *testing.T) {
	protocols := make(chan int, 2)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		protocols <- r.ProtoMajor
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	authority := filepath.Join(t.TempDir(), "ca")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{"VAULT_ADDR": server.URL, "VAULT_AGENT_ADDR": "", "VAULT_CACERT": authority, "AWS_CA_BUNDLE": authority} {
		t.Setenv(name, value)
	}
	for _, master := range []string{"hashivault://books", "awskms://books?region=eu-west-1&endpoint=" + server.URL} {
		u, _ := Parse(master)
		if _, _, err := new(Client).Wrap(t.Context(), u, crypt.NewKey()); len(protocols) != 1 || <-protocols != 1 {
			t.Errorf("%s wasn't called by HTTP/1: %v", master, err)
		}
	}
}

func TestAFileIsAMasterKeyHoweverItWasSaved(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "key"), rand.Text()+rand.Text()
	save := func(content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	save(text + "\n")
	expect := wrapped(t, "file://"+path)
	save("\ufeff" + text + "\r\n")
	expect("another editor", nil)
	save(strings.ToLower(text))
	expect("another key", ErrWrong)
	save("hunter2")
	expect("a short file", errOther)
	_ = os.Remove(path)
	expect("no file", errOther)
}

func FuzzParse(f *testing.F) {
	for text, service := range map[string]string{
		"hashivault://books?engine=kms/eu&rate=9":             "hashivault?engine=kms%2Feu",
		"awskms:///arn:aws:kms:eu-west-1:111122223333:key/ab": "awskms?region=eu-west-1",
		"file:///etc/paddock/key":                             "file?",
		"":                                                    "", "books": "", "file://": "", "file://key": "", "file:///key?rate=1": "", "hashivault://../../sys/seal": "", "hashivault://a?rate=0": "", "awskms://a?regoin=x": "",
	} {
		if u, err := Parse(text); (err == nil) != (service != "") || err == nil && u.Service() != service {
			f.Errorf("%q gave %q, %v", text, u.Service(), err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if u, err := Parse(text); err == nil && (u.key == "" || (u.Rate < 1) != (u.Scheme == "file")) {
			t.Errorf("%q gave %+v", text, u)
		}
	})
}

func TestAKeyOfAnyTypeThatTakesAnothersNameInVaultIsTheWrongOne(t *testing.T) {
	v := kmstest.StartVault(t)
	v.Use(t)
	rsa, aes := []any{"type", "rsa-2048"}, []any{"type", "aes256-gcm96"}
	for name, kinds := range map[string][2][]any{
		"rsa-again": {rsa, rsa}, "rsa": {aes, rsa}, "aes": {rsa, aes}, "derived": {aes, {"derived", true}},
		"signing": {aes, {"type", "ed25519"}}, "hmac": {aes, {"type", "hmac", "key_size", 32}}, "chacha": {aes, {"type", "chacha20-poly1305"}},
	} {
		v.Write("transit/keys/"+name, kinds[0]...)
		expect := wrapped(t, "hashivault://"+name)
		v.Destroy(name)
		v.Write("transit/keys/"+name, kinds[1]...)
		expect(name, ErrWrong)
	}

	expect := wrapped(t, "hashivault://aes")
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"errors": ["no route"]}`, http.StatusBadRequest)
	}))
	defer gateway.Close()
	t.Setenv("VAULT_ADDR", gateway.URL)
	expect("a gateway that refuses everything", errOther)
}
