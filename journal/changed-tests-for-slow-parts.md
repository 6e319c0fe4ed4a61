# Are the tests as strict after the fixes for slow parts?

An independent model, which had written none of the changes, checked every test, story, mutant and promise that was changed or deleted since `0f9b94d8`. It ran the old stories against the new code. Verdicts that name no run come from reading.

## What was lost, and is restored

| test | what had happened |
|---|---|
| `TestExecFailsExactlyIfAWatchedAccountHasChanged` | A new test was written over its file. It passes unchanged |
| `TestWhatStopsTheReaderGivesWayToPaymentsUnlessItsClientIsPatient` | It had moved to format 9, although a setting and a BLOCK still stop the reader in format 10. Those now run in both |

## What pins a behaviour that changed on purpose

| test | what it no longer demands |
|---|---|
| The two tests of a slow disk among the last two logs, and the drill `slow` at two sites | That syncs of 500 ms cost the vote, and that writes are then as quick as before. [The second copy is kept instead](bug-slow-disk-leaves-one-copy.md). The tests now take 1.1 s, and a new one has 500 ms |
| The story `cold_site_waits_for_the_lead` | A second move for speed within 75 s. The old story fails, since [such moves are rationed](bug-lead-moves-for-small-gains.md) |
| `TestAPipelineIsABulkLoadUntilItDoesWhatABulkLoadCannot` | That a pipeline which falls ever further behind is a bulk load. [It is now shed](bug-cold-flood-is-never-shed.md) |
| Two tests of an id that a lost history had forgotten | That the plain retry succeeds. It must get an error and move nothing. [Two cases of the wrong answer remain](bug-recovery-revives-a-forgotten-id.md), and new tests pin them as intended |
| The voting simulator's judge | That writes resume once the only disk with the entries behind a site's marker is lost. The old seeds with huge writes and with old disks pass without that excuse |
| The promise that payments are never slowed for a store | They are, if no voter's stores keep up. Writes used to stop then |

## What is as strict

| test | why |
|---|---|
| Seven stories of floods and backlogs | They gained alternatives, and their old texts pass too |
| `hole_in_a_copy` | Its stalled stores have a story of their own, with the same times. The old text fails only on the event's wording |
| The two stories that left `limits/`, and the tests that lost their `known.Bug` | Stricter, since they must pass |
| `TestWritesThatLoggedNothingDoNotRaiseTheWindow` | Its answers now carry the leader's new flag, which has its own test. So that bug remains before format 10 |
| `TestAScanThatWasReadAheadOfAChangeIsReadAgain` | It runs in format 9, and a new test demands the same replies in format 10 |
| The tests of the largest window, and the mutants whose code moved | They follow the new code, with the same bounds and stories |

## Two new tests failed once the fixes met

`TestTheLastTwoKeepTheirVotesWhilePaymentsMeetTheirDeadline` and `TestADiskThatCapsTheRateIsWorkedAround` passed where they were written. Together with the fixes for thin links they failed in five runs of five, with waits of 2.0 to 3.5 s where 2 s are allowed.
The first began to fail with the window that goes by the load. The rule was mended, and no limit changed. With all the fixes, each of their four cases then passed every run, of which there were four to six.
The second one's waits differ from run to run, although its time is virtual, so one pass of it proves little.

Index: how it is tested | which tests the fixes for slow parts changed, and two that were lost and restored
