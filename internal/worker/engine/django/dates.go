package django

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const day = 24 * time.Hour

var errNoClock = errors.New("a date has no time of day")

// withMoment reads a date from args, which may go on with the zone that is wanted and the one in which it is stored.
func withMoment(args []value, use func(moment) (value, error)) (value, error) {
	m, err := readMoment(args[0])
	switch {
	case isNull(args[0]), errors.Is(err, errUnreadable), errors.Is(err, errEmpty) && !slices.ContainsFunc(args[1:], isGiven):
		return value{}, nil
	case err == nil && len(args) > 1:
		m, err = m.inZone(args[1], args[2])
	}
	if err != nil {
		return value{}, err
	}
	return use(m)
}

func isGiven(zone value) bool { return !isNull(zone) }

func withTime(v value, use func(moment) (value, error)) (value, error) {
	m, err := readTime(v)
	switch {
	case err == nil:
		return use(m)
	case isNull(v), errors.Is(err, errUnreadable):
		return value{}, nil
	}
	return value{}, err
}

func errUnit(unit value) error {
	return fmt.Errorf("this value has no part %.20q", unit.Bytes)
}

// daysSinceMonday counts from 0.
func (m moment) daysSinceMonday() int { return (int(m.Weekday()) + 6) % 7 }

func (m moment) partOfClock(unit value) (value, error) {
	switch name := nameOf(unit); {
	case !m.hasClock:
	case name == "hour":
		return integer(m.Hour()), nil
	case name == "minute":
		return integer(m.Minute()), nil
	case name == "second":
		return integer(m.Second()), nil
	case name == "microsecond":
		return integer(m.Nanosecond() / 1000), nil
	}
	return value{}, errUnit(unit)
}

func extractFromTime(_ Sandbox, args []value) (value, error) {
	return withTime(args[1], func(m moment) (value, error) { return m.partOfClock(args[0]) })
}

func extractFromMoment(_ Sandbox, args []value) (value, error) {
	return withMoment(args[1:], func(m moment) (value, error) {
		switch isoYear, week := m.ISOWeek(); nameOf(args[0]) {
		case "year":
			return integer(m.Year()), nil
		case "iso_year":
			return integer(isoYear), nil
		case "quarter":
			return integer((int(m.Month()) + 2) / 3), nil
		case "month":
			return integer(int(m.Month())), nil
		case "week":
			return integer(week), nil
		case "day":
			return integer(m.Day()), nil
		case "week_day":
			return integer(int(m.Weekday()) + 1), nil
		case "iso_week_day":
			return integer(m.daysSinceMonday() + 1), nil
		}
		return m.partOfClock(args[0])
	})
}

// firstDay returns that of m's year, quarter, month, week or day.
func (m moment) firstDay(unit value) (_ string, ok bool) {
	year, month, date := m.Date()
	switch nameOf(unit) {
	case "year":
		month, date = 1, 1
	case "quarter":
		month, date = month-(month-1)%3, 1
	case "month":
		date = 1
	case "week":
		date -= m.daysSinceMonday()
	case "day":
	default:
		return "", false
	}
	return time.Date(year, month, date, 0, 0, 0, 0, time.UTC).Format(dayLayout), true
}

var truncatedClocks = map[string]string{"hour": "15:00:00", "minute": "15:04:00", "second": clockLayout}

// truncatedClock returns m's time of day, down to its hour, minute or second, after a prefix.
func (m moment) truncatedClock(prefix string, unit value) (value, error) {
	if layout := truncatedClocks[nameOf(unit)]; layout != "" && m.hasClock {
		return text(prefix + m.Format(layout)), nil
	}
	return value{}, errUnit(unit)
}

func truncateDate(_ Sandbox, args []value) (value, error) {
	return withMoment(args[1:], func(m moment) (value, error) {
		if date, ok := m.firstDay(args[0]); ok {
			return text(date), nil
		}
		return value{}, errUnit(args[0])
	})
}

func truncateDatetime(_ Sandbox, args []value) (value, error) {
	return withMoment(args[1:], func(m moment) (value, error) {
		if date, ok := m.firstDay(args[0]); ok {
			return text(date + " 00:00:00"), nil
		}
		return m.truncatedClock(m.Format(dayLayout)+" ", args[0])
	})
}

func truncateTime(_ Sandbox, args []value) (value, error) {
	truncate := func(m moment) (value, error) { return m.truncatedClock("", args[0]) }
	if result, err := withMoment(args[1:], truncate); err != nil || !isNull(result) {
		return result, err
	}
	return withTime(args[1], truncate)
}

func castToDate(_ Sandbox, args []value) (value, error) {
	return withMoment(args, func(m moment) (value, error) { return m.ifClocked(m.Format(dayLayout)) })
}

func castToTime(_ Sandbox, args []value) (value, error) {
	return withMoment(args, func(m moment) (value, error) { return m.ifClocked(m.clock()) })
}

func (m moment) ifClocked(result string) (value, error) {
	if !m.hasClock {
		return value{}, errNoClock
	}
	return text(result), nil
}
