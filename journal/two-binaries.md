# A second binary for the drills, and fewer experiments in bench

**Problem.** A review found 14 packages of the lab in the servers' binary, among them the bad neighbour's attacks and code that runs `git` and `go build`.
Package `cli`, which every command imports, itself imported the demo and the load generator.

- *A build tag.* One program would then have two forms, and the tests would have to build both.
- *Move the whole lab.* The README's first command is `holdout demo`, and operators run `holdout bench` against real clusters.
- *Move only the drills and trials,* to `holdout-lab`. Chosen. The servers' binary keeps seven packages of the lab, and a test names them.

The aim was not size. Pebble and the other libraries make up most of the 80 MB, and that figure did not fall.

A drill used to start its servers from its own executable. It now takes the `holdout` beside it, or `--binary`. It does not search the path, where it might find an older release and judge that unnoticed.
`cli` needed the demo only to find a cluster file, so that moved to `cluster/demodir`.

## The experiments

These were in `bench`, but the manual named none of them and nothing used them: `bulkload`, `ceiling`, `entrylayout`, `frontdoor`, `holds`, `percommand`, `plot`, `postcost`, `stalls`, `table` and `upkeep`.
Older entries quote their figures. Release 1.3.0, commit `7970acd7`, is the last to have them, and `git checkout 7970acd7 -- bench/NAME` brings one back.
The review also listed `bench/feed`. It stays, because `bench/history/run` builds it.

Index: running it, and changing it | drills and trials leave the servers' binary, and the last commit with each finished experiment
