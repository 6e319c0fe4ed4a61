/*
 * The state of fencing.pml, and the test that every round of answers must pass.
 */
#define LONGEST (TERMS + LAST_STAGE + WRITES)

/* A position names an entry, and with it the whole log up to there: a prefix of
 * the log of that term's leader. A witness's marker is such a position too. */
#define Position(u, index) ((u) * 16 + (index))
#define TermOf(p)          ((p) / 16)
#define IndexOf(p)         ((p) % 16)
#define At(p, index)       leader[TermOf(p)].entry[index]
#define StageOf(p)         leader[TermOf(p)].stages[IndexOf(p)]
#define Extends(p, q)      (IndexOf(p) >= IndexOf(q) && At(p, IndexOf(q)) == (q))

/* A leader is apart from its host, whose disk it reaches as it reaches any other.
 * It never learns that it is deposed, and outlives every restart. That stands for
 * any pause, and for any of its messages arriving however late. */
typedef Leader {
	byte last;
	byte known; /* the latest stage that it knows to be committed */
	byte entry[LONGEST + 1];
	byte stages[LONGEST + 1]
}
Leader leader[TERMS + 1]; /* by term; term 0 is the genesis */

/* A candidacy is apart from its host too, and never lapses. There is one a term:
 * checkRivals stands for any other. */
typedef Candidacy {
	bool open;
	byte end, view; /* the candidate's log and stage when it stood */
	byte resigned;  /* the term that handed over to it, if any */
	bool repeated;  /* only a goal needs to know */
	bool doubted    /* whether the victim was suspect when it voted */
}
Candidacy candidacy[TERMS + 1];
byte victimStands; /* the terms of those that are the victim's */

/* All that concerns one host is in one row, so that reduce.pml can sort them. */
#define WIDTH (5 + TERMS)
typedef Row { byte cell[WIDTH] }
Row host[HOSTS];
#define Term(h)        host[h].cell[0]
#define End(h)         host[h].cell[1]
#define Ballots(h)     host[h].cell[2]          /* the terms whose candidacy has its vote */
#define Tickets(h)     host[h].cell[3]          /* those whose ticket still has its nonce and its count */
#define Stood(h)       host[h].cell[4]          /* those that it stood for; only some mutants need to know */
#define Acked(h, term) host[h].cell[4 + (term)] /* the index that it acknowledged to that term's leader */

/* The victim may go back again at any moment. So it is FORGETFUL, and keeps nothing,
 * until it stands or a leader sees its nonce: only from then on does one start matter. */
#define CLEAN     0
#define FORGETFUL 1
#define SUSPECT   2
#define ECHOED    3
byte victim, status;
byte roundTerm, roundViews; /* who had heartbeats answered since that start, and at which stages those suffice */
byte cleanAt;               /* the leader's last position when it echoed the victim's nonce */
byte trusted;               /* the terms whose late reads the victim confirmed while it was clean */

byte elected;   /* a set of terms */
byte resigned;  /* those whose leader has handed over to an open candidacy, and is silent meanwhile */
byte committed; /* a position */
byte writes;
byte x, y, z;   /* the choices of the current step */
bool moved;     /* whether it changed anything */

hidden byte h, i, k, u, v, at, set, passed, views, again;
hidden byte name[HOSTS]; /* for the story of a counterexample, since the rows move */

#ifdef NO_DOUBT_UNTIL_CAUGHT_UP
#define SUSPECTED (status != CLEAN && status != ECHOED)
#else
#define SUSPECTED (status != CLEAN)
#endif

/* Sets `set` to the hosts h of which the condition holds. */
#define Gather(cond) set = 0; for (h : 0 .. HOSTS - 1) { set = set | ((cond) -> Just(h) : 0) }

/* Sets `views` to the stages that the owner of the log p may act on. As
 * membership.pml explains, the last change in a log may count once it is
 * committed, and the one before it does. */
inline findViews(p) {
	views = Just((StageOf(p) > 0 -> StageOf(p) - 1 : 0));
	for (i : 0 .. IndexOf(p)) {
		When(StageOf(At(p, i)) == StageOf(p) && Extends(committed, At(p, i)), views = views | Just(StageOf(p)))
	}
	skip
}

/* A leader takes nobody's word for a commit. If it heard from a later term that
 * its last change was committed, it would count confirmations under a membership
 * that is two steps from the one that elected its successor. */
inline findLeaderViews(term) {
#ifdef NO_OWN_COMMITS_ONLY
	findViews(leader[term].last)
#else
	views = Just(leader[term].known) | Just((StageOf(leader[term].last) > 0 -> StageOf(leader[term].last) - 1 : 0))
#endif
}

/* Whether anything would follow from that leader's committing the entry at an index. */
#define Pending(term, index) \
	(!Extends(committed, leader[term].entry[index]) || leader[term].stages[index] > leader[term].known)

/* The test for pre-votes, votes, heartbeat replies and confirmations. If the
 * silent and the suspect are no quorum, then whatever any quorum did, someone
 * else who answered took part, and remembers. */
#define Silent(half, ayes) ((half) & EVERYONE & ~(ayes))
#ifdef NO_DOUBT_WHEN_ALL_ANSWER
#define Waived(half, ayes) (Silent(half, ayes) == 0)
#else
#define Waived(half, ayes) false
#endif
/* The fence of a forced recovery need be no quorum, only enough to deny one. So the others
 * must be a quorum without the suspect, unless all answer. The code waives this if every
 * site answers, and so the searches without a recovery do not rely on it.
 * In the last region only most of the panel is a fence, so only the panel is asked. */
#if defined(FORCED_RECOVERY) && !defined(NO_FEAR_OF_A_FENCE)
#define MayBeFenced(half, ayes) (LastRegion(half) -> \
	(Panel(half) & ~(ayes)) != 0 && !Majority(Panel(half), (ayes) & ~Just(victim)) : \
	Silent(half, ayes) != 0 && !Quorum(half, (ayes) & ~Just(victim)))
#else
#define MayBeFenced(half, ayes) false
#endif
#define Credible(half, ayes, wary) \
	(!(wary) || !Has(ayes, victim) || Waived(half, ayes) || !Quorum(half, Silent(half, ayes) | Just(victim)) && !MayBeFenced(half, ayes))

inline test(stage, ayes, wary) {
	passed = StageQuorum(stage, ayes);
#ifndef NO_DOUBT_IN_OLD_HALF
	passed = passed && Credible(OldHalf(stage), ayes, wary);
#endif
#ifndef NO_DOUBT_IN_NEW_HALF
	passed = passed && Credible(NewHalf(stage), ayes, wary);
#endif
	skip
}

inline close(ofTerm) {
	resigned = resigned & ~Just(candidacy[ofTerm].resigned);
	candidacy[ofTerm].open = false; candidacy[ofTerm].end = 0; candidacy[ofTerm].view = 0;
	candidacy[ofTerm].resigned = 0; candidacy[ofTerm].repeated = false; candidacy[ofTerm].doubted = false;
	victimStands = victimStands & ~Just(ofTerm);
	for (h : 0 .. HOSTS - 1) { Ballots(h) = Ballots(h) & ~Just(ofTerm); Tickets(h) = Tickets(h) & ~Just(ofTerm) }
	skip
}
