# Slow parts and overload at the peak, before and after their fixes

## The questions
Do a disk that has run out of bytes a second, and an overload, now lower the rate without stopping payments? Does a cluster with ten times more data than memory pass a whole audit after a cold start and a return?

One machine cannot answer these. Its 32 cores do not carry five sites at 3.5 times the peak, all sites would share one disk, and its page cache holds all the data.

Index: availability | slow disks, overload and ten times memory on separate machines, before and after the fixes
