package main

import "slices"

// proofCases are those of the rules P1 to P8.
func proofCases() []testCase {
	return slices.Concat(workerProofCases(), storeProofCases(), wholeCases())
}

func workerProofCases() []testCase {
	c := func(name string, m workerProofModel) testCase {
		m.starts, m.records = 2, 2
		return caseOf("worker-proof/"+name, 21, &m)
	}
	return []testCase{
		c("ok", workerProofModel{}),
		caseOf("worker-proof/ok/three-starts", 24, &workerProofModel{starts: 3, records: 1}),
		caseOf("worker-proof/ok/big", 28, &workerProofModel{starts: 3, records: 2}),
		c("off/P1-ack-first", workerProofModel{ackFirst: true}),
		c("naive/P1-witness-first", workerProofModel{witnessFirst: true}),
		c("off/P1-lock", workerProofModel{noLock: true}),
		c("naive/P1-on-disk", workerProofModel{witnessOnDisk: true}),
		caseOf("worker-proof/naive/P2-by-offset", 21, &workerProofModel{starts: 3, records: 1, byOffset: true}),
		caseOf("worker-proof/naive/P2-restart-twice", 21, &workerProofModel{starts: 3, records: 1, coversEarlier: true}),
		c("naive/P2-bare-closing", workerProofModel{closingIsBare: true}),
		c("off/P2-close-while-open", workerProofModel{closeWhileOpen: true}),
		c("off/P2-overwrite", workerProofModel{overwriteAtOnce: true}),
	}
}

func storeProofCases() []testCase {
	c := func(name string, writes uint8, m storeProofModel) testCase {
		m.writes, m.incarnations = writes, 2
		return caseOf("store-proof/"+name, 22, &m)
	}
	proofs := provedStores{proofs: true}
	proved := storeModel{provedStores: proofs}
	return []testCase{
		c("ok", 1, storeProofModel{}),
		caseOf("store-proof/ok/two-writes/big", 26, &storeProofModel{writes: 2, incarnations: 2}),
		caseOf("store-proof/ok/three-incarnations/big", 27, &storeProofModel{writes: 1, incarnations: 3}),
		caseOf("store-proof/ok/restart-while-one-down", 16, storeProofModel{writes: 3, incarnations: 2}.withOneDown()),
		caseOf("store-proof/off/restart-while-one-down", 16, storeProofModel{writes: 3, incarnations: 2, noProofs: true}.withOneDown()),
		c("off/P4-ack-first", 1, storeProofModel{ackFirst: true}),
		c("naive/P4-by-offset", 2, storeProofModel{byOffset: true}),
		c("naive/P4-restart-twice", 1, storeProofModel{witnessUnproved: true}),
		c("naive/P5-no-peer", 1, storeProofModel{noPeer: true}),
		c("off/P5-any-incarnation", 1, storeProofModel{anyIncarnation: true}),
		c("off/P6-one-peer", 1, storeProofModel{incarnationAtOnePeer: true}),
		c("naive/P6-in-turn", 1, storeProofModel{incarnationInTurn: true}),
		c("naive/P7-clean-stop-mark", 1, storeProofModel{cleanStopMark: true}),
		c("off/P7-keep-witness", 1, storeProofModel{keepWitness: true}),
		c("naive/P7-both-holders", 1, storeProofModel{bothHolders: true}),
		c("off/P7-spend-lazily", 1, storeProofModel{spendLazily: true}),
		c("naive/P7-keep-tickets", 1, storeProofModel{keepTickets: true}),
		c("off/P7-late-ticket", 1, storeProofModel{lateTicket: true}),

		stores("ok/publish-claim", 24, proved, race...),
		stores("ok/rival-claims/big", 26, proved, publish(1, 1), claim(2), claim(2)),
		stores("ok/hedged-rivals", 24, proved, hedged(1), hedged(1), hedged(2)),
		stores("ok/new-directories/big", 27, storeModel{provedStores: proofs, directorySwitches: directorySwitches{newDirectories: true}}, race...),
		stores("ok/move-publish", 24, proved, seal, publish(1, 1)),
		stores("ok/move-claim", 24, proved, seal, claim(2)),
		stores("naive/P8-seal-in-memory", 24, storeModel{provedStores: provedStores{proofs: true, sealInMemory: true}}, seal, publish(1, 1)),
		stores("ok/move-file/big", 26, storeModel{provedStores: proofs, moveSwitches: moveSwitches{orAllThree: true}}, seal, putFile),
	}
}

func wholeCases() []testCase {
	c := func(name string, bits int, leases, records, checkpoints uint8, w wholeness, m workerModel) testCase {
		w.proofs = true
		return under("whole", variants{wholeness: w}, name, bits, leases, records, checkpoints, m)
	}
	proofs := variants{wholeness: wholeness{proofs: true}}
	return []testCase{
		c("ok/delegated", 21, 2, 1, 0, wholeness{}, delegating),
		c("ok/delegated", 25, 2, 2, 2, wholeness{}, delegating),
		c("ok/delegated/big", 28, 3, 1, 0, wholeness{}, delegating),
		c("ok/unread-notes", 24, 2, 2, 1, wholeness{}, unreadNotes),
		c("ok/damaged-logs/big", 28, 3, 1, 0, wholeness{}, workerModel{damage: damage{hurts: true}}),
		c("ok/strangers", 24, 2, 2, 2, wholeness{}, workerModel{strangers: true}),
		oneSilent("whole/ok/hang-and-crash", 16, 2, proofs),
		oneSilent("whole/ok/hang-and-crash-in-takeover", 24, 3, proofs),
		oneSilent("whole/off/hang-and-crash", 16, 2, variants{}),
		c("naive/P3-writer-alone", 20, 2, 1, 0, wholeness{writerAlone: true}, workerModel{}),
		c("off/P3-one-standby", 20, 2, 1, 0, wholeness{oneWhole: true}, workerModel{}),
		c("naive/P2-note-is-proof", 20, 2, 1, 0, wholeness{noteIsProof: true}, workerModel{}),
	}
}
