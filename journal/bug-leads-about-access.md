# Five leads about keys, logs and ids

**Who found them.** Independent models listed these as read only or not tried. Three were bugs, and their fixes cost nothing.

| lead | how it showed, and why | verdict | test |
|---|---|---|---|
| `authority.crt` under a umask of 0 | It got mode 0666, so any local user could add an authority. It was written through Pebble's file system, which takes no mode | Fixed: it gets at most 0644 | `TestOthersCannotChangeTheAuthoritiesWhateverTheUmask` |
| An expired authority | `holdout cert issue` reported success. A process refused that certificate, and advised the same command again. Issuing never looked at the authority's date | Fixed: it refuses, and names the commands that replace the authority | `TestAnExpiredAuthorityIssuesNothingAndCanBeReplaced` |
| The leader may log a key | Three of the engine's panics quote a key or an account, and one also the start of a value. The leader logged that, in a line that asks to be reported | Fixed: the message ends before the name. The stack still shows the place | `TestTheReportOfAFaultNamesNoAccount` |
| A tip that lacks funds spends the capture's id in the example wallet | | [Fixed earlier](bug-wallet-cannot-capture-again.md) | `TestTheWalletCapturesAgainAfterARefusal` |
| A short `id_retention` under load | The demo ran with 6 s, under 1,500 writes and 1,500 reads a second, while two leaders were killed. Each of 14 payments was sent again after 3 s at another gateway, and paid once. `holdout bench` found every balance right | No bug | The whole-system simulator runs with 12 or 20 s |

Index: availability | a writable `authority.crt`, an expired authority and a name in a log line; two leads that were no bugs
