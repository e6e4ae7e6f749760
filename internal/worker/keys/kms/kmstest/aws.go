package kmstest

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	_ "paddock/internal/storage/s3/s3test" // which gives the SDK keys, and keeps it from looking anywhere else
)

// An AWS answers Encrypt and Decrypt as AWS KMS does.
type AWS struct {
	url string

	mu      sync.Mutex
	wrapped map[string]request
	errors  map[string]string
	aliases map[string]string
	calls   int
}

type request struct {
	KeyID          string `json:"KeyId"`
	Plaintext      []byte
	CiphertextBlob []byte
}

// StartAWS runs one until the test ends.
func StartAWS(t testing.TB) *AWS {
	a := &AWS{wrapped: map[string]request{}, errors: map[string]string{}, aliases: map[string]string{}}
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	a.url = server.URL
	return a
}

// URL names one of its keys.
func (a *AWS) URL(key string) string {
	return "awskms://" + key + "?region=eu-west-1&endpoint=" + a.url
}

// Fail has calls for a key answered with an error's code, or with none if that is "". A colon and a message may follow the code.
func (a *AWS) Fail(key, code string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.errors[key] = code
}

// Point has an alias lead to a key.
func (a *AWS) Point(alias, key string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.aliases[alias] = key
}

// Calls returns how many it has had.
func (a *AWS) Calls() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.calls
}

func (a *AWS) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call request
	err := json.NewDecoder(r.Body).Decode(&call)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.calls++
	known := true
	if strings.HasSuffix(r.Header.Get("X-Amz-Target"), ".Encrypt") {
		call.KeyID, call.CiphertextBlob = cmp.Or(a.aliases[call.KeyID], call.KeyID), []byte(rand.Text())
		a.wrapped[string(call.CiphertextBlob)] = call
	} else {
		call, known = a.wrapped[string(call.CiphertextBlob)]
	}
	code, message, _ := strings.Cut(a.errors[call.KeyID], ": ")
	if err != nil || !known {
		code = "InvalidCiphertextException"
	}
	w.Header().Set("Content-Type", "application/x-amz-json-1.1")
	if code == "" {
		_ = json.NewEncoder(w).Encode(call)
		return
	}
	w.WriteHeader(http.StatusBadRequest)
	_ = json.NewEncoder(w).Encode(map[string]string{"__type": code, "message": cmp.Or(message, "as the test has asked")})
}
