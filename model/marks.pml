/*
 * Marks: what a position proves once there may be two histories.
 *
 * No quorum is asked for. Any log may lead any later term than its last entry's,
 * however often that term has been led, and any log may go back at any moment.
 * That covers any number of old disks, and any wrong word of an operator.
 *
 * As in the code, an entry has only its term, and Raft compares nothing else. A log
 * keeps one mark for each of its terms. A leader's mark is its serial number.
 */

#define Cell(l, i)     ((l) * (LENGTH + 1) + (i))
#define Term(l, i)     term[Cell(l, i)]
#define Writer(l, i)   writer[Cell(l, i)] /* stands for the entry's data */
#define Mark(l, t)     mark[(l) * (TERMS + 1) + (t)]
#define Clashes(l, m, t) (Mark(l, t) != 0 && Mark(l, t) != Mark(m, t))

byte term[LOGS * (LENGTH + 1)], writer[LOGS * (LENGTH + 1)], mark[LOGS * (TERMS + 1)];
byte last[LOGS];
byte leads[LOGS]; /* its serial number, while it leads the term of its last entry */
byte leaders;
byte x, y, from, to; /* the choices of the current step */

hidden byte a, b, i, ofEntry, same, refused, positionProvesAllBefore, goalNotReached;

inline choose(v, least, most) {
	v = least;
	do
	:: v < most -> v++
	:: break
	od
}

/* Forgets the entries after an index, and the terms that only they had. */
inline cut(l, keep) {
	do
	:: last[l] > keep ->
		if
		:: Term(l, last[l]) != Term(l, last[l] - 1) -> Mark(l, Term(l, last[l])) = 0
		:: else
		fi;
		Term(l, last[l]) = 0; Writer(l, last[l]) = 0; last[l]--
	:: else -> break
	od;
	skip
}

inline add(l, ofTerm, withMark, by) {
	if
	:: Term(l, last[l]) != ofTerm -> Mark(l, ofTerm) = withMark
	:: else
	fi;
	last[l]++; Term(l, last[l]) = ofTerm; Writer(l, last[l]) = by
}

#ifdef NO_MARK_DRAWN
#define Drawn 1
#else
#define Drawn leaders
#endif

inline check() {
	positionProvesAllBefore = true; goalNotReached = true;
	for (a : 0 .. LOGS - 1) {
		for (b : 0 .. LOGS - 1) {
			same = true;
			for (i : 1 .. LENGTH) {
				same = same && Writer(a, i) == Writer(b, i);
				if
				:: Term(a, i) != 0 && Term(a, i) == Term(b, i) && !same ->
					positionProvesAllBefore = positionProvesAllBefore && Clashes(a, b, Term(a, i));
					goalNotReached = false
				:: else
				fi
			}
		}
	}
	assert(positionProvesAllBefore);
#ifdef GOAL /* two histories share a term and an index */
	assert(goalNotReached);
#endif
	x = 0; y = 0; from = 0; to = 0
}

active proctype logs() {
	do
	:: atomic {
		choose(x, 0, LOGS - 1);
		if
		:: leaders < LEADERS && last[x] < LENGTH && Term(x, last[x]) < TERMS ->
			choose(y, Term(x, last[x]) + 1, TERMS);
			printf("%d leads term %d\n", x, y);
			d_step { leaders++; leads[x] = leaders; add(x, y, Drawn, leaders) }
		:: leads[x] != 0 && last[x] < LENGTH ->
			printf("%d writes\n", x);
			d_step { ofEntry = Term(x, last[x]); add(x, ofEntry, 0, leads[x]) }
		:: last[x] > 0 ->
			choose(to, 0, last[x] - 1);
			printf("%d goes back to entry %d\n", x, to);
			d_step {
#ifdef NO_MEMORY_LOST /* a snapshot of a running machine: it goes on in its term, and writes other data */
				if
				:: leads[x] != 0 && Term(x, to) == Term(x, last[x]) && leaders < LEADERS -> leaders++; leads[x] = leaders
				:: else -> leads[x] = 0
				fi;
#else
				leads[x] = 0;
#endif
				cut(x, to)
			}
		:: last[x] > 0 -> /* it need not lead any more, which stands for a late message */
			choose(y, 0, LOGS - 1); choose(from, 0, last[x] - 1); choose(to, from + 1, last[x]);
			printf("%d sends %d the entries after %d, up to %d\n", x, y, from, to);
			d_step {
				refused = x == y || Term(x, from) != Term(y, from);
#ifndef NO_MARK_OF_THE_ENTRY_BEFORE
				refused = refused || Clashes(y, x, Term(x, from));
#endif
#ifndef NO_MARKS_OF_THE_ENTRIES
				for (i : from + 1 .. to) { refused = refused || Term(x, i) != Term(x, from) && Clashes(y, x, Term(x, i)) }
#endif
				for (i : from + 1 .. to) {
					if
					:: !refused && Term(y, i) != Term(x, i) ->
						leads[y] = 0; ofEntry = Term(x, i);
						cut(y, i - 1);
						add(y, ofEntry, Mark(x, ofEntry), Writer(x, i))
					:: else
					fi
				}
				skip
			}
		:: else
		fi;
		d_step { check() }
	}
	od
}
