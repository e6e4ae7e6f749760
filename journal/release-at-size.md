# Release 0.6.0 on separate machines

## A real loss of power

**The question,** written before the run: when every machine loses its power, and with it whatever wasn't fsynced, is anything lost from encrypted tenants whose turns are being lent?
One machine can't tell, since a killed process keeps its page cache.
