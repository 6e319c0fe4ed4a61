/*
 * What makes fencing.pml small enough to exhaust at five sites. Each reduction
 * drops only states that can show nothing that a remaining state does not.
 * -DUNREDUCED turns them off.
 */
hidden byte class[HOSTS]; /* the first host that no quorum can tell from this one */
hidden byte g, n, spare;

#define Swapped(set) (Has(set, g) == Has(set, h) -> (set) : (set) ^ (Just(g) | Just(h)))

inline classify() {
	for (h : 0 .. HOSTS - 1) {
		name[h] = h;
		class[h] = h;
		for (g : 0 .. h - 1) {
			passed = (class[h] == h && (g < SITES) == (h < SITES));
			for (n : 0 .. LAST_STAGE / 2) {
				passed = passed && Has(Half(n), g) == Has(Half(n), h);
				for (qSet : 0 .. EVERYONE) { passed = passed && Quorum(Half(n), qSet) == Quorum(Half(n), Swapped(qSet)) }
				skip
			}
			When(passed, class[h] = g)
		}
		skip
	}
	skip
}

inline pickVictim() {
#ifdef VICTIM
	victim = VICTIM;
#elif !defined(HONEST_DISKS)
	choose(victim, 0, HOSTS - 1);
	victim = class[victim];
#endif
	skip
}

/* Hosts of one class are interchangeable, so their rows are kept in order. */
inline sortHosts() {
	for (g : 0 .. HOSTS - 2) {
		for (h : g + 1 .. HOSTS - 1) {
			n = (class[g] == class[h] && g != victim && h != victim -> 0 : WIDTH);
			do
			:: n < WIDTH && host[g].cell[n] == host[h].cell[n] -> n++
			:: else -> break
			od;
			When(n < WIDTH && host[g].cell[n] < host[h].cell[n], swapHosts())
		}
		skip
	}
	skip
}

inline swapHosts() {
	for (n : 0 .. WIDTH - 1) { spare = host[g].cell[n]; host[g].cell[n] = host[h].cell[n]; host[h].cell[n] = spare }
	spare = name[g]; name[g] = name[h]; name[h] = spare
}

/* An acknowledgement of an entry that is no longer pending decides nothing. */
inline forgetAcknowledgements() {
	for (u : 1 .. TERMS) {
		for (h : 0 .. HOSTS - 1) { When(!Pending(u, Acked(h, u)), Acked(h, u) = 0) }
		skip
	}
	skip
}

#ifdef REPEATED_VOTES
#define MayYetVote(g, term) (Term(g) <= (term))
#define StaysInDoubt(term)  false
#else
#define StaysInDoubt(term)  candidacy[term].doubted
#if defined(NO_NONCE_IN_TICKET) || defined(NO_FROZEN_TICKETS) || defined(NO_RESIGNATION_BEFORE_STANDING)
#define MayYetVote(g, term) (Term(g) < (term))
#else
#define MayYetVote(g, term) (Term(g) < (term) && HasTicket(g, term))
#endif
#endif

/* A candidacy that never wins only raises terms and voids tickets, so any run is
 * still possible without it. A run is therefore given up as soon as one is hopeless. */
inline giveUpIfHopeless() {
	again = false;
	for (u : 0 .. TERMS) {
		if
		:: candidacy[u].open ->
			Gather(h == victim || Has(Ballots(h), u) || MayYetVote(h, u));
			test(candidacy[u].view, set, StaysInDoubt(u));
			again = again || !passed
		:: else
		fi
	}
	When(again, startOver())
}

/* The search has seen the first state, and so turns back. */
inline startOver() {
	for (u : 0 .. TERMS) {
		close(u);
		leader[u].last = 0; leader[u].known = 0;
		for (i : 0 .. LONGEST) { leader[u].entry[i] = 0; leader[u].stages[i] = 0 }
		skip
	}
	for (h : 0 .. HOSTS - 1) {
		for (i : 0 .. WIDTH - 1) { host[h].cell[i] = 0 }
		skip
	}
	status = CLEAN; roundTerm = 0; roundViews = 0; cleanAt = 0; trusted = 0;
	elected = 0; committed = 0; writes = 0
}

inline reduce() {
#ifndef UNREDUCED
	giveUpIfHopeless();
	forgetAcknowledgements();
	sortHosts();
#endif
	skip
}
