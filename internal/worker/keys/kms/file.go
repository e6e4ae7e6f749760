package kms

import (
	"bytes"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"os"

	"paddock/internal/base/crypt"
)

const leastFile, mostFile = 32, 4096

// files are master keys that each worker has a copy of. One that can't be read may be on a disk that isn't mounted, so a file denies nothing.
type files struct{}

func (files) master(path string) (*crypt.Key, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	var text []byte
	if info.Mode().IsRegular() && info.Size() <= mostFile {
		if text, err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))); len(text) < leastFile {
		return nil, fmt.Errorf("%s must be a file of %d to %d random characters, as from `openssl rand -base64 32`", path, leastFile, mostFile)
	}
	secret, err := hkdf.Key(sha256.New, text, nil, "paddock master key", crypt.SecretSize)
	if err != nil {
		return nil, err
	}
	return crypt.KeyOf(secret)
}

func (f files) wrap(_ context.Context, path string, secret []byte) ([]byte, error) {
	master, err := f.master(path)
	if err != nil {
		return nil, err
	}
	return master.Encrypt(nil, secret, nil), nil
}

func (f files) unwrap(_ context.Context, path string, wrapped []byte) ([]byte, Version, error) {
	master, err := f.master(path)
	if err != nil {
		return nil, "", err
	}
	secret, err := master.Decrypt(nil, wrapped, nil)
	if err != nil {
		return nil, "", ErrWrong
	}
	return secret, Version("file " + master.ID().String()), nil
}
