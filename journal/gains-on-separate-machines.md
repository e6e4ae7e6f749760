# Do the gains hold on separate machines?

**The question,** written before the run: with the same machines, at a tenth of the target, what have [equal runners](all-cores.md) and loans changed beside release 0.5.0? Where does a request's time go now, and what does a bare program with the same messages take there?
One machine can't tell, since its zones are a relay that shares the cores, and its workers share one disk.
