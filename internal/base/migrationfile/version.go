package migrationfile

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// leading matches numbers with dots, or a date with dashes as diesel writes it.
const leading = `^[Vv]?(\d{4}-\d\d-\d\d(?:-\d+)*|\d+(?:\.\d+)*)`

var (
	flywayName   = regexp.MustCompile(`^V(\d[\d._]*?)(?:__|$)`)
	numberedName = regexp.MustCompile(leading + `(?:[-_.]|$)`)
	loneDigit    = regexp.MustCompile(`-(\d)\b`)
	allNumbers   = regexp.MustCompile(`\d+(?:[._]\d+)*`)
	versionName  = regexp.MustCompile(leading)
)

// version returns the one that a name starts with, or "".
func version(name string) string {
	for _, form := range []*regexp.Regexp{flywayName, versionName} {
		if match := form.FindStringSubmatch(name); match != nil {
			return loneDigit.ReplaceAllString(match[1], "-0$1")
		}
	}
	return ""
}

// Precedes says whether a migration's name has a number, and that is below another's.
func Precedes(a, b string) bool { return version(a) != "" && compareVersions(a, b, false) < 0 }

// byVersion compares dates as text where Prisma, diesel, dbmate and Atlas do.
func byVersion(a, b File) int {
	return compareVersions(a.Name, b.Name, a.datedAsText && b.datedAsText)
}

// inShellOrder says whether a comes first as text, but not by the further numbers that follow its own, as 1_10 before 1_2.
func inShellOrder(a, b string) bool {
	x, y := numbers(allNumbers.FindString(a)), numbers(allNumbers.FindString(b))
	return a < b && len(x) == len(y) && compareNumbers(x, y) > 0
}

func compareVersions(a, b string, datesAsText bool) int {
	a, b = version(a), version(b)
	// A date comes first however many digits follow it, and diesel's table has it without its dashes.
	x, y := strings.ReplaceAll(a, "-", ""), strings.ReplaceAll(b, "-", "")
	shorter := min(len(x), len(y))
	datesAsText = datesAsText && !strings.ContainsAny(a+b, "._") || (x != a) != (y != b)
	if datesAsText && shorter >= len("20060102") || x != a && shorter >= len("200601021504") { // with a time, and not a day's counter
		return cmp.Compare(x, y)
	}
	return compareNumbers(numbers(a), numbers(b))
}

func compareNumbers(a, b []string) int {
	return slices.CompareFunc(a, b, func(x, y string) int {
		return cmp.Or(cmp.Compare(len(x), len(y)), cmp.Compare(x, y))
	})
}

// numbers returns a version's parts, without their leading zeros.
func numbers(version string) (parts []string) {
	dated := strings.Contains(version, "-")
	for part := range strings.FieldsFuncSeq(strings.Replace(version, "-", "", 2), func(r rune) bool { return strings.ContainsRune("-._", r) }) {
		parts = append(parts, strings.TrimLeft(part, "0"))
	}
	for !dated && len(parts) > 1 && parts[len(parts)-1] == "" { // 1.0 is 1
		parts = parts[:len(parts)-1]
	}
	return parts
}
