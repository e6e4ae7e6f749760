# Trials with a safeguard switched off depended on races, and one sound trial proved nothing

Status: fixed
Area: tests
Severity: minor

**Found by** CI, in two runs of two: `TestCheckerNoticesEachMissingSafeguard/store-forgets-without-s2` lost no write, though it should. Looping the test on too few cores showed the second cause.

**Causes**

1. Workers have since learned to refuse storage that has gone back, by their marks. If a worker raised its mark in the 0.3 s for which the third store was down, it refused the two stale stores until the attack was over.
2. `deposed-writer-flushes-without-store-fence` failed in its set-up, in 1 run of 5. The fence was off while the tenant was created and moved, and storage without it keeps whichever head comes last. The writer found an older head than its own, and waited.
3. The sound `store-forgets` didn't test S2. A store that starts also waits to hear from both peers (S4), which stops this attack by itself: with the merge taken out of the code, it still passed.
4. By reading: 0.5 s stood for "the tenant has both standbys", and a broken cluster had 4 s to answer. Nothing made sure that the lagging store had the first cold head, or that the workers had dropped their replicas.

**The fix** Only tests and test builds change.

- Marks and S4 have switches. An attack names the other safeguards that would stop it, and its control runs without those too.
- Such an attack has a third run, `-unaided`, which lacks only those others and must keep every promise. With the merge taken out, `store-forgets-unaided` loses a write.
- Rules go off once an attack is set up, and the set-up waits for what it needs. A cluster that lacks a rule gets as long as it takes to answer or refuse.

Every run must break or keep the same promises as before. All 18 passed 8 times of 8, side by side on 7 cores. The two controls that count on traffic broke their promise at least 10 times in each.
The simulation's controls run from fixed seeds on simulated time, so they have neither weakness.

**Wrong guess** That the `s2` switch took away only S2. It has always taken S4 too, which is why the control worked while the sound run proved nothing.

**Checked** by an independent checker (a model). The trials are stricter than before: with the merge taken out, `store-forgets` passes and `store-forgets-unaided` loses a write.
