# Stores that lag were called a hole

**Found by** a model that reviewed the code.

**How it showed.** Under overload the lead moved because "its copy has a hole", although every store served, and no event named a store. Three places each had their own meaning for the word: a partition that is not served; that, a full log, or stores past the lag bound; and any of those, or stores that stand still for 1.2 s.

**Fix.** A hole is now only a partition that is not served, and the event that names the store uses the same test as the copy itself. One function says what is wrong with a copy, for a drop, a handover, a twin and the status: "a hole in its copy", "a full log" or "stores that lag". No decision has changed, so a leader whose stores stand still for 1.2 s still hands over, but says why.

**Test.** The story `stores_that_lag_are_no_hole` fails without the fix. It was half of `hole_in_a_copy`, which demanded the wrong word.

**Cost.** None.

Index: availability | "has a hole" had three meanings, and lag now has its own name
