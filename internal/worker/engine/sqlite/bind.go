package sqlite

import (
	"fmt"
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
	if i := slices.Index(bound, false); i >= 0 && s.kind != sqltext.Explain {
		return argsError("parameter %d %.100s has no argument", i+1, s.params[i])
	}
	return nil
}

// bindNamed binds each argument to the parameter of exactly its name, or else to all those of that
// name with a prefix.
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
	for _, arg := range args {
		params := s.byName[string(arg.Name)]
		if params == nil {
			return argsError("the statement has no parameter named %.100q", arg.Name)
		}
		for _, i := range params {
			if err := s.Bind(i, &arg.Value); err != nil {
				return err
			}
			bound[i] = true
		}
	}
	return nil
}
