// Package loan decides how a writer lends a transaction's write turn to the standby in its caller's zone, and how it gets
// that back. docs/internals/protocol.md has the rules, N1 to N4 and H4.
//
//	caller        borrower                    writer
//	BEGIN ──────▶ adds an Offer ────────────▶ runs it, and holds the transaction
//	      ◀────── runs it too ◀────────────── adds a Loan
//	SELECT ◀────▶ answers from its copy
//	INSERT ◀────▶ answers from its copy
//	COMMIT ─────▶ adds a Return ────────────▶ repeats those two, compares the answers, and commits
//
// The transaction is the writer's throughout, and a borrower only says sooner what the writer will find. So a borrower
// may return a loan at any request, and the writer then goes on as if there had been none.
//
// The package does no I/O and reads no clock. [Lender] and [Loans] take one call at a time.
package loan
