# Can a newcomer find where a change goes?

A model that had not seen the code was asked where five changes would go, and how two voting sites become one. It wrote down its answers from the README,
three pages of the docs (architecture, protocol and simulation), a listing of the folders and 17 package comments. Then it checked them against the code, by following
an existing example of each: `ADJUST`, the record of refunds, and `holds_slowed`. It made none of the five changes, so the check may have missed steps. It is one reader, and it marked its own answers.

| question | the answer, before reading the code | verdict |
|---|---|---|
| A client command | In `engine`: `parse.go`, `command.go`, `missing.go`, `cost.go`, and `executor.go` to run it. Roles in `auth/users`. Then `commands.txt`, the golden commands and `docs/commands.md`. A local command goes into `session/local.go` | **Partly right.** The switch is in `machine.go`, and roles and formats are checked in `login.go`. It missed `validate.go`, without which the leader refuses the command |
| A kind of stored data | A namespace in `engine`, probably in `keys.go`, and nothing else for Pebble. For a dataset, `store/dataset` and `store/db/datasets.go` | **Wrong in a way that loses data.** Namespaces are in `engine.go`. It missed `sound.go`, and above all `Lasting`, without which backups silently leave the new records out |
| A field in status | `api/logapi/status.go`, `lognode/status.go`, then `operator/admin` with its metrics and dashboard | **Right,** though it could not name the files in `admin`: `status.go`, `places.go`, `text.go` and `concerns.go` |
| A voting rule | `voting`, by the list in its `doc.go`; `quorum` for arithmetic and `policy` for preferences. A story, a mutant, the model and `docs/protocol.md` | **Right.** It missed that both simulators' judges count quorums for themselves |
| A fault test | A story, a fault in `clustersim`, an acceptance test, or a drill that is listed in `All` | **Right about the places,** but nothing said which to choose. It left out the stories of `check` |

## Two sites become one

The answer was right. Two sites and the panel of witnesses have three votes, so either site with most of the panel is a quorum. If the leader died, the other site is first elected by the panel, whose markers are not ahead of its log.
The leader finds its peer unfit (`health.go`), and proposes a joint change from both sites to itself (`seats.go`). The panel commits that by recording a marker (`release.go`), and then the entry that leaves the joint membership.
From then on every write needs the site and the panel's marker. The site that was dropped can never be elected on its old log, since that ends before the marker.

The diagram in the protocol's page gave nearly all of this. It showed only the follower's death, and named no file.

## What misled, and what was changed

| what | mended |
|---|---|
| The architecture said that a kind of data needs only a namespace, and that backups then handle it | A section, [Where a change goes](../docs/development.md#where-a-change-goes), has the steps of all five. The list of namespaces names `Sound` and `Lasting` |
| `engine` has over 40 files and had no list of them. `keys.go` sounds like the place for namespaces, and `executor.go` like the place where commands run | Its package comment lists the files in the order in which a command meets them |
| The comments of `drill` and `clustersim` named packages `check` and `machine`. The first is now `oracle`, and another `check` exists. The second is `simdisk` and `simhost` | Corrected, as were an old field name in `model/quorum.pml` and the package `confirm` in the table of rules |
| The lists of files in `lognode`, `voting` and `clustersim` lacked 9, 8 and 11 files | All but those that hold only aliases, ids or encodings are listed |
| The simulation's page said both that sites are added and retired, and that they are not. It did not mention regions | Corrected |
| The protocol did not say what happens when the leader is the one of two that dies | It does, and names the files |

The table of packages and the docs' links were right throughout. A test enforces those, and none enforces the names in comments.

## A second check, after the packages were split

Another model that had not seen the project answered the same questions at `d269425b`. It had read the operator's manual, the pages on architecture, the protocol and development, and a listing of the folders.
It wrote its answers down, and then followed `STRLEN`, `ADJUST`, the record of refunds and the fault `stallDisk` through the code. It too made none of the changes, and marked its own answers.
The development page now answers these very questions, so this check tests that page more than the names in the code.

| question | the answer, before reading the code | verdict |
|---|---|---|
| A client command | `parse.go`, `command.go`, `validate.go`, `login.go` and `cost.go` in `engine/command`; `machine.go` and `missing.go`; `commands.txt` | **The files were right, but a step was missing.** An opcode must also join the lists in `command.go`, such as `readOnly`, `OfMoney` and `Ids`. `OfMoney` tests ranges of opcodes, so a new one at the end falls outside it. A command that ends a hold also needs a case in `eval.go` |
| A kind of stored data | `limits.go`, `sound.go` and `lasting.go`, and a dataset only if it is written once | **Right, unless the records expire.** Those also need `sweep.go` |
| A field in status | The package under `api`, the server's `status.go`, and `status.go` or `places.go` and `text.go` in `operator/admin` | **Right,** except that the witness has no `status.go` |
| A voting rule | `voting`, `quorum` or `policy`, with a story, a mutant and the model | **Nothing was found wrong,** but only the rules for dropping a site were looked up |
| A fault test | A story, `clustersim/faults.go`, an acceptance test or a drill, whichever comes first and can make the fault | **Right** for the one fault that was followed. It must also be added to the list at the top of its file |
| Two sites become one | If the leader died, the panel elects the other site. `health.go` finds the dead site unfit, `planShrink` proposes a joint change, and the survivor commits it with the panel's marker, which `release.go` sends | **Right** |

The development page now names the lists of opcodes, `sweep.go` and the list of faults. It points to the method `Status` instead of a file, and lists `lab/storetest`, which its table lacked.

Index: how it is tested | whether a model that had not seen the code could tell where five changes go, and what misled it
