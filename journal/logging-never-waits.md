# No server waits for its log, and only one that has left stays down

**The problem.** A model tried two public reports on other systems against Holdout. With nothing reading its standard error, a gateway hung in the line that it logs for a new leader. With its collector gone, a log died of SIGPIPE in a failover, which systemd takes for a clean end. Status had said HEALTHY both times, since a healthy process logs nothing. Collectors often share a destination, so all sites would meet this in the same failover.

## The queue

| option | verdict |
|---|---|
| move the lines off the commands' path | Any line can be under a lock, or on the way to a stop |
| only make the descriptor non-blocking | A burst loses lines to a healthy collector, and a regular file on a stalled disk still blocks |
| put a pipe of the process's own behind descriptor 2 | It catches every writer. But its reader is frozen in a panic, whose report is then lost |
| a bounded queue under `slog`, to which Go's `log` package writes too | chosen |

The queue drops its oldest lines, because the last ones say why a process stopped. The plain line that ends a failed process goes through it too, and the exit waits a second at most.

**The queue alone was not enough.** Go's runtime writes a panic to descriptor 2 itself. Behind a full pipe the process would stay frozen with its folder locked, and nothing would restart it. So pipes and sockets are also made non-blocking. That flag belongs to the open file, which a shell shares with all its children, so a pipe is first opened anew through `/proc`. A terminal that is paused, or a file on a stalled disk, can still hold up the report of a panic.

## Who stays down

SIGPIPE and SIGHUP are ignored. That left SIGTERM from somebody other than systemd, such as a daemon that frees memory: it ended with 0, as leaving the cluster does.

| option | verdict |
|---|---|
| another status for leaving, and `Restart=always` | `deploy/roll` does not replace units. Under an old one, a readdressed log would start every 2 s, and write to a folder that is being copied |
| always another status after SIGTERM | Every script that stops a process and checks it would fail |
| a flag for that status | An earlier release would refuse it after a rollback |
| a variable that the unit sets | chosen |

The test applies the rules of systemd.service(5) to the statuses of real processes. The unit has not run under a real systemd.

**Tests.** `TestAClusterStartsFailsOverAndStopsWhateverBecomesOfItsLogCollectors`, `TestOnlyAProcessThatHasLeftTheClusterStaysDown` and those of package `stderr`.
