/*
 * Leases: while clocks drift within a bound, no leader holds one once a later leader
 * has been elected. fencing.pml shows what holds when they do not.
 *
 * Logs are left out. What membership.pml shows about them stands in: whoever is
 * elected acts on the newest committed membership, or on the one before it.
 *
 * Every exchange happens at an instant. That is the worst case: a heartbeat that
 * is slow to arrive buys the same lease with a later promise, and a vote that is
 * cast early only makes the voter refuse the old leader sooner.
 *
 * Size: SITES, WITNESSES, TERMS, the change FROM .. TO, and in ticks the longest
 * PROMISE and the DRIFT within any one. The leader may ask for a shorter promise.
 */
#include "quorum.pml"

#ifdef NO_DRIFT_ALLOWANCE
#define Lease(ticks) (ticks)
#elif defined(NO_LENGTH_IN_REPLY) /* the leader has since come to ask for longer promises */
#define Lease(ticks) (PROMISE - DRIFT)
#else
#define Lease(ticks) ((ticks) - DRIFT)
#endif

#define SHORTEST (DRIFT + 1)

#define ANY_TERM 255 /* a host that starts does not know whom it had promised */

typedef Promise {
	byte left;   /* ticks, on the host's clock */
	byte gained; /* how far that clock has gained on the leader's */
	byte term
}

typedef Leadership {
	bool held;
	byte committed, applied; /* stages of the change, as this leader knows them */
	byte trust[HOSTS]        /* ticks for which each promise still counts */
}

byte term[HOSTS];
Promise promise[HOSTS];
Leadership lead[SITES];
byte elected;   /* the latest term with a leader */
byte committed; /* the latest stage */
byte resigned;  /* a set of terms; the news of each may reach anyone, at any time */
byte x, y;      /* the choices of the current step */

hidden byte h, l, set, stage, least;
hidden byte oldLeaderIsFenced, goalNotReached;

inline setPromise(g, ticks, forTerm) {
	promise[g].left = ticks;
	promise[g].gained = 0;
	promise[g].term = forTerm
}

inline countDown(g) {
	When(promise[g].left > 0, promise[g].left--);
	When(promise[g].left == 0, setPromise(g, 0, 0))
}

inline stopLeading(s) {
	lead[s].held = false;
	lead[s].committed = 0;
	lead[s].applied = 0;
	for (l : 0 .. HOSTS - 1) { lead[s].trust[l] = 0 }
	skip
}

/* A leader gives up its lease for good before it says so. */
inline resign(s) {
	printf("host %d resigns term %d\n", s, term[s]);
	resigned = resigned | Just(term[s]);
#ifndef NO_LEASE_GIVEN_UP
	stopLeading(s)
#endif
}

#ifdef NO_LIMIT_ON_NEWS
#define Voids(t, g) (promise[g].term != ANY_TERM)
#elif defined(NO_START_PROMISE_KEPT)
#define Voids(t, g) (promise[g].term <= (t) || promise[g].term == ANY_TERM)
#else
#define Voids(t, g) (promise[g].term <= (t))
#endif

#define Leads(g) ((g) < SITES && lead[(g) % SITES].held)

inline tick() {
	printf("tick\n");
	for (h : 0 .. HOSTS - 1) {
		countDown(h);
		for (l : 0 .. SITES - 1) { When(lead[l].trust[h] > 0, lead[l].trust[h]--) }
	}
	skip
}

/* Leader x's heartbeat reaches host y, and its reply takes the place of any earlier one. */
inline heartbeat(length) {
	printf("host %d promises %d for %d ticks\n", y, x, length);
	When(Leads(y), resign(y); stopLeading(y));
	term[y] = term[x];
	setPromise(y, length, term[x]);
	lead[x].trust[y] = Lease(length)
}

/* If the reply is lost, the leader goes on counting on the earlier one. */
inline heartbeatWithoutReply() {
	printf("host %d promises %d for %d ticks, and its reply is lost\n", y, x, SHORTEST);
#ifndef NO_PROMISE_KEPT_AT_ITS_LONGEST
	When(promise[y].left < SHORTEST, promise[y].left = SHORTEST)
#else
	promise[y].left = SHORTEST
#endif
}

/* A vote is a promise too, so that the winner may admit writes at once. */
inline vote(g) {
	term[g] = elected;
#ifndef NO_PROMISE_IN_VOTE
	When(g != x, setPromise(g, SHORTEST, elected));
#endif
	When(g != x, lead[x].trust[g] = SHORTEST - DRIFT)
}

inline gain() {
	printf("the clock of host %d gains a tick\n", x);
	promise[x].gained++;
	countDown(x)
}

inline hearOfResignation() {
	printf("host %d hears that term %d has resigned\n", x, y);
	setPromise(x, 0, 0)
}

inline apply() {
	lead[x].applied++;
	printf("host %d applies stage %d\n", x, lead[x].applied)
}

inline restart() {
	printf("host %d restarts\n", x);
	When(Leads(x), stopLeading(x));
#ifdef NO_START_PROMISE
	setPromise(x, 0, 0)
#elif defined(NO_LONGEST_PROMISE_AT_START)
	setPromise(x, SHORTEST, ANY_TERM)
#else
	setPromise(x, PROMISE, ANY_TERM)
#endif
}

#ifdef NO_SITE_PROMISE
#define Bound(g) ((g) >= SITES && promise[g].left > 0)
#elif defined(NO_WITNESS_PROMISE)
#define Bound(g) ((g) < SITES && promise[g].left > 0)
#else
#define Bound(g) (promise[g].left > 0)
#endif

/* The hosts in y, none of them needless, elect site x, which is `behind` by one stage or none. */
inline elect(behind) {
	stage = committed - behind;
	least = Member(stage, x) && Has(y, x) && StageQuorum(stage, y);
	for (h : 0 .. HOSTS - 1) {
		When(Has(y, h) && (Bound(h) || Leads(h) || h != x && StageQuorum(stage, y & ~Just(h))), least = false)
	}
	if
	:: least ->
		elected++;
		printf("the set %d elects host %d in term %d, at stage %d\n", y, x, elected, stage);
		for (h : 0 .. HOSTS - 1) { When(Has(y, h), vote(h)) }
		lead[x].held = true;
		lead[x].committed = committed;
		lead[x].applied = stage
	:: else
	fi
}

/* Leader x commits the next stage, if enough hosts still follow it. */
inline commit() {
	set = 0;
	for (h : 0 .. HOSTS - 1) { When(term[h] <= term[x], set = set | Just(h)) }
	When(StageQuorum(lead[x].applied, set), lead[x].committed++; committed = lead[x].committed)
}

#ifdef NO_LEASE_UNDER_OLD_HALF
#define Leased(s) Quorum(NewHalf(lead[s].applied), set)
#elif defined(NO_LEASE_UNDER_NEW_HALF)
#define Leased(s) Quorum(OldHalf(lead[s].applied), set)
#else
#define Leased(s) StageQuorum(lead[s].applied, set)
#endif

/* With -DGOAL=..., the check fails if the model can do what the goal says. */
#define LEASE_IN_THE_LAST_TERM_AND_STAGE (term[l] == TERMS && lead[l].applied == LAST_STAGE)
#define HAND_OVER                        (Has(resigned, term[l] - 1) && term[l] == 2)

inline checkLeases() {
	for (l : 0 .. SITES - 1) {
		set = Just(l);
		for (h : 0 .. HOSTS - 1) { When(lead[l].trust[h] > 0, set = set | Just(h)) }
		if
		:: lead[l].held && Leased(l) ->
			check(oldLeaderIsFenced, term[l] == elected);
#ifdef GOAL
			check(goalNotReached, !GOAL)
#endif
		:: else
		fi
	}
	skip
}

inline hostStep() {
	if
	:: d_step { restart() }
	:: d_step { promise[x].left > 0 && promise[x].gained < DRIFT -> gain() }
	:: promise[x].left > 0 && resigned != 0 ->
		choose(y, 1, elected);
		d_step { When(Has(resigned, y) && Voids(y, x), hearOfResignation()) }
	:: x < SITES && !Leads(x) && !Bound(x) && elected < TERMS ->
		choose(y, 1, EVERYONE);
		if
		:: d_step { elect(0) }
		:: d_step { committed > 0 -> elect(1) }
		fi
	:: Leads(x) -> leaderStep()
	fi
}

inline leaderStep() {
	if
	:: choose(y, 0, HOSTS - 1);
		if
		:: d_step { y != x && term[y] <= term[x] -> heartbeat(PROMISE) }
		:: d_step { y != x && term[y] <= term[x] -> heartbeat(SHORTEST) }
		:: d_step { lead[x].trust[y] > 0 && promise[y].term == term[x] -> heartbeatWithoutReply() }
		:: else
		fi
	:: d_step { resign(x) }
	:: d_step { lead[x].applied == lead[x].committed && lead[x].committed < LAST_STAGE -> commit() }
	:: d_step { lead[x].applied < lead[x].committed -> apply() }
#ifdef NO_COUNT_FROM_SENDING /* a slow reply arrives, and the leader counts from now */
	:: choose(y, 0, HOSTS - 1); d_step { When(lead[x].trust[y] > 0, lead[x].trust[y] = Lease(PROMISE)) }
#endif
	fi
}

active proctype cluster() {
	d_step { tabulateQuorums() }
	do
	:: atomic {
		if
		:: d_step { tick() }
		:: choose(x, 0, HOSTS - 1); hostStep()
		fi;
		d_step { checkLeases(); x = 0; y = 0 }
	}
	od
}
