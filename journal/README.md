# The journal

Why Holdout is as it is. Each entry tells of the decisions on one subject: the options, the numbers and the wrong guesses.
Its figures are those of its time; [docs/](../docs) describes the system as it is, and [the glossary](../docs/glossary.md) has the words.
*The peak* is the load that Holdout is built for: 150,000 writes and 600,000 reads a second, on 40 million accounts.
*The floor* is the wait that the network alone imposes.

Begin with [voting-core](voting-core.md) and [leader](leader.md). In [id-storage](id-storage.md), [who-prefetches](who-prefetches.md) and
[rebuild](rebuild.md) two designs were built and measured, and the entry names the loser's commit.

## The index

[`journal/index`](index) prints a list of every entry by subject, as Markdown. The list is never committed, so it cannot go stale or conflict in a merge.

```sh
journal/index | grep -i prune
```

It takes each entry's title from its first line. An entry may also have a line such as this one, which gives its subject and a summary:

    Index: on disk | the log's files, and telling a torn tail from damage

## Bugs

Each `bug-*.md` tells of a bug that was found after release 1.0.0: how it showed, its cause, its fix and its test. [The known issues](../docs/known-issues.md) list those that are open.
