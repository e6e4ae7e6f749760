package token

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"paddock/api"
)

const adminPrefix = api.AdminTokenPrefix

// Admin returns a cluster's first admin token.
func Admin(secret []byte) string { return AdminAt(secret, 0) }

// AdminAt returns the admin token of a generation.
func AdminAt(secret []byte, generation int) string {
	mac := derive(secret, "admin token", generation)
	return fmt.Sprintf("%s%d-%s", adminPrefix, generation, base64.RawURLEncoding.EncodeToString(mac))
}

// BatonKey returns the key with which every worker of a cluster signs Hrana's batons.
func BatonKey(secret []byte) []byte { return derive(secret, "baton key", 0) }

// TagKey returns the key that signs tags. It comes from the secret itself, so a cluster that is restored with that secret keeps it.
func TagKey(secret []byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(derive(secret, "tag key", 0))
}

// adminGeneration returns the generation of text, if it is one of the cluster's admin tokens.
func adminGeneration(secret []byte, text string) (int, bool) {
	digits, _, _ := strings.Cut(strings.TrimPrefix(text, adminPrefix), "-")
	generation, err := strconv.Atoi(digits)
	return generation, err == nil && hmac.Equal([]byte(text), []byte(AdminAt(secret, generation)))
}

func signingKey(secret []byte, key int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(derive(secret, "signing key", key))
}

func derive(secret []byte, purpose string, n int) []byte {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "paddock %s %d", purpose, n)
	return mac.Sum(nil)
}
