package kms

import (
	"cmp"
	"strconv"
	"strings"
)

// A Version says what really wrapped a key, whichever URL led there: one key of AWS KMS, one version of a key in Vault,
// or one content of a file. It is "" if that isn't known.
type Version string

const versionMark = " version "

// Alias says whether the URL may lead to another key at any time, and to both for a while.
func (u URL) Alias() bool {
	return u.Scheme == "awskms" && (strings.HasPrefix(u.key, "alias/") || strings.Contains(u.key, ":alias/"))
}

// VersionOf returns that which wrapped a key, if that can be told without a call.
func (u URL) VersionOf(wrapped []byte) Version {
	switch {
	case u.Scheme == "hashivault":
		return vaultVersion(cmp.Or(u.options.Get("engine"), defaultEngine), u.key, wrapped)
	case u.Scheme == "awskms" && !u.Alias():
		return awsVersion(u.key)
	}
	return ""
}

// Key returns the part that all versions of a key in Vault share. Any other Version is a key by itself.
func (v Version) Key() Version {
	key, _, _ := strings.Cut(string(v), versionMark)
	return Version(key)
}

// Reusable says whether the service may give v to other contents too, as Vault does to a key that is made again or restored.
func (v Version) Reusable() bool { return v != v.Key() }

// Covers says whether giving up v gives up another too. Vault can retire a version only with all before it.
func (v Version) Covers(other Version) bool {
	return v != "" && v.Key() == other.Key() && other.number() <= v.number()
}

func (v Version) number() int {
	_, digits, _ := strings.Cut(string(v), versionMark)
	n, _ := strconv.Atoi(digits) // 0 if it has none
	return n
}
