package django

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"paddock/internal/base/sqlcall"
)

// A moment is Python's date, datetime or time. It has no zone: its clock reading is held as if it were UTC.
type moment struct {
	time.Time
	hasClock bool // it isn't a date
}

// Django takes a date that Python can't read for NULL, or fails, depending on the function and on the kind of exception.
var (
	errUnreadable = errors.New("an argument is not a date or a time") // a ValueError or a TypeError
	errEmpty      = errors.New("a date or a time is empty")           // None
	errMalformed  = errors.New("a date or a time is malformed")       // any other exception
)

const longestMoment = 200 // bytes

// spelling returns the text of a date or a time. other is the error for a number or a blob.
func spelling(v value, other error) (string, error) {
	switch {
	case v.Int == 0 && v.Float == 0 && len(v.Bytes) == 0:
		return "", errEmpty
	case v.Type != sqlcall.Text:
		return "", other
	case len(v.Bytes) > longestMoment || slices.ContainsFunc([]rune(string(v.Bytes)), isExotic):
		return "", errMalformed
	}
	return string(v.Bytes), nil
}

// isExotic says whether Python, unlike Go, may read a character as part of a number.
func isExotic(c rune) bool {
	return c > unicode.MaxASCII && unicode.IsDigit(c) || '\x1c' <= c && c <= '\x1f'
}

// numbers reads each part as Python's int does.
func numbers(parts ...string) ([]int, error) {
	all := make([]int, len(parts))
	for i, part := range parts {
		part = strings.TrimSpace(part)
		if strings.Contains(part, "_") && !slices.Contains(strings.Split(strings.TrimLeft(part, "+-"), "_"), "") {
			part = strings.ReplaceAll(part, "_", "")
		}
		if strings.Trim(strings.TrimLeft(part, "+-"), "0123456789") != "" {
			return nil, errUnreadable
		}
		n, err := strconv.ParseInt(part, 10, 64)
		if errors.Is(err, strconv.ErrSyntax) {
			return nil, errUnreadable
		}
		all[i] = int(n)
	}
	if slices.ContainsFunc(all, func(n int) bool { return n < math.MinInt32 || n > math.MaxInt32 }) {
		return nil, errMalformed
	}
	return all, nil
}

// momentOf takes a year, a month and a day, and then perhaps an hour, a minute and seconds with their fraction.
func momentOf(parts ...string) (moment, error) {
	hasClock := len(parts) > 3
	if !hasClock {
		parts = append(parts, "0", "0", "0")
	}
	seconds, fraction, _ := strings.Cut(parts[5], ".")
	n, err := numbers(append(parts[:5:5], seconds, string([]rune(fraction + "000000")[:6]))...)
	if err != nil {
		return moment{}, err
	}
	t := time.Date(n[0], time.Month(n[1]), n[2], n[3], n[4], n[5], n[6]*1000, time.UTC)
	read := []int{t.Year(), int(t.Month()), t.Day(), t.Hour(), t.Minute(), t.Second(), t.Nanosecond() / 1000}
	if !slices.Equal(n, read) || !inRange(t) || strings.Contains(fraction, ".") {
		return moment{}, errUnreadable
	}
	return moment{t, hasClock}, nil
}

func inRange(t time.Time) bool { return 1 <= t.Year() && t.Year() <= 9999 }

// readMoment reads a date, with or without a time. It drops any offset that follows.
func readMoment(v value) (moment, error) {
	s, err := spelling(v, errUnreadable)
	if err != nil {
		return moment{}, err
	}
	if !strings.Contains(s, " ") {
		if day := strings.Split(s, "-"); len(day) == 3 {
			return momentOf(day...)
		}
		return moment{}, errUnreadable
	}
	halves := strings.Fields(s)
	if len(halves) != 2 {
		return moment{}, errUnreadable
	}
	clock, _, west := strings.Cut(halves[1], "-")
	if !west {
		clock, _, _ = strings.Cut(clock, "+")
	}
	day, times := strings.Split(halves[0], "-"), strings.Split(clock, ":")
	if len(day) < 3 || len(times) < 3 {
		return moment{}, errMalformed
	}
	return momentOf(slices.Concat(day[:3], times[:3])...)
}

func readTime(v value) (moment, error) {
	other := errMalformed
	if v.Type == sqlcall.Blob {
		other = errUnreadable
	}
	s, err := spelling(v, other)
	if err != nil {
		return moment{}, err
	}
	if times := strings.Split(s, ":"); len(times) == 3 {
		return momentOf(append([]string{"1", "1", "1"}, times...)...)
	}
	return moment{}, errUnreadable
}

const dayLayout, clockLayout = "2006-01-02", "15:04:05"

func (m moment) clock() string {
	if m.Nanosecond() != 0 {
		return m.Format(clockLayout + ".000000")
	}
	return m.Format(clockLayout)
}

func (m moment) String() string {
	if m.hasClock {
		return m.Format(dayLayout) + " " + m.clock()
	}
	return m.Format(dayLayout)
}
