# The operator's walk

Each part had its tests, written by someone who knew how it worked. So we went through it once more with only the README, `docs/`, `deploy/`,
`examples/` and `--help`, and read no code until the end. We used the demo, and a cluster from `holdout init` with TLS and logins: three sites and three
entry points on the loopback addresses of one busy 32-core machine. Where there was a load, it was `holdout bench --writes 300 --reads 600 --accounts 5000`.

## What worked from the page

| tried | seen |
|---|---|
| status and `--watch`, with a leader and without; the dashboard in Chromium, with a login and with the demo's buttons | Each refusal named what to start. Load, kill, revive, cut and mend all did so. |
| Prometheus itself, on the shipped files | It found all 12 processes. A stopped log fired `HoldoutProcessDown` and `HoldoutSiteNotVoting`, and nothing else. |
| a handover, four drains down to one site, and then the death of one of its two copies | Under load: nothing sent again, and a worst wait of 323 ms. The fifth drain was refused. |
| a rolling restart of 13 processes by `safe-to-stop` | 21 s under load, and a worst wait of 134 ms. Six commands were sent again after a gateway closed. |
| backup, verify, and restore into a cluster of another shape | An old id got its first outcome. A partition's file short of one byte was refused. |
| three logs killed and two restarted | Status printed the `vouch` command, and it restored writes. |
| forced recovery from a site that was one transfer behind | It foretold the loss of one write. The old voters came back, set their logs aside, and voted again on the new history. |
| users, each role at each door, new certificates, a new authority; another format in a folder; no keys beyond loopback | Each refusal was clear, and nothing needed a restart. |
| stores added, drained and replaced; a site and an entry point retired and replaced | On the demo under load, and on the real cluster a store, a site and an entry point without it. |
| the examples | Go on the demo; Node there and over TLS. |

## What did not

| found | done |
|---|---|
| The README's own status said "5 of 5 sites voting" and blamed "want of witnesses". Pasted at once, it runs before the dead site is voted out. | The headline adds "(but chi down)", and the second line no longer counts the dead. Subtracting them from the 5 would read better, but then "4 of 5" would no longer mean that the shrink is committed, which is what an operator waits for. |
| A cluster started without `format` said "All that is needed runs", for ever. | Status says that every log is empty, and gives both causes: a new cluster is to be formatted, and an old one never. |
| `bench` failed with 101 "wrong answers" when an entry point was replaced. The demo had given the retired gateway's client port to the new one's peer address. | The first gateways' ports are never given away. No answer of the cluster had been wrong. |
| `bench` had no `--cluster`, unlike every other command. | It has, and the deployment guide uses it. |
| No alert for a scrub that never ends. A new leader starts the pass again, so on much data none might. | `HoldoutScrubOverdue`, after a week. That figure is a guess, and its runbook says when to change it. |
| The settings were documented only on the demo's page, beside a sentence from before TLS. | [cluster-file.md](../docs/cluster-file.md) |
| Status speaks of the panel, terms and suspects, which only the protocol's page explained. A site listed on the panel looked like a bug. | [glossary.md](../docs/glossary.md) |
| `drain nyc` asked for consent before it refused. `serve ash` and a new store without its key both said "no such file". `undrain` answered "is not drained". `user list` had the role first. | Reworded. |
| Links to pages and headings that did not exist, and a page that no index listed. | A test holds every link, anchor and index: `go test ./internal/lab/structure`. |

## Left as it is

- `drain` is for a while with a site, and for good with a store. The glossary says so.
- A drained site is `catching-up`, with a note. Scripts rely on the three states.
- `safe-to-stop --wait` asks every process up to twenty times a second. With TLS on loopback that took 0.8 of a core.
- After a forced recovery, status prints terms and layout versions of some eighteen digits.
- The walk did not use a real systemd or ssh, nor give the scrub a wrong copy to repair: an operator has no way to make one. The tests have stand-ins for the first, and plant the second.

## A second walk: a release archive, regions and continuous backups

A model that had not seen the project made this walk at `d269425b`, with only the README, `docs/`, `--help` and the script `deploy/release`. Everything ran on two cores and loopback addresses, without systemd and without load.
It built only the archive for Linux on amd64, with the script's own two commands. Every step worked at the first attempt.

| tried | seen |
|---|---|
| The README's demo, from the unpacked archive and from a fresh clone | Both gave the README's answers. |
| 19 processes with TLS and logins: three regions with twins, a tie-breaker, and encrypted backups to a directory | The cluster was healthy in about 2 s. |
| A payment, a refund and the feed, with the role `payments` | All worked. An OPEN with a balance got NOPERM, with the reason. |
| SIGKILL for a whole region, which did not have the leader | The next payment took 54 ms, and a blocked reader of the feed got it. A repeated payment moved nothing, and the audit passed. |
| A restore into two sites, to a second before the refund | The payment was there and the refund was not. The refund's cursor got FORKED. |

| what misled | done |
|---|---|
| The page on installing told how to build an archive, and not how to use one. Its output of `--version` was outdated. | Both are corrected. |
| The deployment guide gave the application a `read-write` user, while the ledger's page says to give it `payments`. With that role, the guide's own first OPEN is refused. | The guide says why it differs. |
| The wallet's page said that `payments` cannot make money. That user paid 5,000 out of an UNLIMITED account. | The ledger's page states this, and the wallet's no longer overstates. |
| The guide mentioned neither backups nor a start without systemd. The example by hand did not say that it has TLS. | The guide links to both, and the example says so. |
| The guide said to set `log_memory` in the new file, which has no such line. | It says to add one. |
| Only the section on a bad batch of payments said that a restored cluster needs its users again. | The section on restoring says so. |
| The numbered steps of a forced recovery left out `resume-expiry`. This was found by reading. | It is in step 5. |
| Status listed the site `ash` on the panel, which the glossary defined as witnesses only. | The glossary explains it. |
| The README said that killing `chi` kills the leader. In two of the three demos that were watched, `ash` led at first, once for over 10 s. | Not changed in this walk. |
| The README counted ten open bugs, of which one can lose writes. The page that it links to has nine, and says that none does. Its first commands also need Go and a checkout, which the owner of an archive lacks. | Not changed in this walk. |
| Of the archive's 577 relative links, 177 lead to files that it lacks: 113 to `internal`, 44 to the journal, 6 to `examples`, and 14 to other source. The examples matter most, because they show the safe retry. No link between the manual's own pages is broken. | The page on installing says which links need a checkout. Packing `examples` (56 KB) and `journal` (1.9 MB) would be the better remedy. |

The product showed one small fault, which is not fixed. Just after a follower is killed, status says `5 of 5 sites voting (but sea down), can lose 4 more`, although only four sites run.
That was seen in both tries. In the one that was timed, it showed 0.17 s after the kill and was gone at 0.44 s. The command sees for itself that the site is down, but takes the number from the leader, which has not noticed yet.

Index: what the tests and readers found | running it from the documents alone, and what was in the way
