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
	"slices"
	"strings"

	vault "github.com/hashicorp/vault/api"
)

const defaultEngine = "transit"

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
	configure(config.HttpClient.Transport.(*http.Transport))
	client, err := vault.NewClient(config)
	return transit{client, cmp.Or(options.Get("engine"), defaultEngine)}, err
}

func (t transit) wrap(ctx context.Context, key string, secret []byte) ([]byte, error) {
	wrapped, err := t.call(ctx, "encrypt/"+key, "plaintext", base64.StdEncoding.EncodeToString(secret), "ciphertext")
	return []byte(wrapped), err
}

func (t transit) unwrap(ctx context.Context, key string, wrapped []byte) ([]byte, Version, error) {
	text, err := t.call(ctx, "decrypt/"+key, "ciphertext", string(wrapped), "plaintext")
	if err != nil {
		return nil, "", err
	}
	secret, err := base64.StdEncoding.DecodeString(text)
	return secret, vaultVersion(t.engine, key, wrapped), err
}

// vaultVersion reads the start of what Vault has wrapped, which is like "vault:v2:".
func vaultVersion(engine, key string, wrapped []byte) Version {
	number, _, _ := strings.Cut(strings.TrimPrefix(string(wrapped), "vault:v"), ":")
	return Version(fmt.Sprintf("%s/%s%s%.9s", strings.Trim(engine, "/"), key, versionMark, number))
}

// call takes a 403, or a 400 in unknown words, for a refusal only if it comes again after the credentials have proved good.
// A request with no token gets those too, and a proxy sends such until it has logged in.
func (t transit) call(ctx context.Context, path, name, value, wanted string) (string, error) {
	result, err := t.callOnce(ctx, path, name, value, wanted)
	if !errors.Is(err, errForbidden) && !errors.Is(err, errUnfit) {
		return result, err
	}
	if err := t.checkCredentials(ctx); err != nil {
		return "", err
	}
	return t.callOnce(ctx, path, name, value, wanted)
}

var errForbidden, errUnfit = fmt.Errorf("%w", ErrDenied), fmt.Errorf("%w", ErrWrong)

// checkCredentials passes them if the question itself is barred, by a policy or by a gateway, or no denial could ever count.
func (t transit) checkCredentials(ctx context.Context) error {
	_, err := t.client.Auth().Token().LookupSelfWithContext(ctx)
	refusal, refused := errors.AsType[*vault.ResponseError](err)
	switch {
	case !refused:
		return err
	case wordsOf(refusal) == "1 error occurred: * permission denied", // only a token that Vault knows gets as far as its policies
		slices.Contains([]int{http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}, refusal.StatusCode):
		return nil
	}
	return fmt.Errorf("this process isn't logged in to Vault (status %d: %.200s)", refusal.StatusCode, wordsOf(refusal))
}

func wordsOf(e *vault.ResponseError) string {
	return strings.Join(strings.Fields(strings.Join(e.Errors, "; ")), " ")
}

func (t transit) callOnce(ctx context.Context, path, name, value, wanted string) (string, error) {
	answer, err := t.client.Logical().WriteWithContext(ctx, t.engine+"/"+path, map[string]any{name: value})
	if refusal, ok := errors.AsType[*vault.ResponseError](err); ok {
		return "", vaultError(refusal, strings.HasPrefix(path, "decrypt/"))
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

// vaultError goes by the words, since Vault has no codes. A request to decrypt has only the key's name and the ciphertext,
// so any 400 for that says that the two don't fit.
func vaultError(e *vault.ResponseError, decrypting bool) error {
	words := wordsOf(e)
	says := func(status int, text string) bool {
		return !e.RawError && e.StatusCode == status && strings.Contains(words, text)
	}
	err := fmt.Errorf("status %d from Vault: %.200s", e.StatusCode, words)
	switch {
	case says(http.StatusForbidden, "invalid token"): // it has expired, or was revoked
	case says(http.StatusForbidden, "permission denied"):
		return fmt.Errorf("%w (%w)", errForbidden, err)
	case says(http.StatusBadRequest, "encryption key not found"), says(http.StatusNotFound, "no handler for route"): // the latter if its engine was removed
		return fmt.Errorf("%w (%w)", ErrDenied, err)
	case says(http.StatusBadRequest, "disallowed by policy"):
		return fmt.Errorf("%w (%w)", ErrRetired, err)
	case says(http.StatusBadRequest, "authentication failed"), says(http.StatusBadRequest, "invalid ciphertext"),
		says(http.StatusInternalServerError, "failed to RSA decrypt the ciphertext"): // no other type of key calls that an error of Vault's own
		return fmt.Errorf("%w (%w)", ErrWrong, err)
	case decrypting && words != "" && says(http.StatusBadRequest, "") && !says(http.StatusBadRequest, "missing client token"):
		return fmt.Errorf("%w (%w)", errUnfit, err)
	}
	return err
}
