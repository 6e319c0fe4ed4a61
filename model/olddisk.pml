/*
 * One host comes back on an old disk.
 *
 * That host goes back in term, so terms cannot be run one after another as in
 * membership.pml: here votes, acknowledgements and leaders interleave freely.
 * Its disk is copied at any moment and put back at any later one. Other restarts
 * are left out: a suspect whose disk is current only makes the rules stricter.
 *
 * Size: SITES, WITNESSES, TERMS, WRITES and the change FROM .. TO.
 */
#include "quorum.pml"

#define LONGEST (TERMS + 2 + WRITES)

/* A position names an entry, and with it the whole log up to there: a prefix of
 * the log of that term's leader. A witness's marker is such a position too. */
#define Position(t, index) ((t) * 16 + (index))
#define TermOf(p)          ((p) / 16)
#define IndexOf(p)         ((p) % 16)
#define At(p, index)       history[TermOf(p)].entry[index]
#define StageOf(p)         history[TermOf(p)].stages[IndexOf(p)]
#define Extends(p, q)      (IndexOf(p) >= IndexOf(q) && At(p, IndexOf(q)) == (q))

typedef Log { byte entry[LONGEST + 1]; byte stages[LONGEST + 1] }
Log history[TERMS + 1]; /* each term's leader's log; term 0 is the genesis */

typedef Disk {
	byte term;
	byte vote;   /* a set of one site, or none */
	byte end;    /* a position */
	byte applied /* a stage */
}
Disk disk[HOSTS], backup;

/* What a site holds in memory, as candidate or leader. */
typedef Role {
	bool leads;
	byte ballot;  /* who voted for it */
	bool doubted; /* whether the victim was suspect when it did */
	bool old;     /* whether the candidacy began before the victim's restart */
	byte barred;  /* who has promised a leader since it began */
	byte acked[HOSTS]
}
Role role[SITES];

mtype = { Sound, Copied, Suspect, Echoed, Clean }
mtype plight = Sound;
byte victim;
byte cleanAt;   /* the leader's last position when it echoed the victim's nonce */
byte elected;   /* the set of terms that have had a leader */
byte committed; /* a position */
byte writes;
byte x, y, z;   /* the choices of the current step */

hidden byte h, i, l, set, passed, at, stage;
hidden byte oneLeaderPerTerm, commitsFormOneLog, staleLeaderGetsNoLease, goalNotReached;

#ifdef NO_DOUBT_UNTIL_CAUGHT_UP
#define SUSPECTED (plight == Suspect)
#else
#define SUSPECTED (plight == Suspect || plight == Echoed)
#endif

/* The test for pre-votes, votes and heartbeat replies. If the silent and the
 * suspect are no quorum, then whatever any quorum did, someone else who answered
 * took part, and remembers. */
#define Silent(half, ayes) ((half) & ~(ayes))
#define Credible(half, ayes, wary) \
	(!(wary) || !Has(ayes, victim) || Silent(half, ayes) == 0 || !Quorum(half, Silent(half, ayes) | Just(victim)))

inline test(view, ayes, wary) {
	passed = StageQuorum(view, ayes);
#ifndef NO_DOUBT_IN_OLD_HALF
	passed = passed && Credible(OldHalf(view), ayes, wary);
#endif
#ifndef NO_DOUBT_IN_NEW_HALF
	passed = passed && Credible(NewHalf(view), ayes, wary);
#endif
	skip
}

/* Whether a round of heartbeats that leader s sends now could pass. */
inline testHeartbeats(s, wary) {
	set = 0;
	for (h : 0 .. HOSTS - 1) { When(disk[h].term <= disk[s].term, set = set | Just(h)) }
	test(disk[s].applied, set, wary)
}

inline follow(s) {
	role[s].leads = false;
	role[s].ballot = 0;
	role[s].doubted = false;
	role[s].old = false;
	role[s].barred = 0;
	for (i : 0 .. HOSTS - 1) { role[s].acked[i] = 0 }
	skip
}

inline enterTerm(g, newTerm) {
	if
	:: disk[g].term < newTerm -> disk[g].term = newTerm; disk[g].vote = 0; When(g < SITES, follow(g))
	:: else
	fi
}

inline copyDisk(to, source) {
	to.term = source.term; to.vote = source.vote; to.end = source.end; to.applied = source.applied
}

inline backUp() {
	printf("the disk of host %d is copied\n", victim);
	copyDisk(backup, disk[victim]);
	plight = Copied
}

inline rollBack() {
	printf("host %d restarts on its old disk\n", victim);
	copyDisk(disk[victim], backup);
	backup.term = 0; backup.vote = 0; backup.end = 0; backup.applied = 0;
	When(victim < SITES, follow(victim));
	for (l : 0 .. SITES - 1) { role[l].old = (role[l].ballot != 0) }
	plight = Suspect
}

/* A candidacy may hold a vote that the victim has forgotten. It lapses within
 * the victim's start promise, and so before the victim votes again. */
inline outlastOldCandidacies() {
#ifndef NO_CANDIDACY_LAPSE
	for (l : 0 .. SITES - 1) { When(role[l].old, follow(l)) }
#endif
	skip
}

inline append(s, step) {
	printf("host %d appends an entry of stage %d\n", s, StageOf(disk[s].end) + step);
	stage = StageOf(disk[s].end) + step;
	at = IndexOf(disk[s].end) + 1;
	disk[s].end = Position(disk[s].term, at);
	history[disk[s].term].entry[at] = disk[s].end;
	history[disk[s].term].stages[at] = stage;
	role[s].acked[s] = at
}

#ifdef NO_FRESH_TERM_IN_PREVOTE
#define PreVotes(g) (disk[g].term < y || disk[g].term == y && disk[g].vote == Just(x))
#else
#define PreVotes(g) (disk[g].term < y)
#endif

#ifdef NO_DOUBT_IN_ELECTIONS
#define IN_ELECTIONS false
#else
#define IN_ELECTIONS SUSPECTED
#endif

/* A handover needs no pre-vote, but a suspect takes none. */
#ifdef NO_DOUBT_IN_HANDOVER
#define TAKES_OVER (y == disk[x].term + 1 && Has(elected, disk[x].term))
#else
#define TAKES_OVER (y == disk[x].term + 1 && Has(elected, disk[x].term) && !(x == victim && SUSPECTED))
#endif

/* Site x stands for term y, if the pre-vote lets it. */
inline stand() {
	set = 0;
	for (h : 0 .. HOSTS - 1) { When(PreVotes(h) && disk[h].end <= disk[x].end, set = set | Just(h)) }
	test(disk[x].applied, set, IN_ELECTIONS);
	When(passed || TAKES_OVER, enterTerm(x, y); castVote(x))
}

/* A vote for candidate x. */
inline castVote(voter) {
	printf("host %d votes for %d in term %d\n", voter, x, disk[x].term);
	When(voter == victim, outlastOldCandidacies());
	enterTerm(voter, disk[x].term);
	disk[voter].vote = Just(x);
	role[x].ballot = role[x].ballot | Just(voter);
	When(voter == victim, role[x].doubted = IN_ELECTIONS);
	test(disk[x].applied, role[x].ballot, role[x].doubted);
	When(passed, win())
}

#define WouldVote(g) (!Has(role[x].ballot | role[x].barred, g) && !((g) == victim && role[x].old) && \
	disk[g].end <= disk[x].end && (disk[g].term < disk[x].term || \
	disk[g].term == disk[x].term && (disk[g].vote & ~Just(x)) == 0))

inline win() {
	printf("host %d leads term %d\n", x, disk[x].term);
	check(oneLeaderPerTerm, !Has(elected, disk[x].term));
	elected = elected | Just(disk[x].term);
	follow(x);
	role[x].leads = true;
	When(x == victim && plight != Sound && plight != Copied, plight = Clean; cleanAt = 0);
	for (i : 0 .. IndexOf(disk[x].end)) {
		history[disk[x].term].entry[i] = At(disk[x].end, i);
		history[disk[x].term].stages[i] = history[TermOf(disk[x].end)].stages[i]
	}
	append(x, 0);
	commit()
}

#if defined(NO_PROMISE_PAST_RESIGNATION) || defined(NO_CANDIDACY_LAPSE)
#define PROMISED 0
#elif defined(NO_PROMISE_BY_LEADER)
#define PROMISED (y & ~Just(x))
#else
#define PROMISED y
#endif

/* Leader x echoes the victim's nonce, after the hosts in y have answered
 * heartbeats sent since it first saw that nonce. Their promises, the leader's
 * too, outlast the old candidacies: a resignation frees them only for candidates
 * that knew of it when they stood. */
inline echo() {
	test(disk[x].applied, y, true);
	for (h : 0 .. HOSTS - 1) { When(Has(y, h) && disk[h].term > disk[x].term, passed = false) }
#ifdef NO_ROUND_BEFORE_ECHO
	passed = true;
#endif
	if
	:: passed && Has(y, x) ->
		printf("host %d echoes the nonce of %d\n", x, victim);
		enterTerm(victim, disk[x].term);
		for (l : 0 .. SITES - 1) { When(role[l].old, role[l].barred = PROMISED) }
		plight = Echoed;
		cleanAt = disk[x].end
	:: else
	fi
}

#ifdef NO_WAIT_FOR_ECHO
#define Listens(g) true
#else
#define Listens(g) ((g) != victim || plight != Suspect)
#endif

/* Host y takes leader x's log up to position z. A witness takes only a marker of the leader's term. */
#define WouldTake (y != x && Listens(y) && disk[y].term <= disk[x].term && !Extends(disk[y].end, z) && \
	(y < SITES || TermOf(z) == disk[x].term))

inline replicate() {
	printf("host %d takes entry %d of term %d from %d\n", y, IndexOf(z), TermOf(z), x);
	enterTerm(y, disk[x].term);
	When(y < SITES, follow(y));
	disk[y].end = z;
	When(y < SITES && StageOf(z) > disk[y].applied + 1, disk[y].applied = StageOf(z) - 1);
	When(TermOf(z) == disk[x].term && IndexOf(z) > role[x].acked[y], role[x].acked[y] = IndexOf(z));
	When(y == victim && plight == Echoed && z >= cleanAt, plight = Clean; cleanAt = 0);
	commit()
}

/* Leader x commits what it can. Acknowledgements count even if their sender has forgotten them. */
inline commit() {
	for (i : 1 .. IndexOf(disk[x].end)) {
		at = At(disk[x].end, i);
		set = 0;
		for (h : 0 .. HOSTS - 1) { When(role[x].acked[h] >= i, set = set | Just(h)) }
		if
		:: TermOf(at) == disk[x].term && StageQuorum(disk[x].applied, set) ->
			check(commitsFormOneLog, Extends(at, committed) || Extends(committed, at));
			When(Extends(at, committed), committed = at)
		:: else
		fi
	}
	skip
}

/* Site x hears, from anyone, that its next stage is committed. That ends a candidacy. */
inline apply() {
	passed = false;
	for (i : 1 .. IndexOf(disk[x].end)) {
		at = At(disk[x].end, i);
		When(StageOf(at) > disk[x].applied && Extends(committed, at), passed = true)
	}
	When(passed, printf("host %d applies stage %d\n", x, disk[x].applied + 1));
	if
	:: passed && role[x].leads -> disk[x].applied++; commit()
	:: passed && !role[x].leads -> disk[x].applied++; follow(x)
	:: else
	fi
}

#ifdef NO_DOUBT_IN_LEASES
#define IN_LEASES false
#else
#define IN_LEASES SUSPECTED
#endif

/* With -DGOAL=..., the check fails if the model can do what the goal says. */
#define CLEANED_HOST_LEADS_AGAIN (plight == Clean && l == victim && TermOf(committed) == disk[l].term && TermOf(committed) > 1)
#define CHANGE_ENDS_AFTER_ECHO   (plight == Echoed && disk[l].applied == 2)

inline checkLeases() {
	for (l : 0 .. SITES - 1) {
		if
		:: role[l].leads ->
			testHeartbeats(l, IN_LEASES);
			check(staleLeaderGetsNoLease, !passed || elected < Just(disk[l].term + 1));
#ifdef GOAL
			check(goalNotReached, !GOAL)
#endif
		:: else
		fi
	}
	skip
}

inline siteStep() {
	if
	:: disk[x].term < TERMS && Member(disk[x].applied, x) -> choose(y, disk[x].term + 1, TERMS); d_step { stand() }
	:: role[x].ballot != 0 -> choose(y, 0, HOSTS - 1); d_step { When(WouldVote(y), castVote(y)) }
	:: d_step { StageOf(disk[x].end) > disk[x].applied -> apply() }
	:: role[x].leads ->
		choose(y, 0, HOSTS - 1);
		choose(z, 1, IndexOf(disk[x].end));
		d_step { z = At(disk[x].end, z); When(WouldTake, replicate()) }
	:: role[x].leads && plight == Suspect && disk[victim].term <= disk[x].term -> choose(y, 1, EVERYONE); d_step { echo() }
	:: d_step { role[x].leads && writes < WRITES -> writes++; append(x, 0); commit() }
	:: d_step { role[x].leads && StageOf(disk[x].end) == disk[x].applied && disk[x].applied < LAST_STAGE ->
		append(x, 1); commit() }
	:: else
	fi
}

active proctype cluster() {
	d_step { tabulateQuorums() }
	do
	:: atomic {
		if
		:: plight == Sound -> choose(victim, 0, HOSTS - 1); d_step { backUp() }
		:: d_step { plight == Copied -> rollBack() }
		:: choose(x, 0, SITES - 1); siteStep()
		fi;
		d_step { checkLeases(); x = 0; y = 0; z = 0 }
	}
	od
}
