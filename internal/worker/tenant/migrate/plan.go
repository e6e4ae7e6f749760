// Package migrate changes the schema of every tenant. The fleet's Plan lives in the cluster record.
// Each tenant's writer applies what is missing, and notes it in a table of the same database in the
// same log record, so a migration is taken whole and once wherever the database goes.
package migrate

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"paddock/api"
	"paddock/internal/base/wire"
)

// MaxSQL bounds the SQL of all migrations together, since every worker keeps a copy.
const MaxSQL = 1 << 20

const format = 1

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`)

// A Plan is what the operator wants of every tenant. Nobody changes one after sharing it.
type Plan struct {
	Revision  uint64  `json:"revision"` // rises with every change
	Steps     []Step  `json:"steps"`
	SweepPerS float64 `json:"sweep_per_s"`
}

// A Step is one migration of a plan.
type Step struct {
	api.Migration
	// Attempt rises when the operator wants the tenants on which it failed to try again.
	Attempt uint64 `json:"attempt"`
}

// ReadPlan decodes the cluster record's field. No bytes are a plan with no steps.
func ReadPlan(b []byte) (*Plan, error) {
	p := new(Plan)
	if len(b) == 0 {
		return p, nil
	}
	return p, decode(b, "the plan of migrations", p)
}

// Released returns the steps that tenants may take: those before the first paused one.
func (p *Plan) Released() []Step {
	if i := slices.IndexFunc(p.Steps, func(s Step) bool { return s.Paused }); i >= 0 {
		return p.Steps[:i]
	}
	return p.Steps
}

// holder returns the name of the paused step that keeps the named one from the tenants, or "".
func (p *Plan) holder(name string) string {
	held := p.Steps[len(p.Released()):]
	if slices.ContainsFunc(held, func(s Step) bool { return s.Name == name }) {
		return held[0].Name
	}
	return ""
}

// Failed says whether a tenant is stuck: its next step failed, and nobody has asked for a retry.
func (p *Plan) Failed(at Progress) bool {
	return at.Failure != "" && at.Level < len(p.Steps) && at.Attempt >= p.Steps[at.Level].Attempt
}

// Result says where a tenant is stuck, if it is.
func (p *Plan) Result(tenant string, at Progress) api.MigrationResult {
	if !p.Failed(at) {
		return api.MigrationResult{Tenant: tenant}
	}
	return api.MigrationResult{Tenant: tenant, Migration: p.Steps[at.Level].Name, Error: at.Failure}
}

// Next returns the step that a tenant should take now, if there is one.
func (p *Plan) Next(at Progress) (Step, bool) {
	if released := p.Released(); at.Level < len(released) && !p.Failed(at) {
		return released[at.Level], true
	}
	return Step{}, false
}

func (p *Plan) step(name string) (*Step, error) {
	if i := slices.IndexFunc(p.Steps, func(s Step) bool { return s.Name == name }); i >= 0 {
		return &p.Steps[i], nil
	}
	return nil, api.Errorf(api.NotFound, "no migration is named %q; `paddock migrate status` lists them", name)
}

// add appends a migration. Adding the same one again changes nothing, so a deploy script may.
func (p *Plan) add(m api.Migration) error {
	m.SQL = cleanSQL(m.SQL)
	if old, err := p.step(m.Name); err == nil {
		if lf(old.SQL) == lf(m.SQL) {
			return nil
		}
		return api.Errorf(api.AlreadyExists, "migration %s exists with other SQL; add the change under a new name, "+
			"or use `paddock migrate amend` to replace it for the tenants that haven't taken it", m.Name)
	}
	switch {
	case !validName.MatchString(m.Name):
		return api.Errorf(api.BadRequest, "a migration's name is 1 to 128 letters, digits, '_', '.' and '-', and starts with a letter or a digit")
	case strings.TrimSpace(m.SQL) == "":
		return api.Errorf(api.BadRequest, "migration %s has no SQL", m.Name)
	}
	p.Steps = append(p.Steps, Step{Migration: m})
	return nil
}

func (p *Plan) check() error {
	size := 0
	for _, s := range p.Steps {
		if size += len(s.SQL); strings.ContainsRune(s.SQL, 0) {
			return api.Errorf(api.BadRequest, "the SQL of migration %s has a NUL byte; save the file as UTF-8, not UTF-16", s.Name)
		}
	}
	if size > MaxSQL {
		return api.Errorf(api.TooLarge, "all migrations together would have %d bytes of SQL, and the limit is %d", size, MaxSQL)
	}
	return nil
}

func cleanSQL(sql string) string { return strings.TrimPrefix(sql, "\uFEFF") }
func lf(sql string) string       { return strings.ReplaceAll(sql, "\r\n", "\n") }

// encode and decode are the form of the plan and of this package's messages: a version, then JSON.
func encode(v any) []byte {
	b, _ := json.Marshal(v) // of plain structs
	return append([]byte{format}, b...)
}

func decode(b []byte, what string, v any) error {
	r := wire.NewReader(b)
	if r.Version(what, format); r.Err() != nil {
		return r.Err()
	}
	if err := json.Unmarshal(r.Rest(), v); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
