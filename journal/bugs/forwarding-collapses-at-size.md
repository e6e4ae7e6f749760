# Forwarding through any worker collapses at 1,000 workers

Status: open

Developers (models) saw it twice on [a real fleet](../fleet.md): at 60,000 commits a second from a cold start, all answers stopped within 20 s. Three suspected causes were fixed,
but it was never run again at that size. 240 workers didn't show it.

No test shows it: it needs about 1,000 workers.
