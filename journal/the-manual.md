# A shorter manual

**The problem.** A new user had to read a README of 2,900 words, of which a quarter were known issues, and the test command was on its last screen. The limits stood in three places that disagreed.
With the ledger, regions and backups, the manual had grown from 58,000 words to 81,000, not counting the generated reference of commands. The goal was a README of 700 words, and half of the earlier manual.

## The options

| option | verdict |
|---|---|
| Compress the sentences | That is how the old pages became unreadable. Rewriting such a sentence plainly makes it longer. |
| Delete what few readers need | It would lose limits and reasons that still hold. |
| Sort the text by its reader | Chosen. What a user or an operator acts on stays in `docs/`. Rules that only a developer needs stand in a README beside their package, and past runs are in [the journal](earlier-measurements.md). |

The README now has about 740 words, and the manual about 55,000. **That misses the goal of half,** and is only a little shorter than the manual of release 1.1.0, which had no ledger, regions or continuous backups.
Most of the reduction is text that moved: the packages' READMEs have 14,500 words. The longest pages left are those on recovery and the runbooks. We did not cut them, since an operator needs each rare case just when it happens.

## Keeping it true

- A test runs the commands of the README and of the wallet's tutorial on a demo, and compares their output with the comments behind them. Others run the deployment guide, the upgrade, the paying script and the steps of the backups' runbook.
- Many commands need machines or faults that no test has. For those, a test checks only that each command and flag exists. The snippets for client libraries are not run from the pages.
- A second reading, by a model that had not written the new pages, compared them with the old ones. It restored or corrected about a dozen sentences. Two had become false by being simplified:
  one on how many restarted voters must return, and one that said that every retried payment joins its original, which a POST does not.
- A model that had only the manual then [ran a cluster from it](operator-walk.md).

## The test command

From an empty build cache, `.ci/quick` passed in 938 s on two cores of a machine that was busy with other work. The goal was ten minutes. The longest packages are the gateway, with 146 s, and the store, with 118 s.

Index: what the tests and readers found | sorting the documents by their reader, and the tests that keep them true
