# Where the time goes on separate machines

**The question,** written before the run: on separate machines, at a tenth of the aim and at the same load for each worker, which part of a request's wait is the network's, which is our work, and which is waiting for others? And what gives way first when the load rises?
One machine can't tell, since its zones are a relay that shares the cores, and its workers share one disk.
