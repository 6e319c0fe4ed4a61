/*
 * Confirmed reads, and eras, for fencing.pml.
 *
 * A read is late for a term if it arrives after a later term has a leader, and the
 * property is that no late read is ever confirmed. Any other read is fresh: the
 * leader answers at or after an entry of its own term that it has committed, and
 * all commits form one log.
 *
 * A round of heartbeats is put to the same test, so the property also says that a
 * deposed leader gets no lease from heartbeats that it sends after the election.
 *
 * A read needs no state. Nothing that later terms do after it arrives can help to
 * confirm it, since a leader learns nothing from them. So whoever confirms it may as
 * well stay out of them, and all answers may as well come at once. Only the victim's
 * can be better for coming sooner.
 * The leader's own word is a host's like any other.
 */
hidden byte lateReadIsRefused;

#ifdef NO_DOUBT_IN_READS
#define IN_READS false
#else
#define IN_READS (!Has(trusted, u))
#endif

/* Whether the gateway accepts the confirmations in `set` for a leader at stage v. */
inline judgeRead() {
	test(v, set, IN_READS);
#if defined(NO_OLD_HALF_IN_READS)
	passed = Quorum(NewHalf(v), set) && Credible(NewHalf(v), set, IN_READS)
#elif defined(NO_QUORUM_IN_READS) /* one site, and the entry point's own witness */
	passed = Sites(set) != 0 && Outside(set) != 0
#elif defined(NO_PANEL_IN_READS) /* it is enough to block every election */
	i = ~set & EVERYONE;
	passed = passed || !IN_READS && !Quorum(OldHalf(v), i) && !Quorum(NewHalf(v), i)
#elif defined(NO_DISK_IDS_IN_READS) /* the only silent host answers from an empty disk */
	passed = passed || size[Silent(OldHalf(v) | NewHalf(v), set)] == 1 && Has(set, victim) && IN_READS
#endif
}

inline checkLateReads() {
	for (u : 1 .. TERMS) {
		When(elected >= Just(u + 1) && Term(victim) <= u && !SUSPECTED, trusted = trusted | Just(u));
		When(elected >= Just(u + 1) && Has(elected, u), answerLateRead())
	}
	skip
}

inline answerLateRead() {
#ifdef NO_ROUND_AFTER_ARRIVAL
	set = EVERYONE;
#else
	Gather(Term(h) <= u || h == victim && Has(trusted, u));
#endif
	findLeaderViews(u);
#ifdef NO_MEMBERSHIP_IN_ANSWER /* the gateway has an older one */
	views = 2 * views - 1;
#endif
	for (v : 0 .. LAST_STAGE) {
		judgeRead();
		When(Has(views, v) && passed, printf("a late read is confirmed for term %d, at stage %d\n", u, v));
		check(lateReadIsRefused, !(Has(views, v) && passed))
	}
	skip
}

/* To the old era, a forced recovery is a term above all of its own, which needs no
 * election: the hosts in z enter it, and never answer the others again. The operator
 * is told that the old voters are fenced if the others are no quorum of either half
 * of the membership that goes with the latest log or marker in z. Only that case is
 * searched, since nothing is promised in the other. If disks may go back, a suspect is
 * not counted on, and the fence must be more than one host of each half.
 * In the last region it must be most of the panel. */
#define NEW_ERA (TERMS + 1)

#if defined(HONEST_DISKS) || defined(FENCE_OF_ONE)
#define Firm(half) true
#elif defined(NO_PANEL_IN_FENCE)
#define Firm(half) (size[(half) & z] > 1 && !(Has(z, victim) && SUSPECTED))
#else
#define Firm(half) (size[(half) & z] > 1 && !(Has(z, victim) && SUSPECTED) && (!LastRegion(half) || Majority(Panel(half), z)))
#endif

inline foundEra() {
	at = 0;
	for (h : 0 .. HOSTS - 1) { When(Has(z, h) && End(h) > at, at = End(h)) }
	findViews(at);
	set = ~z & EVERYONE;
	passed = false;
	for (v : 0 .. LAST_STAGE) {
#ifdef NO_FENCE_IN_BOTH_HALVES
		passed = passed || Has(views, v) && !StageQuorum(v, set)
#else
		passed = passed || Has(views, v) && !Quorum(OldHalf(v), set) && !Quorum(NewHalf(v), set) && Firm(OldHalf(v)) && Firm(NewHalf(v))
#endif
	}
	if
	:: passed ->
		for (h : 0 .. HOSTS - 1) { When(Has(z, h), printf("host %d enters a new era\n", name[h]); Term(h) = NEW_ERA) }
		elected = elected | Just(NEW_ERA);
		moved = true
	:: else
	fi
}
