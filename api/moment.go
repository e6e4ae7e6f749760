package api

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// MomentSeparator joins a tenant's name and a moment of its past into a read-only name: acme@2026-12 has a tag,
	// acme@txid-1041 a txid, and acme@2026-12-31T23:59:59Z a time. Digits alone are no moment: see [LeaseName].
	MomentSeparator = "@"
	// TXIDPrefix comes before the txid in such a name.
	TXIDPrefix = "txid-"
)

var (
	tagName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)
	// uniqueTag matches what [UniqueTagName] returns.
	uniqueTag = regexp.MustCompile(`^(.*)\.[0-9a-f]{8}$`)
	// otherMoment matches what the commands read as a txid, or as how long ago something was.
	otherMoment = regexp.MustCompile(`^(\d+|` + TXIDPrefix + `.*|(\d+(ns|us|ms|[smhdwy]))+)$`)
)

// CheckTagName refuses a name that no tag can have.
func CheckTagName(name string) error {
	switch {
	case !tagName.MatchString(name):
		return Errorf(BadRequest, "%.80q can't be a tag's name: use 1 to 64 of a-z, 0-9, '-' and '_', starting with a letter or a digit", name)
	case otherMoment.MatchString(name):
		return Errorf(BadRequest, "%q can't be a tag's name, since it reads as a txid or a time: put a word before it, as in year-2026", name)
	}
	return nil
}

// UniqueTagName returns a name like 2026-12.5f0c19ab, which tells a tag from others of its plain name.
func UniqueTagName(plain string, mark uint32) string { return fmt.Sprintf("%s.%08x", plain, mark) }

// PlainTagName returns the name with which a tag was made, given either that or its [Tag.UniqueName].
func PlainTagName(name string) string {
	if match := uniqueTag.FindStringSubmatch(name); match != nil {
		return match[1]
	}
	return name
}

// ParseMoment reads what follows the separator in a read-only name.
func ParseMoment(text string) (Point, error) {
	if digits, ok := strings.CutPrefix(text, TXIDPrefix); ok {
		if txid, err := strconv.ParseUint(digits, 10, 64); err == nil {
			return Point{AtTXID: &txid}, nil
		}
	} else if at, err := time.Parse(time.RFC3339, text); err == nil {
		if at = at.UTC(); at.Year() >= 0 && at.Year() <= 9999 { // or it couldn't be written again
			return Point{AtTime: &at}, nil
		}
	} else if CheckTagName(PlainTagName(text)) == nil {
		return Point{AtTag: text}, nil
	}
	return Point{}, Errorf(BadRequest, "%.80q is no moment: after the %s, write a tag's name, a txid like %s1041, or a time with its zone like 2026-12-31T23:59:59Z",
		text, MomentSeparator, TXIDPrefix)
}

// Name returns the read-only name of a tenant at the point, or for an empty point the tenant's own.
func (p Point) Name(tenant string) string {
	switch {
	case p.AtTXID != nil:
		return tenant + MomentSeparator + TXIDPrefix + strconv.FormatUint(*p.AtTXID, 10)
	case p.AtTime != nil:
		return tenant + MomentSeparator + p.AtTime.UTC().Format(time.RFC3339Nano)
	case p.AtTag != "":
		return tenant + MomentSeparator + p.AtTag
	}
	return tenant
}

// ParseName reads what [Point.Name] wrote. It doesn't check the tenant's name.
func ParseName(name string) (tenant string, at Point, err error) {
	tenant, moment, past := strings.Cut(name, MomentSeparator)
	if past {
		at, err = ParseMoment(moment)
	}
	return tenant, at, err
}

// IsPast says whether a name that has no lease is a read-only one.
func IsPast(name string) bool { return strings.Contains(name, MomentSeparator) }
