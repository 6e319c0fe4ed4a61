/*
 * Shrink, growth and the panel, on honest disks.
 *
 * A host that has seen a term ignores all earlier ones, so any run can be
 * reordered, without any host noticing, into one in which the terms happen one
 * after another. The model runs them so: an election, some of the leader's work,
 * the next election. A crash, a cut or a lost message is a step not taken.
 *
 * The leader may move to any set of sites with any panel, so the result holds
 * whatever the policy that drops and readmits them.
 *
 * Size: SITES, WITNESSES, TERMS, and the CHANGES and WRITES proposed in all.
 * With REGIONS any two sites may be twins in one membership and not in the next,
 * which covers any labels, and leaders that hold different ones.
 * With SKIPS any site may acknowledge any entry with a marker, as a witness does.
 */
#include "quorum.pml"

#define LONGEST (TERMS + 2 * CHANGES + WRITES)

/* Each entry carries the membership as of itself. Entry 0 is the genesis. */
typedef Log {
	byte last;
	byte term[LONGEST + 1];
	byte was[LONGEST + 1];
	byte next[LONGEST + 1]
}

/* The sites' disks, then two more logs. The leader's is in its memory: it
 * reaches its own disk as it reaches any other. */
#define LEADER    SITES
#define COMMITTED (SITES + 1)
Log logs[SITES + 2];

byte marker[WITNESSES + 1]; /* positions; one spare, as an array cannot be empty */
byte term, changes, writes;
#ifdef SKIPS
byte skipped[SITES]; /* each site's marker */
byte skipping;       /* the sites that answer with one in the current step */
#endif
#if defined(SKIPS) && !defined(NO_SITE_MARKER_IN_VOTE)
#define EndInVotes(s) (skipped[s] > End(s) -> skipped[s] : End(s))
#else
#define EndInVotes(s) End(s)
#endif
byte x, y; /* the choices of the current step */

hidden byte i, h, at, from, ayes, both, split, rival, rivalFrom, rivalAyes, least;
hidden byte oneLeaderPerTerm, leaderHoldsCommitted, twoOldDisksAreRefused, goalNotReached;

#define Position(t, index) ((t) * (LONGEST + 1) + (index))
#define End(l)         Position(logs[l].term[logs[l].last], logs[l].last)
#define Leading        (logs[LEADER].last > 0)
#define Holds(l, m, n) (logs[l].last >= (n) && logs[l].term[n] == logs[m].term[n])
#define IsChange(l, n) (logs[l].was[n] != logs[l].was[(n) - 1] || logs[l].next[n] != logs[l].next[(n) - 1])
#define Was            logs[LEADER].was[logs[LEADER].last]
#define Next           logs[LEADER].next[logs[LEADER].last]

#ifdef NO_JOINT_CONSENSUS
#define QuorumAt(l, n, set) Quorum(logs[l].next[n], set)
#else
#define QuorumAt(l, n, set) JointQuorum(logs[l].was[n], logs[l].next[n], set)
#endif

inline copy(to, source, upTo) {
	for (i : 0 .. LONGEST) {
		logs[to].term[i] = (i <= upTo -> logs[source].term[i] : 0);
		logs[to].was[i] = (i <= upTo -> logs[source].was[i] : 0);
		logs[to].next[i] = (i <= upTo -> logs[source].next[i] : 0)
	}
	logs[to].last = upTo
}

inline append(oldHalf, newHalf) {
	at = logs[LEADER].last + 1;
	logs[LEADER].term[at] = term;
	logs[LEADER].was[at] = oldHalf;
	logs[LEADER].next[at] = newHalf;
	logs[LEADER].last = at;
	printf("the leader appends entry %d, with the halves %d and %d\n", at, Was, Next)
}

inline findLastChange(l, n) {
	n = logs[l].last;
	do
	:: n > 0 && !IsChange(l, n) -> n--
	:: else -> break
	od;
	skip
}

/* Sets n to the entry whose membership the owner of log l acts on. A change
 * counts once applied, so the last one in a log may or may not count, even if it
 * is committed. The one before it does count: the commit index that covers it
 * reached the disk in one write with the later change. */
inline findApplied(l, informed, n) {
	findLastChange(l, n);
	When(n > 0 && !(informed && Holds(COMMITTED, l, n)), n--);
#ifdef NO_COMMIT_WITH_ENTRIES
	When(!informed, n = 0)
#endif
}

/* Everyone who would vote for site s. A witness's marker is its log. */
inline findSupporters(s, set) {
	set = 0;
	for (h : 0 .. SITES - 1) { When(EndInVotes(h) <= End(s), set = set | Just(h)) }
	for (h : SITES .. HOSTS - 1) {
#ifdef NO_MARKER_IN_VOTE
		set = set | Just(h)
#else
		When(marker[h - SITES] <= End(s), set = set | Just(h))
#endif
	}
	skip
}

#define MayStand(s, n)     Has(logs[s].was[n] | logs[s].next[n], s)
#define Wins(s, n, voters) (MayStand(s, n) && Has(voters, s) && QuorumAt(s, n, voters))

/* Tries every way to divide the votes between site x and a rival. */
inline checkRivals() {
	for (rival : 2 * (x + 1) .. 2 * SITES - 1) {
		findApplied(rival / 2, rival % 2, rivalFrom);
		findSupporters(rival / 2, rivalAyes);
		both = ayes & rivalAyes;
		split = (Wins(rival / 2, rivalFrom, rivalAyes) -> both : 0);
		do
		:: check(oneLeaderPerTerm, !(Wins(x, from, ayes & ~split) &&
				Wins(rival / 2, rivalFrom, rivalAyes & ~(both & ~split))));
			if
			:: split == 0 -> break
			:: else -> split = (split - 1) & both
			fi
		od
	}
	skip
}

/* Site x stands; y is whether it has heard of the latest commit. The election
 * after the last term is still checked. */
inline elect() {
	findApplied(x, y, from);
	findSupporters(x, ayes);
	if
	:: Wins(x, from, ayes) ->
		printf("the set %d elects host %d, under the membership of entry %d\n", ayes, x, from);
		check(leaderHoldsCommitted, Holds(x, COMMITTED, logs[COMMITTED].last));
		checkRivals();
		When(term < TERMS, term++; copy(LEADER, x, logs[x].last); append(Was, Next));
	:: else
	fi
}

/* Host g syncs the leader's log up to entry n, or a marker for it. */
inline sync(g, n) {
	if
	:: g >= SITES -> marker[g - SITES] = Position(logs[LEADER].term[n], n)
	:: g < SITES && !Holds(g, LEADER, n) -> printf("host %d syncs up to entry %d\n", g, n); copy(g, LEADER, n);
	:: else
	fi
}

/* Twins may go back to old disks together. Both are then suspects, and neither remembers entry x.
 * Every set that passes the test for suspects must have an outside witness that recorded it. */
#define Doubts(half, set, g) (Has(Sites(half) & (set), g) && Quorum(half, (~(set) & EVERYONE) | Just(g)))

inline checkTwoOldDisks(half) {
	for (i : 1 .. EVERYONE) {
		least = Twins(half) && Quorum(half, i);
		for (h : 0 .. SITES - 1) { When(Doubts(half, i, h), least = false) }
		check(twoOldDisksAreRefused, !least || Outside(i & y & half) != 0)
	}
	skip
}

/* The hosts in y acknowledge entry x, and so commit it. Nothing in a term depends
 * on any other acknowledgement, so y is a least quorum, and the rest of
 * replication is left to endTerm. */
inline commit(informed) {
	findApplied(LEADER, informed, from);
	least = QuorumAt(LEADER, from, y);
	for (h : 0 .. HOSTS - 1) { When(Has(y, h) && QuorumAt(LEADER, from, y & ~Just(h)), least = false) }
	if
	:: least ->
#ifdef SKIPS
		for (h : 0 .. SITES - 1) { When(Has(y & skipping, h) && !Holds(h, LEADER, x), skipped[h] = Position(term, x)) }
		for (h : 0 .. HOSTS - 1) { When(Has(y & ~skipping, h), sync(h, x)) }
#else
		for (h : 0 .. HOSTS - 1) { When(Has(y, h), sync(h, x)) }
#endif
		printf("the set %d commits entry %d\n", y, x);
#ifdef REGIONS
		checkTwoOldDisks(logs[LEADER].was[from]);
		checkTwoOldDisks(logs[LEADER].next[from]);
#endif
		copy(COMMITTED, LEADER, x);
		checkGoal()
	:: else
	fi
}

/* Each site is left with any part of the leader's log. Witnesses get no further
 * markers: one more could only make them refuse a vote. */
inline endTerm() {
	for (x : 0 .. SITES - 1) {
		d_step {
			y = logs[LEADER].last;
			do
			:: !Holds(x, LEADER, y) -> y--
			:: else -> break
			od;
			skip
		}
		choose(y, y, logs[LEADER].last);
		d_step { sync(x, y) }
	}
	skip;
	d_step { copy(LEADER, COMMITTED, 0) }
}

#ifdef NO_OWN_TERM_COMMIT
#define MayCommit(n) ((n) > logs[COMMITTED].last)
#else
#define MayCommit(n) ((n) > logs[COMMITTED].last && logs[LEADER].term[n] == term)
#endif

/* One change at a time: the leader proposes the next once it has applied the last. */
inline propose(oldHalf, newHalf, cost) {
	findLastChange(LEADER, from);
#ifdef NO_ONE_CHANGE_AT_A_TIME
	from = 0;
#endif
	When(Holds(COMMITTED, LEADER, from), append(oldHalf, newHalf); changes = changes + cost)
}

/* Two sites beside two witnesses or more may be called twins. */
inline label(half) {
#ifdef REGIONS
	if
	:: size[Sites(half)] == 2 && size[Outside(half)] >= 2 -> half = half | LAST
	:: skip
	fi;
#endif
	skip
}

/* With -DGOAL=..., the check fails if the model can do what the goal says. */
#define Voters(n)  size[Sites(logs[COMMITTED].next[n])]
#define Seated(n)  Outside(logs[COMMITTED].next[n])
#define Settled(n) (logs[COMMITTED].was[n] == logs[COMMITTED].next[n])

/* The committed log runs from entry 0, past any entry h, to entry x. */
#define SHRINK_TO_ONE_AND_REGROW (Voters(0) > 1 && Voters(h) == 1 && Settled(h) && Voters(x) > 1 && Settled(x))
#define BREAK_A_TIE              (Voters(0) == 2 * size[Sites(y)] && Outside(y) && !Settled(x) && Voters(x) < Voters(0))
#define REPLACE_THE_PANEL        (Voters(0) == 1 && Voters(x) == 1 && Settled(x) && Seated(0) && Seated(x) && !(Seated(0) & Seated(x)))
#define TWINS_GIVE_UP_A_VOTE     (Twins(logs[COMMITTED].next[0]) && Settled(x) && Voters(x) == 2 && Sites(logs[COMMITTED].next[x] ^ logs[COMMITTED].next[0]))
#define INHERIT_A_CHANGE         (!Settled(h) && logs[COMMITTED].term[h] < term && Settled(x) && Voters(x) != Voters(0))

inline checkGoal() {
#ifdef GOAL
	for (h : 0 .. x) { goalNotReached = !GOAL; assert(goalNotReached) }
#endif
	skip
}

active proctype cluster() {
	/* Any settled membership is a start. Witnesses are alike, so seat the first y. */
	atomic {
		d_step { tabulateQuorums() }
		choose(x, 1, ALL_SITES);
		choose(y, 0, WITNESSES);
		x = x | ((1 << y) - 1) << SITES;
		label(x);
		d_step {
			for (h : 0 .. COMMITTED) {
				logs[h].was[0] = x;
				logs[h].next[0] = logs[h].was[0]
			}
			x = 0; y = 0
		}
	}
	do
	:: atomic {
		if
		:: !Leading -> choose(x, 0, SITES - 1); choose(y, 0, 1); d_step { elect() }
		:: Leading && logs[LEADER].last > logs[COMMITTED].last ->
			choose(x, logs[COMMITTED].last + 1, logs[LEADER].last);
			if
			:: MayCommit(x) ->
				choose(y, 1, EVERYONE);
#ifdef SKIPS
				choose(skipping, 0, ALL_SITES);
#endif
				if
				:: d_step { commit(false) }
				:: d_step { commit(true) }
				fi
			:: else
			fi
		:: Leading && writes < WRITES -> d_step { append(Was, Next); writes++ }
		:: Leading && Was == Next && changes < CHANGES ->
			choose(x, 1, EVERYONE);
			label(x);
			d_step { When(Sites(x) && x != Next, propose(Next, x, 1)) }
		:: Leading && Was != Next -> d_step { propose(Next, Next, 0) }
		:: Leading -> endTerm()
		fi;
#ifdef SKIPS
		skipping = 0;
#endif
		x = 0; y = 0
	}
	od
}
