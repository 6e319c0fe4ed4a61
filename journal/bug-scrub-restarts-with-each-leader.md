# Each new leader began the scrub again

**Found by** the model that ran a cluster with [3 TB](three-terabytes.md).

## How it showed

No scrub finished, so a wrong copy would never have been found. An ordered one began nine times in 100 s. The background one had compared no partition after ten minutes under one leader.

## The cause

There were two. A pass lived in one leadership's memory, and `holdout scrub` ordered a new one from each leader.
And a step was a quarter or a sixteenth of all the data, which a store gives up when its leader goes. Keeping the progress alone would not have helped, since no step ended.

## The fix

- A step begins with one partition for each store, or four if the pass was ordered. Steps grow to their old size only while they take under 5 s, so a small cluster needs only two more of them.
- The logs tell each other which partitions are done, with the counts so far. A new leader takes up the rest at once. This is a new message, so it needs format 8.
- `holdout scrub` orders again only if the new leader does not have its pass. It knows the pass by the time at which it began, since a number can be used twice.

| where to keep the progress | outcome |
|---|---|
| In the layout, like a ruling | Each step would cost a sync at every process, and would hold up moves, which wait for reports under the newest layout |
| In the command, which passes it to the next leader | That does nothing for the background scrub |
| In each log's own memory | Each of five leaders would do the whole pass. Before format 8 this is what happens |
| **In every log's memory** | Chosen, and the only one built. Progress that is lost costs only time |

A leader must still last for one step. And if all logs restart at once, the pass begins again, with its partitions in a new random order.
A leader that has finished another's pass still makes its own first one, because it [counts a copy as a second opinion](bug-scrub-outvotes-the-right-copy.md) only from its own comparisons.

## Tests and cost

In `TestAPassOverLargeStoresOutlastsItsLeaders`, a partition takes a minute and a leader lasts for ten. It fails if the progress is not passed on, and also with the old steps.
`TestEveryLogHearsOfTheScrubsProgress` covers the message, and `TestAScrubIsOrderedAgainOnlyFromALeaderThatHasNotTakenItUp` the command. We did not repeat the run with 3 TB.

Each log sends each other about 400 bytes every 5 s, and the leader does so up to four times a second during a pass.

Index: the operator's commands | no scrub of 3 TB finished, since each leader began again
