package sqlite

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqltext"
)

func argsError(format string, args ...any) error {
	return NewError("ARGS_INVALID", fmt.Sprintf(format, args...))
}

// bind gives every parameter a value, so none is left from an earlier use of the statement. EXPLAIN,
// which is never used again, may go without.
func (s *stmt) bind(step *hrana.Step) error {
	if len(step.Args) > len(s.params) {
		return argsError("the statement has %d parameters, but got %d arguments", len(s.params), len(step.Args))
	}
	for i := range step.Args {
		if err := s.Bind(i, &step.Args[i].Value); err != nil {
			return err
		}
	}
	if len(step.Args) == len(s.params) && len(step.NamedArgs) == 0 {
		return nil
	}
	bound := make([]bool, len(s.params))
	for i := range step.Args {
		bound[i] = true
	}
	if err := s.bindNamed(step.NamedArgs, bound); err != nil {
		return err
	}
	for i, name := range s.params {
		if gap := name == "" && !s.anonymous; !bound[i] && !gap && s.kind != sqltext.Explain {
			return argsError("parameter %d %.100s has no argument", i+1, name)
		}
	}
	return nil
}

// bindNamed binds each argument to the parameter of exactly its name, or else to all those of that
// name with a prefix that have no argument of their own. An argument whose value would go unused is refused.
func (s *stmt) bindNamed(args []hrana.Arg, bound []bool) error {
	if s.byName == nil {
		s.byName = map[string][]int{}
		for i, name := range s.params {
			if name != "" {
				s.byName[name] = []int{i}
				s.byName[name[1:]] = append(s.byName[name[1:]], i)
			}
		}
	}
	chosen := make([]*hrana.Value, len(s.params))
	for n := range args {
		for _, i := range s.byName[string(args[n].Name)] {
			if chosen[i] == nil || s.params[i] == string(args[n].Name) {
				chosen[i] = &args[n].Value
			}
		}
	}
	for _, arg := range args {
		params := s.byName[string(arg.Name)]
		if params == nil {
			return argsError("the statement has no parameter named %.100q", arg.Name)
		}
		if !slices.ContainsFunc(params, func(i int) bool { return sameValue(chosen[i], &arg.Value) }) {
			return argsError("the parameter %.100q has two arguments that differ", arg.Name)
		}
	}
	for i, value := range chosen {
		if value == nil {
			continue
		}
		if err := s.Bind(i, value); err != nil {
			return err
		}
		bound[i] = true
	}
	return nil
}

func sameValue(a, b *hrana.Value) bool {
	return a.Type == b.Type && a.Int == b.Int && math.Float64bits(a.Float) == math.Float64bits(b.Float) && bytes.Equal(a.Bytes, b.Bytes)
}
