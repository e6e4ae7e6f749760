# The manual

## The problem

An independent tester (a model) tried release 0.3.0 as a new user. The README showed eight ways to lose data before any feature. The manual had 54,000 words on 25 flat pages, and no tutorial.
Some sentences couldn't be understood without the code, such as "It holds storage to its own mark and other workers' at its start".

The cause was a budget on length together with a rule to lose no fact. Each fix added a clause to a page, and each page then got shorter by dropping subjects and connectives. By the time of this change it had 59,000 words, and the changelog 11,500.

## Where a fact goes

| Option | |
|---|---|
| Delete the rare cases | It is the shortest, but testers check the program against these rules, and they are written nowhere else |
| Keep them at the end of each page | The page still looks as hard as its hardest rule, and the next fix adds to it |
| **Sort by reader** | Chosen. A task's page has what a user does and sees. `reference/` has what a user looks up after an error. `internals/` has what a user can neither see nor act on, and the fine rules have a section for each page's leftovers |

Plain sentences are longer. So the hand-written part of `docs/` is as long as it was, and the gain is in what a newcomer must read. These are words, by `wc -w`:

| Page | Before | After |
|---|---|---|
| README | 840 | 630 |
| Changelog | 11,500 | 2,600 |
| SQL | 3,900 | 2,200, and 1,400 in the reference |
| Migrations | 3,200 | 2,000, and 1,500 in the reference |
| A tenant's data | 2,200 | 1,500, and 600 in the reference |
| Operating | 3,200 | 1,300, and 1,200 on recovering |
| Storage | 2,900 | 1,000 |
| Performance | 7,200 | 1,500 |

That left about 40,000 hand-written words outside the internals, against a goal of 20,000.

## After twenty more features

Each feature then came with a page, written by its author, and each tester's fix added a sentence to that page. The guides, without the reference, grew to 46,000 words. The sorting above hadn't held, since nothing told an author where a rare case belongs. `CONTRIBUTING.md` now does.

We sorted again, by one question: would a reader who does this job for the first time do it wrong without this sentence? If not, it went to the fine rules, which now have a page for each part of the manual.
The guarantees became two pages, since a table of test names can't tell a newcomer whether to trust the system.

| Words | Before | After |
|---|---|---|
| The guides | 46,000 | 26,000 |
| Of which the guarantees | 5,200 | 900 |
| The hand-written reference | 8,800 | 10,700 |
| The changelog | 4,000 | 2,900 |

**The goal is still missed.** The guides cover about thirty jobs, at some 800 words each. What could still go is their examples and warnings.

Reading the pages in order found contradictions that no test could. One page said that backups lack the audit log, and another that a continuous one copies it. The limit of 1 MiB on migrations was the cluster's on one page, and a group's on another.
Two neighbouring sentences gave different fates to a tenant whose group is deleted. In each case a later change had added its sentence, and left the earlier one.

## A last reading

Before release 0.4.0 we read every page once more, in order. Most of what could still go was said twice. Four pages each had a table of what an application sees when a worker fails, or of what stops when a role is down.
Two tables listed the same limits. Tables that a reader only looks things up in, such as the scopes and the ports, went to the reference. The guides fell from 26,400 words to 24,300, of which 3,600 are the pages of figures.

We kept the rest, and so **the goal of 20,000 is missed.** We considered moving the rare disasters and Kubernetes to the reference. That would have lowered the count, but it takes nothing from anyone's reading, and an operator in trouble would have had one more link to follow.

The least readable sentences were in the reference's tables, where one cell had grown to hold a whole procedure. Those are now sections. A script also compared all 351 `paddock` commands in the pages with the program's help, and found none that was wrong.

## A last trial, at 04b5277f

An independent tester (a model) that had read no code ran the README's session and five jobs from the manual, once each, on a few small tenants with no load. Nothing stopped it.

- The quick start's Drizzle program ran, and a second group's tenant got only its own migration.
- An SQLite file was imported, and a bad `DELETE` was undone by time.
- Three hosts that e346665 had planned and run were upgraded by the changelog's steps. Three tenants of 5,000 rows kept their checksums, and an old token worked.
- One of those hosts was killed, and replaced at a new address.
- The cluster and its continuous backup were killed, and restored into a new plan with the same checksums and that token.

One message was untrue. Until the replaced host's worker was removed, `paddock status` said "No --domain names a zone", though before and afterwards it listed the three hosts as zones. That is not mended.
The trial left out the README's test command, systemd, proxies, and a comparison of the manual before and after its last cut.

## One way in, for 0.6.0

A newcomer who wanted three zones and an application needed four pages. The page on deploying listed hosts with no zones, and ended with "run the proxy", whose token it took from a JSON file.
It is now one walk, from empty machines to an invoice that outlives a zone. A test takes its steps on three loopback addresses. The test leaves out the package and systemd, and stops the zone cleanly.

Notes on upgrading from 0.5.0 stood on nine pages of the guides, though a new cluster needs none. They are now one page of the reference, with the rarer of the release's changes.
Tables that a reader consults only after an error went to the reference too: the reasons for a hold, the rights that a statement needs, and the library's refused calls.

| Words, by `wc -w` | Before | After | The aim |
|---|---|---|---|
| README | 897 | 739 | 700 |
| The release's changelog | 1,900 | 970 | 1,000 |
| All pages outside the reference and the internals | 43,600 | 39,800 | 24,000 |
| The internals | 40,000 | 41,000 | 30,000 |

**The last two aims are missed by far.** Nearly all that left the guides moved, so the manual as a whole is no shorter. The guides' count includes 5,900 words of figures and generated issues, and the rest is some forty pages with one job each.
To reach the aim we would have had to call whole pages reference, which spares nobody any reading, or to drop limits that still hold. What a newcomer must read is the first four pages of the contents, which have 4,700 words.

## The end of the fine rules

The fine rules were a quarter of the internals, yet nearly all were cases that a user can meet, and the guides sent users there some thirty times. Only the standbys' copies and the rehearsals of large tenants were internal.
We had considered moving them into comments, but nobody who meets an error reads those. So they went to the reference, beside the rules that they complete where a page had those, and otherwise to six new pages.
The layouts of a store's directory, a bucket and a backup's place joined the other formats. Comparing that page with the code showed that it lacked the bytes of the lists of leases, a backup's cursors, and several fields.

| Words, by `wc -w` | Before | After |
|---|---|---|
| The internals | 41,200 | 31,300 |
| The reference | 36,500 | 45,600 |
| All of `docs/` | 117,800 | 117,000 |

**The aim of 30,000 is missed, and little was deleted.** About 9,000 words moved within the manual, 430 went to the comment of package `backup`, 900 were deleted as repeats, and 400 are new.
We had guessed that far more was said twice, but the earlier readings had taken most of that. The protocol and the formats are now over half of the internals, and must stay whole.
Calling the page on benchmarks reference would have met the figure, and spared nobody any reading.

## Plots

Figures had been copied between the README and the page on performance, and both had gone stale. One script now writes the plots and their tables from one file.
It needs only Python's own library, since a bar with a range is two lines of SVG. At first each number stood beyond its range's line, where it read as the highest run, so it now stands before its bar.

## Keeping it true

**Commands and flags.** Cobra's own generator writes a file for each command, and repeats the connection flags in each. Pasting `--help` would repeat them too. So a test walks the command tree, and writes one page with those flags given once.

**Metrics.** Reading the source fails, because names and help texts go through helper functions, and some names are put together. Scraping a cluster fails differently: a metric with labels appears only once it has counted something.
So the test scrapes, after some work, and also checks that every `"paddock_…"` literal in the source is on the page. That check found `paddock_move_seconds` missing at once.
Sorting the list also exposed a help text, "Bytes of those records", that made sense only beside its neighbour in the source.

**The quick start.** A script beside the page would drift from it. So the test reads the page itself, saves its files, runs its commands in one shell and compares their output. It changes only the port, and links the installed packages in place of `npm install`.
The page writes its migration by hand, since `drizzle-kit` isn't among those packages, and another test covers that tool's folders.

**Links.** The move changed about 300 lines of links. The test parses Markdown with goldmark, since a regular expression would also match code. Its first run found old paths that merges had brought back into the changelog.
