# An old copy of storage that is swapped in quickly is served for some seconds

Status: open

The developer (a model) who fixed [the same after a longer outage](old-copy-served-after-outage.md), and [for a later group](old-later-group-is-served.md), noted what was left.
A worker's look at storage waits 5 s, so an outage of under about 7 s may pass unnoticed. An idle worker then serves the copy until it asks one that has a later mark.
In a fleet of over nine, those who are asked are a sample. In a later group, writes in that time can pass a landmark, and end the alarm.

The expected failure [`brief_swap_of_storage_is_served.py`](../../openbugs/cases/brief_swap_of_storage_is_served.py) shows it.
