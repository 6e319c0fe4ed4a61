/*
 * Quorums, shared by all the models.
 *
 * A set of hosts is a byte: the sites in rank order from bit 0, then the
 * outside witnesses. One half of a membership is such a set: its voting sites
 * and the outside witnesses seated in its panel. A membership is a pair of
 * halves, which are equal unless a change is under way.
 */

#define HOSTS      (SITES + WITNESSES)
#define EVERYONE   ((1 << HOSTS) - 1)
#define ALL_SITES  ((1 << SITES) - 1)

#define Just(h)      (1 << (h))
#define Has(set, h)  (((set) >> (h)) & 1)
#define Sites(set)   ((set) & ALL_SITES)
#define Outside(set) ((set) & ~ALL_SITES)
#define TopRanked(set) ((set) & -(set))

/* Names for writing a half on the command line, as in -DFROM=A+B+W1. */
#define A  1
#define B  2
#define C  4
#define D  8
#define E  16
#define W1 (1 << SITES)
#define W2 (2 << SITES)
#define W3 (4 << SITES)

/* Tables, filled once. Hidden variables are no part of the state, so all the
 * others are scratch that never carries a value out of a d_step. */
hidden byte size[256];
hidden byte quorum[256 * 256];
hidden int qHalf, qSet, qSeats, qAyes;

#define Majority(of, set) (2 * size[(of) & (set)] > size[of])

/* The top-ranked voting site keeps the panel odd. It sits there as itself. */
#define Panel(half) (Outside(half) | (size[Outside(half)] % 2 == 0 -> TopRanked(half) : 0))
#define PanelVotes(half) (size[Sites(half)] % 2 == 0 || size[Sites(half)] == 1)

#ifdef NO_PANEL_MAJORITY
#define PanelAgrees(half, set) ((Panel(half) & (set)) != 0)
#else
#define PanelAgrees(half, set) Majority(Panel(half), set)
#endif

#define Quorum(half, set) quorum[(half) * 256 + (set)]
#define JointQuorum(was, next, set) (Quorum(was, set) && Quorum(next, set))

inline tabulateQuorums() {
	for (qSet : 1 .. EVERYONE) { size[qSet] = size[qSet / 2] + qSet % 2 }
	for (qHalf : 1 .. EVERYONE) {
		for (qSet : 0 .. EVERYONE) {
			qSeats = size[Sites(qHalf)] + PanelVotes(qHalf);
			qAyes = size[Sites(qHalf) & qSet] + (PanelVotes(qHalf) && PanelAgrees(qHalf, qSet));
			Quorum(qHalf, qSet) = (2 * qAyes > qSeats)
		}
	}
	skip
}

/* Any value from lo to hi. */
inline choose(v, lo, hi) {
	v = lo;
	do
	:: v < hi -> v++
	:: break
	od;
	skip
}

/* Checks a property under its own name, which is then what pan reports. */
inline check(name, holds) { name = (holds); assert(name) }

/* Branches are taken only inside a d_step, so this adds no states. */
#define When(cond, then) if :: (cond) -> then :: else fi

/* Two of the models script a change from the half FROM to the half TO, and
 * perhaps a second one to the half THEN. The odd stages are the joint ones. */
#ifndef TO
#define TO FROM
#endif
#ifdef THEN
#define Half(n)    ((n) == 0 -> (FROM) : ((n) == 1 -> (TO) : (THEN)))
#define LAST_STAGE 4
#else
#define Half(n)    ((n) == 0 -> (FROM) : (TO))
#if (FROM) == (TO)
#define LAST_STAGE 0
#else
#define LAST_STAGE 2
#endif
#endif
#define OldHalf(stage) Half((stage) / 2)
#define NewHalf(stage) Half(((stage) + 1) / 2)
#define StageQuorum(stage, set) JointQuorum(OldHalf(stage), NewHalf(stage), set)
#define Member(stage, h)        Has(OldHalf(stage) | NewHalf(stage), h)
