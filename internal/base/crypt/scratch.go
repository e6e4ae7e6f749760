package crypt

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"
)

// A Scratch encrypts part of a file that only this process will read, with AES-CTR under a key that never leaves its memory.
// It adds no bytes, and so detects no change: the caller keeps a checksum in memory, beside the Scratch.
//
// It may encrypt each offset only once. The zero Scratch changes nothing.
type Scratch uint64

var (
	scratchKey, _ = aes.NewCipher(random(32)) // only a wrong length fails
	lastScratch   atomic.Uint64
	scratchIsOn   atomic.Bool
)

func random(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // documented never to fail
	return b
}

// EncryptScratch has the process encrypt all that it writes to temporary files from now on, which takes about 2 µs a page each way.
// It is off at first, so that a cluster with no encrypted tenant doesn't pay. Whoever may handle such a tenant's bytes calls it first.
// Only a test undoes it.
func EncryptScratch() (undo func()) {
	was := scratchIsOn.Swap(true)
	return func() { scratchIsOn.Store(was) }
}

// NewScratch returns one that this process hasn't used, or the zero Scratch before [EncryptScratch].
func NewScratch() Scratch {
	if !scratchIsOn.Load() {
		return 0
	}
	return Scratch(lastScratch.Add(1))
}

// Apply encrypts or decrypts, in place, bytes that lie at an offset.
func (s Scratch) Apply(b []byte, offset int64) {
	if s == 0 {
		return
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(s))
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(scratchKey, counter[:])
	stream.XORKeyStream(counter[:offset%aes.BlockSize], counter[:offset%aes.BlockSize])
	stream.XORKeyStream(b, b)
}
