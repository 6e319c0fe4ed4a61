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
