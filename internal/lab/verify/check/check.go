// Package check judges a history against each of Paddock's promises.
//
// It needs no search. A tenant's final book gives the one order in which its writes can have
// happened, and every answer names a place in that order. The history is linearizable exactly if
// those places exist and agree with real time, which a sort decides.
package check

import (
	"cmp"
	"maps"
	"slices"

	"paddock/internal/lab/verify/history"
)

// A Promise is one property of a history.
type Promise string

// The promises of safety, which hold under any covered faults.
const (
	Durable      Promise = "no acknowledged write is lost"
	Once         Promise = "no write is applied twice"
	NotApplied   Promise = "a refused, failed or rolled-back write never applies"
	Atomic       Promise = "half a transaction never commits"
	Stable       Promise = "no answer shows a commit that later disappears"
	Linearizable Promise = "each tenant's history agrees with real time"
	Isolated     Promise = "a transaction sees no other's writes"
	Serializable Promise = "a concurrent transaction commits only with what it saw"
	SameAnswer   Promise = "a repeated key gets the first answer, or 422 with another body"
	TXIDRises    Promise = "Paddock-Txid never goes down"
	TXIDExact    Promise = "Paddock-Txid names what the answer shows"
	OneWriter    Promise = "a lease number has one writer"
	Fenced       Promise = "a superseded lease answers no later request"
	OwnData      Promise = "a request touches only its own tenant's data"
	StaysDeleted Promise = "a deleted tenant stays deleted, and a refused one never appears"
	Whole        Promise = "every database is whole"
	Documented   Promise = "every answer has a documented status and form"
	Restores     Promise = "a restore is one commit, which brings back that content and no key"
	Reborn       Promise = "a name has one tenant at a time, which gets nothing meant for another"
	Revives      Promise = "an undeleted tenant has every acknowledged commit, and no old token or request"
	BackedUp     Promise = "a backup that succeeded gives every tenant whole"
	Revokes      Promise = "a token allows what it says until it is revoked, and nothing after"
	Limited      Promise = "a tenant's limit holds from when it is set"
	Migrates     Promise = "every tenant takes each migration once, whole, in order and on time"
	Listed       Promise = "a listing has every lasting tenant, once and in order"
	Reaches      Promise = "a query or a fix across tenants has each lasting one, once and in order"
	Fed          Promise = "a tenant's feed has each commit once, whole and in order"
	Noticed      Promise = "the feed of all tenants tells of each one's last change"
	OnTime       Promise = "a time names the last commit at or before it"
	Scoped       Promise = "a named token allows only its scopes, until it is revoked"
	Audited      Promise = "the audit log has each refusal once"
	UsageRises   Promise = "a listing's usage never goes down"
	Cancels      Promise = "a cancelled transaction never commits"
	NoPanic      Promise = "no node panics or reports a data race"
)

// The promises of time, which hold under any one fault.
const (
	Answers   Promise = "every request is answered within 10 s"
	Served    Promise = "every tenant is served again within 10 s"
	NoError   Promise = "a single request fails only if its own worker did"
	Recovered Promise = "nodes return and the cluster is redundant with no operator"
)

// Safety and Timing list the promises in the order of a report.
var (
	Safety = []Promise{
		Durable, Once, NotApplied, Atomic, Stable, Linearizable, Isolated, Serializable, SameAnswer, TXIDRises, TXIDExact, OneWriter, Fenced, OwnData, StaysDeleted, Whole,
		Documented, Restores, Reborn, Revives, BackedUp, Revokes, Limited, Migrates, Listed, Reaches, Fed, Noticed, OnTime, Scoped, Audited, UsageRises, Cancels, NoPanic,
	}
	Timing = []Promise{Answers, Served, NoError, Recovered}
)

// History checks every promise.
func History(h *history.History) *Report {
	r := newReport(h)
	faults := slices.Clone(h.Faults)
	slices.SortFunc(faults, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	clock, frozen := newTiming(r, faults), freezesOf(faults)

	byTenant, episodes := map[string][]*history.Op{}, map[string][]*history.Op{}
	for i := range h.Ops {
		op := &h.Ops[i]
		switch {
		case op.Theme != "":
			episodes[op.Tenant] = append(episodes[op.Tenant], op)
		case op.Migration == 0:
			byTenant[op.Tenant] = append(byTenant[op.Tenant], op)
		}
		checkAnswers(r, op, faults)
		checkListing(r, op, h.Books)
		checkRevoked(r, op, frozen)
	}
	for i := range h.Ops {
		clock.checkSends(&h.Ops[i], episodes[h.Ops[i].Tenant])
		clock.checkOversight(&h.Ops[i])
	}
	for _, name := range slices.Sorted(maps.Keys(episodes)) {
		checkEpisode(r, episodes[name])
	}
	checkMigrations(r, h.Ops)
	checkUsage(r, h.Ops, h.Books)
	if h.Notices != nil {
		checkNotices(r, h.Notices)
	}
	for _, book := range h.Books {
		ops := byTenant[book.Tenant]
		delete(byTenant, book.Tenant)
		checkHeaders(r, ops, frozen)
		checkTXIDs(r, ops)
		clock.checkServed(ops)
		if book.Error != "" {
			r.failf(Durable, "the book of %s can't be read: %s", book.Tenant, book.Error)
			continue
		}
		checkBook(r, book, ops)
		checkTimes(r, book, ops, faults)
		for _, feed := range h.Feeds {
			if feed.Tenant == book.Tenant {
				checkFeed(r, feed, book, ops)
			}
		}
	}
	for tenant := range byTenant {
		r.failf(Durable, "the run ended before the book of %s was read", tenant)
	}
	for _, log := range h.Logs {
		for _, line := range log.Panics {
			r.failf(NoPanic, "the log of %s, %s", log.Node, line)
		}
	}
	return r
}
