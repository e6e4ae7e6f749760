# After all parts of a continuous backup had stopped, `backup run` said to stop them all

Status: fixed
Area: backups
Severity: refusal

**Found** by an independent tester (a model). Four parts were ended, a second apart.

**Cause** They passed the limit of 20 s one by one, and the run gave up in between.

**Fix** The run refuses only once a part has outlasted that limit, so a real refusal takes 22 s.

**Test** `TestARunOutwaitsPartsThatStoppedOneAfterAnother`.
