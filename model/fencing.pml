/*
 * Terms do the fencing: elections with tickets, commits and confirmed reads, with
 * no clock, while one host keeps coming back on old disks.
 *
 * That host, the victim, goes back in term, so terms cannot be run one after
 * another as in membership.pml: here votes, acknowledgements and leaders interleave
 * freely. Other hosts' restarts are left out, since a suspect whose disk is current,
 * and whose tickets are void, only makes the rules stricter.
 *
 * Size: SITES, WITNESSES, TERMS, WRITES and the change FROM .. TO, or .. THEN.
 * With REPEATED_VOTES a candidate may ask again in the same term, any number of times.
 * With FORCED_RECOVERY an operator may found an era; HONEST_DISKS spares the victim.
 */
#include "quorum.pml"
#include "state.pml"
#include "reads.pml"

hidden byte oneLeaderPerTerm, commitsFormOneLog, goalNotReached;

/* With -DGOAL=..., the check fails if the model can do what the goal says. */
#ifdef GOAL
#define Reach(goal, cond) check(goalNotReached, !(GOAL == (goal) && (cond)))
#else
#define Reach(goal, cond) skip
#endif
#define SUSPECT_IS_ELECTED    1
#define HANDOVER_WINS         2
#define CHANGE_ENDS_IN_DOUBT  3
#define ECHO_VOIDS_A_TICKET   4
#define REPEATED_VOTE_WINS    5

/* A ticket is a host's start nonce and a count. The pair never repeats, so all that
 * matters is whether it has changed since, and that is one bit. Here host g gives its
 * word in a term. Its count moves, which voids all its tickets; the model voids only
 * those for later terms, which are the ones that the rule is there for. */
#define Count(g, inTerm) Tickets(g) = Tickets(g) & UpTo(inTerm)
#define UpTo(term)       (Just((term) + 1) - 1)

inline enterTerm(g) { Term(g) = x; Tickets(g) = Tickets(g) & ~UpTo(x) }

/* A handover needs no tickets. Nor does the victim, either to vote or to stand, which
 * covers its asking and being asked again. */
#ifdef NO_RESIGNATION_BEFORE_STANDING
#define HandedOver(term) Has(elected, (term) - 1)
#else
#define HandedOver(term) (candidacy[term].resigned != 0)
#endif
#define HasTicket(g, term) ((g) == victim || Has(victimStands, term) || HandedOver(term) || Has(Tickets(g), term))

#include "reduce.pml"

#ifdef NO_DOUBT_IN_ELECTIONS
#define IN_ELECTIONS false
#else
#define IN_ELECTIONS SUSPECTED
#endif

/* The term whose resignation spares a candidate for term x its tickets. */
#ifdef NO_HANDOVER_TO_NEXT_TERM_ONLY
#define PREDECESSOR 1
#else
#define PREDECESSOR (x - 1)
#endif

/* A leader gives up before its successor stands, and echoes nothing more. */
inline handOver() {
	printf("the leader of term %d resigns\n", PREDECESSOR);
	candidacy[x].resigned = PREDECESSOR;
	resigned = resigned | Just(PREDECESSOR);
	When(roundTerm == PREDECESSOR, roundViews = 0)
}

inline issueTickets() {
	for (h : 0 .. HOSTS - 1) { When(!HasTicket(h, x) && Term(h) < x, Tickets(h) = Tickets(h) | Just(x)) }
	skip
}

/* Site y stands for term x at stage z. A pre-vote could only keep it from that, so
 * all that is left of one is the tickets, issued at the latest moment that they can be. */
inline stand() {
	printf("host %d stands for term %d, at stage %d\n", name[y], x, z);
	candidacy[x].open = true; candidacy[x].end = End(y); candidacy[x].view = z;
	When(y == victim, victimStands = victimStands | Just(x));
	When(y == victim && status == FORGETFUL, status = SUSPECT);
	issueTickets();
#if defined(NO_COUNT_OF_LEADING) || defined(NO_FRESH_TERM_IN_PREVOTE) || defined(NO_DOUBT_IN_HANDOVER)
	Stood(y) = Stood(y) | Just(x);
#endif
	castVote()
}

/* A host that is in the term of an open candidacy has voted for it, and grants it again without a ticket. */
#define WouldVote (Term(y) <= x && End(y) <= candidacy[x].end && !Has(Ballots(y), x))
#define Honours   (Term(y) == x || HasTicket(y, x))

/* A new round in the same term has all the tickets that came before it, and none of the old answers. */
inline askAgain() {
	printf("the candidate for term %d asks again\n", x);
#ifndef NO_FRESH_COUNT_IN_REPEAT
	for (h : 0 .. HOSTS - 1) { Ballots(h) = Ballots(h) & ~Just(x) }
	candidacy[x].doubted = false;
#endif
#ifdef GOAL
	candidacy[x].repeated = true;
#endif
	issueTickets();
	moved = true
}

/* Host y votes in term x. The vote counts even if it is later forgotten. */
inline castVote() {
	printf("host %d votes in term %d\n", name[y], x);
	enterTerm(y);
	Ballots(y) = Ballots(y) | Just(x);
#ifndef NO_COUNT_OF_VOTES
	Count(y, x);
#endif
	When(y == victim, candidacy[x].doubted = IN_ELECTIONS);
	moved = true
}

inline countVotes() {
	Gather(Has(Ballots(h), x));
	test(candidacy[x].view, set, candidacy[x].doubted);
	When(passed, win())
}

inline win() {
	printf("term %d has a leader\n", x);
	Reach(SUSPECT_IS_ELECTED, Has(victimStands, x) && SUSPECTED && committed != 0);
	Reach(REPEATED_VOTE_WINS, candidacy[x].repeated && committed != 0);
	Reach(HANDOVER_WINS, HandedOver(x) && committed != 0);
	elected = elected | Just(x);
	When(Has(victimStands, x), setStatus(CLEAN));
	at = candidacy[x].end;
	for (i : 0 .. IndexOf(at)) { leader[x].entry[i] = At(at, i); leader[x].stages[i] = leader[TermOf(at)].stages[i] }
	leader[x].last = at;
	leader[x].known = candidacy[x].view;
	append(x, 0);
	close(x)
}

/* A voter grants the same candidate the same term again. So a site that won a term
 * and forgot is stopped only by the pre-vote, which a handover would skip. */
#if defined(NO_FRESH_TERM_IN_PREVOTE)
#define AsksAgain(g) ((g) == victim && Has(Stood(g), TERMS) && SUSPECTED)
#elif defined(NO_DOUBT_IN_HANDOVER)
#define AsksAgain(g) ((g) == victim && Has(Stood(g), TERMS) && SUSPECTED && Has(elected, TERMS - 1))
#else
#define AsksAgain(g) false
#endif

/* Whether the last term could have a second leader. Of two winners, one got no vote
 * from the victim or its later vote. That one's voters do nothing afterwards that
 * matters, so it may as well stand now and get all its votes at once. Terms can be
 * skipped, so the last one stands for any. */
inline checkRivals() {
	for (k : 0 .. SITES - 1) {
		Gather((Term(h) < TERMS || AsksAgain(k)) && End(h) <= End(k));
		findViews(End(k));
		for (v : 0 .. LAST_STAGE) {
			test(v, set, IN_ELECTIONS);
			passed = passed && Has(views, v) && Member(v, k) && Has(set, k);
			When(passed, printf("the set %d elects host %d in term %d too\n", set, name[k], TERMS));
			check(oneLeaderPerTerm, !passed)
		}
		skip
	}
	skip
}

inline append(inTerm, step) {
	i = IndexOf(leader[inTerm].last) + 1;
	leader[inTerm].stages[i] = StageOf(leader[inTerm].last) + step;
	leader[inTerm].last = Position(inTerm, i);
	leader[inTerm].entry[i] = leader[inTerm].last;
	printf("the leader of term %d appends entry %d, of stage %d\n", inTerm, i, leader[inTerm].stages[i])
}

inline setStatus(to) { status = to; roundTerm = 0; roundViews = 0; cleanAt = 0 }

/* The old disk may hold any log that there has ever been, with the lowest term that
 * goes with it. A log only keeps the victim from voting, so it has none unless it stands. */
inline rollBack(to) {
	printf("host %d restarts on an old disk, which ends at entry %d of term %d\n", name[victim], IndexOf(to), TermOf(to));
	Term(victim) = TermOf(to); End(victim) = to;
	setStatus(FORGETFUL)
}

inline forget() { When(status == FORGETFUL, Term(victim) = 0; End(victim) = 0) }

/* Host y answers a heartbeat that the leader of term x sent after it saw the victim's nonce.
 * The leader is one of those hosts: its count moves when it wins, and it issues no ticket while it leads. */
inline heed() {
	printf("host %d answers a heartbeat of term %d\n", name[y], x);
	z = z | Just(y);
#if defined(NO_COUNT_OF_LEADING)
	When(!Has(Stood(y), x), Count(y, x))
#elif !defined(NO_COUNT_OF_HEARTBEATS)
	at = Tickets(y);
	Count(y, x);
	Reach(ECHO_VOIDS_A_TICKET, Tickets(y) != at && Ballots(victim) != 0)
#endif
}

/* One round of such heartbeats. An answer is no harder to get, and voids no more
 * tickets, for coming sooner; so they all come at once. A host with no ticket to
 * lose always answers. The leader may count them at any later stage. */
inline sendHeartbeats() {
	for (y : 0 .. HOSTS - 1) {
		if
		:: d_step { Term(y) <= x -> heed() }
		:: Term(y) > x || Tickets(y) != 0
		fi
	}
	skip;
	d_step {
		for (v : 0 .. LAST_STAGE) {
			test(v, z, true);
#ifdef NO_ROUND_BEFORE_ECHO
			passed = true;
#endif
			When(passed, status = SUSPECT; roundTerm = x; roundViews = roundViews | Just(v))
		}
		moved = true
	}
}

/* The echo comes as soon as it can, and the victim may be as slow as it likes to act on it. */
inline echo() {
	findLeaderViews(roundTerm);
	if
	:: (roundViews & views) != 0 ->
		printf("the leader of term %d echoes the nonce of host %d\n", roundTerm, name[victim]);
		at = leader[roundTerm].last;
		setStatus(ECHOED);
		cleanAt = at
	:: else
	fi;
	When(status == ECHOED && End(victim) >= cleanAt, printf("host %d is clean\n", name[victim]); setStatus(CLEAN))
}

#ifdef NO_WAIT_FOR_ECHO
#define Listens(g) true
#else
#define Listens(g) ((g) != victim || status == CLEAN || status == ECHOED && x >= TermOf(cleanAt))
#endif

/* Host y takes the log of term x up to position z. A witness takes only a marker of that term. */
#define WouldTake (!Extends(End(y), z) && (y < SITES || TermOf(z) == x))

inline replicate() {
	printf("host %d takes entry %d of term %d from the leader of term %d\n", name[y], IndexOf(z), TermOf(z), x);
	enterTerm(y);
	End(y) = z;
	When(TermOf(z) == x && IndexOf(z) > Acked(y, x), Acked(y, x) = IndexOf(z));
	moved = true
}

/* Every leader commits what it can. Acknowledgements count even if their sender has forgotten them. */
inline commit() {
	again = true;
	do
	:: again ->
		again = false;
		for (u : 1 .. TERMS) {
			for (k : 1 .. IndexOf(leader[u].last)) {
				at = leader[u].entry[k];
				When(TermOf(at) == u && Pending(u, k), tryToCommit())
			}
			skip
		}
	:: else -> break
	od;
	skip
}

inline tryToCommit() {
	Gather(Acked(h, u) >= k);
	findLeaderViews(u);
	for (v : 0 .. LAST_STAGE) {
		if
		:: Has(views, v) && StageQuorum(v, set) && Pending(u, k) ->
			printf("entry %d of term %d is committed\n", k, u);
			check(commitsFormOneLog, Extends(at, committed) || Extends(committed, at));
			Reach(CHANGE_ENDS_IN_DOUBT, status == ECHOED && StageOf(at) == LAST_STAGE);
			When(Extends(at, committed), committed = at);
			When(StageOf(at) > leader[u].known, leader[u].known = StageOf(at));
			again = true
		:: else
		fi
	}
	skip
}

/* One change at a time. */
inline propose() {
	findLeaderViews(x);
	When(Has(views, StageOf(leader[x].last)), append(x, 1); moved = true)
}

inline leaderStep() {
	if
	:: choose(y, 0, HOSTS - 1);
		if
		:: Term(y) <= x && Listens(y) && End(y) != leader[x].last ->
			choose(z, 1, IndexOf(leader[x].last));
			d_step { z = leader[x].entry[z]; When(WouldTake, replicate()) }
		:: else
		fi
	:: status == FORGETFUL && !Has(resigned, x) -> sendHeartbeats()
	:: d_step { writes < WRITES -> writes++; append(x, 0); moved = true }
	:: d_step { StageOf(leader[x].last) < LAST_STAGE -> propose() }
	fi
}

inline standStep() {
	choose(z, 0, StageOf(End(y)));
	d_step { findViews(End(y)); moved = (Has(views, z) && Member(z, y)) }
	if
	:: d_step { moved && y != victim && x > PREDECESSOR && Has(elected, PREDECESSOR) -> handOver() }
	:: skip
	fi;
	d_step { When(moved, stand()) }
}

inline pickOldDisk() {
	choose(y, 0, TERMS);
	choose(z, 0, IndexOf(leader[y].last));
	d_step { z = leader[y].entry[z]; rollBack(z); y = victim }
}

inline voteStep() {
	if
	:: d_step { WouldVote && Honours -> castVote() }
#if defined(NO_NONCE_IN_TICKET)
	:: d_step { WouldVote && !Honours -> printf("host %d restarts, and its count comes to its ticket's again\n", name[y]); castVote() }
#elif defined(NO_FROZEN_TICKETS)
	:: d_step { WouldVote && !Honours -> printf("host %d answers the pre-vote late, with a new ticket\n", name[y]); castVote() }
#endif
	:: else
	fi
}

inline termStep() {
	if
	:: Has(elected, x) -> leaderStep()
	:: candidacy[x].open -> choose(y, 0, HOSTS - 1); voteStep()
#ifdef REPEATED_VOTES
	:: d_step { candidacy[x].open -> askAgain() }
	:: d_step { candidacy[x].open && !Has(victimStands, x) && x > PREDECESSOR && Has(elected, PREDECESSOR) -> handOver(); askAgain() }
#endif
	:: else ->
		if
		:: choose(y, 0, SITES - 1)
		:: status == FORGETFUL && victim < SITES -> pickOldDisk()
		fi;
		When(Term(y) < x, standStep())
	fi
}

/* All that follows from a step. */
inline settle() {
	When(candidacy[x].open, countVotes());
	commit();
	echo();
	When(Has(elected, TERMS), checkRivals());
	checkLateReads();
	reduce()
}

active proctype cluster() {
	atomic {
		d_step { tabulateQuorums(); classify() }
		pickVictim()
	}
	do
	:: atomic {
		if
		:: choose(x, 1, TERMS); termStep()
#ifndef HONEST_DISKS
		:: d_step { status != FORGETFUL && victimStands == 0 -> rollBack(0); moved = true } /* a restart would end its candidacy */
		:: status == FORGETFUL && victim < SITES && Has(elected, TERMS) -> pickOldDisk(); d_step { checkRivals() }
#endif
#ifdef FORCED_RECOVERY
		:: !Has(elected, NEW_ERA) -> choose(z, 1, EVERYONE); d_step { foundEra() }
#endif
		fi;
		d_step {
			forget();
			When(moved, settle());
			moved = false; x = 0; y = 0; z = 0
		}
	}
	od
}
