package django

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"paddock/internal/base/sqlcall"
)

// Django stores a duration as an integer, in microseconds.
const dayMicros = int64(day / time.Microsecond)

var errOperands = errors.New("these values can't be combined")

func subtractTimes(_ Sandbox, args []value) (value, error) { return difference(readTime, args) }

func subtractMoments(_ Sandbox, args []value) (value, error) { return difference(readMoment, args) }

func difference(read func(value) (moment, error), args []value) (value, error) {
	left, leftErr := read(args[0])
	right, rightErr := read(args[1])
	if err := cmp.Or(leftErr, rightErr); err != nil || left.hasClock != right.hasClock {
		return value{}, cmp.Or(err, errOperands)
	}
	return integer(left.UnixMicro() - right.UnixMicro()), nil
}

// combine takes an operator and two operands.
func combine(_ Sandbox, args []value) (value, error) {
	switch left, right := args[1], args[2]; strings.TrimSpace(nameOf(args[0])) {
	case "+":
		return add(left, 1, right)
	case "-":
		return add(left, -1, right)
	case "*":
		return multiply(left, right)
	case "/":
		return divide(left, right)
	}
	return value{}, errOperands
}

// add takes dates and durations.
func add(left value, sign int64, right value) (value, error) {
	var moments [2]moment
	var empty error
	for i, v := range []value{left, right} {
		var err error
		if v.Type != sqlcall.Integer {
			moments[i], err = readMoment(v)
		}
		switch {
		case errors.Is(err, errUnreadable):
			return value{}, nil
		case errors.Is(err, errEmpty):
			empty = err
		case err != nil:
			return value{}, err
		}
	}
	switch leftSpan, rightSpan := left.Type == sqlcall.Integer, right.Type == sqlcall.Integer; {
	case empty != nil:
		return value{}, empty
	case leftSpan && rightSpan:
		leftDays, leftRest := daysOf(left.Int)
		rightDays, rightRest := daysOf(right.Int)
		return spellDuration(leftDays+sign*rightDays, leftRest+sign*rightRest), nil
	case rightSpan:
		return moments[0].shifted(sign, right.Int)
	case leftSpan && sign > 0:
		return moments[1].shifted(sign, left.Int)
	case !leftSpan && sign < 0 && moments[0].hasClock == moments[1].hasClock:
		return spellDuration(0, moments[0].UnixMicro()-moments[1].UnixMicro()), nil
	}
	return value{}, errOperands
}

// daysOf rounds down, so the rest is never negative.
func daysOf(micros int64) (days, rest int64) {
	if days, rest = micros/dayMicros, micros%dayMicros; rest < 0 {
		return days - 1, rest + dayMicros
	}
	return days, rest
}

// shifted moves a date only by a duration's whole days.
func (m moment) shifted(sign, micros int64) (value, error) {
	days, rest := daysOf(micros)
	if m.Time = m.AddDate(0, 0, int(sign*days)); m.hasClock {
		m.Time = m.Add(time.Duration(sign*rest) * time.Microsecond)
	}
	if !inRange(m.Time) {
		return value{}, errRange
	}
	return text(m.String()), nil
}

// spellDuration writes as Python's timedelta does, such as "-1 day, 23:59:59.500000".
func spellDuration(days, micros int64) value {
	more, rest := daysOf(micros)
	clock := strings.TrimPrefix(moment{Time: time.UnixMicro(rest).UTC()}.clock(), "0")
	switch days += more; days {
	case 0:
		return text(clock)
	case 1, -1:
		return text(fmt.Sprint(days, " day, ", clock))
	}
	return text(fmt.Sprint(days, " days, ", clock))
}

func multiply(left, right value) (value, error) {
	x, leftOK := floatOf(left)
	y, rightOK := floatOf(right)
	switch {
	case !leftOK || !rightOK:
		return value{}, errOperands
	case left.Type == sqlcall.Float || right.Type == sqlcall.Float:
		return float(x * y), nil
	}
	return wholeNumber(new(big.Int).Mul(big.NewInt(left.Int), big.NewInt(right.Int)))
}

func wholeNumber(n *big.Int) (value, error) {
	if !n.IsInt64() {
		return value{}, errRange
	}
	return integer(n.Int64()), nil
}

func divide(left, right value) (value, error) {
	x, leftOK := floatOf(left)
	y, rightOK := floatOf(right)
	switch {
	case !leftOK || !rightOK || y == 0:
		return value{}, errOperands
	case left.Type == sqlcall.Float || right.Type == sqlcall.Float || x == 0:
		return float(x / y), nil
	}
	quotient, _ := big.NewRat(left.Int, right.Int).Float64() // rounded only once
	return float(quotient), nil
}
