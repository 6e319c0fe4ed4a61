# A demo that was started just after a kill came up without some processes

**How it showed.** `TestBurntPlacesAreReplaced` failed once, on a very busy machine. It kills the demo and starts it again at once. Two logs ended with "folder is in use", and the rest rightly waited for them.

**Cause.** The demo's processes outlive it by a moment. The new demo waited only for its own folder, and never restarts a process by itself.

**Fix.** Before it starts anything, the demo waits for up to 10 s until no process's folder is locked.

**Test.** `TestADemoWaitsForTheProcessesOfTheLastOneToEnd` holds one folder for 2 s, and fails without the fix.

**Cost.** None, unless a folder stays in use: that is then reported 10 s later.

Index: availability | a demo that was started just after a kill came up without some processes
