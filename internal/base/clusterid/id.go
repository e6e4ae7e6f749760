// Package clusterid is what tells one cluster from every other, even one with the same secret.
package clusterid

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// An ID is a cluster's for life. Its storage, its nodes' directories and their connections all carry the Number.
type ID struct {
	Number uint64
	// Adopted is set for a cluster from before `paddock init`, whose keys come from its secret alone.
	Adopted bool
}

// The text of an id that isn't adopted starts with prefix. Backups of 0.3.0 name their clusters with no prefix.
const prefix = "pdk-"

// Draw returns a new cluster's id.
func Draw() ID { return ID{Number: 1 + rand.Uint64N(math.MaxUint64)} }

// OfFirstRelease returns the id of a cluster that has only ever run release 0.1, which stored none.
// It comes from the secret, so that all hosts arrive at the same one.
func OfFirstRelease(secret []byte) ID {
	return ID{Number: max(binary.BigEndian.Uint64(derive(secret, "cluster id")), 1), Adopted: true}
}

// Parse reads what [ID.String] gives.
func Parse(text string) (ID, error) {
	digits, founded := strings.CutPrefix(text, prefix)
	number, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || len(digits) != 16 || number == 0 {
		return ID{}, fmt.Errorf("%.40q is no cluster's id, which is 16 hexadecimal digits after %q, or alone for a cluster from before `paddock init`", text, prefix)
	}
	return ID{number, !founded}, nil
}

// Hash tells clusters apart for anyone who isn't to know their ids.
func (id ID) Hash() string { return fmt.Sprintf("%.6x", sha256.Sum256([]byte(id.String()))) }

func (id ID) String() string {
	if id.Adopted {
		return fmt.Sprintf("%016x", id.Number)
	}
	return fmt.Sprintf("%s%016x", prefix, id.Number)
}

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = Parse(string(text))
	return err
}

// Key returns what the cluster's certificates and tokens are derived from.
func (id ID) Key(secret []byte) []byte {
	if id.Adopted {
		return secret
	}
	return derive(secret, "cluster "+id.String())
}

func derive(secret []byte, purpose string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("paddock " + purpose))
	return mac.Sum(nil)
}
