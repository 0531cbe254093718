/*
 * The ledger of quota rights for one function, as internal/control/catalog and
 * internal/plan/quota keep it. Names in comments are those of the Go code.
 *
 * etcd is one copy of the truth, which loses no confirmed write. Everything else
 * is hostile: a transaction takes effect at any time after it was sent, or never,
 * even once its sender is dead; views lag; a node may stall between any two steps;
 * and planners may order any gift. There is no clock. Nodes are cut off or frozen
 * simply by not taking steps.
 *
 * model_test.go sets the budgets, and plants each FLAW_ in turn.
 */

#define NOBODY  255 /* holds a name whose rights were taken; as a recipient, burns */
#define PARCELS 8   /* IDs are never used again, and a set of them is one byte */
#define QUOTA   2   /* at first, and at most */

#define bit(p)      (1 << (p))
#define part(s, p)  (((s) >> (p) & 1) * size[p])
#define sum(s)      (part(s,0) + part(s,1) + part(s,2) + part(s,3) + part(s,4) + part(s,5) + part(s,6) + part(s,7))

/* etcd. Each ...Rev stands for the ModRevision of a key, or the highest below a prefix. */
byte size[PARCELS];
byte parcelsMade = 2;
byte owned[3];   /* a set of parcels for each node */
byte holder[3];  /* the process that may write as the node */
bool barred[3];  /* removed or fenced, and so no recipient */
byte receipts;   /* a set of gifts */
byte quota = QUOTA, minted = QUOTA;
byte holderRev[3], memberRev[3], rightsRev[3], receiptsRev[3], functionRev;

/* Nodes. */
byte process[3];    /* counts the node's starts */
bool down[3];
bool registered[3];
byte cache[3];      /* View.Parcels */
byte purse[3];      /* Purse.parcels */
byte instances[3];
byte disk[3];       /* parcels that the node once had; only a flaw reads them */

/* A node's open gift. It spends every parcel in the purse. */
byte spend[3], given[3], recipient[3], giftID[3], tries[3];

byte giftsMade, crashes, fences, deploys, resends;

/* The quota that the operator has been told is in force. */
byte promised = QUOTA;

/* Purse.Usable. */
#ifdef FLAW_COUNTS_WHAT_IT_GIVES
#define usable(n) sum(purse[n])
#else
#define usable(n) (sum(purse[n]) - ((purse[n] & spend[n]) -> given[n] : 0))
#endif

/* An inline's parameters are replaced as text, so their names must not occur in its arguments. */
inline addParcel(OWNER, COUNT) {
	if
	:: COUNT > 0 ->
		assert(parcelsMade < PARCELS);
		size[parcelsMade] = COUNT;
		owned[OWNER] = owned[OWNER] | bit(parcelsMade);
		parcelsMade++;
		rightsRev[OWNER]++
	:: else
	fi
}

inline closeGift(GIVER) {
	spend[GIVER] = 0; given[GIVER] = 0; recipient[GIVER] = 0; giftID[GIVER] = 0; tries[GIVER] = 0
}

inline fork(HOST) {
	instances[HOST] = (usable(HOST) > instances[HOST] -> usable(HOST) : instances[HOST])
}

/* Instances end with their node, by a parent-death signal or by loss of power. */
inline halt(NODE) {
	down[NODE] = true; registered[NODE] = false;
	cache[NODE] = 0; purse[NODE] = 0; instances[NODE] = 0;
	closeGift(NODE)
}

/* Catalog.register's transaction. */
proctype Register(byte n, who, seenHolder) {
end:	d_step {
		holderRev[n] == seenHolder ->
		holder[n] = who; holderRev[n]++; rightsRev[n]++;
		if
		:: barred[n] -> barred[n] = false; memberRev[n]++
		:: else
		fi
	}
}

/* What transfer.decide looks at besides the parcels: the recipient's record, or the function's. */
#define subjectRev(to) (to == NOBODY -> functionRev : memberRev[to % 3])
#define refused(to, count) (to == NOBODY -> minted - count < quota : barred[to % 3])

#ifdef FLAW_GIFT_OUTLIVES_ITS_PROCESS
#define sameHolder true
#else
#define sameHolder (holderRev[n] == seenHolder)
#endif
#ifdef FLAW_REFUSAL_IS_NOT_FINAL
#define sameSubject (!refused(to, count))
#else
#define sameSubject (subjectRev(to) == seenSubject)
#endif

/* One try of Catalog.Give's transaction. */
proctype Give(byte n, id, parcels, count, to, seenHolder, seenSubject) {
end:	d_step {
		sameHolder && sameSubject && (owned[n] & parcels) == parcels && !(receipts & bit(id)) ->
		owned[n] = owned[n] & ~parcels;
		receipts = receipts | bit(id); receiptsRev[n]++;
		addParcel(n, sum(parcels) - count);
		if
		:: to == NOBODY -> minted = minted - count; functionRev++
		:: else -> addParcel(to, count)
		fi
	}
}

#ifdef FLAW_FENCE_MISSES_A_BURN
#define sameReceipts true
#else
#define sameReceipts (receiptsRev[victim] == seenReceipts)
#endif

/*
 * The transaction of Catalog.Reclaim and Catalog.RemoveNode. A guard on a prefix
 * misses deleted keys, so it watches the victim's receipts too. Some rights may be
 * bequeathed to the node that is neither of the two.
 */
#define third(n, victim) ((3 - n - victim) % 3)
proctype Reclaim(byte heir, victim, count, bequest, seenHeir, seenRights, seenReceipts, seenThird) {
end:	d_step {
		holderRev[heir] == seenHeir && rightsRev[victim] == seenRights && sameReceipts &&
		(bequest == 0 || memberRev[third(heir, victim)] == seenThird) ->
		owned[victim] = 0;
		holder[victim] = NOBODY; holderRev[victim]++; rightsRev[victim]++;
		barred[victim] = true; memberRev[victim]++;
		addParcel(heir, count - bequest);
		addParcel(third(heir, victim), bequest)
	}
}

#define speaksFor(n) (registered[n] && holder[n] == process[n])

#ifdef FLAW_FENCE_COVERS_A_LATER_PROCESS
#define sameVictim true
#else
#define sameVictim (holderRev[victim] == since)
#endif

/* A node fences another, whatever that one is doing: the reasons to spare it are not needed for the quota. */
proctype Fence(byte n, victim, who) {
	byte since, bequest;
#ifndef FLAW_FENCE_BEGINS_AFTER_THE_COMMAND
	since = holderRev[victim]; /* Catalog.Begin */
#endif
#ifndef FLAW_FENCE_TRUSTS_SILENCE
	d_step { halt(victim) };   /* the operator's command */
#endif
#ifdef FLAW_FENCE_BEGINS_AFTER_THE_COMMAND
	since = holderRev[victim];
#endif
end:	atomic {
		speaksFor(n) && process[n] == who && sameVictim && !barred[victim] ->
		select(bequest : 0 .. (NODES == 3 && !barred[third(n, victim)] -> sum(owned[victim]) : 0));
		run Reclaim(n, victim, sum(owned[victim]), bequest, holderRev[n], rightsRev[victim], receiptsRev[victim], memberRev[third(n, victim)])
	}
}

#ifdef FLAW_GIVES_BEFORE_INSTANCES_END
#define covered(n) true
#else
#define covered(n) (instances[n] <= usable(n))
#endif

proctype Node(byte n) {
	byte to, count;
end:	do
	/* The worst case: a node runs all that it may, and the rest take any time to end. */
	:: d_step { instances[n] > usable(n) -> instances[n] = usable(n) }

	/* The watch, and loop.syncRights. */
	:: d_step { registered[n] && cache[n] != owned[n] -> cache[n] = owned[n] }
	:: d_step { purse[n] != cache[n] -> purse[n] = cache[n]; fork(n) }

	/* Purse.Give, of any size and to anyone. */
	:: atomic {
		giftsMade < GIFTS && !spend[n] && purse[n] ->
		select(count : 1 .. sum(purse[n]));
		select(to : 0 .. NODES - 1);
		spend[n] = purse[n]; given[n] = count; recipient[n] = (to == n -> NOBODY : to);
		giftID[n] = giftsMade; giftsMade++;
		to = 0; count = 0
	}
	/* loop.commit. A try that gets no answer is sent again, on a new reading. */
	:: atomic {
		spend[n] && covered(n) && speaksFor(n) && (tries[n] == 0 || resends < RESENDS) &&
		(owned[n] & spend[n]) == spend[n] && !refused(recipient[n], given[n]) ->
		resends = resends + (tries[n] > 0); tries[n] = 1;
		run Give(n, giftID[n], spend[n], given[n], recipient[n], holderRev[n], subjectRev(recipient[n]))
	}
	/* A reading shows the outcome: done, ErrSpent or ErrRefused. Then Purse.Settle. */
	:: d_step {
		spend[n] && speaksFor(n) && ((owned[n] & spend[n]) != spend[n] || refused(recipient[n], given[n])) ->
#ifndef FLAW_SETTLES_ON_AN_OLD_VIEW
		cache[n] = owned[n]; purse[n] = cache[n];
#endif
		closeGift(n); fork(n)
	}

	/* A crash, and a start on any disk. Until it has registered, a node only forwards. */
	:: d_step { crashes < CRASHES && !down[n] -> crashes++; halt(n) }
	:: d_step {
		down[n] -> down[n] = false; process[n]++;
#ifdef FLAW_TRUSTS_ITS_DISK
		cache[n] = disk[n]
#endif
	}
	:: atomic {
		!down[n] && !registered[n] && holder[n] != process[n] && tries[n] != holderRev[n] + 1 ->
		tries[n] = holderRev[n] + 1; /* one try for each reading */
		run Register(n, process[n], holderRev[n])
	}
	:: d_step { !down[n] && !registered[n] && holder[n] == process[n] -> registered[n] = true; tries[n] = 0 }
#ifdef FLAW_READS_BEFORE_IT_REGISTERS
	:: d_step { !down[n] && !registered[n] -> cache[n] = owned[n] }
#endif

	:: atomic {
		fences < FENCES && registered[n] ->
		fences++;
		select(to : 1 .. NODES - 1);
		run Fence(n, (n + to) % NODES, process[n]);
		to = 0
	}

	/* Catalog.PublishSince with another quota. What is lacking is minted to the publisher. */
	:: d_step {
		deploys < DEPLOYS && speaksFor(n) ->
		deploys++; functionRev++;
		quota = (quota == QUOTA -> QUOTA - 1 : QUOTA);
		if
		:: quota > minted -> addParcel(n, quota - minted); minted = quota
		:: else
		fi;
		promised = (quota > promised -> quota : promised)
	}
	od
}

#ifdef FLAW_DEPLOY_DOES_NOT_WAIT
#define quotaHolds true
#else
#define quotaHolds (minted <= quota)
#endif

#define withinQuota (instances[0] + instances[1] + instances[2] <= promised)
#define conserved   (sum(owned[0] | owned[1] | owned[2]) == minted)

init {
	atomic {
		size[0] = 1; size[1] = QUOTA - 1;
		owned[0] = bit(0); owned[1] = bit(1);
		byte n;
		for (n : 0 .. NODES - 1) {
			registered[n] = true; cache[n] = owned[n]; purse[n] = owned[n]; disk[n] = owned[n];
			fork(n);
			run Node(n)
		}
	}
end:	do
	:: d_step { promised > quota && quotaHolds -> promised = quota } /* Publisher.AwaitQuota */
	:: d_step { !withinQuota -> assert(withinQuota) }
	:: d_step { !conserved -> assert(conserved) }
	od
}
