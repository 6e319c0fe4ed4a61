# A schedule of wrong clocks panicked once

Index: how it is tested | a nil pointer in one simulated schedule, whose trace was lost, and the one cause that reading found

**How it showed.** In a whole run of CI on full cores, seed 4 of `TestWrongClocks` ended with a nil pointer dereference. The sweep printed only the panic's first line, and the trace was deleted with the run's folder.
The line said "recovered, repanicked". We first took that to mean the test's own goroutine, but `sync.WaitGroup.Go` prints the same, so a server's goroutine is possible too.

**What was tried.** A seed does not decide the scheduler. The same binary ran that seed again 1,049 times, on one thread and on four, with up to 14 processes on four cores, and never failed. A model read the changes since 1.3.0 to the gateway, the log and the transport, and found no cause there.

**The one cause that reading found** is in the plot. It struck "the leader" three times without checking that anybody led, and the lead moves back to the best site after each fault. The plot now waits for a leader, and fails if there is none for 10 s.
This is not proved to be the cause. In about 280 traces, no handover came within 2 s of a strike.

**So it may come back.** A sweep now prints the stack of a schedule that panics.
Two more sweeps of this plot ran on starved cores, with three and four schedules to a core. None of the second's 64 failed. Nor did any of the first, which was cut off after six and a half minutes, before it had counted them.
