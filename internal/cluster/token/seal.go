package token

import (
	"crypto/aes"
	"crypto/cipher"
)

// Seal encrypts text for whoever has the cluster's secret.
func Seal(secret, text []byte) []byte { return sealer(secret).Seal(nil, nil, text, nil) }

// Unseal undoes [Seal].
func Unseal(secret, sealed []byte) ([]byte, error) { return sealer(secret).Open(nil, nil, sealed, nil) }

func sealer(secret []byte) cipher.AEAD {
	block, _ := aes.NewCipher(derive(secret, "sealing key", 0)) // neither fails with a key of 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
