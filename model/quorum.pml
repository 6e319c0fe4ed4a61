/*
 * Quorums, shared by all the models.
 *
 * A set of hosts is a byte: the sites in rank order from bit 0, then the
 * outside witnesses. One half of a membership is such a set: its voting sites
 * and the outside witnesses seated in its panel. A membership is a pair of
 * halves, which are equal unless a change is under way.
 *
 * A half may also have the bit LAST, which says that its one or two sites are all in
 * one region. It stands for Half.Twins and Half.FencedByPanel in the code. There can
 * then be seven hosts at most.
 */

#define HOSTS      (SITES + WITNESSES)
#define EVERYONE   ((1 << HOSTS) - 1)
#define ALL_SITES  ((1 << SITES) - 1)

#define Just(h)      (1 << (h))
#define Has(set, h)  (((set) >> (h)) & 1)
#define Sites(set)   ((set) & ALL_SITES)
#define Outside(set) ((set) & EVERYONE & ~ALL_SITES)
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
#define LAST 128
#if HOSTS > 7
#error a set of hosts has no room for LAST
#endif

/* Tables, filled once. Hidden variables are no part of the state, so all the
 * others are scratch that never carries a value out of a d_step. */
hidden byte size[256];
hidden byte quorum[256 * 256];
hidden int qHalf, qSet;

#define Majority(of, set) (2 * size[(of) & (set)] > size[of])

/* The top-ranked voting site keeps the panel odd. It sits there as itself. */
#define Panel(half) (Outside(half) | (size[Outside(half)] % 2 == 0 -> TopRanked(half) : 0))
#define LastRegion(half) ((half) >= LAST)
#define Twins(half)      (LastRegion(half) && size[Sites(half)] == 2)

#ifdef NO_SECOND_VOTE_FOR_THE_PANEL
#define BESIDE_TWINS 1
#else
#define BESIDE_TWINS 2
#endif
#define PanelVotes(half) (Twins(half) -> BESIDE_TWINS : (size[Sites(half)] % 2 == 0 || size[Sites(half)] == 1))

#ifdef NO_PANEL_MAJORITY
#define PanelAgrees(half, set) ((Panel(half) & (set)) != 0)
#else
#define PanelAgrees(half, set) Majority(Panel(half), set)
#endif

#define Counts(half, set) \
	(2 * (size[Sites(half) & (set)] + PanelVotes(half) * PanelAgrees(half, set)) > size[Sites(half)] + PanelVotes(half))
#define Quorum(half, set) quorum[(half) * 256 + (set)]
#define JointQuorum(was, next, set) (Quorum(was, set) && Quorum(next, set))

inline tabulateQuorums() {
	for (qSet : 1 .. EVERYONE) { size[qSet] = size[qSet / 2] + qSet % 2 }
	for (qHalf : 1 .. EVERYONE) {
		for (qSet : 0 .. EVERYONE) {
			Quorum(qHalf, qSet) = Counts(qHalf, qSet);
			Quorum(qHalf | LAST, qSet) = Counts(qHalf | LAST, qSet)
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
