# After a writer's short pause, a SELECT that is reading pages gets 504

Status: open

**Found** by an independent tester (a model), who tried [what another fix left](lag-cuts-off-page-reads.md). It is a regression: 0.2.0 answers this request.

**How it shows** The stores are 100 ms away each way. The writer is paused for 0.8 s as another worker forwards a SELECT of 30 rows that aren't cached. It got 504 at 9.6 s in 4 runs of 4. With no pause it got 200 after 18 s, and with the pause on 0.2.0 after 19 s. Nothing is lost. Batches of UPDATEs were answered, and nobody traced why.

**The promise** Page reads count as the SQL's own time. Only a delayed request that still waits may get 504 at 9.5 s.

**Cause**, by reading. `Watch.Look` gives up a small request that [arrived late](edges-of-the-time-bound.md) and has no report. One step with fewer than 64 page reads never reports.

**Not fixed** It was found too late to try a fix. It needs the same reports as [late refusals on full links](full-links-delay-refusals.md) do. Undoing the rule would let delayed requests pass 10 s again.

**Case** `openbugs/cases/pause_cuts_off_page_reads.py`.
