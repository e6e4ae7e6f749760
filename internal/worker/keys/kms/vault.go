package kms

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"

	vault "github.com/hashicorp/vault/api"
)

// idleConnections to one service are kept, so that a burst of wakes makes no handshakes.
const idleConnections = 64

var vaultKey = regexp.MustCompile(`^\w([\w.-]*\w)?$`)

// A transit is that secrets engine of Vault's.
type transit struct {
	client *vault.Client
	engine string
}

// openVault goes by Vault's own environment variables.
func openVault(_ context.Context, options url.Values) (service, error) {
	if os.Getenv(vault.EnvVaultAddress)+os.Getenv(vault.EnvVaultAgentAddr) == "" {
		return nil, errors.New("this process needs " + vault.EnvVaultAddress + " in its environment, and " + vault.EnvVaultToken + " unless that is a Vault Proxy's address")
	}
	config := vault.DefaultConfig()
	if config.Error != nil {
		return nil, config.Error
	}
	config.MaxRetries = 0 // callers keep to a rate
	if transport, ok := config.HttpClient.Transport.(*http.Transport); ok {
		transport.MaxIdleConnsPerHost = idleConnections
	}
	client, err := vault.NewClient(config)
	return transit{client, cmp.Or(options.Get("engine"), "transit")}, err
}

func (t transit) wrap(ctx context.Context, key string, secret []byte) ([]byte, error) {
	wrapped, err := t.call(ctx, "encrypt/"+key, "plaintext", base64.StdEncoding.EncodeToString(secret), "ciphertext")
	return []byte(wrapped), err
}

func (t transit) unwrap(ctx context.Context, key string, wrapped []byte) ([]byte, error) {
	secret, err := t.call(ctx, "decrypt/"+key, "ciphertext", string(wrapped), "plaintext")
	if err != nil {
		return nil, err
	}
	return base64.StdEncoding.DecodeString(secret)
}

func (t transit) call(ctx context.Context, path, name, value, wanted string) (string, error) {
	answer, err := t.client.Logical().WriteWithContext(ctx, t.engine+"/"+path, map[string]any{name: value})
	if refusal, ok := errors.AsType[*vault.ResponseError](err); ok {
		return "", vaultError(refusal)
	} else if err != nil {
		return "", err
	}
	if answer != nil {
		if result, ok := answer.Data[wanted].(string); ok {
			return result, nil
		}
	}
	return "", fmt.Errorf("the answer from %s has no %s: is that a transit engine?", t.engine, wanted)
}

// vaultError goes by the words, since Vault has no codes.
func vaultError(e *vault.ResponseError) error {
	words := strings.Join(strings.Fields(strings.Join(e.Errors, "; ")), " ")
	says := func(status int, text string) bool {
		return !e.RawError && e.StatusCode == status && strings.Contains(words, text)
	}
	err := fmt.Errorf("status %d from Vault: %.200s", e.StatusCode, words)
	switch {
	case says(http.StatusForbidden, "invalid token"): // it has expired, or was revoked
	case says(http.StatusForbidden, "permission denied"), says(http.StatusBadRequest, "encryption key not found"):
		return fmt.Errorf("%w (%w)", ErrDenied, err)
	case says(http.StatusBadRequest, "disallowed by policy"):
		return fmt.Errorf("%w (%w)", ErrRetired, err)
	case says(http.StatusBadRequest, "authentication failed"), says(http.StatusBadRequest, "invalid ciphertext"):
		return fmt.Errorf("%w (%w)", ErrWrong, err)
	}
	return err
}
