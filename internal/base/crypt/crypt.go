// Package crypt is all of Paddock's use of ciphers for tenants' data: a tenant's [Key] for what is stored, and a [Scratch]
// for temporary files. The ciphers are Go's own. journal/encryption.md has the reasons.
package crypt

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/chacha20poly1305"

	"paddock/internal/base/wire"
)

const (
	// SecretSize is the length of a key's secret.
	SecretSize = chacha20poly1305.KeySize
	// Overhead is what [Key.Encrypt] adds: the nonce and the tag.
	Overhead = chacha20poly1305.NonceSizeX + chacha20poly1305.Overhead
)

var (
	// ErrNoKey means that bytes are encrypted, and the caller has no key.
	ErrNoKey = errors.New("the data is encrypted, and its key isn't at hand")
	// ErrAltered means that bytes have been changed, or belong to another key.
	ErrAltered = errors.New("encrypted data has been changed, or has another key")
)

// A KeyID is a digest of a key, so no other key can pass for the one that it names. The zero KeyID names none.
type KeyID [16]byte

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// ParseKeyID undoes [KeyID.String].
func ParseKeyID(text string) (id KeyID, ok bool) {
	b, err := hex.DecodeString(text)
	copy(id[:], b)
	return id, err == nil && len(b) == len(id)
}

// A Key is one tenant's data key, for XChaCha20-Poly1305. Its nonces have 192 random bits, so they need no counter that
// a failover, a fork or a restore could set back. It is safe for concurrent use. A nil Key is that of a tenant that isn't encrypted.
type Key struct {
	id        KeyID
	secret    []byte
	aead      cipher.AEAD
	withdrawn atomic.Pointer[error]
}

// NewKey returns a random key.
func NewKey() *Key {
	k, _ := KeyOf(random(SecretSize)) // only a wrong length fails
	return k
}

// KeyOf returns the key with that secret.
func KeyOf(secret []byte) (*Key, error) {
	aead, err := chacha20poly1305.NewX(secret)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(append([]byte("paddock key id\x00"), secret...))
	return &Key{id: KeyID(digest[:len(KeyID{})]), secret: slices.Clone(secret), aead: aead}, nil
}

// ID returns the key's.
func (k *Key) ID() KeyID {
	if k == nil {
		return KeyID{}
	}
	return k.id
}

// Secret returns what must reach no disk unwrapped.
func (k *Key) Secret() []byte { return k.secret }

// String keeps the secret out of any log.
func (k *Key) String() string { return "key " + k.ID().String() }

// Withdraw says for good that nothing more may be served with this Key. It still encrypts, so that a tenant's last commits can be stored.
func (k *Key) Withdraw(why error) { k.withdrawn.CompareAndSwap(nil, &why) }

// Withdrawn returns what [Key.Withdraw] was given, or nil.
func (k *Key) Withdrawn() error {
	if k != nil {
		if why := k.withdrawn.Load(); why != nil {
			return *why
		}
	}
	return nil
}

// Encrypt appends content to dst, which must not overlap it. bound isn't stored, and decrypting needs the same.
func (k *Key) Encrypt(dst, content, bound []byte) []byte {
	const size = chacha20poly1305.NonceSizeX
	dst = slices.Grow(dst, len(content)+Overhead)[:len(dst)+size]
	nonce := dst[len(dst)-size:]
	_, _ = rand.Read(nonce) // documented never to fail
	return k.aead.Seal(dst, nonce, content, bound)
}

// Decrypt appends to dst the content that [Key.Encrypt] was given.
func (k *Key) Decrypt(dst, encrypted, bound []byte) ([]byte, error) {
	const size = chacha20poly1305.NonceSizeX
	if k == nil {
		return nil, ErrNoKey
	}
	if len(encrypted) < Overhead {
		return nil, ErrAltered
	}
	content, err := k.aead.Open(dst, encrypted[:size], encrypted[size:], bound)
	if err != nil {
		return nil, ErrAltered
	}
	return content, nil
}

// Enclose appends an envelope to dst: an outline in the clear, and then the content, encrypted and bound to that outline.
//
// An outline has the form of its content, without all that comes from a tenant's rows, schema and receipts. It is what the
// janitor and the backups need, so those work with no key.
func (k *Key) Enclose(dst, outline, content []byte) []byte {
	return k.Encrypt(wire.Bytes(dst, outline), content, outline)
}

// Outline returns that of an envelope. Only [Key.Disclose] can tell whether it has been changed.
func Outline(envelope []byte) ([]byte, error) {
	r := wire.NewReader(envelope)
	outline := r.Bytes()
	if r.Err() != nil {
		return nil, ErrAltered
	}
	return outline, nil
}

// Disclose returns an envelope's content.
func (k *Key) Disclose(envelope []byte) ([]byte, error) {
	r := wire.NewReader(envelope)
	outline := r.Bytes()
	return k.Decrypt(nil, r.Rest(), outline)
}
